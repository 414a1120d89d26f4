#pragma once

#include <functional>
#include <set>

#include "data/store/chunk_key.h"
#include "metadata/replica/replicated_service.h"

namespace capfs {

// Stands in for the extent maps and sessions of all shards, so that a test decides which chunks are
// referenced. A chunk is garbage unless it is committed or its ID is still reserved.
struct ReferenceTable {
  std::set<ChunkKey> committed_keys;
  std::set<uint64_t> reserved_sequences;
  uint64_t garbage_generation = 1;
  // Stands in for the client's renewals. Returns RequireClusterMapResponse.has_older_chunks.
  std::function<bool(uint64_t map_version)> require_cluster_map;
};

// Serves the queries of data servers from `table`, in place of the file service.
std::unique_ptr<ReplicatedService> create_reference_service(ReplicaContext& context,
                                                            const ReferenceTable& table);

}  // namespace capfs
