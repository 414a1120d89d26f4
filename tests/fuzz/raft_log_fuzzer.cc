// Opens a Raft log built from the input. A log that opens must be usable by a node, and must
// return the same entries after another write.

#include <fuzzer/FuzzedDataProvider.h>

#include <array>

#include "base/check.h"
#include "raft/log_record.h"
#include "raft/log_store.h"
#include "raft/node.h"
#include "sim/world/disk.h"

namespace capfs::raft {
namespace {

// Small values make it likely that consecutive records fit together.
std::string make_payload(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) return input.ConsumeRandomLengthString();
  const auto consume_number = [&] { return input.ConsumeIntegralInRange<uint8_t>(0, 4); };
  proto::RaftLogRecord record;
  record.set_replica_id(consume_number());
  record.set_term(consume_number());
  record.set_commit_index(consume_number());
  record.set_is_reset(input.ConsumeBool());
  record.mutable_previous()->set_term(consume_number());
  record.mutable_previous()->set_index(consume_number());
  for (int count = consume_number(); count > 0; --count) {
    proto::RaftEntry& entry = *record.add_entries();
    entry.set_term(consume_number());
    entry.set_type(consume_number());
    entry.set_data(input.ConsumeRandomLengthString());
  }
  return record.SerializeAsString();
}

void write_segments(FuzzedDataProvider& input, Disk& disk) {
  for (uint64_t number = 0; number < 4 && input.remaining_bytes() > 0; ++number) {
    std::string segment;
    // The fuzzer cannot guess checksums, so records are framed here and damaged afterwards.
    while (input.ConsumeBool())
      segment += frame_record({number, segment.size()}, make_payload(input));
    if (input.ConsumeBool()) {
      const auto offset = input.ConsumeIntegralInRange<size_t>(0, segment.size());
      segment.replace(offset, input.ConsumeIntegral<uint8_t>(), input.ConsumeRandomLengthString());
    }
    const auto file = disk.open_file(fmt::format("{:020}.log", number), OpenMode::kCreateEmpty);
    CAPFS_CHECK(file.value()->write(0, std::array<std::string_view, 1>{segment}), "write failed");
  }
}

void check_log(FuzzedDataProvider& input) {
  sim::Random random(1);
  sim::SimulatedDisk disk(random);
  write_segments(input, disk);
  const LogStoreOptions options{.new_replica_id = 1};
  Result<LogStore::Opened> opened = LogStore::open(disk, options);
  if (!opened) {
    CAPFS_CHECK(
        has_error(opened, ErrorCode::kCorrupt) || has_error(opened, ErrorCode::kNotSupported),
        "unexpected error: {}", opened.error().format());
    return;
  }

  const StoredLog& log = opened->log;
  if (auto node = Node::create({}, log, std::nullopt)) {
    (*node)->tick();
    (*node)->take_output();
  }
  const LogPosition last_position =
      log.entries.empty() ? log.base
                          : LogPosition{log.entries.back().term, log.entries.back().index};
  CAPFS_CHECK(opened->store->write({.hard_state = log.hard_state, .previous = last_position}),
              "write failed");
  const Result<LogStore::Opened> reopened = LogStore::open(disk, options);
  CAPFS_CHECK(reopened, "reopening failed: {}", reopened.error().format());
  CAPFS_CHECK(reopened->log.replica_id == log.replica_id && reopened->log.base == log.base &&
                  reopened->log.entries.size() == log.entries.size(),
              "the log changed: entry_count={}, expected {}", reopened->log.entries.size(),
              log.entries.size());
}

}  // namespace
}  // namespace capfs::raft

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  capfs::raft::check_log(input);
  return 0;
}
