#pragma once

#include <filesystem>

#include "base/units.h"
#include "metadata/store/checkpoint_store.h"

namespace rocksdb {
class Env;
}

namespace capfs {

// The stores of one factory use at most twice `cache_bytes`, whatever their number and content.
struct RocksDbOptions {
  // The block cache, which the stores share. Includes their indexes and Bloom filters. The same
  // amount is divided among their memtables and record caches.
  uint64_t cache_bytes = 512 * kMiB;
  // The most stores that are in use at once.
  uint32_t store_count = 1;
  // For fault injection. Its file system must come from create_table_file_system().
  std::shared_ptr<rocksdb::Env> environment;
};

// The stores of a real process. The Disk passed to the factory must be a PosixDisk on
// `disk_directory`.
StoreFactory create_rocksdb_store_factory(std::filesystem::path disk_directory,
                                          const RocksDbOptions& options = {});

// Deterministic stores for the simulator, which hold their content in memory and do all I/O through
// the Disk.
StoreFactory create_memory_store_factory();

}  // namespace capfs
