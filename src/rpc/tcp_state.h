#pragma once

#include <cstdint>

#include "base/units.h"

namespace capfs {

// The kernel's view of a connected TCP socket.
struct TcpState {
  uint64_t get_backlog_bytes() const { return unsent_bytes + in_flight_bytes; }

  uint64_t unsent_bytes = 0;
  uint64_t in_flight_bytes = 0;     // Sent, but not acknowledged.
  uint64_t acknowledged_bytes = 0;  // Since the start of the connection.
  Duration round_trip_time{};       // Smoothed.
  Duration acknowledgment_age = Duration::max();
  Duration received_data_age = Duration::max();
  bool is_send_window_open = false;
};

// Returns the default values if the query fails.
TcpState get_tcp_state(int descriptor);

}  // namespace capfs
