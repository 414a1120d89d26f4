#pragma once

#include <filesystem>

#include "base/units.h"
#include "metadata/store/checkpoint_store.h"

namespace capfs {

struct RocksDbOptions {
  // Shared by all stores of one factory. Includes their indexes and Bloom filters.
  uint64_t cache_bytes = 512 * kMiB;
  // A store has one active memtable, and at most three that wait for a flush.
  uint64_t memtable_bytes = 32 * kMiB;
};

// The stores of a real process. The Disk passed to the factory must be a PosixDisk on
// `disk_directory`.
StoreFactory create_rocksdb_store_factory(std::filesystem::path disk_directory,
                                          const RocksDbOptions& options = {});

// Deterministic stores for the simulator, which hold their content in memory and do all I/O through
// the Disk.
StoreFactory create_memory_store_factory();

}  // namespace capfs
