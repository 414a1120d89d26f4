#pragma once

#include <algorithm>

#include "client/cache/cache.h"
#include "client/client_options.h"
#include "protocol/extent_map.h"

namespace capfs {

// True if reading `extent` needs no transfer.
inline bool is_cached(const Cache& cache, const proto::Extent& extent) {
  if (!extent.has_chunk()) return true;
  const Result<Digest> digest = parse_digest(extent.chunk().digest());
  return digest && cache.contains_blocks(*digest, get_extent_blocks(extent));
}

// Cache::mark_as_unread() for the chunk of `extent`.
inline std::shared_ptr<void> mark_as_unread(Cache& cache, const proto::Extent& extent) {
  const Result<Digest> digest = parse_digest(extent.chunk().digest());
  return digest ? cache.mark_as_unread(*digest) : nullptr;
}

// The share of the cache for extents that are fetched under kStage, until they are read.
inline uint64_t compute_max_unread_bytes(const ClientOptions& options) {
  return std::max(options.disk_cache_bytes / 2, options.memory_cache_bytes / 4);
}

}  // namespace capfs
