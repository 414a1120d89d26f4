#pragma once

// The merged record of a check: in memory for the verifier, and as a file.

#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "check/content.h"
#include "check/history.pb.h"

namespace capfs::check {

inline constexpr uint32_t kFormatVersion = 4;
// Version 3 added writes of zeros, and version 4 session losses.
inline constexpr uint32_t kMinFormatVersion = 2;
inline constexpr uint32_t kSessionLossFormatVersion = 4;

// Microseconds on the recorder's monotonic clock. No two records have the same time.
using Time = uint64_t;
inline constexpr Time kSecond = 1'000'000;
inline constexpr Time kNever = UINT64_MAX;

using Invocation = proto::CheckInvocation;
using Receipt = proto::CheckReceipt;

// An invocation with its completion; history.proto describes the fields. The system calls ran
// between `start_time` and `end_time`.
struct Operation {
  bool is_complete() const { return end_time != kNever; }
  bool is_successful() const { return is_complete() && error_number == 0; }
  // True for a success, and for an ENOENT or EEXIST that describes a name.
  bool has_result() const;
  bool is_read() const;
  bool is_stat() const { return kind == Invocation::STAT || kind == Invocation::FSTAT; }
  // True for a change of a name, unless its error shows that it had no effect.
  bool may_change_name() const;
  // True for a write, append, store or truncation.
  bool is_file_change() const;

  uint32_t id = 0;
  Invocation::Kind kind = Invocation::OPEN;
  uint32_t worker_index = 0;
  uint32_t join_index = 0;
  uint32_t descriptor = 0;
  uint32_t offset = 0;
  uint32_t length = 0;
  int error_number = 0;
  Time start_time = 0;
  Time end_time = kNever;
  uint64_t name = 0;
  uint64_t source_name = 0;
  // That of `descriptor`, or the result. 0 if unknown.
  uint64_t inode = 0;
  uint64_t size = 0;
  std::vector<ContentRun> runs;
  // For an open or create.
  bool is_writable = false;
  bool writes_zeros = false;
  bool is_end_of_file = false;
  bool was_incomplete = false;
  bool is_past_cached_size = false;
  uint32_t link_count = 0;
};

// One start of a worker.
struct Join {
  uint32_t worker_index = 0;
  Time time = 0;
};

// The mount of a worker lost a session between the two times.
struct SessionLoss {
  uint32_t worker_index = 0;
  Time begin_time = 0;
  Time end_time = 0;
};

struct History {
  // Fails with kCorrupt for a record that contradicts the earlier ones.
  Result<void> add_record(const proto::CheckRecord& record);

  const Operation& get_operation(uint32_t id) const { return operations[id - 1]; }
  // Returns one line with the times, worker, arguments and result.
  std::string format_operation(const Operation& operation) const;

  std::vector<Operation> operations;  // Ordered by ID and by start time.
  std::vector<std::string> worker_names;
  std::vector<Join> joins;
  std::vector<SessionLoss> session_losses;
  uint32_t format_version = kFormatVersion;
  Time workload_end_time = kNever;
  Time end_time = 0;
  bool is_finished = false;
};

// Fails with kCorrupt unless `record` may follow `operation_count` invocations.
Result<void> validate_record(const proto::CheckRecord& record, uint32_t operation_count);

// Returns a lowercase name, such as "read".
std::string format_kind(Invocation::Kind kind);
// Returns "ok", "unreported", "SIGBUS" or the name of the errno.
std::string format_outcome(const Operation& operation);

// A file that ends early, after a crash of the recorder, gives a history that is not finished.
Result<History> read_history(const std::filesystem::path& path);

// Not thread-safe.
class HistoryWriter {
 public:
  // Replaces an existing file.
  static Result<std::unique_ptr<HistoryWriter>> create(const std::filesystem::path& path);
  explicit HistoryWriter(FileDescriptor file);

  // Errors are reported by flush() and close().
  void append_record(proto::CheckRecord record);
  Result<void> flush();
  Result<void> close();

 private:
  Result<void> flush_file(bool is_compressed);

  FileDescriptor file_;
  google::protobuf::io::FileOutputStream file_stream_;
  google::protobuf::io::GzipOutputStream gzip_stream_;
  uint32_t operation_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace capfs::check
