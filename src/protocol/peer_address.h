#pragma once

#include "base/checksum.h"
#include "base/cluster_config.h"
#include "protocol/peer.pb.h"

namespace capfs {

// A client's point on a hash ring. It is the same in every swarm.
using RingPosition = uint32_t;

// The finalizer of SplitMix64.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline RingPosition compute_ring_position(const Address& address) {
  return mix_bits((uint64_t{address.port} << 32) | compute_crc32c(address.host)) >> 32;
}

inline bool is_valid_peer_address(const proto::PeerAddress& address) {
  constexpr size_t kMaxHostLength = 255;
  return !address.host().empty() && address.host().size() <= kMaxHostLength &&
         address.port() != 0 && address.port() <= UINT16_MAX;
}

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
