#pragma once

#include <cstdint>

#include "base/units.h"

namespace capfs {

// The kernel's view of a connected TCP socket.
struct TcpState {
  uint64_t get_backlog_bytes() const { return unsent_bytes + in_flight_bytes; }
  // True if no acknowledgment will trigger the next transmission, as after the host's own queueing
  // discipline has refused a packet. The kernel retries only after its probe timeout of 200 ms.
  bool is_send_stalled() const {
    return unsent_bytes > 0 && in_flight_bytes == 0 && is_send_window_open;
  }

  uint64_t unsent_bytes = 0;
  uint64_t in_flight_bytes = 0;     // Sent, but not acknowledged.
  uint64_t acknowledged_bytes = 0;  // Since the start of the connection.
  Duration round_trip_time{};       // Smoothed.
  Duration min_round_trip_time{};
  uint32_t retransmission_count = 0;  // Since the start of the connection.
  uint64_t congestion_window_bytes = 0;
  uint64_t delivery_rate = 0;  // A recent sample, in bytes per second.
  Duration acknowledgment_age = Duration::max();
  Duration received_data_age = Duration::max();
  bool is_send_window_open = false;
};

// Returns the default values if the query fails.
TcpState get_tcp_state(int descriptor);
// Cheaper than get_tcp_state(). Returns false if the query fails.
bool has_unsent_bytes(int descriptor);

}  // namespace capfs
