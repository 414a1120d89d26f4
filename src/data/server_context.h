#pragma once

#include "data/data_server_options.h"
#include "data/store/chunk_store.h"
#include "data/store/disk_identity.h"
#include "rpc/data_plane/data_server_caller.h"

namespace capfs {

// The limit on the chunk IDs in one message between data servers.
inline constexpr size_t kMaxListedChunks = 4096;

// What the components of one data server share. It outlives them.
struct ServerContext {
  // The copyset's epoch in this server's map, or 0 if that map predates the copyset.
  uint64_t get_epoch(CopysetId copyset_id) const {
    const proto::Copyset* copyset = find_copyset(*caller.get_map(), copyset_id);
    return copyset == nullptr ? 0 : copyset->epoch();
  }

  // Returns null unless this process is an active member of the copyset.
  const proto::CopysetMember* find_own_membership(CopysetId copyset_id) const {
    const proto::Copyset* copyset = find_copyset(*caller.get_map(), copyset_id);
    if (!own_index || copyset == nullptr) return nullptr;
    const proto::CopysetMember* member = find_member(*copyset, *own_index);
    return member != nullptr && is_active(*member) ? member : nullptr;
  }

  // Returns the other active members of a copyset that is in the map.
  std::vector<ServerIndex> list_active_peers(CopysetId copyset_id) const {
    std::vector<ServerIndex> peers;
    for (const auto& member : caller.get_map()->copysets(copyset_id).members()) {
      if (is_active(member) && member.server_index() != own_index) {
        peers.push_back(member.server_index());
      }
    }
    return peers;
  }

  EventLoop& loop;
  RpcEndpoint& endpoint;
  Metrics& metrics;
  const ClusterConfig& config;
  const DataServerOptions& options;
  DiskIdentity& identity;
  ChunkStore& store;
  DataServerCaller& caller;
  // Set once a map names this process's boot ID. That map is newer than every fence that an earlier
  // process set, even if the disk is an old copy. Until then, the server only serves reads.
  std::optional<ServerIndex> own_index;
  // When a heartbeat last showed that this server has the root shard's current map.
  TimePoint map_confirmation_time{};
  // From the last heartbeat. `config` has fewer shards until the topology arrives.
  uint32_t announced_shard_count = 0;
  // The wall time at which the last scrub pass ended. 0 if none has.
  int64_t last_scrub_time_ns = 0;
};

}  // namespace capfs
