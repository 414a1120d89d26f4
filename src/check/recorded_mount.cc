#include "check/recorded_mount.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <csetjmp>
#include <csignal>
#include <thread>

#include "check/names.h"
#include "fuse/control.h"

namespace capfs::check {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kReconnectInterval = 200ms;

thread_local sigjmp_buf* bus_error_target = nullptr;

void handle_bus_error(int signal_number) {
  if (bus_error_target != nullptr) siglongjmp(*bus_error_target, 1);
  std::signal(signal_number, SIG_DFL);
}

// Returns the number of words that were copied before a SIGBUS, or `word_count`.
size_t copy_mapped_words(const volatile uint64_t* source, volatile uint64_t* target,
                         size_t word_count) {
  sigjmp_buf jump_target;
  volatile size_t index = 0;
  if (sigsetjmp(jump_target, /*savemask=*/1) == 0) {
    bus_error_target = &jump_target;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    for (; index < word_count; index = index + 1) target[index] = source[index];
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
  bus_error_target = nullptr;
  return index;
}

// Returns null with errno set after an error.
uint64_t* map_file(OpenFile& file) {
  if (!file.mapping) {
    // A private mapping that is never written shows the page cache, like a shared one.
    const int sharing = file.allows_stores || file.id % 2 == 0 ? MAP_SHARED : MAP_PRIVATE;
    const int protection = file.allows_stores ? PROT_READ | PROT_WRITE : PROT_READ;
    void* address = ::mmap(nullptr, kMaxFileSize, protection, sharing, file.descriptor.get(), 0);
    if (address != MAP_FAILED) file.mapping.reset(address);
  }
  return static_cast<uint64_t*>(file.mapping.get());
}

// Unlike the file's name, this path cannot resolve to another file.
std::string get_descriptor_path(const OpenFile& file) {
  return fmt::format("/proc/self/fd/{}", file.descriptor.get());
}

// Sends no request to the file system, so it does not refresh a cache that is under test.
int get_cached_attributes(const OpenFile& file, struct statx& attributes) {
  return ::statx(file.descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                 STATX_INO | STATX_SIZE, &attributes);
}

// A page fault compares its offset with the kernel's cached size, without a request.
bool is_page_past_size(uint64_t offset, uint64_t cached_size) {
  return offset / getpagesize() * getpagesize() >= cached_size;
}

uint32_t convert_to_size_hint(uint64_t size) { return std::min<uint64_t>(size, kMaxFileSize); }

Invocation make_invocation(Invocation::Kind kind, uint64_t name) {
  Invocation invocation;
  invocation.set_kind(kind);
  invocation.set_name(name);
  return invocation;
}

Invocation make_invocation(Invocation::Kind kind, const OpenFile& file, uint32_t offset = 0,
                           uint32_t length = 0) {
  Invocation invocation;
  invocation.set_kind(kind);
  invocation.set_descriptor_id(file.id);
  invocation.set_offset(offset);
  invocation.set_length(length);
  return invocation;
}

Result<FileDescriptor> open_subdirectory(const FileDescriptor& parent, const std::string& name) {
  if (::mkdirat(parent.get(), name.c_str(), 0777) != 0 && errno != EEXIST) {
    return make_system_error(errno, "mkdir " + name);
  }
  FileDescriptor directory(::openat(parent.get(), name.c_str(), O_PATH | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(directory.get(), "open", name));
  return directory;
}

}  // namespace

RecordedMount::RecordedMount(Worker& worker)
    : worker_(worker), sendfile_target_(::memfd_create("sendfile", MFD_CLOEXEC)) {
  std::signal(SIGBUS, handle_bus_error);
}

std::optional<Receipt> RecordedMount::poll_recorder() { return exchange_record({}); }

std::optional<Receipt> RecordedMount::poll_images(uint64_t written_name) {
  proto::CheckRecord record;
  record.mutable_image_poll()->set_written_name(written_name);
  return exchange_record(record);
}

void RecordedMount::report_lost_sessions(bool is_required) {
  worker_.poll_lost_sessions(is_required, [&](TimePoint previous_poll_time) {
    proto::CheckRecord record;
    record.mutable_session_loss()->set_poll_age_microseconds((Clock::now() - previous_poll_time) /
                                                             1us);
    exchange_record(record);
  });
}

Result<void> RecordedMount::open_directory() {
  if (is_directory_valid_) return {};
  directory_ = {};
  const WorkerOptions& options = worker_.get_options();
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor parent,
                         open_workload_directory(options.directory, options));
  CAPFS_ASSIGN_OR_RETURN(directory_,
                         open_subdirectory(parent, fmt::format("capfs-check-{:016x}", *run_id_)));
  for (const char* name : kDirectoryNames) {
    CAPFS_RETURN_IF_ERROR(open_subdirectory(directory_, name));
  }
  is_directory_valid_ = true;
  return {};
}

Result<void> RecordedMount::create_tree() {
  has_tree_ = has_tree_ || ::faccessat(directory_.get(), kTreeName, F_OK, 0) == 0;
  if (has_tree_) return {};
  // A failure may be that of a dead mount.
  is_directory_valid_ = false;
  const std::string name =
      fmt::format("{}-{:016x}-{}", kTreeName, worker_.get_incarnation(), gettid());
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor tree, open_subdirectory(directory_, name));
  for (uint64_t index = 0; index < kParentCount; ++index) {
    CAPFS_RETURN_IF_ERROR(open_subdirectory(tree, std::to_string(index)));
  }
  for (uint64_t index = 0; index < kMovedDirectoryCount; ++index) {
    const std::filesystem::path path = format_name(make_moved_name(index, 0));
    CAPFS_ASSIGN_OR_RETURN(const FileDescriptor moved,
                           open_subdirectory(tree, path.lexically_relative(kTreeName)));
    CAPFS_RETURN_IF_ERROR(open_subdirectory(moved, kInnerName));
  }
  // It cannot replace the tree of another worker, which is not empty.
  const int status = ::renameat(directory_.get(), name.c_str(), directory_.get(), kTreeName);
  if (status != 0 && errno == ENOTEMPTY) return {};
  return check_system_call(status, "rename", name);
}

int RecordedMount::open_file(uint64_t name, int flags, OpenFile& file) {
  const auto kind = (flags & O_CREAT) != 0 ? Invocation::CREATE : Invocation::OPEN;
  Invocation invocation = make_invocation(kind, name);
  invocation.set_is_writable((flags & O_ACCMODE) != O_RDONLY);
  return run_operation(invocation, [&](Completion& completion) {
    const std::string path = format_name(name);
    file = {.id = completion.operation_id(), .name = name, .is_writable = invocation.is_writable()};
    const int descriptor = ::openat(directory_.get(), path.c_str(), flags | O_CLOEXEC, 0666);
    if (descriptor < 0) return -1;
    file.descriptor = FileDescriptor(descriptor);
    struct statx attributes = {};
    if (get_cached_attributes(file, attributes) != 0) return -1;
    completion.set_inode(attributes.stx_ino);
    file.size_hint = convert_to_size_hint(attributes.stx_size);
    return 0;
  });
}

int RecordedMount::close_file(OpenFile file) {
  return run_operation(make_invocation(Invocation::CLOSE, file), [&](Completion&) {
    file.mapping.reset();
    return ::close(file.descriptor.release());
  });
}

int64_t RecordedMount::read_once(Invocation::Kind kind, OpenFile& file, uint32_t offset,
                                 size_t position, size_t length) {
  char* target = reinterpret_cast<char*>(buffer_.data()) + position;
  off_t file_offset = static_cast<off_t>(offset + position);
  const int descriptor = file.descriptor.get();
  if (kind == Invocation::READ) return ::pread(descriptor, target, length, file_offset);
  if (kind == Invocation::SENDFILE) {
    if (::lseek(sendfile_target_.get(), 0, SEEK_SET) != 0) return -1;
    const ssize_t count = ::sendfile(sendfile_target_.get(), descriptor, &file_offset, length);
    return count <= 0 ? count : ::pread(sendfile_target_.get(), target, count, 0);
  }
  const uint64_t* mapping = map_file(file);
  if (mapping == nullptr) return -1;
  const size_t word_count = copy_mapped_words(mapping + (file_offset / kWordSize),
                                              &buffer_[position / kWordSize], length / kWordSize);
  errno = EFAULT;
  return word_count == 0 ? -1 : static_cast<int64_t>(word_count * kWordSize);
}

int RecordedMount::read_range(Invocation::Kind kind, OpenFile& file, uint32_t offset,
                              uint32_t length) {
  buffer_.resize(std::max<size_t>(buffer_.size(), length / kWordSize));
  return run_operation(make_invocation(kind, file, offset, length), [&](Completion& completion) {
    struct statx attributes = {};
    if (kind != Invocation::READ && get_cached_attributes(file, attributes) != 0)
      return int64_t{-1};
    if (kind == Invocation::SENDFILE) completion.set_size(attributes.stx_size);
    size_t position = 0;
    int64_t count = 1;
    while (position < length && count > 0) {
      count = read_once(kind, file, offset, position, length - position);
      if (count > 0) position += count;
    }
    const int error_number = errno;
    completion.set_is_past_cached_size(kind == Invocation::MMAP && count < 0 &&
                                       error_number == EFAULT &&
                                       is_page_past_size(offset + position, attributes.stx_size));
    for (const ContentRun& run : decode_content(*run_id_, offset, buffer_, position)) {
      completion.add_runs(run.write_id);
      completion.add_runs(run.length);
    }
    completion.set_is_end_of_file(count == 0);
    if (count == 0 && position > 0) file.size_hint = offset + position;
    errno = error_number;
    return count;
  });
}

int RecordedMount::write_range(Invocation::Kind kind, OpenFile& file, uint32_t offset,
                               uint32_t length, bool writes_zeros) {
  buffer_.resize(std::max<size_t>(buffer_.size(), length / kWordSize));
  file.size_hint = std::max(file.size_hint, offset + length);
  Invocation invocation = make_invocation(kind, file, offset, length);
  invocation.set_writes_zeros(writes_zeros);
  return run_operation(invocation, [&](Completion& completion) {
    generate_content(*run_id_, writes_zeros ? kZeros : completion.operation_id(), offset,
                     std::span(buffer_).first(length / kWordSize));
    for (size_t position = 0; position < length;) {
      const char* source = reinterpret_cast<const char*>(buffer_.data()) + position;
      const ssize_t count = kind == Invocation::APPEND
                                ? ::write(file.descriptor.get(), source, length - position)
                                : ::pwrite(file.descriptor.get(), source, length - position,
                                           static_cast<off_t>(offset + position));
      if (count < 0) return -1;
      position += count;
    }
    return 0;
  });
}

int RecordedMount::store_range(OpenFile& file, uint32_t offset, uint32_t length) {
  std::vector<uint64_t> words(length / kWordSize);
  return run_operation(
      make_invocation(Invocation::STORE, file, offset, length), [&](Completion& completion) {
        generate_content(*run_id_, completion.operation_id(), offset, words);
        uint64_t* mapping = map_file(file);
        struct statx attributes = {};
        if (mapping == nullptr || get_cached_attributes(file, attributes) != 0) return -1;
        const size_t word_count =
            copy_mapped_words(words.data(), mapping + (offset / kWordSize), words.size());
        if (word_count == words.size()) return 0;
        completion.set_is_past_cached_size(
            is_page_past_size(offset + (word_count * kWordSize), attributes.stx_size));
        errno = EFAULT;
        return -1;
      });
}

int RecordedMount::reopen_and_truncate(OpenFile& file) {
  return run_operation(make_invocation(Invocation::TRUNCATE, file), [&](Completion&) {
    const int descriptor = ::open(get_descriptor_path(file).c_str(), O_RDWR | O_TRUNC | O_CLOEXEC);
    if (descriptor < 0) return -1;
    file.descriptor = FileDescriptor(descriptor);
    file.is_writable = true;
    file.size_hint = 0;
    return 0;
  });
}

int RecordedMount::truncate_file(OpenFile& file, uint32_t size) {
  file.size_hint = size;
  return run_operation(make_invocation(Invocation::TRUNCATE, file, size),
                       [&](Completion&) { return ::ftruncate(file.descriptor.get(), size); });
}

int RecordedMount::sync_file(const OpenFile& file) {
  return run_operation(make_invocation(Invocation::FSYNC, file),
                       [&](Completion&) { return ::fsync(file.descriptor.get()); });
}

int RecordedMount::stat_file(OpenFile& file) {
  return run_operation(make_invocation(Invocation::FSTAT, file), [&](Completion& completion) {
    struct stat attributes = {};
    if (::fstat(file.descriptor.get(), &attributes) != 0) return -1;
    completion.set_size(attributes.st_size);
    completion.set_link_count(attributes.st_nlink);
    file.size_hint = convert_to_size_hint(attributes.st_size);
    return 0;
  });
}

int RecordedMount::recover_file(const OpenFile& file) {
  return run_operation(make_invocation(Invocation::RECOVER, file), [&](Completion& completion) {
    const Result<RecoveryResult> recovery = capfs::recover_file(get_descriptor_path(file));
    if (!recovery) {
      errno = convert_to_errno(recovery.error().code);
      return -1;
    }
    completion.set_was_incomplete(!recovery->lost_ranges.empty());
    return 0;
  });
}

int RecordedMount::stat_name(uint64_t name) {
  const std::string path = format_name(name);
  return run_operation(make_invocation(Invocation::STAT, name), [&](Completion& completion) {
    struct stat attributes = {};
    if (::fstatat(directory_.get(), path.c_str(), &attributes, 0) != 0) return -1;
    completion.set_inode(attributes.st_ino);
    completion.set_size(attributes.st_size);
    completion.set_link_count(attributes.st_nlink);
    return 0;
  });
}

int RecordedMount::find_in_listing(uint64_t name) {
  const std::filesystem::path path = format_name(name);
  return run_operation(make_invocation(Invocation::LIST, name), [&](Completion& completion) {
    FileDescriptor descriptor(
        ::openat(directory_.get(), path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    DIR* listing = descriptor.is_open() ? ::fdopendir(descriptor.get()) : nullptr;
    if (listing == nullptr) return -1;
    descriptor.release();
    const absl::Cleanup close_listing = [&] { ::closedir(listing); };
    errno = ENOENT;  // readdir() keeps errno at the end of the listing.
    while (const dirent* entry = ::readdir(listing)) {
      if (path.filename().native() != entry->d_name) continue;
      completion.set_inode(entry->d_ino);
      return 0;
    }
    return -1;
  });
}

int RecordedMount::run_rename(Invocation invocation, uint64_t source_name, uint64_t name) {
  invocation.set_source_name(source_name);
  invocation.set_name(name);
  const std::string source_path = format_name(source_name);
  const std::string target_path = format_name(name);
  return run_operation(invocation, [&](Completion&) {
    return ::renameat(directory_.get(), source_path.c_str(), directory_.get(), target_path.c_str());
  });
}

int RecordedMount::rename_file(OpenFile& file, uint64_t name) {
  const int error_number = run_rename(make_invocation(Invocation::RENAME, file), file.name, name);
  if (error_number == 0) file.name = name;
  return error_number;
}

int RecordedMount::move_directory(uint64_t source_name, uint64_t name) {
  return run_rename(make_invocation(Invocation::MOVE, name), source_name, name);
}

int RecordedMount::traverse_directory(uint64_t name) {
  const std::string path = fmt::format("{}/{}", format_name(name), kInnerName);
  return run_operation(make_invocation(Invocation::TRAVERSE, name), [&](Completion&) {
    return ::faccessat(directory_.get(), path.c_str(), F_OK, 0);
  });
}

int RecordedMount::link_file(const OpenFile& file, uint64_t name) {
  Invocation invocation = make_invocation(Invocation::LINK, file);
  invocation.set_name(name);
  const std::string source_path = get_descriptor_path(file);
  const std::string path = format_name(name);
  return run_operation(invocation, [&](Completion&) {
    return ::linkat(AT_FDCWD, source_path.c_str(), directory_.get(), path.c_str(),
                    AT_SYMLINK_FOLLOW);
  });
}

int RecordedMount::unlink_name(uint64_t name) {
  const std::string path = format_name(name);
  return run_operation(make_invocation(Invocation::UNLINK, name),
                       [&](Completion&) { return ::unlinkat(directory_.get(), path.c_str(), 0); });
}

void RecordedMount::report_final_read(uint64_t name) {
  // The run may end with this record.
  report_lost_sessions(/*is_required=*/true);
  run_operation(make_invocation(Invocation::FINAL_READ, name), [](Completion&) { return 0; });
}

int RecordedMount::run_operation(const Invocation& invocation,
                                 const std::function<int64_t(Completion&)>& execute) {
  proto::CheckRecord record;
  *record.mutable_invocation() = invocation;
  const std::optional<Receipt> receipt = exchange_record(record);
  if (!receipt) return ECANCELED;
  last_operation_id_ = receipt->operation_id();
  ++operation_count_;
  Completion& completion = *record.mutable_completion();
  completion.set_operation_id(last_operation_id_);
  const int error_number = execute(completion) < 0 ? errno : 0;
  completion.set_error_number(error_number);
  if (invocation.name() != 0 && error_number != 0 && error_number != ENOENT &&
      error_number != EEXIST) {
    is_directory_valid_ = false;
  }
  return exchange_record(record) ? error_number : ECANCELED;
}

std::optional<Receipt> RecordedMount::exchange_record(const proto::CheckRecord& record) {
  const TimePoint deadline = Clock::now() + worker_.get_options().recorder_timeout;
  while (!worker_.is_stopped()) {
    const bool is_last_attempt = Clock::now() > deadline;
    const Result<Receipt> receipt = try_exchange_record(record);
    if (receipt && receipt->phase() != Receipt::FINISHED) return *receipt;
    connection_.reset();
    if (receipt) {
      worker_.stop({});
    } else if (is_last_attempt || has_error(receipt, ErrorCode::kStaleEpoch)) {
      worker_.stop(tl::unexpected(receipt.error()));
    } else {
      std::this_thread::sleep_for(kReconnectInterval);
    }
  }
  return std::nullopt;
}

Result<Receipt> RecordedMount::try_exchange_record(const proto::CheckRecord& record) {
  if (!connection_) {
    CAPFS_ASSIGN_OR_RETURN(FileDescriptor socket,
                           connect_to_address(worker_.get_options().recorder_address));
    connection_.emplace(std::move(socket));
    proto::CheckRecord join_record;
    join_record.mutable_join()->set_format_version(kFormatVersion);
    join_record.mutable_join()->set_worker_name(worker_.get_options().name);
    join_record.mutable_join()->set_incarnation(worker_.get_incarnation());
    CAPFS_RETURN_IF_ERROR(try_exchange_record(join_record));
  }
  Receipt receipt;
  if (!connection_->send_message(record) || !connection_->receive_message(receipt)) {
    return make_error(ErrorCode::kUnavailable, "the recorder did not answer");
  }
  if (run_id_.value_or(receipt.run_id()) != receipt.run_id()) {
    return make_error(ErrorCode::kStaleEpoch, "the recorder has run_id={:016x}, not {:016x}",
                      receipt.run_id(), *run_id_);
  }
  run_id_ = receipt.run_id();
  return receipt;
}

}  // namespace capfs::check
