#include "fuse/connection.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <limits>

#include "base/text.h"
#include "fuse/queue_poller.h"

namespace capfs::fuse {
namespace {

// FUSE_DIRECT_IO_ALLOW_MMAP in `flags2`, which libfuse 3.14 cannot request.
constexpr uint32_t kAllowSharedMappingFlag = 1U << 4;
// FUSE_HAS_EXPIRE_ONLY in `flags2`.
constexpr uint32_t kExpireOnlyFlag = 1U << 3;
constexpr int kStopSignal = SIGUSR2;
constexpr size_t kMinAdoptedBytes = kMaxTransferBytes / 8 * 7;
// Another thread needs about as long to wake up as this many bytes need to be copied.
constexpr size_t kMinParallelReplyBytes = 128 * kKiB;
// How long large replies go to the pool after one has delayed a request.
constexpr Duration kParallelReplyPeriod = 10ms;

// What a request thread is processing.
struct ReceiveState {
  Buffer buffer;
  std::string_view message;
  bool is_buffer_adopted = false;
  Callback large_reply;
  size_t large_reply_bytes = 0;
  std::chrono::steady_clock::time_point parallel_reply_deadline;
};

thread_local ReceiveState* receive_state = nullptr;

size_t get_reply_thread_count() { return std::clamp(std::thread::hardware_concurrency(), 1U, 16U); }

// One sequential reader is fastest without a change of threads, and several with parallel copies.
void send_large_reply(ReceiveState& state, const QueuePoller& poller) {
  std::exchange(state.large_reply, nullptr)();
  if (state.large_reply_bytes >= kMinParallelReplyBytes && poller.has_request()) {
    state.parallel_reply_deadline = std::chrono::steady_clock::now() + kParallelReplyPeriod;
  }
}

void negotiate_features(void* /*connection*/, fuse_conn_info* features) {
  // Invalidation deadlocks without ASYNC_READ, or if the kernel holds a READ back in its background
  // queue. Without ATOMIC_O_TRUNC every truncation is a SETATTR. With ASYNC_DIO the kernel would
  // cut an asynchronous read at its cached size.
  features->want =
      features->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_IOCTL_DIR |
                           FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS);
  features->max_background = std::numeric_limits<uint16_t>::max();
  features->congestion_threshold = features->max_background;
  features->max_write = kMaxTransferBytes;
}

}  // namespace

Result<std::unique_ptr<Connection>> Connection::mount(const std::filesystem::path& mount_point,
                                                      const fuse_lowlevel_ops& operations,
                                                      bool is_read_only) {
  std::unique_ptr<Connection> connection(new Connection(mount_point));
  std::string options = "-ofsname=capfs,subtype=capfs,default_permissions,noatime";
  if (geteuid() == 0) options += ",allow_other";
  if (is_read_only) options += ",ro";
  std::string program_name = "capfs";
  std::array<char*, 2> argument_values{program_name.data(), options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_values.size(), argument_values.data());
  fuse_lowlevel_ops all_operations = operations;
  all_operations.init = negotiate_features;
  connection->session_ =
      fuse_session_new(&arguments, &all_operations, sizeof(all_operations), connection.get());
  fuse_opt_free_args(&arguments);

  const fuse_custom_io hooks{.writev = write_reply,
                             .read = [](int device, void* buffer, size_t size, void*) {
                               return read(device, buffer, size);
                             }};
  if (connection->session_ == nullptr ||
      fuse_session_mount(connection->session_, mount_point.c_str()) != 0 ||
      fuse_session_custom_io(connection->session_, &hooks, connection->get_device()) != 0) {
    return make_error(ErrorCode::kIoError,
                      "cannot mount on \"{}\": the message of libfuse above names the cause; "
                      "mounting requires CAP_SYS_ADMIN or fusermount3",
                      escape_bytes(mount_point.native()));
  }
  connection->reply_pool_ = std::make_unique<ThreadPool>("fuse-reply", get_reply_thread_count());
  return connection;
}

Connection::~Connection() {
  stop_threads();
  reply_pool_.reset();
  if (session_ == nullptr) return;
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

void Connection::start_threads(RequestRouter* router, Watchdog* watchdog, Duration poll_duration,
                               std::function<void()> on_closed) {
  router_ = router;
  watchdog_ = watchdog;
  on_closed_ = std::move(on_closed);
  install_interrupting_handler(kStopSignal);
  start_thread(get_device(), poll_duration);
  start_thread(watchdog->get_forwarding_socket(), /*poll_duration=*/0s);
}

void Connection::start_thread(int descriptor, Duration poll_duration) {
  RequestThread* entry = &threads_.emplace_back();
  entry->thread = std::thread([this, entry, descriptor, poll_duration] {
    set_thread_name("fuse-request");
    receive_requests(descriptor, poll_duration);
    entry->has_exited = true;
  });
}

void Connection::stop_threads() {
  is_stopping_ = true;
  for (RequestThread& entry : threads_) {
    // A signal that arrives just before read() is lost, so it is repeated.
    while (!entry.has_exited) {
      pthread_kill(entry.thread.native_handle(), kStopSignal);
      std::this_thread::sleep_for(200us);
    }
    entry.thread.join();
  }
  threads_.clear();
}

void Connection::receive_requests(int descriptor, Duration poll_duration) {
  ReceiveState state{.buffer = Buffer::allocate(kMaxMessageBytes)};
  receive_state = &state;
  QueuePoller poller(descriptor, poll_duration);
  while (!is_stopping_) {
    poller.begin_wait();
    const ssize_t size = read(descriptor, state.buffer.get_mutable_data(), state.buffer.size());
    if (size < 0 && (errno == EINTR || errno == EAGAIN || errno == ENOENT)) continue;
    if (size <= 0) {
      if (descriptor != get_device()) has_lost_watchdog_ = true;
      on_closed_();
      break;
    }
    poller.end_wait();
    state.message = state.buffer.get_view().substr(0, size);
    // The watchdog requeued it after this process had received it: it must not execute twice.
    if (is_resent(get_header(state.message))) {
      if (is_page_write_back(state.message)) watchdog_->record_discarded_pages();
      fail_request(get_device(), get_header(state.message), EIO);
      continue;
    }
    const fuse_buf buffer{.size = state.message.size(), .mem = state.buffer.get_mutable_data()};
    fuse_session_process_buf(session_, &buffer);
    if (state.large_reply) send_large_reply(state, poller);
    if (std::exchange(state.is_buffer_adopted, false)) {
      state.buffer = Buffer::allocate(kMaxMessageBytes);
    }
  }
  receive_state = nullptr;
}

ssize_t Connection::write_reply(int device, iovec* parts, int part_count, void* connection) {
  if (receive_state != nullptr && get_header(receive_state->message).opcode == FUSE_INIT &&
      part_count == 2 && parts[1].iov_len == sizeof(fuse_init_out)) {
    static_cast<fuse_init_out*>(parts[1].iov_base)->flags2 |= kAllowSharedMappingFlag;
    const auto& offer = get_arguments<fuse_init_in>(receive_state->message);
    static_cast<Connection*>(connection)->can_expire_entries_ =
        (offer.flags & FUSE_INIT_EXT) != 0 && (offer.flags2 & kExpireOnlyFlag) != 0;
  }
  return writev(device, parts, part_count);
}

void Connection::run_large_reply(size_t size, Callback reply) {
  if (receive_state != nullptr && !receive_state->large_reply &&
      (size < kMinParallelReplyBytes ||
       std::chrono::steady_clock::now() >= receive_state->parallel_reply_deadline)) {
    receive_state->large_reply_bytes = size;
    receive_state->large_reply = std::move(reply);
  } else {
    reply_pool_->submit(std::move(reply));
  }
}

RequestRouter& Connection::get_router(fuse_req_t handle) {
  return *static_cast<Connection*>(fuse_req_userdata(handle))->router_;
}

std::string_view Connection::get_current_message() { return receive_state->message; }

Buffer Connection::take_message_data(std::string_view data) {
  if (data.size() < kMinAdoptedBytes) return Buffer::copy_from(data);
  receive_state->is_buffer_adopted = true;
  return receive_state->buffer.slice(data.data() - receive_state->buffer.data(), data.size());
}

}  // namespace capfs::fuse
