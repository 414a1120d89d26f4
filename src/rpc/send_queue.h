#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <optional>

#include "rpc/transport.h"

namespace capfs {

// The frames that wait for one connection's writer, bounded for each priority. Thread-safe.
class SendQueue {
 public:
  SendQueue(size_t max_normal_bytes, size_t max_high_bytes)
      : queues_{{{.max_bytes = max_normal_bytes}, {.max_bytes = max_high_bytes}}} {}

  enum class WriterAction : uint8_t {
    kNone,
    kWake,
    kStartDeferral,  // Call end_deferral() after kMaxDeferral.
  };

  // Fails like Transport::send(). Returns what the caller must do.
  Result<WriterAction> push_frame(Frame frame, Priority priority);
  // Returns true if the caller must wake the writer.
  bool end_deferral();
  // Returns kHigh frames first. After nullopt, the writer is idle until it is woken.
  std::optional<Frame> pop_frame();
  // Drops the queued frames and refuses further ones.
  void close();

 private:
  struct Queue {
    size_t max_bytes = 0;
    size_t queued_bytes = 0;
    std::deque<Frame> frames;
  };

  std::mutex mutex_;
  std::array<Queue, kQueueCount> queues_;
  bool is_deferring_ = false;
  bool is_writer_idle_ = false;
  bool is_closed_ = false;
};

}  // namespace capfs
