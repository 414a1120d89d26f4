#pragma once

#include <rocksdb/file_system.h>

#include "metadata/store/checkpoint_store.h"

namespace capfs {

// Wraps `base`, so that reads of table files obey the TableReadScope of their thread.
std::shared_ptr<rocksdb::FileSystem> create_table_file_system(
    std::shared_ptr<rocksdb::FileSystem> base);

// With kNonBlocking, this thread's reads of table files fail unless the page cache has the bytes.
// RocksDB's own kBlockCacheTier would also refuse those, which take a few microseconds. Scopes do
// not nest.
class TableReadScope {
 public:
  explicit TableReadScope(IoMode mode);
  TableReadScope(const TableReadScope&) = delete;
  TableReadScope& operator=(const TableReadScope&) = delete;
  ~TableReadScope();

  // If true, discard what RocksDB has returned, whatever its status.
  bool has_refused_read() const { return has_refused_read_; }

 private:
  bool has_refused_read_ = false;
};

}  // namespace capfs
