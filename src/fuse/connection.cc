#include "fuse/connection.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <limits>

#include "fuse/channel/passthrough.h"
#include "fuse/channel/request.h"
#include "fuse/channel/request_kind.h"
#include "fuse/mount/kernel_features.h"

namespace capfs::fuse {
namespace {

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

Result<std::unique_ptr<Connection>> Connection::mount(const KernelMount::Options& options,
                                                      const fuse_lowlevel_ops& operations,
                                                      bool needs_passthrough) {
  CAPFS_ASSIGN_OR_RETURN(std::unique_ptr<KernelMount> mount, KernelMount::create(options));
  std::unique_ptr<Connection> connection(new Connection(std::move(mount)));
  connection->needs_passthrough_ = needs_passthrough;
  CAPFS_RETURN_IF_ERROR(connection->start_session(operations));
  return connection;
}

Result<std::unique_ptr<Connection>> Connection::adopt(std::unique_ptr<KernelMount> mount,
                                                      const fuse_lowlevel_ops& operations) {
  std::unique_ptr<Connection> connection(new Connection(std::move(mount)));
  connection->is_adopted_ = true;
  CAPFS_RETURN_IF_ERROR(connection->start_session(operations));
  return connection;
}

Result<void> Connection::start_session(const fuse_lowlevel_ops& operations) {
  fuse_lowlevel_ops all_operations = operations;
  all_operations.init = negotiate_features;
  session_ = create_libfuse_session(all_operations, this);

  const fuse_custom_io hooks{.writev = write_reply,
                             .read = [](int device, void* buffer, size_t size, void*) {
                               return read(device, buffer, size);
                             }};
  if (session_ == nullptr ||
      fuse_session_custom_io(session_, &hooks, mount_->release_device()) != 0 ||
      fcntl(get_device(), F_SETFL, O_NONBLOCK) != 0) {
    return make_error(ErrorCode::kIoError, "cannot create the libfuse session");
  }
  process_message(mount_->get_init_request());
  is_initialized_ = true;
  reply_pool_ = std::make_unique<ThreadPool>("fuse-reply", get_thread_count());
  return {};
}

Connection::~Connection() {
  stop_threads();
  reply_pool_.reset();
  if (session_ != nullptr) fuse_session_destroy(session_);
}

void Connection::start_threads(RequestReceiver* receiver, Watchdog* watchdog,
                               Duration poll_duration, const std::function<void()>& on_closed) {
  receiver_ = receiver;
  watchdog_ = watchdog;
  if (count_usable_cores() < kMinCoreCountForPolling) poll_duration = 0s;
  reply_threads_ = std::make_unique<ReplyThreads>(poll_duration > 0s ? get_thread_count() / 4 : 0,
                                                  poll_duration);
  const auto process = std::bind_front(&Connection::process_message, this);
  kernel_threads_.emplace(RequestThreads::Options{.descriptor = get_device(),
                                                  .barrier = &barrier_,
                                                  .access = &device_access_,
                                                  .max_thread_count = get_thread_count(),
                                                  .poll_duration = poll_duration,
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
  reply_threads_.reset();
}

bool Connection::was_resent(const fuse_in_header& header) const {
  return watchdog_->was_resent(get_request_number(header));
}

void Connection::inherit_requests(std::unordered_map<uint64_t, bool> requests) {
  const MutexLock lock(inheritance_mutex_);
  inherited_requests_ = std::move(requests);
  resend_requests(get_device());
}

std::optional<bool> Connection::take_inherited_request(const fuse_in_header& header) {
  if (!is_resent(header)) return std::nullopt;
  const MutexLock lock(inheritance_mutex_);
  const auto entry = inherited_requests_.extract(get_request_number(header));
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

void Connection::process_message(std::string_view message) {
  if (get_header(message).opcode == FUSE_NOTIFY_REPLY) {
    return barrier_.observe_marker(get_header(message).unique);
  }
  if (const std::optional<bool> is_executable = take_inherited_request(get_header(message))) {
    if (!*is_executable) return receiver_->fail_inherited_request(get_header(message));
  } else if (is_resent(get_header(message)) && !watchdog_->has_resent_requests()) {
    // An INTERRUPT has the flag of its inherited request. Any other request was taken by a dying
    // thread after the old watchdog had made its list.
    if (get_header(message).opcode != FUSE_INTERRUPT &&
        classify_request(message).type != RequestKind::Type::kRepeatable) {
      return receiver_->fail_inherited_request(get_header(message));
    }
  } else if (is_resent(get_header(message))) {
    // The watchdog requeued it after this process had received it: it must not execute twice.
    watchdog_->record_resent_request(get_header(message));
    if (is_metadata_change(message)) return receiver_->fail_resent_request(get_header(message));
    // See DataHandlers::write_pages().
    if (!is_page_write_back(message)) return fail_request(get_device(), get_header(message), EIO);
  }
  if (get_header(message).opcode == FUSE_DESTROY) has_received_destroy_ = true;
  // libfuse 3.14 lacks SYNCFS. The callback for STATFS finds the opcode in the current message.
  fuse_in_header header = get_header(message);
  if (header.opcode == FUSE_SYNCFS) {
    header.opcode = FUSE_STATFS;
    header.len = sizeof(header);
    message = {reinterpret_cast<const char*>(&header), sizeof(header)};
  }
  const fuse_buf buffer{.size = message.size(), .mem = const_cast<char*>(message.data())};
  fuse_session_process_buf(session_, &buffer);
}

ssize_t Connection::write_reply(int device, iovec* parts, int part_count, void* connection) {
  if (!static_cast<Connection*>(connection)->is_initialized_ && part_count == 2 &&
      parts[1].iov_len == sizeof(fuse_init_out)) {
    if (static_cast<Connection*>(connection)->is_adopted_) {
      return static_cast<ssize_t>(parts[0].iov_len + parts[1].iov_len);
    }
    // libfuse 3.14 cannot request these.
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    reply.flags |= FUSE_HANDLE_KILLPRIV_V2;
    reply.flags2 |= kDirectIoAllowMmapFlag >> 32;
    if (static_cast<Connection*>(connection)->needs_passthrough_) request_passthrough(reply);
  }
  const DeviceAccess::Scope scope(static_cast<Connection*>(connection)->device_access_);
  return writev(device, parts, part_count);
}

void Connection::run_reply(size_t size, Callback reply) {
  const bool is_large = size >= kMinLargeTransferBytes;
  if (!is_large && reply_threads_->try_submit(reply)) return;
  if (size > 0 && RequestThreads::defer_reply(reply, is_large)) return;
  if (is_large) return reply_pool_->submit(std::move(reply));
  reply();
}

RequestReceiver& Connection::get_receiver(fuse_req_t handle) {
  return *static_cast<Connection*>(fuse_req_userdata(handle))->receiver_;
}

}  // namespace capfs::fuse
