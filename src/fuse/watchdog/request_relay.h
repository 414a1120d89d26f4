#pragma once

#include <mutex>
#include <string>
#include <string_view>

#include "fuse/channel/request_forwarder.h"
#include "fuse/watchdog/job_thread.h"
#include "fuse/watchdog/page_spool.h"

namespace capfs::fuse {

// Passes the requests that the watchdog receives to the daemon. The socket and the spool allocate
// kernel memory, which can block without bound, so other threads write to them. The caller
// allocates nothing, and waits for at most `timeout` while such a thread is blocked.
class RequestRelay {
 public:
  // `on_failure` gets the requests that cannot be forwarded, on any thread.
  RequestRelay(int socket, const PageSpool& spool, Duration timeout,
               const RequestForwarder::FailureHandler& on_failure);

  void forward_request(std::string_view message);
  // `message` is a page WRITE. Returns true if the spool has it.
  bool spool_write(std::string_view message);

 private:
  bool try_queue_request(std::string_view message);
  void send_requests();

  const int socket_;
  const PageSpool& spool_;
  const Duration timeout_;
  const RequestForwarder::FailureHandler on_failure_;

  std::mutex queue_mutex_;
  // Concatenated messages. Like `spooled_message_`, these never grow beyond their capacity.
  std::string queued_messages_;
  std::string taken_messages_;
  bool has_queue_timed_out_ = false;
  RequestForwarder forwarder_;

  // Owned by `spooling_thread_` unless that is idle.
  std::string spooled_message_;
  std::optional<uint64_t> spool_end_offset_;

  JobThread sending_thread_{[this] { send_requests(); }};
  JobThread spooling_thread_{[this] { spool_end_offset_ = spool_.stage_write(spooled_message_); }};
};

}  // namespace capfs::fuse
