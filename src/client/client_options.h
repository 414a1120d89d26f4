#pragma once

#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "client/synced_file.h"

namespace capfs {

struct ClientRecords;

enum class PeerMode : uint8_t {
  kOff,
  // Trees for a file that is being scanned, and referrals for other reads of whole chunks.
  kTrees,
  // Referrals for every chunk. It never fetches on behalf of a peer, but it is slower for
  // simultaneous readers, so use it only for comparisons. See journal/peer-transfer.md.
  kReferrals,
};

enum class CompressionMode : uint8_t {
  kOff,
  kLz4,
  kZstd,
  // Always compresses, with the codec that suits the bottleneck of the uploads.
  kOn,
  // Like kOn, but does not compress while even LZ4 is the bottleneck.
  kAdaptive,
  // Like kAdaptive, but only while the uploads are slow. For servers on the same machine.
  kSlowLinkOnly,
};

struct ClientOptions {
  std::string client_name;
  // Names this boot of the machine and this cache directory, and differs for a copy of either. A
  // client ends the sessions that an earlier one with the same nonempty value left open, so the
  // caller must ensure that the earlier one's kernel caches are invalid.
  std::string instance_id;
  // The files that stay complete, or become so again, although such an earlier client has died.
  std::vector<SyncedFile> synced_files;
  // Null unless another client may replace this one on the same mount. Must outlive the client.
  ClientRecords* records = nullptr;
  // The directory at which paths start.
  InodeId root_inode_id = kRootInodeId;
  // True if the certificate has a subtree, whose shards need a LinkHint for an unpinned file.
  bool sends_link_hints = false;

  uint64_t memory_cache_bytes = 256 * kMiB;
  uint64_t disk_cache_bytes = 10 * kGiB;
  // Buffered writes in memory; beyond half of it they spill to the cache disk, up to `spill_bytes`.
  uint64_t dirty_memory_bytes = 256 * kMiB;
  uint64_t spill_bytes = 8 * kGiB;
  CompressionMode compression_mode = CompressionMode::kAdaptive;
  // Saves about 90% of a rebuilt file's transfer and cache space also on a fast link. Off, because
  // that read then takes up to 1.5 times as long. Turn it on if bytes cost more than time.
  bool uses_pieces_on_fast_links = false;
  // Buffered writes are committed this long after the first of them.
  Duration write_back_delay = 5s;
  // A flush that readers wait for commits its durable segments this often at first. The interval
  // grows with the duration of the flush, up to 12 times this value.
  Duration flush_step_interval = 20ms;
  // Makes a burst of creates in a new directory 3 to 4 times as fast. It is off because a create
  // that has returned is lost if the client dies, and its name then reads as absent. Turn it on for
  // scratch trees that a failed job removes whole. See journal/bugs/kb009-lost-batched-creates.md.
  bool batches_creates = false;
  // Opens and reads count for `capfs expire --unused-for`. Only a mount sets it, so that a backup
  // or a benchmark makes no file younger. See journal/retention-by-use.md.
  bool reports_uses = false;
  // Creates are batched from this many on, while each follows the last within the timeout. A
  // timeout of 0 disables batching.
  uint32_t min_burst_create_count = 8;
  Duration create_batch_timeout = 100ms;
  // The most that a sequential reader fetches ahead of its position.
  uint64_t read_ahead_bytes = 32 * kMiB;
  // The most entries whose capabilities one lookup prefetches. 0 also disables their data's
  // prefetch.
  uint32_t sibling_count = 128;
  // This many cold lookups of a directory's subdirectories on other shards start their prefetch.
  uint32_t min_subdirectory_lookup_count = 16;
  // The first use of this many directories within a second starts the prefetch of their neighbors.
  uint32_t min_cold_directory_count = 32;
  // A directory's name filter is fetched once it has at most this size for each failed lookup there
  // that needed the authority. 0 disables name filters.
  uint32_t name_filter_bytes_per_miss = 16 * kKiB;
  // Writes of up to this size per segment are stored in the metadata.
  uint32_t inline_data_bytes = 8 * kKiB;
  // Writes of up to this size may put a contended file into the mixed state. At most
  // kMaxMixedWriteBytes; 0 leaves every file to alternate between its writers and readers.
  uint64_t mixed_write_bytes = 4 * kKiB;
  // A revoke of the right to buffer writes waits until the client has had it for this long.
  // With `mixed_write_bytes` 0, 10 ms makes an appender that never pauses several times as fast as
  // in the mixed state. It is off because every other client's access then takes that long. Turn
  // it on for bulk output in small writes that others follow. See journal/mixed-state.md.
  Duration min_hold_time = 0s;
  // The least recently used capabilities beyond these bounds are released.
  size_t max_cached_inodes = 50000;
  uint64_t metadata_memory_bytes = 128 * kMiB;
  // RACK or ZONE/RACK. If it is empty, all peers and data servers are equally distant.
  std::string failure_domain{};
  PeerMode peer_mode = PeerMode::kTrees;
  uint64_t peer_upload_bytes_per_second = 2 * kGiB;
  // A smaller chunk is not worth a round trip to the tracker. The smallest file with a swarm of its
  // own is proportional to it.
  uint32_t min_peer_chunk_bytes = 512 * kKiB;
  // An idle data server supplies this many readers faster than they supply each other. With 0, a
  // swarm fetches one copy of each chunk from the data servers.
  double readers_per_data_server = 1.5;
  // The partial readers of a large file each fetch one of this many stripes for the others, and
  // connect to an owner of every other stripe. At least 1.
  uint32_t stripe_count = 40;
  bool should_warm_connections = true;
};

}  // namespace capfs
