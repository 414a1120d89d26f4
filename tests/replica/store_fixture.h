#pragma once

#include <gtest/gtest.h>

#include <map>

#include "base/posix_disk.h"
#include "metadata/store/store_executor.h"
#include "metadata/store/store_factories.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"
#include "support/temporary_directory.h"

namespace capfs {

using Entries = std::map<std::string, std::string>;

inline Entries scan_entries(KeyValueStore& store, std::string_view begin, std::string_view end,
                            size_t max_count = SIZE_MAX) {
  Entries entries;
  store.scan(begin, end, [&](std::string_view key, std::string_view value) {
    EXPECT_TRUE(entries.empty() || entries.rbegin()->first < key);
    entries.emplace(key, value);
    return entries.size() < max_count;
  });
  return entries;
}

inline Entries read_all_entries(KeyValueStore& store) {
  return scan_entries(store, "", "\xff\xff\xff");
}

inline std::string format_key(uint64_t number) { return fmt::format("key-{:08}", number); }

// An executor on a simulated loop, by default with RocksDB on a real disk.
class StoreFixture : public testing::Test {
 protected:
  ~StoreFixture() override { world.crash_all_processes(); }

  Result<void> open_store(std::optional<std::string> checkpoint = {}) {
    CAPFS_ASSIGN_OR_RETURN(auto records, factory(*disk, {fmt::format("store-{}", store_count++),
                                                         std::move(checkpoint)}));
    return world.run_task(process, store.replace_store(std::move(records), [] {}));
  }

  void close_store() {
    store.fail_jobs({ErrorCode::kUnavailable, "closed"});
    world.run_task(process, store.close_store());
    world.advance_time(1s);
  }

  Result<void> run_job(Callback job) {
    return world.run_task(process, store.run_job(std::move(job)));
  }
  double get_wait_count() const { return metrics.get_value("capfs_replica_store_waits_total"); }

  TemporaryDirectory directory;
  std::unique_ptr<PosixDisk> disk = PosixDisk::open(directory.get_path()).value();
  StoreFactory factory = create_rocksdb_store_factory(directory.get_path());
  int store_count = 0;
  int interruption_count = 0;
  sim::World world{/*seed=*/1};
  sim::SimulatedProcess& process = world.get_host("host").start_process();
  Metrics metrics;
  StoreExecutor store{process.get_loop(), metrics, {}, [this] { ++interruption_count; }};
};

}  // namespace capfs
