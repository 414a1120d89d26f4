#pragma once

#include <deque>
#include <functional>

#include "rpc/handshake_admission.h"
#include "sim/world/scheduler.h"

namespace capfs::sim {

// The time that the whole host spends on each unit of network work. The defaults are those of a
// small virtual machine; see journal/simulated-costs.md.
struct HostCosts {
  // A host that is `factor` times slower saturates with `factor` times fewer clients.
  HostCosts scale_by(int64_t factor) const {
    return {factor * packet_time, factor * message_time, factor * handshake_time,
            factor * payload_time};
  }

  Duration packet_time = 20us;    // Per sent or received packet, acknowledgements included.
  Duration message_time = 20us;   // Per received frame, in addition to its packets.
  Duration handshake_time = 1ms;  // Per TLS handshake, on each side.
  Duration payload_time{};        // In addition, per 64 KiB of a frame after its first.
};

// The finite capacity of one host. Packets and messages wait in one FIFO queue, which no event loop
// can observe. Handshake steps wait in a second queue, which gets the idle time, or at least a
// tenth of the time, like the handshake threads of TlsTransport.
class HostProcessor {
 public:
  // Receives false if the step was discarded.
  using StepCallback = std::function<void(bool is_executed)>;

  HostProcessor(Scheduler& scheduler, const HostCosts& costs)
      : scheduler_(scheduler), costs_(costs) {}

  // Both queue the work, and return the true time of its completion.
  Duration process_packets(uint64_t packet_count);
  Duration process_frame(uint64_t packet_count, bool is_received);
  // Queues half of one side of a handshake. An urgent step precedes the others.
  void queue_handshake_step(bool is_urgent, StepCallback callback);
  // Queues the first step of an incoming handshake, or returns the delay until `host` should retry.
  std::optional<Duration> admit_handshake_step(const std::string& host, StepCallback callback);
  // Drops the queued packets and fails the queued steps, as a power loss does.
  void discard_work();

  // The time that a packet would wait now.
  Duration get_queue_delay() const { return std::max(end_time_ - scheduler_.get_time(), 0ns); }
  bool has_handshake_backlog() const {
    return admission_.get_backlog().contains(TimePoint(scheduler_.get_time()));
  }
  // Sent and received.
  uint64_t get_packet_count() const { return packet_count_; }
  uint64_t get_handshake_count() const { return executed_step_count_ / 2; }
  uint64_t get_deferred_handshake_count() const { return deferred_handshake_count_; }

 private:
  Duration add_work(Duration work_time);
  void start_next_step();

  Scheduler& scheduler_;
  HostCosts costs_;
  Scheduler::EventGroup events_;
  Duration end_time_{};
  HandshakeAdmission admission_;
  std::deque<StepCallback> steps_;
  int64_t urgent_step_count_ = 0;  // At the front of `steps_`.
  bool is_executing_step_ = false;
  uint64_t packet_count_ = 0;
  uint64_t executed_step_count_ = 0;
  uint64_t deferred_handshake_count_ = 0;
};

}  // namespace capfs::sim
