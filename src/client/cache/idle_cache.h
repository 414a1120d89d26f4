#pragma once

#include "client/cache/cache.h"

namespace capfs {

enum class CachePass : uint8_t { kCount, kVerify, kClear };

// Makes a pass over the segments, of any cluster, in a cache directory that no client has open.
// Such a directory has no dirty data, because spilled chunks end with their process. Only kClear
// changes it, and leaves every other file. Blocks.
Result<CachePassResult> scan_idle_cache(Disk& disk, CachePass pass);

}  // namespace capfs
