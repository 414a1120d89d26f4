#include "fuse/restart/record_table.h"

#include <gtest/gtest.h>

namespace capfs::fuse {
namespace {

using Table = RecordTable<int, 3>;
using Records = std::vector<std::pair<uint64_t, int>>;

TEST(RecordTableTest, NextProcessGetsLastValues) {
  Table::Storage storage{};
  Table table(storage);
  table.put_record(1, 10);
  table.put_record(2, 20);
  for (int value = 11; value <= 19; ++value) table.put_record(1, value);
  table.erase_record(2);
  EXPECT_EQ(Table(storage).list_records(), (Records{{1, 19}}));
  EXPECT_FALSE(storage.has_overflowed);
}

TEST(RecordTableTest, InterruptedReplacementKeepsNewerRecord) {
  for (const size_t newer_index : {0, 1}) {
    Table::Storage storage{};
    storage.used_slot_count = 2;
    for (const size_t index : {0, 1}) {
      storage.slots[index].key = 7;
      storage.slots[index].sequence = index == newer_index ? 2 : 1;
      storage.slots[index].record = index == newer_index ? 20 : 10;
    }
    Table table(storage);
    EXPECT_EQ(table.list_records(), (Records{{7, 20}}));
    table.erase_record(7);
    EXPECT_EQ(Table(storage).list_records(), Records());
  }
}

TEST(RecordTableTest, ReportsOverflow) {
  Table::Storage storage{};
  Table table(storage);
  for (uint64_t key = 0; key < 4; ++key) table.put_record(key, 0);
  EXPECT_TRUE(storage.has_overflowed);
}

}  // namespace
}  // namespace capfs::fuse
