// Each kind of violation is planted in a history, next to the closest history that is valid.

#include <gmock/gmock.h>

#include "check/history_builder.h"

namespace capfs::check {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kName = make_name(NameClass::kContended, 0);
constexpr uint64_t kOtherName = make_name(NameClass::kPublished, 0);
constexpr uint64_t kTemporaryName = make_name(NameClass::kTemporary, 0);
constexpr uint64_t kLinkedName = make_name(NameClass::kLinked, 0);
constexpr uint64_t kInode = 7;
constexpr uint64_t kOtherInode = 8;

// Two workers have one file open, whose 64 bytes the first has written and synced.
class VerifierTest : public testing::Test, public HistoryBuilder {
 public:
  VerifierTest() { sync_file(writer); }

  // Returns one entry for each count in a table of the report.
  std::vector<std::string> list_findings(const std::string& table) {
    // Without a later operation, a worker counts as failed.
    for (const uint32_t descriptor : {writer, reader}) {
      complete_operation(start_on_file(Invocation::CLOSE, descriptor));
    }
    const Report report = verify_history(history, {});
    std::vector<std::string> names;
    for (const auto& [name, count] : report[table].items()) {
      names.insert(names.end(), count.get<size_t>(), name);
    }
    return names;
  }
  std::vector<std::string> list_violations() { return list_findings("violation_counts"); }

  // Returns a write of [0, `length`) whose writer is then evicted.
  uint32_t lose_write(uint32_t length = 64) {
    const uint32_t id = write_range(writer, 0, length);
    evict_writer();
    return id;
  }

  void evict_writer() {
    sync_file(writer, EIO);
    lose_session(writing_worker);
  }

  uint32_t create_other_file(uint64_t name) {
    return resolve_name(writing_worker, Invocation::CREATE, name, kOtherInode);
  }

  const uint32_t writing_worker = join_worker("writer");
  const uint32_t reading_worker = join_worker("reader");
  const uint32_t writer = resolve_name(writing_worker, Invocation::CREATE, kName, kInode);
  const uint32_t reader = resolve_name(reading_worker, Invocation::OPEN, kName, kInode);
  const uint32_t synced_write = write_range(writer, 0, 64);
};

TEST_F(VerifierTest, CountsBusErrorUnlessItsPageIsPastTheEndOfFile) {
  for (const uint32_t size : {8, 0}) {
    truncate_file(writer, size);
    complete_operation(start_on_file(Invocation::MMAP, reader, 16, 8), EFAULT);
    const Report report = verify_history(history, {});
    EXPECT_EQ(report["coverage"]["read_error"], 1) << "size=" << size;
  }
}

TEST_F(VerifierTest, RequiresZerosAfterWriteOfZeros) {
  history.operations[write_range(writer, 16, 16) - 1].writes_zeros = true;
  read_to_end(reader, {{synced_write, 64}});
  read_to_end(reader, {{synced_write, 16}, {kZeros, 16}, {synced_write, 32}});
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, AcceptsOverwritesHolesAndTruncations) {
  const uint32_t overwrite = write_range(writer, 16, 16);
  const uint32_t extension = write_range(writer, 96, 32);
  read_to_end(
      reader,
      {{synced_write, 16}, {overwrite, 16}, {synced_write, 32}, {kZeros, 32}, {extension, 32}});
  truncate_file(writer, 8);
  truncate_file(writer, 24);
  read_to_end(reader, {{synced_write, 8}, {kZeros, 16}});
  stat_file(reader, 24);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(VerifierTest, FindsZeros) {
  read_prefix(reader, {{synced_write, 56}, {kZeros, 8}});
  EXPECT_THAT(list_violations(), ElementsAre("zeros"));
}

TEST_F(VerifierTest, FindsOldBytesInEachKindOfRead) {
  const uint32_t overwrite = write_range(writer, 0, 64);
  for (const auto kind : {Invocation::READ, Invocation::MMAP, Invocation::SENDFILE}) {
    complete_read(kind, reader, make_read_result({{overwrite, 32}, {synced_write, 32}}));
  }
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes", "old_bytes", "old_bytes"));
}

TEST_F(VerifierTest, FindsTruncatedBytesThatReturn) {
  truncate_file(writer, 0);
  truncate_file(writer, 64);
  read_prefix(reader, {{synced_write, 64}});
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, FindsWrongBytesBeforeReadError) {
  complete_operation(start_on_file(Invocation::READ, reader, 0, 64), EIO,
                     make_read_result({{kZeros, 8}}));
  EXPECT_THAT(list_violations(), ElementsAre("zeros"));
}

TEST_F(VerifierTest, FindsCorruptBytesAndBytesOfAnotherFile) {
  read_prefix(reader, {{kCorruptBytes, 8}});
  read_prefix(reader, {{write_range(create_other_file(kOtherName), 0, 64), 64}});
  EXPECT_THAT(list_violations(), ElementsAre("corrupt_bytes", "corrupt_bytes"));
}

TEST_F(VerifierTest, FindsShortFile) {
  write_range(writer, 64, 64);
  read_to_end(reader, {{synced_write, 64}});
  stat_file(reader, 64);
  EXPECT_THAT(list_violations(), ElementsAre("short_file", "short_file"));
}

TEST_F(VerifierTest, FindsLongFile) {
  truncate_file(writer, 32);
  stat_file(reader, 64);
  read_prefix(reader, {{synced_write, 32}, {kZeros, 32}});
  complete_read(Invocation::MMAP, reader, make_read_result({{synced_write, 32}, {kZeros, 32}}));
  EXPECT_THAT(list_violations(), ElementsAre("long_file", "long_file"));
}

TEST_F(VerifierTest, AcceptsEitherValueDuringWrite) {
  const uint32_t early_read = start_on_file(Invocation::READ, reader, 0, 64);
  const uint32_t late_read = start_on_file(Invocation::READ, reader, 0, 64);
  const uint32_t overwrite = write_range(writer, 0, 64);
  complete_operation(late_read, 0, make_read_result({{overwrite, 32}, {synced_write, 32}}));
  complete_operation(early_read, 0, make_read_result({{synced_write, 64}}));
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(VerifierTest, FindsOldBytesAfterReadOfUnreportedWrite) {
  const uint32_t overwrite = start_on_file(Invocation::WRITE, writer, 0, 64);
  read_prefix(reader, {{synced_write, 64}});
  read_prefix(reader, {{overwrite, 64}});
  EXPECT_THAT(list_violations(), IsEmpty());
  read_prefix(reader, {{synced_write, 64}});
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, FindsConcurrentWritesThatChangeOrder) {
  const uint32_t first = start_on_file(Invocation::WRITE, writer, 0, 64);
  const uint32_t second = write_range(reader, 0, 64);
  complete_operation(first);
  read_prefix(reader, {{first, 64}});
  read_prefix(writer, {{second, 64}});
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, FailedTruncationExplainsZerosOnlyUntilItSettles) {
  complete_operation(start_on_file(Invocation::TRUNCATE, writer, 0), EIO);
  write_range(writer, 0, 64);
  read_to_end(reader, {});
  EXPECT_THAT(list_violations(), IsEmpty());
  advance_time(31 * kSecond);
  write_range(writer, 0, 64);
  read_prefix(reader, {{kZeros, 64}});
  EXPECT_THAT(list_violations(), ElementsAre("zeros"));
}

TEST_F(VerifierTest, AcceptsLostWriteThatFailsUntilRecovery) {
  lose_write(128);
  complete_operation(start_on_file(Invocation::READ, reader, 0, 64), EIO);
  stat_file(reader, 65);
  recover_file(reader);
  read_to_end(reader, {{synced_write, 64}});
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_THAT(list_findings("exceptions"), ElementsAre("size_after_lost_write"));
  EXPECT_THAT(list_findings("coverage"), Contains("read_after_recovery"));
}

TEST_F(VerifierTest, FindsSilentlyLostWrite) {
  lose_write();
  recover_file(reader, /*was_incomplete=*/false);
  read_prefix(reader, {{synced_write, 64}});
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, FindsSilentlyLostAppendInSendfile) {
  lose_write(128);
  Completion result = make_read_result({}, /*is_end_of_file=*/true);
  result.set_size(64);
  const uint32_t descriptor = resolve_name(reading_worker, Invocation::OPEN, kName, kInode);
  complete_operation(start_on_file(Invocation::SENDFILE, descriptor, 64, 64), 0, result);
  EXPECT_THAT(list_violations(), ElementsAre("short_file"));
}

TEST_F(VerifierTest, FindsSilentlyLostAppendInSize) {
  lose_write(128);
  stat_file(reader, 64);
  EXPECT_THAT(list_violations(), ElementsAre("short_file"));
}

TEST_F(VerifierTest, FindsRecoveryThatDropsWriteOfHealthyWorker) {
  write_range(writer, 0, 64);
  recover_file(reader);
  read_prefix(reader, {{synced_write, 64}});
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, SlowCallExcusesLostWriteOnlyIfTheSessionIsLost) {
  write_range(writer, 0, 128);
  const uint32_t slow_call = start_on_file(Invocation::FSTAT, writer);
  advance_time(20 * kSecond);
  stat_file(reader, 65);
  recover_file(reader);
  read_prefix(reader, {{synced_write, 64}});
  complete_operation(slow_call, EIO);
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes", "short_file"));
  lose_session(writing_worker);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(VerifierTest, LaterSessionLossDoesNotExcuseLostWrite) {
  write_range(writer, 0, 64);
  sync_file(writer, EIO);
  recover_file(reader);
  read_prefix(reader, {{synced_write, 64}});
  for (int step = 0; step < 100; ++step) {
    advance_time(kSecond / 10);
    resolve_name(writing_worker, Invocation::OPEN, kName, kInode);
  }
  lose_session(writing_worker);
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, CountsBusErrorPastCachedSizeAsException) {
  Completion result;
  result.set_is_past_cached_size(true);
  complete_operation(start_on_file(Invocation::MMAP, reader, 4096, 8), EFAULT, result);
  EXPECT_THAT(list_findings("exceptions"), IsEmpty());
  write_range(writer, 4096, 8);
  complete_operation(start_on_file(Invocation::MMAP, reader, 4096, 8), EFAULT, result);
  EXPECT_THAT(list_findings("exceptions"), ElementsAre("sigbus_past_cached_size"));
}

TEST_F(VerifierTest, FindsRecoveryThatDropsWriteThatAnotherWorkerRead) {
  read_prefix(reader, {{write_range(writer, 0, 64), 64}});
  evict_writer();
  recover_file(reader);
  read_prefix(reader, {{synced_write, 64}});
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, FindsLateFlushOfEvictedWriter) {
  const uint32_t lost_write = lose_write();
  recover_file(reader);
  read_prefix(reader, {{synced_write, 64}});
  read_prefix(reader, {{lost_write, 64}});
  EXPECT_THAT(list_violations(), ElementsAre("late_write"));
}

TEST_F(VerifierTest, FindsRecoveryThatLosesSyncedWrite) {
  write_range(writer, 0, 64);
  sync_file(writer);
  complete_operation(start_on_file(Invocation::WRITE, writer, 64, 64), EIO);
  lose_session(writing_worker);
  recover_file(reader);
  read_prefix(reader, {{synced_write, 64}});
  read_to_end(reader, {});
  EXPECT_THAT(list_violations(), ElementsAre("synced_data_lost", "synced_data_lost"));
}

TEST_F(VerifierTest, FindsSyncedFileThatNeedsRecovery) {
  complete_read(Invocation::SENDFILE, writer, make_read_result({{synced_write, 64}}));
  recover_file(reader);
  EXPECT_THAT(list_violations(), ElementsAre("synced_file_incomplete"));
}

TEST_F(VerifierTest, FindsSyncedFileThatNeedsRecoveryAfterMappedReadOnWritableDescriptor) {
  complete_read(Invocation::MMAP, writer, make_read_result({{synced_write, 64}}));
  evict_writer();
  recover_file(reader);
  EXPECT_THAT(list_violations(), ElementsAre("synced_cached_file_incomplete"));
  read_to_end(reader, {});
  EXPECT_THAT(list_violations(), ElementsAre("synced_data_lost", "synced_cached_file_incomplete"));
}

TEST_F(VerifierTest, FindsSyncedFileThatNeedsRecoveryAfterMappedReadOnReadOnlyDescriptor) {
  complete_read(Invocation::MMAP, reader, make_read_result({{synced_write, 64}}));
  sync_file(reader, EIO);
  lose_session(reading_worker);
  evict_writer();
  recover_file(reader);
  EXPECT_THAT(list_violations(), ElementsAre("synced_file_incomplete"));
}

TEST_F(VerifierTest, PagesOfSendfileExplainRecoveryOnlyUntilFsync) {
  complete_read(Invocation::SENDFILE, writer, make_read_result({{synced_write, 64}}));
  sync_file(writer);
  stat_file(writer, 64);
  advance_time(10 * kSecond);
  evict_writer();
  recover_file(reader);
  EXPECT_THAT(list_violations(), ElementsAre("synced_file_incomplete"));
}

TEST_F(VerifierTest, ExceptsExtraByteOfSizeOnlyWhileFileMayBeIncomplete) {
  lose_write(128);
  stat_file(reader, 65);
  recover_file(reader);
  stat_file(reader, 65);
  EXPECT_THAT(list_violations(), ElementsAre("corrupt_bytes"));
  EXPECT_THAT(list_findings("exceptions"), ElementsAre("size_after_lost_write"));
}

TEST_F(VerifierTest, ExceptsExtraByteOfSizeAfterFailedCreate) {
  complete_operation(start_on_name(writing_worker, Invocation::CREATE, kOtherName), ENOTCONN);
  stat_file(resolve_name(reading_worker, Invocation::OPEN, kOtherName, kOtherInode), 1);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(VerifierTest, FindsFileWithoutFinalRead) {
  create_other_file(kOtherName);
  start_phase(Receipt::FINAL_READS);
  complete_operation(start_on_name(reading_worker, Invocation::FINAL_READ, kOtherName));
  complete_operation(start_on_file(Invocation::READ, reader, 0, 64), EIO);
  start_phase(Receipt::FINISHED);
  EXPECT_THAT(list_violations(), ElementsAre("unreadable_file"));
}

TEST_F(VerifierTest, FindsStaleNameAfterRename) {
  rename_file(create_other_file(kTemporaryName), kName);
  resolve_name(reading_worker, Invocation::OPEN, kName, kOtherInode);
  read_to_end(reader, {{synced_write, 64}});
  EXPECT_THAT(list_violations(), IsEmpty());
  resolve_name(reading_worker, Invocation::OPEN, kName, kInode);
  resolve_name(reading_worker, Invocation::LIST, kName, 0);
  EXPECT_THAT(list_violations(), ElementsAre("stale_name", "stale_name"));
}

TEST_F(VerifierTest, FindsStaleNameAfterUnlinkAndCreate) {
  complete_operation(start_on_name(writing_worker, Invocation::UNLINK, kName));
  resolve_name(reading_worker, Invocation::OPEN, kName, kInode);
  create_other_file(kName);
  resolve_name(reading_worker, Invocation::STAT, kName, 0);
  EXPECT_THAT(list_violations(), ElementsAre("stale_name", "stale_name"));
}

TEST_F(VerifierTest, FindsExclusiveCreateOfExistingName) {
  create_other_file(kName);
  EXPECT_THAT(list_violations(), ElementsAre("stale_name"));
}

TEST_F(VerifierTest, UnreportedCreateExplainsOnlyUnknownInode) {
  start_on_name(writing_worker, Invocation::CREATE, kOtherName);
  resolve_name(reading_worker, Invocation::OPEN, kOtherName, 0);
  resolve_name(reading_worker, Invocation::OPEN, kOtherName, kOtherInode);
  EXPECT_THAT(list_violations(), IsEmpty());
  resolve_name(reading_worker, Invocation::OPEN, kOtherName, kInode);
  resolve_name(reading_worker, Invocation::OPEN, kOtherName, 0);
  EXPECT_THAT(list_violations(), ElementsAre("stale_name", "stale_name"));
}

TEST_F(VerifierTest, FindsMissingLinkAndOldBytesThroughALink) {
  complete_operation(start_link(writer, kLinkedName));
  complete_operation(start_link(reader, kLinkedName), EEXIST);
  const uint32_t link = resolve_name(reading_worker, Invocation::OPEN, kLinkedName, kInode);
  read_prefix(link, {{write_range(writer, 0, 64), 64}});
  EXPECT_THAT(list_violations(), IsEmpty());
  read_prefix(link, {{synced_write, 64}});
  resolve_name(reading_worker, Invocation::OPEN, kLinkedName, 0);
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes", "stale_name"));
}

TEST_F(VerifierTest, FindsLinkCountThatMissesALinkOrARemoval) {
  const uint32_t link = start_link(writer, kLinkedName);
  stat_file(reader, 64, /*link_count=*/1);
  stat_file(reader, 64, /*link_count=*/2);
  complete_operation(link);
  stat_file(reader, 64, /*link_count=*/2);
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_THAT(list_findings("coverage"), Contains("hard_link_count"));
  stat_file(reader, 64, /*link_count=*/1);
  complete_operation(start_on_name(writing_worker, Invocation::UNLINK, kLinkedName));
  stat_file(reader, 64, /*link_count=*/2);
  EXPECT_THAT(list_violations(), ElementsAre("wrong_link_count", "wrong_link_count"));
}

TEST_F(VerifierTest, FindsDirectoryInItsOldParent) {
  traverse_directory(reading_worker, 0, 0);
  complete_operation(start_move(writing_worker, 0, 1));
  complete_operation(start_move(reading_worker, 0, 2), ENOENT);
  traverse_directory(reading_worker, 1, 0);
  EXPECT_THAT(list_violations(), IsEmpty());
  traverse_directory(reading_worker, 0, 0);
  EXPECT_THAT(list_violations(), ElementsAre("misplaced_directory"));
}

TEST_F(VerifierTest, FindsDirectoryInTwoParentsAfterConcurrentMoves) {
  const uint32_t move = start_move(writing_worker, 0, 1);
  complete_operation(start_move(reading_worker, 0, 2));
  complete_operation(move);
  traverse_directory(reading_worker, 1, 0);
  traverse_directory(reading_worker, 2, 0);
  EXPECT_THAT(list_violations(), ElementsAre("misplaced_directory"));
}

TEST_F(VerifierTest, FindsDirectoryInNoParentAfterAFailedMove) {
  complete_operation(start_move(writing_worker, 0, 1), EIO);
  traverse_directory(reading_worker, 0, ENOENT);
  EXPECT_THAT(list_violations(), IsEmpty());
  traverse_directory(reading_worker, 1, ENOENT);
  EXPECT_THAT(list_violations(), ElementsAre("misplaced_directory"));
}

TEST_F(VerifierTest, FindsReusedInode) {
  resolve_name(writing_worker, Invocation::CREATE, kOtherName, kInode);
  EXPECT_THAT(list_violations(), ElementsAre("reused_inode"));
}

TEST_F(VerifierTest, FindsOldEndOfFileFromSendfileOnEarlierDescriptor) {
  write_range(writer, 64, 64);
  complete_read(Invocation::SENDFILE, reader,
                make_read_result({{synced_write, 64}}, /*is_end_of_file=*/true));
  EXPECT_THAT(list_violations(), ElementsAre("short_file"));
}

TEST_F(VerifierTest, FindsOldPageInEarlierMapping) {
  write_range(writer, 0, 64);
  complete_read(Invocation::MMAP, reader, make_read_result({{synced_write, 64}}));
  EXPECT_THAT(list_violations(), ElementsAre("old_bytes"));
}

TEST_F(VerifierTest, ReportShowsOperationsOfViolation) {
  read_prefix(reader, {{kZeros, 64}});
  const Report report = verify_history(history, {});
  EXPECT_EQ(report["verdict"], "violations");
  EXPECT_THAT(format_report(report),
              testing::AllOf(HasSubstr("writer write shared/contended-0 inode=7"),
                             HasSubstr("-> ok [0,64)=zeros")));
}

// Adds a short run that covers every promise without a fault.
class VerdictTest : public VerifierTest {
 public:
  VerdictTest() {
    read_to_end(reader, {{write_range(writer, 0, 32), 32}, {synced_write, 32}});
    stat_file(reader, 64);
  }

  Report finish_run(uint32_t min_operation_count = 0) {
    start_phase(Receipt::FINAL_READS);
    for (const uint32_t worker : final_readers) {
      complete_operation(start_on_name(worker, Invocation::FINAL_READ, kName));
    }
    advance_time(final_phase_duration);
    start_phase(Receipt::FINISHED);
    return verify_history(history, {.min_operation_count = min_operation_count});
  }

  std::vector<uint32_t> final_readers = {writing_worker, reading_worker};
  Time final_phase_duration = 0;
};

TEST_F(VerdictTest, PassesOnlyFinishedRun) {
  EXPECT_EQ(verify_history(history, {.min_operation_count = 0})["verdict"], "inconclusive");
  EXPECT_EQ(finish_run()["verdict"], "pass");
}

TEST_F(VerdictTest, FindsCallThatNeverReturns) {
  start_on_file(Invocation::FSTAT, reader);
  final_phase_duration = 30 * kSecond;
  EXPECT_EQ(finish_run()["verdict"], "violations");
  EXPECT_THAT(list_violations(), ElementsAre("hung_call"));
}

TEST_F(VerdictTest, RejectsRunThatEndsDuringRecentCall) {
  start_on_file(Invocation::FSTAT, reader);
  EXPECT_EQ(finish_run()["verdict"], "inconclusive");
}

TEST_F(VerdictTest, AcceptsUnreportedCallOfRestartedWorker) {
  start_on_file(Invocation::FSTAT, reader);
  final_readers = {writing_worker, join_worker("reader")};
  final_phase_duration = 30 * kSecond;
  EXPECT_EQ(finish_run()["verdict"], "pass");
}

TEST_F(VerdictTest, FindsRestartedWorkerWhoseMountHangs) {
  join_worker("reader");
  final_readers = {writing_worker};
  final_phase_duration = 30 * kSecond;
  EXPECT_EQ(finish_run()["verdict"], "violations");
  EXPECT_THAT(list_violations(), ElementsAre("unresponsive_mount"));
}

TEST_F(VerdictTest, RejectsTooFewOperations) {
  EXPECT_EQ(finish_run(/*min_operation_count=*/100)["verdict"], "inconclusive");
}

TEST_F(VerdictTest, RejectsRunInWhichReadsFail) {
  for (int index = 0; index < 3; ++index) {
    complete_operation(start_on_file(Invocation::READ, reader, 0, 64), EIO);
  }
  EXPECT_EQ(finish_run()["verdict"], "inconclusive");
}

TEST_F(VerdictTest, RejectsRunThatStalls) {
  const uint32_t stalled_sync = start_on_file(Invocation::FSYNC, reader);
  advance_time(60 * kSecond);
  complete_operation(stalled_sync);
  const Report report = finish_run();
  EXPECT_EQ(report["verdict"], "inconclusive");
  EXPECT_EQ(report["longest_stalls"][0]["seconds"], 60);
}

}  // namespace
}  // namespace capfs::check
