#include "raft/log_store.h"

#include <gtest/gtest.h>

#include <random>

#include "base/checksum.h"
#include "raft/memory_host.h"
#include "sim/world/disk.h"
#include "support/result_assertions.h"

namespace capfs::raft {
namespace {

constexpr ReplicaId kReplicaId = 7;
constexpr const char* kFirstSegment = "log/00000000000000000000.log";

// Describes the log after `base_index`, for comparison.
std::string format_log(const StoredLog& log, LogIndex base_index) {
  std::string text = fmt::format("commit_index={} term={} voted_for={} last_index={}",
                                 log.commit_index, log.hard_state.term, log.hard_state.voted_for,
                                 log.base.index + log.entries.size());
  for (const Entry& entry : log.entries) {
    if (entry.index > base_index) text += fmt::format(" {:x}", compute_next_state(0, entry));
  }
  return text;
}

class LogStoreTest : public testing::Test {
 protected:
  Result<StoredLog> reopen_store(ReplicaId new_replica_id = kReplicaId) {
    store.reset();
    CAPFS_ASSIGN_OR_RETURN(LogStore::Opened opened,
                           LogStore::open(disk, {"log", new_replica_id, segment_bytes}));
    store = std::move(opened.store);
    return std::move(opened.log);
  }

  static LogWrite make_write(LogPosition previous, Term term, size_t entry_count) {
    LogWrite log_write{.hard_state = {term, term + 100}, .previous = previous};
    for (LogIndex index = previous.index + 1; index <= previous.index + entry_count; ++index) {
      const std::string data(index * 37 % 300, static_cast<char>(term));
      log_write.entries.push_back({.term = term, .index = index, .data = Buffer::copy_from(data)});
    }
    return log_write;
  }

  // Writes entries 1 to `count` of term 1, one per record.
  void write_records(LogIndex count) {
    ASSERT_OK(reopen_store());
    for (LogIndex index = 0; index < count; ++index) {
      ASSERT_OK(store->write(make_write({std::min<Term>(index, 1), index}, 1, 1)));
    }
  }

  // Appends, overwrites or resets, and may compact.
  static LogWrite draw_write(const StoredLog& log, std::mt19937_64& generator) {
    const Term term = log.hard_state.term + 1;
    if (generator() % 15 == 0) {
      LogWrite log_write = make_write({term, log.base.index + 1 + (generator() % 9)}, term, 1);
      log_write.is_reset = true;
      log_write.compacted_index = log_write.previous.index;
      return log_write;
    }
    size_t kept_count = log.entries.size();
    if (generator() % 4 == 0) kept_count = generator() % (kept_count + 1);
    const Term previous_term = kept_count == 0 ? log.base.term : log.entries[kept_count - 1].term;
    LogWrite log_write =
        make_write({previous_term, log.base.index + kept_count}, term, generator() % 6);
    log_write.compacted_index = log.base.index + (generator() % (kept_count / 2 + 1));
    log_write.commit_index = log_write.compacted_index;
    return log_write;
  }

  std::shared_ptr<DiskFile> open_first_segment() {
    return disk.open_file(kFirstSegment, OpenMode::kExisting).value();
  }

  sim::Random random{1};
  sim::SimulatedDisk disk{random};
  uint64_t segment_bytes = kMiB;
  std::unique_ptr<LogStore> store;
};

TEST_F(LogStoreTest, IdentityIsCreatedOnceAndIsDurable) {
  EXPECT_TRUE(reopen_store().value().is_new);
  disk.apply_power_loss();
  const StoredLog log = reopen_store(8).value();
  EXPECT_FALSE(log.is_new);
  EXPECT_EQ(log.replica_id, kReplicaId);
  disk.erase_all();
  EXPECT_EQ(reopen_store(8).value().replica_id, 8);
}

TEST_F(LogStoreTest, BatchCostsOneSync) {
  ASSERT_OK(reopen_store());
  const uint64_t sync_count = disk.get_statistics().sync_count;
  ASSERT_OK(store->write(make_write({}, 3, 1000)));
  EXPECT_EQ(disk.get_statistics().sync_count, sync_count + 1);
}

TEST_F(LogStoreTest, CompactionBoundsDiskUse) {
  segment_bytes = 2000;
  write_records(1);
  for (LogIndex index = 1; index < 1000; ++index) {
    LogWrite log_write = make_write({1, index}, 1, 1);
    log_write.compacted_index = index;
    ASSERT_OK(store->write(log_write));
    ASSERT_LE(disk.list_directory("log")->size(), 2);
  }
  EXPECT_EQ(reopen_store().value().entries.back().index, 1000);
}

TEST_F(LogStoreTest, TornTailOfAnyLengthIsDropped) {
  write_records(2);
  const uint64_t intact_size = open_first_segment()->get_size().value();
  ASSERT_OK(store->write(make_write({1, 2}, 1, 2)));
  const sim::DiskImage image = disk.copy_image();
  for (uint64_t size = open_first_segment()->get_size().value(); size-- > intact_size;) {
    disk.restore_image(image);
    ASSERT_OK(open_first_segment()->truncate(size));
    ASSERT_EQ(reopen_store().value().entries.size(), 2);
    ASSERT_OK(store->write(make_write({1, 2}, 2, 1)));
    ASSERT_EQ(reopen_store().value().entries.back().term, 2);
  }
}

TEST_F(LogStoreTest, DamageBeforeLastRecordIsDetected) {
  for (const uint64_t size_limit : {kMiB, uint64_t{100}}) {
    segment_bytes = size_limit;
    disk.erase_all();
    write_records(3);
    const uint64_t size = open_first_segment()->get_size().value();
    ASSERT_OK(store->write(make_write({1, 3}, 1, 1)));
    for (uint64_t offset = 0; offset < size; ++offset) {
      const sim::DiskImage image = disk.copy_image();
      disk.flip_bit(kFirstSegment, offset);
      ASSERT_TRUE(has_error_code(reopen_store(), ErrorCode::kCorrupt)) << "offset=" << offset;
      disk.restore_image(image);
    }
  }
}

TEST_F(LogStoreTest, MissingSegmentIsDetected) {
  segment_bytes = 1;
  write_records(3);
  ASSERT_OK(disk.remove("log/00000000000000000002.log"));
  EXPECT_ERROR(reopen_store(), ErrorCode::kCorrupt);
}

TEST_F(LogStoreTest, OtherFormatVersionIsRefused) {
  write_records(1);
  std::string header(open_first_segment()->read(0, 16)->get_view());
  header[4] = 2;
  const uint32_t crc32c = compute_crc32c(std::string(16, '\0') + header);
  for (int shift = 0; shift < 32; shift += 8) header.push_back(static_cast<char>(crc32c >> shift));
  ASSERT_OK(open_first_segment()->write(0, std::array<std::string_view, 1>{header}));
  EXPECT_ERROR(reopen_store(), ErrorCode::kNotSupported);
}

// In libraft, the log in memory kept the entries of a failed append, and later ones followed them.
TEST_F(LogStoreTest, NothingIsWrittenAfterFailedAppend_857e17e) {
  write_records(1);
  disk.set_conditions({.sync_error_rate = 1});
  EXPECT_ERROR(store->write(make_write({1, 1}, 1, 1)), ErrorCode::kIoError);
  disk.set_conditions({});
  EXPECT_ERROR(store->write(make_write({1, 2}, 1, 1)), ErrorCode::kIoError);
  disk.apply_power_loss();
  EXPECT_LE(reopen_store().value().entries.size(), 2);
}

TEST_F(LogStoreTest, FullDiskDamagesNothing) {
  write_records(2);
  disk.set_conditions({.capacity_bytes = disk.get_used_bytes()});
  EXPECT_ERROR(store->write(make_write({1, 2}, 1, 1000)), ErrorCode::kNoSpace);
  EXPECT_EQ(reopen_store().value().entries.size(), 2);
}

TEST_F(LogStoreTest, FailureAtAnyOperationKeepsCompletedWritesAndIsAtomic) {
  std::mt19937_64 generator(1);
  DiskContent expected;
  segment_bytes = 1500;
  ASSERT_OK(reopen_store());
  for (int iteration = 0; iteration < 5000; ++iteration) {
    SCOPED_TRACE(iteration);
    DiskContent attempted = expected;
    disk.set_operation_trigger(generator() % 20, [&] { disk.set_online(false); });
    disk.set_conditions({.write_error_rate = 0.05, .sync_error_rate = 0.1});
    while (true) {
      const LogWrite log_write = draw_write(expected.log, generator);
      attempted.apply_write(log_write);
      if (!store->write(log_write)) break;
      expected = attempted;
    }
    disk.set_operation_trigger(0, nullptr);
    disk.set_conditions({});
    disk.set_online(true);
    // Otherwise only the process stops, and the unsynced data stays visible.
    if (generator() % 2 == 0) disk.apply_power_loss();

    const Result<StoredLog> log = reopen_store();
    ASSERT_OK(log);
    if (log->hard_state == attempted.log.hard_state) expected = attempted;
    const LogIndex base_index = expected.log.base.index;
    ASSERT_LE(log->base.index, base_index);
    ASSERT_EQ(format_log(*log, base_index), format_log(expected.log, base_index));
  }
}

TEST_F(LogStoreTest, DataThatWasReadAtOpenSurvivesPowerLoss) {
  for (int iteration = 0; iteration < 20; ++iteration) {
    disk.erase_all();
    write_records(1);
    disk.set_operation_trigger(1, [&] { disk.set_online(false); });
    ASSERT_FALSE(store->write(make_write({1, 1}, 1, 1)));
    disk.set_online(true);
    ASSERT_EQ(reopen_store().value().entries.size(), 2);
    disk.apply_power_loss();
    ASSERT_EQ(reopen_store().value().entries.size(), 2);
  }
}

}  // namespace
}  // namespace capfs::raft
