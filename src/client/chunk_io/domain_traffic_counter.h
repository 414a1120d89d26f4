#pragma once

#include "base/metrics.h"
#include "protocol/network_location.h"

namespace capfs {

// Counts the chunk bytes that a client receives from outside its rack, and from outside its zone.
class DomainTrafficCounter {
 public:
  // `source` is "peer" or "server".
  DomainTrafficCounter(Metrics& metrics, NetworkLocation own_location, const std::string& source)
      : own_location_(own_location),
        rack_bytes_(add_counter(metrics, source, "rack")),
        zone_bytes_(add_counter(metrics, source, "zone")) {}

  NetworkDistance get_distance(NetworkLocation sender) const {
    return compute_distance(own_location_, sender);
  }

  void record_bytes(NetworkDistance distance, size_t byte_count) {
    if (own_location_.rack_id != 0 && distance != NetworkDistance::kSameRack) {
      rack_bytes_.Increment(static_cast<double>(byte_count));
    }
    if (own_location_.zone_id != 0 && distance == NetworkDistance::kRemote) {
      zone_bytes_.Increment(static_cast<double>(byte_count));
    }
  }

 private:
  static Counter& add_counter(Metrics& metrics, const std::string& source,
                              const std::string& boundary) {
    return metrics.add_counter("capfs_client_cross_domain_bytes_total",
                               "Chunk bytes received from outside the client's rack or zone",
                               {{"source", source}, {"boundary", boundary}});
  }

  NetworkLocation own_location_;
  Counter& rack_bytes_;
  Counter& zone_bytes_;
};

}  // namespace capfs
