#pragma once

// System calls on the directory of a run, each reported to the recorder.

#include <sys/mman.h>

#include <functional>
#include <memory>
#include <optional>

#include "check/connection.h"
#include "check/history.h"
#include "check/worker.h"

namespace capfs::check {

// No operation reaches past this offset.
inline constexpr uint32_t kMaxFileSize = kMaxImageSize + kMiB;

struct MappingDeleter {
  void operator()(void* address) const { ::munmap(address, kMaxFileSize); }
};

struct OpenFile {
  FileDescriptor descriptor;
  uint32_t id = 0;  // Of the operation that opened it.
  uint64_t name = 0;
  bool is_writable = false;
  // Set before the first mapped access.
  bool allows_stores = false;
  // An estimate of the size, only for the selection of offsets.
  uint32_t size_hint = 0;
  // Created by the first mapped access, and kept.
  std::unique_ptr<void, MappingDeleter> mapping;
};

// Owned by one thread. Operations return 0 or an errno; once the worker has stopped, they do
// nothing and return ECANCELED.
class RecordedMount {
 public:
  explicit RecordedMount(Worker& worker);

  // Returns the state of the run, or nothing once the worker has stopped.
  std::optional<Receipt> poll_recorder();
  // Also returns the state of the images. `written_name` is 0 or the image to announce.
  std::optional<Receipt> poll_images(uint64_t written_name = 0);
  // Reports a session that the mount has lost; see Worker::poll_lost_sessions().
  void report_lost_sessions(bool is_required);
  // Opens the directory of the run, again after an error that suggests a remount. Call after
  // poll_recorder(), and run no operation if it fails.
  Result<void> open_directory();
  // Creates kTreeName in one step, unless it exists. Operations on its names need it.
  Result<void> create_tree();

  // Returns a number that no other thread of the run gets. It changes with each operation.
  uint32_t get_last_operation_id() const { return last_operation_id_; }
  uint64_t get_operation_count() const { return operation_count_; }

  // `flags` with O_CREAT must have O_EXCL.
  int open_file(uint64_t name, int flags, OpenFile& file);
  int close_file(OpenFile file);
  // `kind` is READ, MMAP or SENDFILE.
  int read_range(Invocation::Kind kind, OpenFile& file, uint32_t offset, uint32_t length);
  // `kind` is WRITE, or APPEND for a descriptor with O_APPEND whose file should end at `offset`.
  int write_range(Invocation::Kind kind, OpenFile& file, uint32_t offset, uint32_t length,
                  bool writes_zeros = false);
  int store_range(OpenFile& file, uint32_t offset, uint32_t length);
  int truncate_file(OpenFile& file, uint32_t size);
  // Replaces the read-only descriptor of `file` by one that is opened with O_RDWR and O_TRUNC.
  int reopen_and_truncate(OpenFile& file);
  int sync_file(const OpenFile& file);
  int stat_file(OpenFile& file);
  int recover_file(const OpenFile& file);
  int stat_name(uint64_t name);
  int find_in_listing(uint64_t name);
  int rename_file(OpenFile& file, uint64_t name);
  int link_file(const OpenFile& file, uint64_t name);
  int unlink_name(uint64_t name);
  int move_directory(uint64_t source_name, uint64_t name);
  int traverse_directory(uint64_t name);
  void report_final_read(uint64_t name);

 private:
  using Completion = proto::CheckCompletion;

  // `execute` returns a negative value with errno set, or fills in its completion.
  int run_operation(const Invocation& invocation,
                    const std::function<int64_t(Completion&)>& execute);
  int run_rename(Invocation invocation, uint64_t source_name, uint64_t name);
  // Reconnects as needed. Returns nothing once the worker has stopped.
  std::optional<Receipt> exchange_record(const proto::CheckRecord& record);
  Result<Receipt> try_exchange_record(const proto::CheckRecord& record);
  // Reads up to `length` bytes into `buffer_` at `position`, and returns like pread().
  int64_t read_once(Invocation::Kind kind, OpenFile& file, uint32_t offset, size_t position,
                    size_t length);

  Worker& worker_;
  std::optional<Connection> connection_;
  std::optional<uint64_t> run_id_;
  // Operations are relative to this, so none reaches the directory below an absent mount.
  FileDescriptor directory_;
  bool is_directory_valid_ = false;
  bool has_tree_ = false;
  FileDescriptor sendfile_target_;
  std::vector<uint64_t> buffer_;
  uint32_t last_operation_id_ = 0;
  uint64_t operation_count_ = 0;
};

}  // namespace capfs::check
