#pragma once

#include <limits>
#include <vector>

#include "client/client_options.h"

namespace capfs::sim {

// One handoff on a simulated cluster whose hosts all have the same link rate. The special readers
// of each kind are spread evenly over the readers.
struct PeerScenario {
  uint64_t seed = 1;
  PeerMode peer_mode = PeerMode::kTrees;
  size_t data_server_count = 6;
  size_t reader_count = 24;
  uint64_t file_size = 64 * kMiB;
  uint64_t disk_cache_bytes = 0;
  uint64_t link_bytes_per_second = 100'000'000;
  uint64_t upload_bytes_per_second = ClientOptions().peer_upload_bytes_per_second;
  double readers_per_data_server = ClientOptions().readers_per_data_server;
  // Readers have HostCosts, with which the fastest can send or receive this much, and the slowest
  // half of it. 0 means no such costs.
  uint64_t processor_bytes_per_second = 0;
  bool should_warm_connections = true;
  uint64_t read_ahead_bytes = ClientOptions().read_ahead_bytes;
  // The readers open the file before the writer has flushed it, and therefore stage it.
  bool is_dirty = false;
  // With `is_dirty`, if not 0: the writer has the link rate instead of twice that, and produces the
  // file at this multiple of it. The readers have the memory to stage the whole file.
  double dirty_write_rate = 0;
  // If not 0, the readers subscribe first. The writer produces the file at this fraction of the
  // link rate, and the readers open it after the last write.
  double subscribed_write_rate = 0;
  // Each reader starts at a random time within this fraction of the link's time for the file.
  double start_spread = 0;
  Duration read_interval{};  // The pause after each segment.
  // Client K is in rack K modulo `rack_count`, and rack R in zone R modulo `zone_count`. The
  // servers are outside all racks. 0 means none.
  size_t rack_count = 0;
  size_t zone_count = 0;
  double rack_uplink_factor = 2;     // Times the link rate.
  bool are_racks_configured = true;  // Otherwise the clients have no failure domain.
  // With a tenth of the link rate.
  size_t slow_reader_count = 0;
  size_t slow_data_server_count = 0;
  // They read 6% of the chunks, each its own random choice.
  size_t partial_reader_count = 0;
  // If not 0, every reader reads 6% of the file, in random ranges whose sizes are log-uniform from
  // one block to this many.
  uint32_t max_range_block_count = 0;
  uint32_t stripe_count = ClientOptions().stripe_count;
  Duration latency = 1ms;  // Of a packet, within 10%.
  // Of a packet between two readers, if not 0.
  Duration peer_latency{};
  // They close the file after a fifth of those ranges.
  size_t early_reader_count = 0;
  // Everything that they send to a peer is corrupted.
  size_t corrupting_reader_count = 0;
  // These lose power after `failure_time` times the link's time for the file. The server is the
  // busiest tracker.
  size_t dying_reader_count = 0;
  bool does_tracker_die = false;
  size_t dying_data_server_count = 0;  // The first ones.
  double failure_time = 0.3;
};

struct PeerScenarioResult {
  // From the start to the last byte of each ordinary reader, in units of the link's time for the
  // file, in ascending order.
  std::vector<double> relative_times;
  size_t failed_read_count = 0;  // Wrong bytes included.
  // Sums over all readers.
  double server_bytes = 0;
  double peer_bytes = 0;
  double staged_bytes = 0;
  double uploaded_bytes = 0;
  double hedge_count = 0;
  double refused_request_count = 0;
  double wrong_reply_count = 0;
  double tracker_request_count = 0;
  double cross_rack_bytes = 0;  // By the readers' metrics.
  double cross_zone_bytes = 0;
  double slow_reader_uploaded_bytes = 0;
  double copies_per_rack = 0;       // Of the file, through an uplink.
  size_t new_connection_count = 0;  // To peers, during the reads.
  double min_uploaded_bytes = std::numeric_limits<double>::max();
  // For each early reader, what it sent after it had closed the file.
  std::vector<double> bytes_uploaded_after_close;
  // Maxima over the readers.
  double max_uploaded_bytes = 0;
  double max_partial_reader_bytes = 0;
  double max_memory_bytes = 0;  // Of the cache, at the end.
  size_t max_connection_count = 0;

  double get_server_share() const { return server_bytes / (server_bytes + peer_bytes); }
};

PeerScenarioResult run_peer_scenario(const PeerScenario& scenario);

}  // namespace capfs::sim
