#pragma once

#include <span>
#include <vector>

#include "rpc/data_plane/cluster_map.h"

namespace capfs {

// What a data server has reported to a restore.
struct DataServerInventory {
  ServerConfig server;
  bool has_answered = false;
  std::vector<uint64_t> copyset_bytes;  // By copyset ID. Empty if the server did not answer.
  proto::ClusterMap map;  // Has version=0 if the server has received no map since its start.
};

// Returns the newest of `saved_map` and its successors in `inventories`, with the servers that
// store a copyset's chunks as its members. Every map may be outdated, so its members only take
// precedence among the servers that store chunks, and fill the remaining positions. A listed
// server that did not answer and is not selected becomes a `replaced_server_index`. Requires a
// valid `saved_map`. The result is only an input of plan_restored_map(). A pure function.
// Fails with kNotPermitted if the result cannot list a server that may have the only copy of a
// chunk.
Result<proto::ClusterMap> select_restored_members(const proto::ClusterMap& saved_map,
                                                  std::span<const DataServerInventory> inventories);

}  // namespace capfs
