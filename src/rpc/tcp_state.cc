#include "rpc/tcp_state.h"

// The tcp_info of <netinet/tcp.h> lacks the newer fields, and the two headers conflict.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace capfs {

TcpState get_tcp_state(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  int backlog_bytes = 0;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      ioctl(descriptor, SIOCOUTQ, &backlog_bytes) != 0) {
    return {};
  }
  const uint64_t unsent_bytes = std::min<uint64_t>(info.tcpi_notsent_bytes, backlog_bytes);
  return {.unsent_bytes = unsent_bytes,
          .in_flight_bytes = backlog_bytes - unsent_bytes,
          .acknowledged_bytes = info.tcpi_bytes_acked,
          .round_trip_time = info.tcpi_rtt * 1us,
          .min_round_trip_time = info.tcpi_min_rtt * 1us,
          .retransmission_count = info.tcpi_total_retrans,
          .congestion_window_bytes = uint64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss,
          .delivery_rate = info.tcpi_delivery_rate,
          .acknowledgment_age = info.tcpi_last_ack_recv * 1ms,
          .received_data_age = info.tcpi_last_data_recv * 1ms,
          .is_send_window_open = info.tcpi_snd_wnd >= info.tcpi_snd_mss};
}

bool has_unsent_bytes(int descriptor) {
  int byte_count = 0;
  return ioctl(descriptor, SIOCOUTQNSD, &byte_count) == 0 && byte_count > 0;
}

}  // namespace capfs
