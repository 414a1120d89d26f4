#pragma once

#include <algorithm>
#include <string_view>

#include "base/checksum.h"

namespace capfs {

// The widest boundary between two machines. A machine without a failure domain is outside every
// rack and zone.
enum class NetworkDistance : uint8_t { kSameRack, kSameZone, kRemote };

// A failure domain as hashes of its names, so that a swarm's plan stays small. 0 means unknown.
struct NetworkLocation {
  uint32_t zone_id = 0;
  uint32_t rack_id = 0;  // Racks of different zones differ, also if their names are equal.
};

// `failure_domain` is empty, RACK or ZONE/RACK.
inline NetworkLocation compute_network_location(std::string_view failure_domain) {
  const auto hash_name = [](std::string_view name) {
    return name.empty() ? 0 : std::max<uint32_t>(1, compute_crc32c(name));
  };
  const size_t separator = failure_domain.find('/');
  return {separator == std::string_view::npos ? 0 : hash_name(failure_domain.substr(0, separator)),
          hash_name(failure_domain)};
}

inline NetworkDistance compute_distance(NetworkLocation left, NetworkLocation right) {
  if (left.rack_id != 0 && left.rack_id == right.rack_id) return NetworkDistance::kSameRack;
  if (left.zone_id != 0 && left.zone_id == right.zone_id) return NetworkDistance::kSameZone;
  return NetworkDistance::kRemote;
}

}  // namespace capfs
