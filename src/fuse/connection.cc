#include "fuse/connection.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <limits>

#include "base/text.h"

namespace capfs::fuse {
namespace {

// FUSE_DIRECT_IO_ALLOW_MMAP in `flags2`, which libfuse 3.14 cannot request.
constexpr uint32_t kAllowSharedMappingFlag = 1U << 4;
// FUSE_HAS_EXPIRE_ONLY in `flags2`.
constexpr uint32_t kExpireOnlyFlag = 1U << 3;
// A thread that polls or copies in parallel must leave a core to the caller of the request.
constexpr size_t kMinCoreCountForPolling = 4;
constexpr size_t kMaxThreadCount = 16;

size_t get_thread_count() {
  return std::clamp<size_t>(count_usable_cores() / 2, 1, kMaxThreadCount);
}

void negotiate_features(void* /*connection*/, fuse_conn_info* features) {
  // Invalidation deadlocks without ASYNC_READ, or if the kernel holds a READ back in its background
  // queue. Without ATOMIC_O_TRUNC every truncation is a SETATTR. With ASYNC_DIO the kernel would
  // cut an asynchronous read at its cached size. AUTO_INVAL_DATA makes a read from the page cache
  // check the attributes, which end with the lease.
  features->want =
      features->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_IOCTL_DIR |
                           FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS);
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
      fuse_session_custom_io(connection->session_, &hooks, connection->get_device()) != 0 ||
      fcntl(connection->get_device(), F_SETFL, O_NONBLOCK) != 0) {
    return make_error(ErrorCode::kIoError,
                      "cannot mount on \"{}\": the message of libfuse above names the cause; "
                      "mounting requires CAP_SYS_ADMIN or fusermount3",
                      escape_bytes(mount_point.native()));
  }
  connection->reply_pool_ = std::make_unique<ThreadPool>("fuse-reply", get_thread_count());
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
                               const std::function<void()>& on_closed) {
  router_ = router;
  watchdog_ = watchdog;
  const auto process = std::bind_front(&Connection::process_message, this);
  kernel_threads_.emplace(RequestThreads::Options{
      .descriptor = get_device(),
      .max_thread_count = get_thread_count(),
      .poll_duration = count_usable_cores() >= kMinCoreCountForPolling ? poll_duration : 0s,
      .process_message = process,
      .on_closed = on_closed});
  forwarding_threads_.emplace(
      RequestThreads::Options{.descriptor = watchdog->get_forwarding_socket(),
                              .process_message = process,
                              .on_closed = [this, on_closed] {
                                has_lost_watchdog_ = true;
                                on_closed();
                              }});
}

void Connection::stop_threads() {
  kernel_threads_.reset();
  forwarding_threads_.reset();
}

void Connection::process_message(std::string_view message) {
  // The watchdog requeued it after this process had received it: it must not execute twice.
  if (is_resent(get_header(message))) {
    if (is_page_write_back(message)) watchdog_->record_discarded_pages();
    return fail_request(get_device(), get_header(message), EIO);
  }
  const fuse_buf buffer{.size = message.size(), .mem = const_cast<char*>(message.data())};
  fuse_session_process_buf(session_, &buffer);
}

ssize_t Connection::write_reply(int device, iovec* parts, int part_count, void* connection) {
  const std::string_view message = RequestThreads::get_current_message();
  if (!message.empty() && get_header(message).opcode == FUSE_INIT && part_count == 2 &&
      parts[1].iov_len == sizeof(fuse_init_out)) {
    static_cast<fuse_init_out*>(parts[1].iov_base)->flags2 |= kAllowSharedMappingFlag;
    const auto& offer = get_arguments<fuse_init_in>(message);
    static_cast<Connection*>(connection)->can_expire_entries_ =
        (offer.flags & FUSE_INIT_EXT) != 0 && (offer.flags2 & kExpireOnlyFlag) != 0;
  }
  return writev(device, parts, part_count);
}

void Connection::run_reply(size_t size, Callback reply) {
  const bool is_large = size >= kMinLargeTransferBytes;
  if (RequestThreads::defer_reply(reply, is_large)) return;
  if (is_large) return reply_pool_->submit(std::move(reply));
  reply();
}

RequestRouter& Connection::get_router(fuse_req_t handle) {
  return *static_cast<Connection*>(fuse_req_userdata(handle))->router_;
}

}  // namespace capfs::fuse
