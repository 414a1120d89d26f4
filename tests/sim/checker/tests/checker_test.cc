#include "sim/checker/checker.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "protocol/entry_name.h"
#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

using enum OperationKind;

constexpr InodeId kFileId = 2;
constexpr size_t kWriter = 0;
constexpr size_t kReader = 1;
constexpr uint32_t kFileMode = S_IFREG | 0644;
constexpr std::string_view kOldBytes = "old old old old ";
constexpr std::string_view kNewBytes = "NEW-NEW-NEW-NEW-";

// Builds a history in which each operation ends before the next starts. The writer has created the
// file "name", written kOldBytes and synced them.
class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    for (const size_t index : {kWriter, kReader}) {
      history.sessions[index + 1] = {
          .client_index = index, .start = history.advance_tick(), .has_requests = true};
    }
    history.inodes[kRootInodeId].state.set_value(history.advance_tick(),
                                                 {.mode = S_IFDIR, .link_count = 1});
    add_operation({.kind = kCreate, .entry = entry}, [&] {
      set_listing({{entry.name, kFileId}});
      set_incomplete(false);
    });
    add_write(kOldBytes);
    add_operation({.kind = kSync});
  }

  // Runs `change_log` while the operation is running.
  Operation& add_operation(Operation operation, const std::function<void()>& change_log = [] {}) {
    if (operation.inode_id == 0 && operation.kind != kLookUp) operation.inode_id = kFileId;
    operation.start = history.advance_tick();
    change_log();
    operation.end = history.advance_tick();
    return history.operations.emplace_back(std::move(operation));
  }
  Operation& add_write(std::string_view bytes, uint64_t offset = 0) {
    return add_operation({.kind = kWrite, .offset = offset, .data = Buffer::copy_from(bytes)});
  }
  // Reads the whole file.
  Operation& add_read(std::string_view bytes) {
    return add_operation(
        {.kind = kRead, .client_index = kReader, .size = 100, .data = Buffer::copy_from(bytes)});
  }
  void add_stat(uint64_t size, uint32_t mode = kFileMode) {
    add_operation({.kind = kStat,
                   .client_index = kReader,
                   .size = size,
                   .state = {.mode = mode, .link_count = 1}});
  }
  void add_recover() {
    add_operation({.kind = kRecover}, [&] {
      history.inodes[kFileId].recoveries.push_back(history.advance_tick());
      set_incomplete(false);
    });
  }

  Operation& add_lock(OperationKind kind, size_t client_index, proto::FileLock::Type type) {
    Operation operation{.kind = kind, .client_index = client_index, .open_start = client_index + 1};
    operation.lock.set_owner(client_index + 1);
    operation.lock.set_type(type);
    operation.lock.set_end(1);
    return add_operation(std::move(operation));
  }
  void apply_mixed_write(std::string_view bytes, uint64_t offset) {
    history.inodes[kFileId].mixed_writes.push_back(
        {history.advance_tick(), kWriter, offset, std::string(bytes)});
  }

  void set_listing(Listing listing) {
    history.inodes[kRootInodeId].listing.set_value(history.advance_tick(), std::move(listing));
  }
  void set_incomplete(bool is_incomplete) {
    InodeState state{.mode = kFileMode, .link_count = 1};
    if (is_incomplete) state.incomplete_ranges.add(0, kUnboundedEnd);
    history.inodes[kFileId].state.set_value(history.advance_tick(), state);
  }
  void evict_writer() {
    history.faults.push_back({FaultEffect::kSessionEnd, kWriter, history.advance_tick()});
    history.inodes[kFileId].losses.push_back({history.advance_tick(), kWriter});
    history.sessions[kWriter + 1].end = history.advance_tick();
    set_incomplete(true);
  }

  void expect_violation(const std::string& message) const {
    const Result<void> result = check_history(history);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr(message));
  }

  const EntryName entry{kRootInodeId, "name"};
  History history;
};

TEST_F(CheckerTest, AcceptsCurrentResults) {
  add_write(kNewBytes, 20);
  add_read(std::string(kOldBytes) + std::string(4, '\0') + std::string(kNewBytes));
  add_stat(36);
  add_operation({.kind = kTruncate, .size = 3});
  add_operation({.kind = kAppend, .offset = 3, .data = Buffer::copy_from("er")});
  add_read("older");
  add_operation({.kind = kLookUp, .inode_id = kFileId, .entry = entry});
  EXPECT_OK(check_history(history));
}

TEST_F(CheckerTest, AcceptsEitherVersionForAConcurrentRead) {
  const Tick start = history.advance_tick();
  add_write(kNewBytes);
  add_read(kOldBytes).start = start;
  add_read(kNewBytes).start = start;
  EXPECT_OK(check_history(history));
}

TEST_F(CheckerTest, RejectsOlderBytes) {
  add_write(kNewBytes);
  add_read(kOldBytes);
  expect_violation("wrong bytes in [0,16)");
}

TEST_F(CheckerTest, RejectsZeros) {
  add_read(std::string(kOldBytes.size(), '\0'));
  expect_violation("zeros in [0,16)");
}

TEST_F(CheckerTest, RejectsBytesOfAFailedOrLaterWrite) {
  add_write(kNewBytes).is_interrupted = true;
  add_read(kNewBytes);
  add_write(kNewBytes);
  expect_violation("wrong bytes");
}

TEST_F(CheckerTest, RejectsAFalseEndOfFile) {
  add_write(kNewBytes, kOldBytes.size());
  add_read(kOldBytes);
  expect_violation("wrong file size: read");
}

TEST_F(CheckerTest, RejectsBytesThatWereTruncated) {
  add_operation({.kind = kTruncate, .size = 0});
  add_operation({.kind = kTruncate, .size = kOldBytes.size()});
  add_read(kOldBytes);
  expect_violation("wrong bytes");
}

TEST_F(CheckerTest, RejectsAStaleSize) {
  add_write(kNewBytes, 50);
  add_stat(kOldBytes.size());
  expect_violation("wrong file size: stat");
}

TEST_F(CheckerTest, RejectsAnAppendThatOverwrites) {
  add_operation({.kind = kAppend, .offset = 0, .data = Buffer::copy_from(kNewBytes)});
  expect_violation("wrong file size: append");
}

TEST_F(CheckerTest, AcceptsAnErrorAfterALossAndOlderBytesAfterRecover) {
  add_write(kNewBytes);
  evict_writer();
  add_read("").error = Error{ErrorCode::kLostWrite, ""};
  add_recover();
  add_read(kOldBytes);
  EXPECT_OK(check_history(history));
}

TEST_F(CheckerTest, RejectsOlderBytesAfterALossWithoutRecover) {
  add_write(kNewBytes);
  evict_writer();
  add_read(kOldBytes);
  expect_violation("wrong bytes");
}

TEST_F(CheckerTest, AcceptsAShortSizeAfterALossOnlyWithAnUnreadableLastByte) {
  add_write(kNewBytes, kOldBytes.size());
  evict_writer();
  add_stat(kOldBytes.size() + 1);
  history.operations.back().state.incomplete_ranges.add(kOldBytes.size(), kUnboundedEnd);
  EXPECT_OK(check_history(history));
  history.operations.back().size = kOldBytes.size();
  expect_violation("wrong file size: stat");
}

TEST_F(CheckerTest, RejectsTheLossOfASyncedWrite) {
  add_write(kNewBytes);
  add_operation({.kind = kSync});
  evict_writer();
  add_recover();
  add_read(kOldBytes);
  expect_violation("wrong bytes");
}

TEST_F(CheckerTest, RejectsAnEvictedWriteThatAppearsLater) {
  add_write(kNewBytes);
  evict_writer();
  add_recover();
  add_read(kOldBytes);
  add_read(kNewBytes);
  expect_violation("disagree on [0,16)");
}

TEST_F(CheckerTest, RejectsARecoveryThatNobodyRequested) {
  evict_writer();
  add_recover();
  history.operations.pop_back();
  expect_violation("without a call of recover");
}

TEST_F(CheckerTest, RejectsAnErrorWithoutALoss) {
  add_read("").error = Error{ErrorCode::kLostWrite, ""};
  expect_violation("no fault explains the error");
}

TEST_F(CheckerTest, RejectsNoSpaceWithoutAFullDisk) {
  add_write(kNewBytes).error = Error{ErrorCode::kNoSpace, ""};
  expect_violation("no fault explains the error");
}

TEST_F(CheckerTest, RejectsAnEvictionWithoutAFault) {
  evict_writer();
  history.faults.clear();
  expect_violation("no fault explains the end of session_id=1");
}

TEST_F(CheckerTest, RequiresThatTheRenameOfAnIncompleteFileFails) {
  evict_writer();
  Operation rename{.kind = kRename,
                   .client_index = kReader,
                   .entry = entry,
                   .destination = {kRootInodeId, "final"}};
  add_operation(rename).error = Error{ErrorCode::kLostWrite, ""};
  EXPECT_OK(check_history(history));
  add_operation(rename, [&] { set_listing({{"final", kFileId}}); });
  expect_violation("an incomplete file was renamed");
}

TEST_F(CheckerTest, RejectsARenameThatLeavesWritesBuffered) {
  Timeline<bool>& has_intent = history.inodes[kFileId].has_write_intent;
  const EntryName final_entry{kRootInodeId, "final"};
  has_intent.set_value(history.advance_tick(), true);
  add_write(kNewBytes);
  add_operation({.kind = kRename, .entry = entry, .destination = final_entry}, [&] {
    has_intent.set_value(history.advance_tick(), false);
    set_listing({{final_entry.name, kFileId}});
  });
  EXPECT_OK(check_history(history));
  has_intent.set_value(history.advance_tick(), true);
  add_write(kOldBytes);
  add_operation({.kind = kRename, .entry = final_entry, .destination = entry},
                [&] { set_listing({{entry.name, kFileId}}); });
  expect_violation("was published with buffered writes");
}

TEST_F(CheckerTest, RejectsALossOnFullServersUnlessTheFileIsRemoved) {
  history.faults.push_back({FaultEffect::kNoSpace, std::nullopt, history.advance_tick()});
  InodeRecord& file = history.inodes[kFileId];
  file.losses = {{history.advance_tick(), kWriter, /*is_session_end=*/false}};
  expect_violation("nothing explains that client=0 lost writes");
  file.state.set_value(history.advance_tick(), {.mode = kFileMode});
  file.losses.front().tick = history.advance_tick();
  EXPECT_OK(check_history(history));
}

TEST_F(CheckerTest, RejectsAStaleDirectoryTime) {
  history.inodes[kRootInodeId].directory_modification_time.set_value(history.advance_tick(), 2s);
  Operation& stat = add_operation({.kind = kStat,
                                   .client_index = kReader,
                                   .inode_id = kRootInodeId,
                                   .state = {.mode = S_IFDIR, .link_count = 1},
                                   .modification_time = 2s});
  EXPECT_OK(check_history(history));
  stat.modification_time = 1s;
  expect_violation("stale directory time");
}

TEST_F(CheckerTest, RejectsAMarkerOfLostCreatesThatVanishes) {
  const EntryName marker{kRootInodeId, std::string(kLostCreatesName)};
  history.set_entry(marker, kFileId + 1);
  EXPECT_OK(check_history(history));
  history.set_entry(marker, 0);
  expect_violation("hides its lost creates");
}

TEST_F(CheckerTest, RejectsACreateThatRemovesTheMarkerOfAnUnchangedDirectory) {
  const EntryName marker{kRootInodeId, std::string(kLostCreatesName)};
  const EntryName other_entry{kRootInodeId, "other"};
  history.set_entry(marker, kFileId + 1);
  add_operation({.kind = kCreate, .inode_id = kFileId + 2, .entry = other_entry}, [&] {
    history.set_entry(marker, 0);
    history.set_entry(other_entry, kFileId + 2);
  });
  expect_violation("hides its lost creates");
}

TEST_F(CheckerTest, RejectsAStaleName) {
  add_operation({.kind = kRemove, .entry = entry}, [&] { set_listing({}); });
  add_operation({.kind = kLookUp, .client_index = kReader, .inode_id = kFileId, .entry = entry});
  expect_violation("stale name");
}

TEST_F(CheckerTest, RejectsAStaleAbsentName) {
  add_operation({.kind = kLookUp, .client_index = kReader, .entry = entry});
  expect_violation("stale name");
}

TEST_F(CheckerTest, RejectsAStaleListing) {
  add_operation({.kind = kList, .client_index = kReader, .inode_id = kRootInodeId});
  expect_violation("stale listing");
}

TEST_F(CheckerTest, AcceptsPagesThatOmitOnlyTheNamesOfOtherPages) {
  add_operation({.kind = kLink, .entry = {kRootInodeId, "z"}},
                [&] { set_listing({{entry.name, kFileId}, {"z", kFileId}}); });
  add_operation({.kind = kList,
                 .inode_id = kRootInodeId,
                 .listing = {{entry.name, kFileId}},
                 .is_last_page = false});
  add_operation({.kind = kList,
                 .inode_id = kRootInodeId,
                 .listing = {{"z", kFileId}},
                 .after_name = entry.name});
  EXPECT_OK(check_history(history));
  add_operation({.kind = kList, .inode_id = kRootInodeId, .after_name = entry.name});
  expect_violation("stale listing");
}

// Two concurrent operations add the names "first" and "second", in this order.
class ConcurrentListingTest : public CheckerTest {
 protected:
  ConcurrentListingTest() { history.set_entry(entry, kFileId); }

  // Runs `list` and then applies both changes, all during the two operations.
  void add_links(const std::function<void()>& list) {
    add_operation({.kind = kLink, .entry = first}, [&] {
      add_operation({.kind = kLink, .entry = second}, [&] {
        list();
        history.set_entry(first, kFileId);
        history.set_entry(second, kFileId);
      });
    });
  }
  void add_listing_without_first(const std::function<void()>& change_log) {
    add_operation({.kind = kList,
                   .client_index = kReader,
                   .inode_id = kRootInodeId,
                   .listing = {{entry.name, kFileId}, {second.name, kFileId}}},
                  change_log);
  }

  const EntryName first{kRootInodeId, "first"};
  const EntryName second{kRootInodeId, "second"};
};

TEST_F(ConcurrentListingTest, MayLackAnUnappliedTransactionThatWasDecidedAfterItsStart) {
  add_links([&] {
    add_listing_without_first([&] {
      history.decide_entry(first, kFileId);
      history.set_entry(second, kFileId);
    });
  });
  EXPECT_OK(check_history(history));
}

TEST_F(ConcurrentListingTest, NeedsATransactionThatWasDecidedBeforeItsStart) {
  add_links([&] {
    history.decide_entry(first, kFileId);
    add_listing_without_first([&] { history.set_entry(second, kFileId); });
  });
  expect_violation("stale listing");
}

TEST_F(ConcurrentListingTest, NeedsAChangeThatItsShardAppliedBeforeAListedOne) {
  add_links([&] {
    add_listing_without_first([&] {
      history.set_entry(first, kFileId);
      history.set_entry(second, kFileId);
    });
  });
  expect_violation("stale listing");
}

TEST_F(ConcurrentListingTest, RejectsANameWhoseRemovalWasDecidedBeforeItsStart) {
  add_operation({.kind = kRemove, .entry = entry}, [&] {
    history.decide_entry(entry, 0);
    add_operation({.kind = kList,
                   .client_index = kReader,
                   .inode_id = kRootInodeId,
                   .listing = {{entry.name, kFileId}}});
    history.set_entry(entry, 0);
  });
  expect_violation("stale listing");
}

TEST_F(CheckerTest, RejectsAStaleMode) {
  add_stat(kOldBytes.size(), S_IFREG | 0600);
  expect_violation("stale attributes");
}

TEST_F(CheckerTest, RejectsAStaleExtendedAttribute) {
  const InodeState state{.mode = kFileMode, .link_count = 1, .extended_attribute = "value"};
  add_operation({.kind = kChangeAttribute, .state = state},
                [&] { history.inodes[kFileId].state.set_value(history.advance_tick(), state); });
  EXPECT_OK(check_history(history));
  add_stat(kOldBytes.size());
  expect_violation("stale attributes");
}

TEST_F(CheckerTest, RejectsAnAttributeChangeWithoutAnEffect) {
  add_operation({.kind = kChangeAttribute, .state = {.extended_attribute = "value"}});
  expect_violation("the extended attribute did not change");
}

TEST_F(CheckerTest, RejectsAlreadyExistsForAnAbsentAttribute) {
  add_operation({.kind = kChangeAttribute, .error = Error{ErrorCode::kNoAttribute, ""}});
  EXPECT_OK(check_history(history));
  add_operation({.kind = kChangeAttribute, .error = Error{ErrorCode::kAlreadyExists, ""}});
  expect_violation("the namespace does not explain the error");
}

TEST_F(CheckerTest, RejectsBytesInAHole) {
  add_operation({.kind = kPunchHole, .offset = 8, .size = 100});
  add_read(std::string(kOldBytes.substr(0, 8)) + std::string(8, '\0'));
  EXPECT_OK(check_history(history));
  add_read(kOldBytes);
  expect_violation("wrong bytes in [8,16)");
}

TEST_F(CheckerTest, RejectsASizeThatMissesAnAllocation) {
  add_operation({.kind = kZeroRange, .offset = 40});
  add_stat(40);
  EXPECT_OK(check_history(history));
  add_stat(kOldBytes.size());
  expect_violation("wrong file size");
}

TEST_F(CheckerTest, RejectsACopyWithALaterWriteOfItsSource) {
  constexpr InodeId kCopyId = 3;
  add_operation(
      {.kind = kCopy, .inode_id = kCopyId, .size = kOldBytes.size(), .source_inode_id = kFileId});
  add_write(kNewBytes);
  add_read(kOldBytes).inode_id = kCopyId;
  EXPECT_OK(check_history(history));
  add_read(kNewBytes).inode_id = kCopyId;
  expect_violation("wrong bytes in [0,16)");
}

TEST_F(CheckerTest, RejectsConflictingLocks) {
  add_lock(kLock, kWriter, proto::FileLock::SHARED);
  Operation& second_lock = add_lock(kLock, kReader, proto::FileLock::SHARED);
  EXPECT_OK(check_history(history));
  second_lock.lock.set_type(proto::FileLock::EXCLUSIVE);
  expect_violation("a lock conflicts with");
}

TEST_F(CheckerTest, RejectsARefusalAfterTheUnlock) {
  const Error refusal{ErrorCode::kWouldBlock, ""};
  add_lock(kLock, kWriter, proto::FileLock::EXCLUSIVE);
  add_lock(kLock, kReader, proto::FileLock::SHARED).error = refusal;
  add_lock(kUnlock, kWriter, proto::FileLock::NONE);
  EXPECT_OK(check_history(history));
  add_lock(kLock, kReader, proto::FileLock::SHARED).error = refusal;
  expect_violation("no lock explains the refusal");
}

TEST_F(CheckerTest, RejectsAWriteAfterItsLockEndedWithTheSession) {
  const Tick open_start = add_lock(kLock, kWriter, proto::FileLock::EXCLUSIVE).open_start;
  evict_writer();
  add_lock(kLock, kReader, proto::FileLock::EXCLUSIVE);
  Operation& write = add_write(kNewBytes);
  write.open_start = open_start;
  write.error = Error{ErrorCode::kLostLock, ""};
  EXPECT_OK(check_history(history));
  write.error.reset();
  expect_violation("after its lock had ended");
}

TEST_F(CheckerTest, RejectsAMixedAppendThatIsAppliedTwice) {
  const Operation append{
      .kind = kAppend, .is_interrupted = true, .data = Buffer::copy_from(kNewBytes)};
  add_operation(append, [&] { apply_mixed_write(kNewBytes, 16); });
  add_read(std::string(kOldBytes) + std::string(kNewBytes));
  EXPECT_OK(check_history(history));
  apply_mixed_write(kNewBytes, 32);
  expect_violation("no call explains the mixed write");
}

TEST_F(CheckerTest, RejectsTheLossOfAMixedWrite) {
  add_operation({.kind = kWrite, .data = Buffer::copy_from(kNewBytes)},
                [&] { apply_mixed_write(kNewBytes, 0); });
  evict_writer();
  add_recover();
  add_read(kOldBytes);
  expect_violation("wrong bytes");
}

TEST_F(CheckerTest, RejectsARemovalWithoutAnEffect) {
  add_operation({.kind = kRemove, .entry = entry});
  expect_violation("changed no name");
}

TEST_F(CheckerTest, RejectsARemovalThatIsExecutedTwice) {
  add_operation({.kind = kRemove, .entry = entry}, [&] {
    set_listing({});
    add_operation({.kind = kLink, .entry = entry}, [&] { set_listing({{entry.name, kFileId}}); });
    set_listing({});
  });
  expect_violation("no operation explains the change");
}

TEST_F(CheckerTest, RejectsNotFoundForAPresentName) {
  add_operation({.kind = kRemove, .error = Error{ErrorCode::kNotFound, ""}, .entry = entry});
  expect_violation("the namespace does not explain the error");
}

}  // namespace
}  // namespace capfs::sim
