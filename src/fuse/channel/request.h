#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/cancellation.h"
#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"
#include "fuse/channel/device.h"
#include "fuse/channel/libfuse.h"

namespace capfs::fuse {

// When a waiting request ends early. Its operation is then cancelled. A handled signal ends
// none, because the kernel does not restart a call after a FUSE reply, even with SA_RESTART.
enum class Interruption : uint8_t { kNever, kOnFatalSignal };

// One kernel request. Only the first reply has an effect.
class Request {
 public:
  Request(fuse_req_t handle, const fuse_in_header& header) : handle_(handle), header_(header) {}
  Request(Request&& other) noexcept : handle_(other.take_handle()), header_(other.header_) {}
  ~Request() { reply_status(ENOTCONN); }

  // `pid` is the caller's thread id, or 0 if it is not visible in this namespace.
  const fuse_in_header& get_header() const { return header_; }
  // The name of the calling thread. Empty if it is not visible.
  std::string read_caller_name() const;
  bool is_answered() const { return handle_ == nullptr; }
  bool is_interrupted() const { return !is_answered() && fuse_req_interrupted(handle_) != 0; }

  // Calls a fuse_reply_* function. Returns true if the kernel has taken this reply.
  template <typename Function, typename... Arguments>
  bool reply(Function function, Arguments... arguments) {
    return !is_answered() && function(take_handle(), arguments...) == 0;
  }
  void reply_status(int error_number) { reply(fuse_reply_err, error_number); }
  // Logs the errors that the errno does not explain.
  void reply_error(const Error& error);

 private:
  fuse_req_t take_handle() { return std::exchange(handle_, nullptr); }

  fuse_req_t handle_;
  fuse_in_header header_;
};

// Interrupts waiting requests. It polls, because the kernel reports only a request's first signal,
// and not whether it is fatal. Owned by the event loop.
class InterruptMonitor {
 public:
  // `device` is the FUSE descriptor.
  InterruptMonitor(EventLoop& loop, int device) : loop_(loop), device_(device) {}

  // An abort of the connection, as by `umount -f`, fails every call. If there was one, this cancels
  // the requests, and waits for a limited time until the shards have answered their changes.
  Task<> withdraw_aborted_changes();

  // True if the monitored request with this number is unanswered.
  bool is_waiting(uint64_t request_number) const;

  // Monitors `request`. That and `cancellation` must outlive it.
  class Registration {
   public:
    Registration(InterruptMonitor& monitor, Request& request, Cancellation& cancellation,
                 Interruption interruption);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { monitor_.entries_.erase(entry_id_); }

   private:
    InterruptMonitor& monitor_;
    uint64_t entry_id_;
  };

 private:
  struct Entry {
    Request* request;
    Cancellation* cancellation;
    uint64_t poll_count = 0;
    Duration interrupted_duration{0};
    bool is_checking_caller = false;
    // Not 0 once a signal has cancelled the request.
    int error_number = 0;
    TimePoint withdrawal_deadline{};
  };

  // Cancels the request, and answers it unless it must wait for the withdrawal of its change.
  void interrupt_request(Entry& entry, int error_number);
  // Returns true if the connection was aborted and a change is still pending.
  bool cancel_aborted_requests();
  Task<> poll_requests();
  Task<> check_caller(uint64_t entry_id, uint32_t thread_id);

  EventLoop& loop_;
  const int device_;
  std::map<uint64_t, Entry> entries_;  // By request number.
  bool is_polling_ = false;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
