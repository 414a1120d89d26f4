#pragma once

// System calls on a connected, non-blocking TCP socket.

#include <optional>
#include <span>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace capfs {

Result<void> configure_socket(int descriptor);
// nullopt removes the limit. It also applies to the bytes that the socket has already taken.
void set_max_pacing_rate(int descriptor, std::optional<uint32_t> bytes_per_second);
// Makes close() discard the unsent bytes and reset the connection.
void enable_reset_on_close(int descriptor);
// For a connection that shares a client's link with many others: selects CUBIC, which backs off
// after a loss, so that together they do not overflow that link. Has no effect if
// `remote_host` is a loopback address. Returns true if it has selected CUBIC. See
// journal/source-selection.md.
bool limit_incast(int descriptor, const std::string& remote_host);
// Makes the socket readable only once it has `byte_count` bytes, or is closed.
void set_receive_threshold(int descriptor, int byte_count);
// Makes the socket acknowledge every second segment. After an idle period it would acknowledge
// each. The kernel resets this once an acknowledgment has been delayed until its timer.
void delay_acknowledgments(int descriptor);
// A corked socket sends only full segments. Uncorking sends the remainder.
void set_corked(int descriptor, bool is_corked);
// Makes the kernel try to transmit the unsent bytes now, within the congestion window.
void push_unsent_bytes(int descriptor);
// Returns the errno of a finished connect(), or 0.
int take_socket_error(int descriptor);
// Returns the filled part of `buffer`, which may be empty. The end of the stream is an error.
Result<std::string_view> receive_bytes(int descriptor, std::span<char> buffer);
// Returns the number of bytes that the socket has taken, which may be 0.
Result<size_t> send_bytes(int descriptor, std::string_view bytes);
// The same for a socket that uses CUBIC and has been idle. It keeps its congestion window, if the
// host permits BBR.
Result<size_t> send_without_window_restart(int descriptor, std::string_view bytes);

}  // namespace capfs
