#include <rocksdb/perf_context.h>

#include "base/checksum.h"
#include "base/whole_file.h"
#include "metadata/store/empty_range_cache.h"
#include "metadata/store/record_cache.h"
#include "replica/store_fixture.h"

namespace capfs {
namespace {

TEST(RecordCacheTest, HitIsAlwaysTheLastVersion) {
  sim::Random random(1);
  RecordCache cache(kKiB);
  std::map<std::string, std::optional<std::string>> records;
  size_t hit_count = 0;
  for (int count = 0; count < 10000; ++count) {
    const std::string key = format_key(random.generate_between(0, 15));
    if (RecordCache::Value value; cache.find_record(key, value)) {
      ASSERT_EQ(value, records.at(key));
      ++hit_count;
    }
    records[key] = random.generate_bytes(random.generate_between(0, 200));
    if (random.generate_bool(0.2)) records[key].reset();
    cache.put_record(key, records[key]);
  }
  EXPECT_GT(hit_count, 1000);
}

class StoreTest : public StoreFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Memory") factory = create_memory_store_factory();
    ASSERT_OK(open_store());
  }
};
INSTANTIATE_TEST_SUITE_P(Stores, StoreTest, testing::Values("Memory", "RocksDb"),
                         [](const auto& instance) { return instance.param; });

TEST_P(StoreTest, KeysAreArbitraryBytesInUnsignedOrder) {
  using namespace std::string_literals;
  const Entries expected{{"", "a"}, {"\0"s, ""}, {"\x7f", "\0"s}, {"\x80", "d"}, {"\xff\0"s, "e"}};
  for (const auto& [key, value] : expected) store.put(key, value);
  EXPECT_EQ(read_all_entries(store), expected);
  EXPECT_EQ(store.get("\0"s), "");
  EXPECT_EQ(store.get("missing"), std::nullopt);
  EXPECT_EQ(scan_entries(store, "\x7f", "\x80"), (Entries{{"\x7f", "\0"s}}));
  EXPECT_EQ(scan_entries(store, "\x80", "\x7f"), Entries());
}

TEST_P(StoreTest, RandomOperationsMatchAnOrderedMap) {
  sim::Random random(/*seed=*/1);
  Entries model;
  for (int step = 1; step <= 20'000; ++step) {
    const uint64_t number = random.generate_below(2000);
    const std::string key = format_key(number);
    const std::string end = format_key(number + random.generate_below(300));
    const uint64_t operation = random.generate_below(100);
    if (operation < 40) {
      store.put(key, model[key] = random.generate_bytes(random.generate_below(50)));
    } else if (operation < 41) {
      for (uint64_t offset = 0; offset < 100; ++offset) {
        store.erase(format_key(number + offset));
        model.erase(format_key(number + offset));
      }
    } else if (operation < 60) {
      ASSERT_EQ(store.get(key), model.contains(key) ? std::optional(model[key]) : std::nullopt);
    } else {
      ASSERT_EQ(scan_entries(store, key, end),
                Entries(model.lower_bound(key), model.lower_bound(end)));
    }
    if (step % 2500 != 0) continue;
    const std::string checkpoint = fmt::format("checkpoint-{}", step);
    ASSERT_OK(store.begin_checkpoint()(checkpoint));
    if (step % 5000 == 0) ASSERT_OK(open_store(checkpoint));
  }
  EXPECT_EQ(read_all_entries(store), model);
}

TEST_P(StoreTest, CheckpointExcludesLaterWritesAndOutlivesItsStore) {
  store.put("changed", "old");
  store.put("erased", "old");
  CheckpointStore::CheckpointWriter write_checkpoint = store.begin_checkpoint();
  store.put("changed", "new");
  store.put("added", "new");
  store.erase("erased");
  close_store();
  ASSERT_OK(write_checkpoint("checkpoint"));

  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(open_store("checkpoint"));
    EXPECT_EQ(read_all_entries(store), (Entries{{"changed", "old"}, {"erased", "old"}}));
    store.put("changed", "after the restore");
  }
}

TEST_P(StoreTest, EmptyCheckpointCanBeRestored) {
  ASSERT_OK(store.begin_checkpoint()("checkpoint"));
  ASSERT_OK(open_store("checkpoint"));
  EXPECT_EQ(read_all_entries(store), Entries());
  close_store();
  EXPECT_EQ(*disk->list_directory(""), std::vector<std::string>{"checkpoint"});
}

TEST_P(StoreTest, TruncatedCheckpointIsCorrupt) {
  store.put("key", "value");
  ASSERT_OK(store.begin_checkpoint()("checkpoint"));
  const std::vector<std::string> names = disk->list_directory("checkpoint").value();
  for (const std::string& name : names) {
    ASSERT_OK(disk->open_file("checkpoint/" + name, OpenMode::kExisting).value()->truncate(3));
  }
  EXPECT_ERROR(open_store("checkpoint"), ErrorCode::kCorrupt);
}

using RocksDbStoreTest = StoreFixture;

TEST_F(RocksDbStoreTest, CheckpointFailsIfALaterMemtableMayHaveBeenFlushed) {
  factory = create_rocksdb_store_factory(directory.get_path(), {.cache_bytes = 256 * kKiB});
  ASSERT_OK(open_store());
  store.put("key", "value");
  CheckpointStore::CheckpointWriter write_checkpoint = store.begin_checkpoint();
  for (uint64_t number = 0; number < 200; ++number) {
    store.put(format_key(number), std::string(kKiB, 'x'));
  }
  EXPECT_ERROR(write_checkpoint("inexact"), ErrorCode::kBusy);
  ASSERT_OK(store.begin_checkpoint()("exact"));
  ASSERT_OK(open_store("exact"));
  EXPECT_EQ(read_all_entries(store).size(), 201);
}

TEST_F(RocksDbStoreTest, VerifierDetectsDamageInTablesAndInTheManifest) {
  ASSERT_OK(open_store());
  for (uint64_t number = 0; number < 20; ++number) store.put(format_key(number), "value");
  ASSERT_OK(store.begin_checkpoint()("checkpoint"));
  const auto verify_checkpoint = store.get_checkpoint_verifier();
  std::map<std::string, std::string> contents;
  CheckpointStore::FileChecksums checksums;
  const std::vector<std::string> names = disk->list_directory("checkpoint").value();
  for (const std::string& name : names) {
    contents[name] = read_whole_file(directory.get_path() / "checkpoint" / name).value();
    checksums[name] = compute_crc32c(contents[name]);
  }
  ASSERT_OK(verify_checkpoint("checkpoint", checksums));
  EXPECT_EQ(disk->list_directory("checkpoint").value().size(), names.size());

  for (const auto& [name, content] : contents) {
    if (name.starts_with("OPTIONS")) continue;  // No store reads it.
    const auto file = disk->open_file("checkpoint/" + name, OpenMode::kExisting).value();
    for (size_t offset = 0; offset < content.size(); offset += name.ends_with(".sst") ? 7 : 1) {
      std::string damaged = content;
      damaged[offset] ^= 0x10;
      ASSERT_OK(file->write(0, std::array<std::string_view, 1>{damaged}));
      checksums[name] = compute_crc32c(damaged);
      const Result<void> result = verify_checkpoint("checkpoint", checksums);
      if (has_error(result, ErrorCode::kCorrupt)) continue;
      // The last record of the MANIFEST names no table, so its loss changes nothing.
      ASSERT_TRUE(result && name.starts_with("MANIFEST")) << name << " offset=" << offset;
      ASSERT_OK(open_store("checkpoint"));
      ASSERT_EQ(read_all_entries(store).size(), 20) << "offset=" << offset;
    }
    ASSERT_OK(file->write(0, std::array<std::string_view, 1>{content}));
    checksums[name] = compute_crc32c(content);
  }
}

TEST_F(RocksDbStoreTest, ScansPassEachTombstoneAConstantNumberOfTimes) {
  constexpr uint64_t kKeyCount = 10'000;
  ASSERT_OK(open_store());
  for (uint64_t number = 0; number < kKeyCount; ++number) store.put(format_key(number), "");
  rocksdb::get_perf_context()->Reset();
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    ASSERT_EQ(scan_entries(store, "a", "b"), Entries());
    ASSERT_EQ(scan_entries(store, "key-", "key.", 1), (Entries{{format_key(number), ""}}));
    store.erase(format_key(number));
  }
  const uint64_t tombstone_count = rocksdb::get_perf_context()->internal_delete_skipped_count;
  EXPECT_GE(tombstone_count, kKeyCount / 2);
  EXPECT_LE(tombstone_count, 20 * kKeyCount);
}

TEST(EmptyRangeCacheTest, MergesRangesAndShrinksThemAtWrittenKeys) {
  EmptyRangeCache cache;
  cache.add_range("b", "d");
  cache.add_range("f", "h");
  EXPECT_EQ(cache.skip_empty_range("a"), "a");
  EXPECT_EQ(cache.skip_empty_range("c"), "d");
  cache.add_range("c", "g");
  EXPECT_EQ(cache.skip_empty_range("b"), "h");
  cache.exclude_key("e");
  EXPECT_EQ(cache.skip_empty_range("b"), "e");
  EXPECT_EQ(cache.skip_empty_range("e"), "e");
}

}  // namespace
}  // namespace capfs
