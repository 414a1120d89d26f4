#pragma once

// System calls on a connected, non-blocking TCP socket.

#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace capfs {

// The kernel accepts no more output while it holds `max_unsent_bytes` that it has not sent.
Result<void> configure_socket(int descriptor, int max_unsent_bytes);
// Makes the socket readable only once it has `byte_count` bytes, or is closed.
void set_receive_threshold(int descriptor, int byte_count);
// Returns the errno of a finished connect(), or 0.
int take_socket_error(int descriptor);
Duration get_time_since_last_input(int descriptor);
// Returns the number of bytes that the socket has taken, which may be 0.
Result<size_t> send_bytes(int descriptor, std::string_view bytes);

}  // namespace capfs
