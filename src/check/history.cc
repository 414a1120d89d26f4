#include "check/history.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <algorithm>
#include <cstring>

#include "base/text.h"
#include "check/names.h"

namespace capfs::check {
namespace {

constexpr size_t kMaxFormattedRunCount = 12;

// A file stores references to operations as distances from the newest one, which compress better.
// The conversion is its own inverse.
void convert_references(proto::CheckRecord& record, uint32_t operation_count) {
  const auto convert_id = [&](uint32_t id) { return id == 0 ? 0 : operation_count + 1 - id; };
  if (record.has_invocation()) {
    record.mutable_invocation()->set_descriptor_id(convert_id(record.invocation().descriptor_id()));
  } else if (record.has_completion()) {
    record.mutable_completion()->set_operation_id(convert_id(record.completion().operation_id()));
  }
}

bool is_name_operation(Invocation::Kind kind) {
  return kind == Invocation::OPEN || kind == Invocation::CREATE || kind == Invocation::STAT ||
         kind == Invocation::UNLINK || kind == Invocation::LIST || kind == Invocation::FINAL_READ ||
         kind == Invocation::MOVE || kind == Invocation::TRAVERSE;
}

void add_invocation(History& history, const Invocation& invocation, uint32_t join_index) {
  const uint32_t descriptor = invocation.descriptor_id();
  history.operations.push_back({
      .id = static_cast<uint32_t>(history.operations.size() + 1),
      .kind = invocation.kind(),
      .worker_index = history.joins[join_index].worker_index,
      .join_index = join_index,
      .descriptor = descriptor,
      .offset = invocation.offset(),
      .length = invocation.length(),
      .start_time = history.end_time,
      .name = invocation.name(),
      .source_name = invocation.source_name(),
      .inode = descriptor == 0 ? 0 : history.get_operation(descriptor).inode,
      .is_writable = invocation.is_writable() || invocation.kind() == Invocation::CREATE,
      .writes_zeros = invocation.writes_zeros(),
  });
}

void add_completion(History& history, const proto::CheckCompletion& completion) {
  Operation& operation = history.operations[completion.operation_id() - 1];
  // A worker sends a completion again if its connection failed before the receipt.
  if (operation.is_complete()) return;
  operation.end_time = history.end_time;
  operation.error_number = static_cast<int>(completion.error_number());
  if (operation.descriptor == 0) operation.inode = completion.inode();
  operation.size = completion.size();
  operation.link_count = completion.link_count();
  operation.runs.reserve(completion.runs_size() / 2);
  for (int index = 0; index < completion.runs_size(); index += 2) {
    operation.runs.push_back({completion.runs(index), completion.runs(index + 1)});
  }
  operation.is_end_of_file = completion.is_end_of_file();
  operation.was_incomplete = completion.was_incomplete();
  operation.is_past_cached_size = completion.is_past_cached_size();
}

void add_join(History& history, const std::string& worker_name) {
  auto& names = history.worker_names;
  const auto index = static_cast<uint32_t>(std::ranges::find(names, worker_name) - names.begin());
  if (index == names.size()) names.push_back(worker_name);
  history.joins.push_back({index, history.end_time});
}

std::string format_time(Time time) {
  return time == kNever ? "never" : fmt::format("{}.{:06}", time / kSecond, time % kSecond);
}

std::string format_runs(const Operation& read) {
  std::string text;
  uint64_t offset = read.offset;
  for (const ContentRun& run :
       std::span(read.runs).first(std::min(read.runs.size(), kMaxFormattedRunCount))) {
    std::string source = fmt::format("#{}", run.write_id);
    if (run.write_id == kZeros) source = "zeros";
    if (run.write_id == kCorruptBytes) source = "corrupt";
    text += fmt::format(" [{},{})={}", offset, offset + run.length, source);
    offset += run.length;
  }
  if (read.runs.size() > kMaxFormattedRunCount) text += " ...";
  return read.is_end_of_file ? text + " EOF" : text;
}

}  // namespace

bool Operation::has_result() const {
  return is_successful() || (name != 0 && (error_number == ENOENT || error_number == EEXIST));
}

bool Operation::is_read() const {
  return kind == Invocation::READ || kind == Invocation::MMAP || kind == Invocation::SENDFILE;
}

bool Operation::may_change_name() const {
  return (is_successful() || !has_result()) &&
         (kind == Invocation::CREATE || kind == Invocation::LINK || kind == Invocation::RENAME ||
          kind == Invocation::MOVE || kind == Invocation::UNLINK);
}

bool Operation::is_file_change() const {
  return kind == Invocation::WRITE || kind == Invocation::APPEND || kind == Invocation::STORE ||
         kind == Invocation::TRUNCATE;
}

Result<void> History::add_record(const proto::CheckRecord& record) {
  if (record.delay_microseconds() == 0 || record.delay_microseconds() >= (kNever / 2) - end_time) {
    return make_error(ErrorCode::kCorrupt, "invalid delay_microseconds={}",
                      record.delay_microseconds());
  }
  CAPFS_RETURN_IF_ERROR(validate_record(record, operations.size()));
  if ((record.has_invocation() || record.has_session_loss()) &&
      record.join_index() >= joins.size()) {
    return make_error(ErrorCode::kCorrupt, "invalid join_index={}", record.join_index());
  }
  end_time += record.delay_microseconds();
  if (record.has_invocation()) add_invocation(*this, record.invocation(), record.join_index());
  if (record.has_session_loss()) {
    const Time age = std::min(end_time, record.session_loss().poll_age_microseconds());
    session_losses.push_back({joins[record.join_index()].worker_index, end_time - age, end_time});
  }
  if (record.has_completion()) add_completion(*this, record.completion());
  if (record.has_join()) add_join(*this, record.join().worker_name());
  if (record.phase() == Receipt::FINAL_READS) workload_end_time = end_time;
  if (record.phase() == Receipt::FINISHED) is_finished = true;
  return {};
}

std::string History::format_operation(const Operation& operation) const {
  std::string text =
      fmt::format("#{} {}..{} {} {}", operation.id, format_time(operation.start_time),
                  format_time(operation.end_time),
                  escape_bytes(worker_names[operation.worker_index]), format_kind(operation.kind));
  if (operation.source_name != 0) text += " " + format_name(operation.source_name);
  const uint64_t name = operation.name != 0 || operation.descriptor == 0
                            ? operation.name
                            : get_operation(operation.descriptor).name;
  text += " " + format_name(name);
  if (operation.inode != 0) text += fmt::format(" inode={}", operation.inode);
  if (operation.descriptor != 0) text += fmt::format(" descriptor=#{}", operation.descriptor);
  if (operation.kind == Invocation::TRUNCATE) text += fmt::format(" size={}", operation.offset);
  if (operation.length != 0) {
    text += fmt::format(" [{},{})", operation.offset, operation.offset + operation.length);
  }
  if (operation.writes_zeros) text += "=zeros";
  text += " -> " + format_outcome(operation) + format_runs(operation);
  if (operation.kind == Invocation::SENDFILE) {
    text += fmt::format(" cached_size={}", operation.size);
  } else if (operation.is_successful() && operation.is_stat()) {
    text += fmt::format(" size={} link_count={}", operation.size, operation.link_count);
  }
  if (operation.kind == Invocation::OPEN && operation.is_writable) text += " writable";
  if (operation.is_past_cached_size) text += " past_cached_size";
  if (operation.was_incomplete) text += " was_incomplete";
  return text;
}

Result<void> validate_record(const proto::CheckRecord& record, uint32_t operation_count) {
  if (record.has_invocation()) {
    const Invocation& invocation = record.invocation();
    if (!Invocation::Kind_IsValid(invocation.kind()) ||
        invocation.descriptor_id() > operation_count ||
        (invocation.descriptor_id() == 0 && !is_name_operation(invocation.kind())) ||
        operation_count + 1 == kCorruptBytes) {
      return make_error(ErrorCode::kCorrupt, "invalid invocation: {}",
                        invocation.ShortDebugString());
    }
  } else if (record.has_completion()) {
    const proto::CheckCompletion& completion = record.completion();
    bool is_valid = completion.operation_id() != 0 &&
                    completion.operation_id() <= operation_count && completion.runs_size() % 2 == 0;
    for (int index = 1; index < completion.runs_size(); index += 2)
      is_valid &= completion.runs(index) != 0;
    if (!is_valid) {
      return make_error(ErrorCode::kCorrupt, "invalid completion: operation_id={} runs_size={}",
                        completion.operation_id(), completion.runs_size());
    }
  }
  return {};
}

std::string format_kind(Invocation::Kind kind) {
  return absl::AsciiStrToLower(Invocation::Kind_Name(kind));
}

std::string format_outcome(const Operation& operation) {
  if (!operation.is_complete()) return "unreported";
  if (operation.error_number == 0) return "ok";
  if (operation.error_number == EFAULT) return "SIGBUS";
  const char* name = strerrorname_np(operation.error_number);
  return name != nullptr ? name : fmt::format("errno={}", operation.error_number);
}

Result<History> read_history(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(file.get(), "open", path));
  google::protobuf::io::FileInputStream file_stream(file.get());
  google::protobuf::io::GzipInputStream gzip_stream(&file_stream);
  proto::CheckRecord record;
  const auto read_record = [&] {
    record.Clear();
    return google::protobuf::util::ParseDelimitedFromZeroCopyStream(&record, &gzip_stream, nullptr);
  };
  if (!read_record() || record.format_version() < kMinFormatVersion ||
      record.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kCorrupt, "{} is not a history file with format_version={} to {}",
                      escape_bytes(path.native()), kMinFormatVersion, kFormatVersion);
  }
  History history;
  history.format_version = record.format_version();
  while (read_record()) {
    convert_references(record, history.operations.size());
    CAPFS_RETURN_IF_ERROR(history.add_record(record));
  }
  if (gzip_stream.ZlibErrorCode() == Z_DATA_ERROR) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged: {}", escape_bytes(path.native()),
                      gzip_stream.ZlibErrorMessage());
  }
  return history;
}

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::create(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  CAPFS_RETURN_IF_ERROR(check_system_call(file.get(), "create", path));
  return std::make_unique<HistoryWriter>(std::move(file));
}

HistoryWriter::HistoryWriter(FileDescriptor file)
    : file_(std::move(file)), file_stream_(file_.get()), gzip_stream_(&file_stream_) {
  proto::CheckRecord header;
  header.set_format_version(kFormatVersion);
  append_record(header);
}

void HistoryWriter::append_record(proto::CheckRecord record) {
  convert_references(record, operation_count_);
  if (record.has_invocation()) ++operation_count_;
  if (!google::protobuf::util::SerializeDelimitedToZeroCopyStream(record, &gzip_stream_)) {
    has_failed_ = true;
  }
}

Result<void> HistoryWriter::flush() { return flush_file(gzip_stream_.Flush()); }

Result<void> HistoryWriter::close() { return flush_file(gzip_stream_.Close()); }

Result<void> HistoryWriter::flush_file(bool is_compressed) {
  if (is_compressed && file_stream_.Flush() && !has_failed_) return {};
  return make_system_error(file_stream_.GetErrno(), "write the history file");
}

}  // namespace capfs::check
