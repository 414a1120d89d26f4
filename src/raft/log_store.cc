#include "raft/log_store.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>

#include "raft/encoding.h"
#include "raft/log_record.h"

namespace capfs::raft {
namespace {

std::string format_segment_name(uint64_t segment_number) {
  return fmt::format("{:020}.log", segment_number);
}

// Returns the numbers of the segments, which are consecutive.
Result<std::vector<uint64_t>> list_segments(Disk& disk, const std::string& directory) {
  CAPFS_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list_directory(directory));
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name != format_segment_name(number)) continue;
    if (!numbers.empty() && number != numbers.back() + 1) {
      return make_error(ErrorCode::kCorrupt, "Raft log in {:?} lacks segment_number={}", directory,
                        numbers.back() + 1);
    }
    numbers.push_back(number);
  }
  return numbers;
}

Result<void> replay_record(const proto::RaftLogRecord& record, StoredLog& log) {
  const LogPosition previous = decode_position(record.previous());
  if (auto result = validate_entries(previous, record.entries(), record.term()); !result) {
    return make_error(ErrorCode::kCorrupt, "invalid Raft log record: {}", result.error().message);
  }
  const bool is_first = log.replica_id == 0;
  if (record.replica_id() == 0 || (!is_first && record.replica_id() != log.replica_id) ||
      record.term() < log.hard_state.term) {
    return make_error(
        ErrorCode::kCorrupt,
        "Raft log record with replica_id={:x} term={} follows replica_id={:x} term={}",
        record.replica_id(), record.term(), log.replica_id, log.hard_state.term);
  }
  log.replica_id = record.replica_id();
  log.hard_state = {.term = record.term(), .voted_for = record.voted_for()};

  // A record may overwrite entries of a segment that has since been deleted, including the base.
  if (is_first || record.is_reset() || previous.index <= log.base.index) {
    log.base = previous;
    log.entries.clear();
  } else {
    const uint64_t kept_count = previous.index - log.base.index;
    if (kept_count > log.entries.size() || log.entries[kept_count - 1].term != previous.term) {
      return make_error(ErrorCode::kCorrupt, "Raft log lacks the entry at index={} term={}",
                        previous.index, previous.term);
    }
    log.entries.resize(kept_count);
  }
  LogIndex index = previous.index;
  for (const proto::RaftEntry& entry : record.entries()) {
    log.entries.push_back(decode_entry(entry, ++index));
  }
  log.commit_index = record.commit_index();
  if (log.commit_index > index) {
    return make_error(ErrorCode::kCorrupt, "Raft log has commit_index={} beyond last_index={}",
                      log.commit_index, index);
  }
  return {};
}

}  // namespace

Result<LogStore::Opened> LogStore::open(Disk& disk, LogStoreOptions options) {
  CAPFS_RETURN_IF_ERROR(disk.create_directory(options.directory));
  const size_t separator = options.directory.rfind('/');
  CAPFS_RETURN_IF_ERROR(disk.sync_directory(
      options.directory.substr(0, separator == std::string::npos ? 0 : separator)));
  CAPFS_ASSIGN_OR_RETURN(const auto numbers, list_segments(disk, options.directory));

  Opened opened{.store = std::unique_ptr<LogStore>(new LogStore(disk, std::move(options)))};
  LogStore& store = *opened.store;
  for (const uint64_t number : numbers) {
    CAPFS_RETURN_IF_ERROR(store.load_segment(number, number == numbers.back(), opened.log));
  }
  // After a crash of the process alone, what was just read may exist only in the page cache.
  if (store.file_) CAPFS_RETURN_IF_ERROR(store.file_->sync());
  CAPFS_RETURN_IF_ERROR(disk.sync_directory(store.options_.directory));

  store.replica_id_ = opened.log.replica_id;
  if (store.replica_id_ != 0) return opened;
  if (!numbers.empty() && numbers.front() != 0) {
    return make_error(ErrorCode::kCorrupt, "Raft log has no valid record in segment_number={}",
                      numbers.front());
  }
  if (store.options_.new_replica_id == 0) {
    return make_error(ErrorCode::kInvalidArgument, "new_replica_id must not be 0");
  }
  store.replica_id_ = opened.log.replica_id = store.options_.new_replica_id;
  opened.log.is_new = true;
  CAPFS_RETURN_IF_ERROR(store.write({}));
  return opened;
}

std::string LogStore::get_segment_path(uint64_t segment_number) const {
  return options_.directory + (options_.directory.empty() ? "" : "/") +
         format_segment_name(segment_number);
}

Result<void> LogStore::load_segment(uint64_t segment_number, bool is_last, StoredLog& log) {
  const std::string path = get_segment_path(segment_number);
  CAPFS_ASSIGN_OR_RETURN(file_, disk_.open_file(path, OpenMode::kExisting));
  CAPFS_ASSIGN_OR_RETURN(const uint64_t size, file_->get_size());
  CAPFS_ASSIGN_OR_RETURN(const Buffer content, file_->read(0, size));
  segments_.push_back({.number = segment_number});
  file_size_ = 0;
  uint64_t last_record_offset = 0;
  while (true) {
    CAPFS_ASSIGN_OR_RETURN(const std::optional<ParsedRecord> parsed,
                           parse_record({segment_number, file_size_}, content.get_view()));
    if (!parsed) break;
    CAPFS_RETURN_IF_ERROR(replay_record(parsed->record, log));
    account_record(parsed->record);
    last_record_offset = std::exchange(file_size_, parsed->end_offset);
  }
  if (!is_last && (file_size_ != size || size == 0)) {
    return make_error(ErrorCode::kCorrupt, "Raft log segment {:?} is damaged at offset={}", path,
                      file_size_);
  }
  if (!is_last) return {};
  if (file_size_ != size) CAPFS_RETURN_IF_ERROR(file_->truncate(file_size_));
  if (file_size_ == 0) return {};
  // After a failed sync the kernel marks the pages clean, so the last record can be readable
  // although no later sync would store it. Writing it again makes it dirty.
  const std::array last_record{
      content.get_view().substr(last_record_offset, file_size_ - last_record_offset)};
  return file_->write(last_record_offset, last_record);
}

void LogStore::account_record(const proto::RaftLogRecord& record) {
  if (record.is_reset()) {
    for (Segment& segment : segments_) segment.max_index = 0;
  }
  LogIndex& max_index = segments_.back().max_index;
  max_index = std::max(max_index, record.previous().index() + record.entries_size());
}

Result<void> LogStore::write(const LogWrite& log_write) {
  if (failure_) return tl::unexpected(*failure_);
  Result<void> result = append_record(log_write);
  if (result) result = remove_segments(log_write.compacted_index);
  if (!result) failure_ = result.error();
  return result;
}

Result<void> LogStore::append_record(const LogWrite& log_write) {
  proto::RaftLogRecord record;
  record.set_replica_id(replica_id_);
  record.set_term(log_write.hard_state.term);
  record.set_voted_for(log_write.hard_state.voted_for);
  record.set_is_reset(log_write.is_reset);
  record.set_commit_index(log_write.commit_index);
  encode_position(log_write.previous, *record.mutable_previous());
  for (const Entry& entry : log_write.entries) encode_entry(entry, *record.add_entries());
  if (record.ByteSizeLong() > std::numeric_limits<int>::max()) {
    return make_error(ErrorCode::kFileTooLarge, "Raft log record size={} exceeds 2 GiB",
                      record.ByteSizeLong());
  }

  const bool is_new_segment = !file_ || (file_size_ > 0 && file_size_ >= options_.segment_bytes);
  if (is_new_segment) {
    const uint64_t number = segments_.empty() ? 0 : segments_.back().number + 1;
    CAPFS_ASSIGN_OR_RETURN(file_,
                           disk_.open_file(get_segment_path(number), OpenMode::kCreateEmpty));
    segments_.push_back({.number = number});
    file_size_ = 0;
  }
  const std::string bytes =
      frame_record({segments_.back().number, file_size_}, record.SerializeAsString());
  CAPFS_RETURN_IF_ERROR(file_->write(file_size_, std::array<std::string_view, 1>{bytes}));
  CAPFS_RETURN_IF_ERROR(file_->sync());
  file_size_ += bytes.size();
  account_record(record);
  if (!is_new_segment) return {};
  return disk_.sync_directory(options_.directory);
}

Result<void> LogStore::remove_segments(LogIndex compacted_index) {
  // The directory is synced after each removal, so that a power loss leaves no gap. One removal
  // per write keeps up with the creation of segments and bounds the delay of that write.
  if (segments_.size() == 1 || segments_.front().max_index > compacted_index) return {};
  CAPFS_RETURN_IF_ERROR(disk_.remove(get_segment_path(segments_.front().number)));
  segments_.pop_front();
  return disk_.sync_directory(options_.directory);
}

}  // namespace capfs::raft
