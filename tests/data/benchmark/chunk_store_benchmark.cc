// Measures the chunk store on a real disk, beside one synced file per chunk.
// Usage: chunk_store_benchmark DIRECTORY store|files CHUNK_SIZE CHUNK_COUNT CONCURRENCY

#include <filesystem>
#include <future>

#include "base/check.h"
#include "base/posix_disk.h"
#include "base/system_event_loop.h"
#include "data/store/chunk_store.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;
using Operation = std::function<Task<Result<void>>(ChunkKey)>;

struct Workload {
  size_t chunk_size = 0;
  uint64_t chunk_count = 0;
  size_t concurrency = 0;
};

double get_seconds_since(Clock::time_point start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

Task<> run_operations(const Operation* operation, uint64_t* remaining_count,
                      std::promise<void> completion) {
  while (*remaining_count != 0) {
    const uint64_t sequence = --*remaining_count;
    const Result<void> result =
        co_await (*operation)({static_cast<CopysetId>(sequence % 6), 0, 1, sequence});
    CAPFS_CHECK(result, "{}", result.error().format());
  }
  completion.set_value();
}

void measure_operation(const char* name, SystemEventLoop& loop, const Workload& workload,
                       const Operation& operation) {
  const Clock::time_point start_time = Clock::now();
  uint64_t remaining_count = workload.chunk_count;
  std::vector<std::future<void>> completions;
  TaskScope scope;
  loop.run_and_wait([&] {
    while (completions.size() < workload.concurrency) {
      std::promise<void> completion;
      completions.push_back(completion.get_future());
      scope.spawn(run_operations(&operation, &remaining_count, std::move(completion)));
    }
  });
  for (const auto& completion : completions) completion.wait();
  loop.run_and_wait([] {});
  const double rate = static_cast<double>(workload.chunk_count) / get_seconds_since(start_time);
  fmt::print("{}: {:.0f} chunks/s, {:.0f} MB/s\n", name, rate,
             rate * static_cast<double>(workload.chunk_size) / 1e6);
}

Task<Result<void>> read_and_compare(ChunkStore* store, ChunkKey key, const ChunkSlice* expected) {
  CAPFS_CO_ASSIGN_OR_RETURN(const ChunkSlice slice,
                            co_await store->read_blocks(key, expected->digest, expected->blocks));
  CAPFS_CHECK(slice.data.get_view() == expected->data.get_view(), "chunk={}", key.format());
  co_return {};
}

void measure_store(Disk& disk, const Workload& workload, const ChunkSlice& chunk) {
  for (const bool is_restart : {false, true}) {
    SystemEventLoop loop;
    Metrics metrics;
    const Clock::time_point start_time = Clock::now();
    const auto store = ChunkStore::open(loop, disk, metrics, 0).value();
    loop.start();
    if (is_restart) {
      fmt::print("restart: {:.3f} s\n", get_seconds_since(start_time));
      measure_operation("read", loop, workload,
                        [&](ChunkKey key) { return read_and_compare(store.get(), key, &chunk); });
    } else {
      measure_operation("write", loop, workload, [&](ChunkKey key) {
        return store->put_chunk(key, chunk, WritePurpose::kNewData);
      });
    }
    loop.stop();
  }
}

Result<void> write_synced_file(Disk& disk, const ChunkKey& key, const ChunkSlice& chunk) {
  CAPFS_ASSIGN_OR_RETURN(const auto file,
                         disk.open_file(std::to_string(key.sequence), OpenMode::kCreateEmpty));
  CAPFS_RETURN_IF_ERROR(file->write(0, std::array{chunk.data.get_view()}));
  CAPFS_RETURN_IF_ERROR(file->sync());
  return disk.sync_directory("");
}

void measure_files(Disk& disk, const Workload& workload, const ChunkSlice& chunk) {
  SystemEventLoop loop;
  loop.start();
  measure_operation("write", loop, workload, [&](ChunkKey key) {
    return run_offloaded(loop, WorkKind::kDisk,
                         [&disk, key, chunk] { return write_synced_file(disk, key, chunk); });
  });
}

int run_benchmark(const std::vector<std::string>& arguments) {
  if (arguments.size() != 5 || std::filesystem::exists(arguments[0])) {
    fmt::print(stderr,
               "usage: chunk_store_benchmark DIRECTORY store|files CHUNK_SIZE CHUNK_COUNT "
               "CONCURRENCY\nDIRECTORY must not exist, and is removed afterwards.\n");
    return 2;
  }
  const Workload workload{std::stoul(arguments[2]), std::stoul(arguments[3]),
                          std::stoul(arguments[4])};
  std::string data;
  while (data.size() < workload.chunk_size)
    data += get_view(compute_sha256(std::to_string(data.size())));
  const ChunkSlice chunk = hash_chunk(Buffer::copy_from(data).slice(0, workload.chunk_size));
  const auto disk = PosixDisk::open(arguments[0]).value();
  (arguments[1] == "files" ? measure_files : measure_store)(*disk, workload, chunk);
  std::filesystem::remove_all(arguments[0]);
  return 0;
}

}  // namespace
}  // namespace capfs

int main(int argc, char** argv) { return capfs::run_benchmark({argv + 1, argv + argc}); }
