#include "cli/common_options.h"

#include <limits>

#include "cli/peer_network.h"
#include "protocol/limits.h"

namespace capfs {

void add_cluster_options(Command command, ClusterAccess& access) {
  access.cluster_file = "/etc/capfs/cluster.toml";
  command.add_path({"--cluster", "The cluster's cluster.toml"}, access.cluster_file);
  command.add_path({"--credentials", "Default: the matching file in credentials/ beside --cluster"},
                   access.credentials_file);
}

void add_stale_end_of_file_option(Command command, bool& is_allowed) {
  command.add_flag({"--allow-stale-end-of-file", "Mount even if sendfile() can miss an append"},
                   is_allowed);
}

void add_client_options(Command command, MountProcessOptions& options) {
  add_stale_end_of_file_option(command, options.allows_stale_end_of_file);
  command.add_flag({"--allow-ineffective-syncfs", "Mount even if syncfs() cannot save writes"},
                   options.allows_ineffective_syncfs);
  ClientOptions& client = options.client_options;
  command.add_size({"--cache-size", "Limit of the disk cache"}, client.disk_cache_bytes);
  command.add_size({"--memory-cache-size", "Limit of the clean file data in memory"},
                   client.memory_cache_bytes);
  command.add_size({"--metadata-memory-size", "Limit of the metadata in memory"},
                   client.metadata_memory_bytes, kMiB);
  command.add_count({"--max-cached-inodes", "Limit of the inodes with a capability"},
                    client.max_cached_inodes, 1, std::numeric_limits<uint32_t>::max());
  command.add_size({"--dirty-memory-size", "Limit of the buffered writes in memory"},
                   client.dirty_memory_bytes, 4 * kMiB);
  command.add_size({"--spill-size", "Limit of the buffered writes on the cache disk"},
                   client.spill_bytes);
  command.add_size({"--read-ahead-size", "Limit of the read-ahead of a sequential reader"},
                   client.read_ahead_bytes);
  command.add_count({"--max-prefetched-entries", "Limit of the entries that a lookup prefetches"},
                    client.sibling_count, 0, kMaxSiblingCount);
  command.add_duration({"--write-back-delay", "Time from a buffered write to its commit"},
                       client.write_back_delay);
  command.add_size(
      {"--mixed-write-size", "Largest write in the mixed state, up to 4KiB; 0 disables"},
      client.mixed_write_bytes);
  command.add_duration({"--min-hold-time", "Time for which a writer keeps a contended file"},
                       client.min_hold_time);
  command.add_flag({"--wait-on-close", "Make close() of a writable descriptor wait like fsync()"},
                   options.should_wait_on_close);
  command.add_flag({"--batch-creates", "Return from a burst of creates before they are saved"},
                   client.batches_creates);
  command.add_text({"--spooled-programs",
                    "Programs whose new write-once files use passthrough, such as tar,zstd"},
                   options.spooled_programs);
  command.add_flag(
      {"--allow-ineffective-msync", "Also spool O_RDWR opens, although msync() cannot save them"},
      options.allows_ineffective_msync);
  command.add_choice({"--compression", "Whether to compress the file data that this mount writes"},
                     options.compression_mode_name, kCompressionModeNames);
  command.add_flag({"--pieces-on-fast-links", "Transfer only the new pieces of a file on any link"},
                   client.uses_pieces_on_fast_links);
  command.add_choice({"--peers", "Whether to exchange file data with other workers"},
                     options.peer_mode_name, kPeerModeNames);
  command.add_text({"--failure-domain", "This worker's RACK or ZONE/RACK"}, client.failure_domain);
  command.add_size({"--peer-upload-rate", "Limit of the bytes sent to other workers per second"},
                   client.peer_upload_bytes_per_second, kMiB);
  command.add_duration({"--poll-duration", "Limit of the polling for the kernel's next request"},
                       options.poll_duration);
  command.add_duration(
      {"--settle-duration", "Age from which a file is read through the page cache"},
      options.min_page_cache_age);
  command.add_flag({"--no-page-prefetch", "Do not fill the page cache ahead of sequential readers"},
                   options.is_page_prefetch_disabled);
  command.add_count({"--max-kernel-inodes", "Kernel inodes above which unused ones are evicted"},
                    options.max_node_count, 1, 1U << 30);
  command.add_flag({"--keep-watchdog-in-cgroup", "Do not move the watchdog to a cgroup of its own"},
                   options.should_share_cgroup);
}

void add_data_server_options(Command command, DataServerOptions& options) {
  command.add_duration({"--scrub-interval", "Time between the starts of two scrubs"},
                       options.scrub_interval);
  command.add_size({"--scrub-rate", "Limit of the bytes that a scrub reads per second"},
                   options.scrub_bytes_per_second, kKiB);
  command.add_size({"--reserved-space", "Free disk space below which new chunks are refused"},
                   options.reserved_bytes);
  command.add_duration({"--garbage-retention", "Time for which removed data can shorten uploads"},
                       options.garbage_retention);
}

}  // namespace capfs
