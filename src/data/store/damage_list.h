#pragma once

// Blocking operations on the file that keeps the keys of damaged chunks across a restart.

#include <set>

#include "base/disk.h"
#include "data/store/chunk_key.h"

namespace capfs {

// Returns no keys if the file is absent or unreadable, because a scrub finds the damage again.
// Fails with kNotSupported if it has another format version.
Result<std::set<ChunkKey>> read_damage_list(Disk& disk);
Result<void> write_damage_list(Disk& disk, const std::set<ChunkKey>& keys);

}  // namespace capfs
