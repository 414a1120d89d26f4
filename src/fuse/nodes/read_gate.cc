#include "fuse/nodes/read_gate.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/fanotify.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "base/thread_start.h"

namespace capfs::fuse {
namespace {

constexpr unsigned kIgnoringFlags = FAN_MARK_IGNORED_MASK | FAN_MARK_IGNORED_SURV_MODIFY;

int mark_object(const FileDescriptor& group, unsigned flags, int descriptor,
                uint64_t mask = FAN_ACCESS_PERM) {
  // fanotify_mark() takes no O_PATH descriptor.
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  return fanotify_mark(group.get(), flags, mask, AT_FDCWD, path.c_str());
}

// A thread that has not returned from its event keeps a destroyed mark in the kernel's list, and
// then all events that meet the mark pass. An ignored event that nobody requests keeps it alive.
int change_mark_retention(const FileDescriptor& group, unsigned flags, int descriptor) {
  return mark_object(group, flags | kIgnoringFlags, descriptor, FAN_OPEN_EXEC);
}

// An `error_number` of 0 allows the read.
void send_response(const FileDescriptor& group, int descriptor, int error_number) {
  const auto write_response = [&](uint32_t value) {
    const fanotify_response response{.fd = descriptor, .response = value};
    return write(group.get(), &response, sizeof(response)) >= 0;
  };
  // FAN_DENY_ERRNO() of Linux 6.14, which takes few values. Older kernels return EPERM.
  const bool is_accepted =
      error_number == EBUSY || error_number == ETXTBSY || error_number == ENOSPC;
  const uint32_t denial = FAN_DENY | (is_accepted ? error_number : EIO) << 24;
  if (!write_response(error_number == 0 ? FAN_ALLOW : denial) && errno == EINVAL) {
    write_response(FAN_DENY);
  }
}

}  // namespace

Result<std::unique_ptr<ReadGate>> ReadGate::create() {
  std::array<FileDescriptor, 2> groups;
  // Each event blocks a thread, which bounds the queue, and each mark belongs to an open file.
  constexpr unsigned kFlags = FAN_CLASS_PRE_CONTENT | FAN_CLOEXEC | FAN_NONBLOCK | FAN_REPORT_TID |
                              FAN_UNLIMITED_QUEUE | FAN_UNLIMITED_MARKS;
  for (FileDescriptor& group : groups) {
    group = FileDescriptor(fanotify_init(kFlags, O_RDONLY | O_LARGEFILE | O_CLOEXEC));
    if (group.is_open()) continue;
    return make_system_error(
        errno, errno == EMFILE
                   ? "fanotify_init, with two groups of fs.fanotify.max_user_groups for each mount"
                   : "fanotify_init");
  }
  // An exiting process releases its highest descriptor first.
  std::ranges::sort(groups, {}, &FileDescriptor::get);
  return adopt_groups(std::move(groups[0]), std::move(groups[1]));
}

Result<std::unique_ptr<ReadGate>> ReadGate::adopt_groups(FileDescriptor enabling_group,
                                                         FileDescriptor event_group) {
  std::unique_ptr<ReadGate> gate(new ReadGate());
  gate->enabling_group_ = std::move(enabling_group);
  gate->event_group_ = std::move(event_group);
  gate->stop_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
  if (!gate->stop_event_.is_open()) return make_system_error(errno, "eventfd");
  return gate;
}

int ReadGate::enable_events(int root_descriptor) const {
  constexpr unsigned kFlags = FAN_MARK_ADD | FAN_MARK_FILESYSTEM;
  if (mark_object(enabling_group_, kFlags | kIgnoringFlags, root_descriptor) != 0) return -1;
  return mark_object(enabling_group_, kFlags, root_descriptor);
}

int ReadGate::set_closed(int node_descriptor, bool is_closed) const {
  if (!is_closed && change_mark_retention(event_group_, FAN_MARK_ADD, node_descriptor) != 0)
    return -1;
  return mark_object(event_group_, is_closed ? FAN_MARK_ADD : FAN_MARK_REMOVE, node_descriptor);
}

int ReadGate::remove_mark(int node_descriptor) const {
  return change_mark_retention(event_group_, FAN_MARK_REMOVE, node_descriptor);
}

int ReadGate::close_all_nodes(int descriptor) const {
  constexpr unsigned kFlags = FAN_MARK_ADD | FAN_MARK_FILESYSTEM;
  if (change_mark_retention(event_group_, kFlags, descriptor) != 0) return -1;
  return mark_object(event_group_, kFlags, descriptor);
}

void ReadGate::reopen_all_nodes(const FileDescriptor& link) const {
  if (link.is_open()) {
    mark_object(event_group_, FAN_MARK_REMOVE | FAN_MARK_FILESYSTEM, link.get());
  } else {
    fanotify_mark(event_group_.get(), FAN_MARK_FLUSH | FAN_MARK_FILESYSTEM, 0, AT_FDCWD, nullptr);
  }
}

bool ReadGate::is_closed_for_all_nodes() const {
  std::ifstream marks(fmt::format("/proc/self/fdinfo/{}", event_group_.get()));
  for (std::string line; std::getline(marks, line);) {
    if (line.starts_with("fanotify sdev:") && line.find(" mask:0 ") == std::string::npos)
      return true;
  }
  return false;
}

bool ReadGate::has_unexamined_events() const {
  pollfd source{.fd = event_group_.get(), .events = POLLIN};
  return poll(&source, 1, /*timeout=*/0) != 0 || unexamined_count_ > 0;
}

// The kernel denies an event whose file it cannot open.
void ReadGate::deny_next_event(Duration timeout) const {
  pollfd source{.fd = event_group_.get(), .events = POLLIN};
  poll(&source, 1, static_cast<int>(timeout / 1ms));
  fanotify_event_metadata event{};
  std::ignore = read(event_group_.get(), &event, sizeof(event));
}

// An answer names its event by the number of the daemon's descriptor.
void ReadGate::deny_received_events(const GateEventRecords* kept_events) const {
  constexpr int kMaxDescriptorCount = 1 << 20;
  const int descriptor_count = std::min(getdtablesize(), kMaxDescriptorCount);
  for (int descriptor = 0; descriptor < descriptor_count; ++descriptor) {
    if (kept_events != nullptr && kept_events->has_event(descriptor)) continue;
    send_response(event_group_, descriptor, EIO);
  }
}

// Without a free descriptor, the kernel cannot open the file, and sends no request.
void ReadGate::deny_queued_events() const {
  int byte_count = 0;
  ioctl(event_group_.get(), FIONREAD, &byte_count);
  rlimit limit{};
  if (byte_count == 0 || getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const rlimit zero_limit{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  if (setrlimit(RLIMIT_NOFILE, &zero_limit) != 0) return;
  for (size_t index = 0; index < byte_count / FAN_EVENT_METADATA_LEN; ++index) deny_next_event(0s);
  setrlimit(RLIMIT_NOFILE, &limit);
}

void ReadGate::start_thread(EventLoop* loop, NodeOpener* opener, Admission admission,
                            size_t max_admission_count) {
  max_admission_count_ = max_admission_count;
  admission_ = std::move(admission);
  constexpr size_t kMaxInspectionThreadCount = 16;
  inspection_pool_.emplace("fuse-read-call", kMaxInspectionThreadCount);
  inspection_pool_->reserve_threads(1);
  thread_ = start_thread_with_retries([=, this] { receive_events(loop, opener); });
}

void ReadGate::stop_thread() {
  if (!thread_.joinable()) return;
  eventfd_write(stop_event_.get(), 1);
  thread_.join();
  inspection_pool_.reset();
  tasks_.cancel_all();
}

void ReadGate::receive_events(EventLoop* loop, NodeOpener* opener) {
  set_thread_name("fuse-read-gate");
  if (records_ != nullptr) admit_inherited_reads(loop);
  // The kernel opens the file for each event.
  const NodeOpener::ThreadScope scope(*opener, /*node_id=*/0);
  std::array<pollfd, 2> sources{
      {{.fd = stop_event_.get(), .events = POLLIN}, {.fd = event_group_.get(), .events = POLLIN}}};
  while (poll(sources.data(), sources.size(), /*timeout=*/-1) < 0 || sources[0].revents == 0) {
    if (is_paused_ || admission_count_ >= max_admission_count_) {
      std::this_thread::sleep_for(1ms);
      continue;
    }
    ++unexamined_count_;
    absl::Cleanup end_examination = [this] { --unexamined_count_; };
    // is_idle() may have missed the count.
    if (is_paused_) continue;
    fanotify_event_metadata event{};
    if (read(event_group_.get(), &event, sizeof(event)) != sizeof(event)) continue;
    FileDescriptor file(event.fd);
    struct statx status{};
    const bool has_status =
        statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) == 0;
    // Only the number is needed for the answer, and the open file would keep the mount busy.
    dup3(stop_event_.get(), file.get(), O_CLOEXEC);
    if (has_status) record_event(event.fd, status.stx_ino, event.pid);
    if (!has_status || is_in_plain_read(event.pid)) {
      answer_event(event.fd, has_status ? 0 : EIO);
    } else {
      std::move(end_examination).Cancel();
      start_admission(loop, std::move(file), event.fd, status.stx_ino, event.pid);
    }
  }
}

// A new event could get the number of an inherited one, so none is received meanwhile.
void ReadGate::admit_inherited_reads(EventLoop* loop) {
  for (int number = 0; number < GateEventRecords::kCapacity; ++number) {
    if (!records_->has_event(number)) continue;
    const GateEventRecords::Event& event = records_->events[number];
    if (is_in_plain_read(event.thread_id)) {
      answer_event(number, 0);
    } else {
      ++unexamined_count_;
      start_admission(loop, FileDescriptor(), number, event.inode_id, event.thread_id);
    }
  }
  pollfd stop{.fd = stop_event_.get(), .events = POLLIN};
  while (admission_count_ > 0 && poll(&stop, 1, /*timeout=*/1) <= 0) {
  }
}

void ReadGate::start_admission(EventLoop* loop, FileDescriptor file, int number, InodeId inode_id,
                               uint32_t thread_id) {
  ++admission_count_;
  inspection_pool_->submit([=, this, file = std::move(file)]() mutable {
    const ReadCall call = inspect_read_call(thread_id);
    loop->post([this, file = std::move(file), number, inode_id, call]() mutable {
      tasks_.spawn(admit_read(std::move(file), number, inode_id, call));
    });
  });
}

void ReadGate::record_event(int number, InodeId inode_id, uint32_t thread_id) const {
  if (records_ == nullptr) return;
  if (number >= GateEventRecords::kCapacity) return records_->has_overflowed.store(true);
  records_->events[number].thread_id = thread_id;
  records_->events[number].inode_id = inode_id;
}

// After a crash between the two steps, the watchdog denies the event.
void ReadGate::answer_event(int number, int error_number) const {
  record_event(number, /*inode_id=*/0, /*thread_id=*/0);
  send_response(event_group_, number, error_number);
}

Task<> ReadGate::admit_read(FileDescriptor file, int number, InodeId inode_id, ReadCall call) {
  --unexamined_count_;
  const Result<void> result = co_await admission_(inode_id, call);
  const bool should_restart =
      call.kind == ReadCall::Kind::kCopy && has_error(result, ErrorCode::kBusy);
  int error_number = result ? 0 : convert_to_errno(result.error().code);
  // If the call cannot be restarted, this error makes cp continue with read().
  if (should_restart) error_number = ETXTBSY;
  auto end_admission = [this, file = std::move(file), number, error_number] {
    answer_event(number, error_number);
    --admission_count_;
  };
  if (should_restart) {
    inspection_pool_->submit(
        [call, deny_call = std::move(end_admission)] { restart_copy(call.thread_id, deny_call); });
  } else {
    end_admission();
  }
}

}  // namespace capfs::fuse
