#pragma once

#include "base/cluster_config.h"
#include "protocol/peer.pb.h"

namespace capfs {

inline Address decode_peer_address(const proto::PeerAddress& address) {
  return {address.host(), static_cast<uint16_t>(address.port())};
}

inline proto::PeerAddress encode_peer_address(const Address& address) {
  proto::PeerAddress message;
  message.set_host(address.host);
  message.set_port(address.port);
  return message;
}

}  // namespace capfs
