#include "fuse/watchdog/request_relay.h"

#include <poll.h>

#include <cstring>

#include "fuse/watchdog/resident_memory.h"

namespace capfs::fuse {
namespace {

// A WRITE leaves this much of the queue to requests that must not fail, such as RELEASE and FORGET.
constexpr size_t kReservedQueueBytes = 512 * kKiB;
constexpr size_t kQueueBytes = kMaxMessageBytes + 2 * kReservedQueueBytes;
constexpr Duration kPollInterval = 5ms;

void reserve_resident_bytes(std::string& buffer, size_t size) {
  buffer.reserve(size);
  prefault_range(buffer.data(), size);
}

}  // namespace

RequestRelay::RequestRelay(int socket, const PageSpool& spool, Duration timeout,
                           const RequestForwarder::FailureHandler& on_failure)
    : socket_(socket),
      spool_(spool),
      timeout_(timeout),
      on_failure_(on_failure),
      forwarder_(socket, on_failure) {
  reserve_resident_bytes(queued_messages_, kQueueBytes);
  reserve_resident_bytes(taken_messages_, kQueueBytes);
  reserve_resident_bytes(spooled_message_, kMaxMessageBytes);
}

void RequestRelay::forward_request(std::string_view message) {
  for (Duration elapsed{0}; !try_queue_request(message); elapsed += kPollInterval) {
    if (has_queue_timed_out_ || elapsed >= timeout_) {
      has_queue_timed_out_ = true;
      return on_failure_(message);
    }
    sending_thread_.wait_until_idle(kPollInterval);
  }
  sending_thread_.start_job();
}

bool RequestRelay::try_queue_request(std::string_view message) {
  const size_t reserved_bytes = get_header(message).opcode == FUSE_WRITE ? kReservedQueueBytes : 0;
  const std::lock_guard lock(queue_mutex_);
  if (queued_messages_.size() + message.size() + reserved_bytes > kQueueBytes) return false;
  if (queued_messages_.empty()) has_queue_timed_out_ = false;
  queued_messages_.append(message);
  return true;
}

void RequestRelay::send_requests() {
  while (true) {
    {
      const std::lock_guard lock(queue_mutex_);
      taken_messages_.swap(queued_messages_);
    }
    for (size_t offset = 0; offset < taken_messages_.size();) {
      fuse_in_header header{};
      std::memcpy(&header, &taken_messages_[offset], sizeof(header));
      // The copy is aligned.
      forwarder_.forward_request(taken_messages_.substr(offset, header.len));
      offset += header.len;
    }
    taken_messages_.clear();
    if (!forwarder_.has_backlog()) return;
    pollfd writability{.fd = socket_, .events = POLLOUT};
    poll(&writability, 1, kPollInterval / 1ms);
    forwarder_.send_backlog();
  }
}

bool RequestRelay::spool_write(std::string_view message) {
  if (!spooling_thread_.is_idle()) return false;
  spooled_message_.assign(message);
  spooling_thread_.start_job();
  if (!spooling_thread_.wait_until_idle(timeout_) || !spool_end_offset_) return false;
  spool_.publish_write(*spool_end_offset_);
  return true;
}

}  // namespace capfs::fuse
