// Measures the cache on a real disk. See docs/formats/disk-cache.md.

#include <fcntl.h>
#include <malloc.h>

#include <future>

#include "base/check.h"
#include "base/posix_disk.h"
#include "base/system_event_loop.h"
#include "client/cache/cache.h"
#include "client/cache/format.h"
#include "sim/world/random.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kClusterId = "benchmark";
constexpr size_t kReaderCount = 16;

double get_elapsed_seconds(Clock::time_point start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

void check_success(const Result<void>& result) {
  CAPFS_CHECK(result, "{}", result.error().format());
}

void drop_page_cache(const PosixDisk& disk) {
  for (const auto& entry : std::filesystem::directory_iterator(disk.get_directory() / "cache")) {
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    CAPFS_CHECK(
        fdatasync(file.get()) == 0 && posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED) == 0,
        "path={}", entry.path().native());
  }
}

class RunningCache {
 public:
  RunningCache(Disk& disk, uint64_t disk_bytes)
      : cache_(Cache::open(loop_, disk, metrics_,
                           {.cluster_id = kClusterId, .disk_bytes = disk_bytes})) {
    loop_.start();
  }
  ~RunningCache() { loop_.stop(); }

  double get_metric(const std::string& name) const { return metrics_.get_value(name); }

  void measure_insertion(std::string_view label, const std::vector<ChunkSlice>& slices) {
    measure_task(label, slices, insert_all(&slices));
    CAPFS_CHECK(get_metric("capfs_cache_skipped_writes_total") == 0, "writes were skipped");
  }

  void measure_reads(std::string_view label, const std::vector<ChunkSlice>& slices) {
    std::vector<Task<>> readers;
    readers.reserve(kReaderCount);
    for (size_t index = 0; index < kReaderCount; ++index) {
      readers.push_back(read_and_verify(&slices, index));
    }
    measure_task(label, slices, wait_for_all(loop_, std::move(readers)));
  }

 private:
  Task<> insert_all(const std::vector<ChunkSlice>* slices) {
    for (const ChunkSlice& slice : *slices) {
      co_await cache_->wait_for_write_capacity();
      cache_->insert_blocks(slice);
    }
    co_await cache_->flush();
  }

  Task<> read_and_verify(const std::vector<ChunkSlice>* slices, size_t first_index) {
    for (size_t index = first_index; index < slices->size(); index += kReaderCount) {
      const ChunkSlice* slice = &(*slices)[index];
      const auto data =
          co_await cache_->read_blocks(slice->digest, slice->chunk_size, slice->blocks);
      const bool is_correct = co_await run_offloaded(loop_, WorkKind::kCompute, [data, slice] {
        return data && data->data.get_view() == slice->data.get_view();
      });
      CAPFS_CHECK(is_correct, "miss or wrong data at index={}", index);
    }
  }

  static Task<> signal_completion(Task<> task, std::promise<void> completion) {
    co_await task;
    completion.set_value();
  }

  void measure_task(std::string_view label, const std::vector<ChunkSlice>& slices, Task<> task) {
    std::promise<void> completion;
    const std::future<void> future = completion.get_future();
    const Clock::time_point start_time = Clock::now();
    loop_.post([&] { tasks_.spawn(signal_completion(std::move(task), std::move(completion))); });
    future.wait();
    const double rate = slices.size() / get_elapsed_seconds(start_time);
    fmt::print("{:<44} {:>8.0f} /s {:>6.2f} GB/s\n", label, rate,
               rate * slices.front().data.size() / 1e9);
  }

  SystemEventLoop loop_;
  Metrics metrics_;
  std::unique_ptr<Cache> cache_;
  TaskScope tasks_;
};

void measure_throughput(PosixDisk& disk, size_t chunk_size, size_t chunk_count) {
  sim::Random random(1);
  std::vector<ChunkSlice> chunks;
  std::vector<ChunkSlice> single_blocks;
  while (chunks.size() < chunk_count) {
    ChunkSlice slice =
        chunks.emplace_back(hash_chunk(Buffer::copy_from(random.generate_bytes(chunk_size))));
    const auto block_index = static_cast<uint32_t>(random.generate_below(slice.blocks.end));
    slice.blocks = {block_index, block_index + 1};
    slice.data =
        slice.data.slice(slice.blocks.get_byte_offset(), slice.blocks.get_byte_count(chunk_size));
    single_blocks.push_back(slice);
    std::swap(single_blocks.back(), single_blocks[random.generate_below(single_blocks.size())]);
  }
  RunningCache(disk, 200 * kGiB).measure_insertion("insert", chunks);
  for (const auto* slices : {&single_blocks, &chunks}) {
    drop_page_cache(disk);
    RunningCache cache(disk, 200 * kGiB);
    const char* pattern = slices == &chunks ? "sequential chunks" : "random blocks";
    cache.measure_reads(fmt::format("{}, device, first use", pattern), *slices);
    drop_page_cache(disk);
    cache.measure_reads(fmt::format("{}, device", pattern), *slices);
    cache.measure_reads(fmt::format("{}, page cache", pattern), *slices);
  }
  std::filesystem::remove_all(disk.get_directory() / "cache");
  RunningCache(disk, chunk_size * chunk_count / 4).measure_insertion("insert, evicting", chunks);
}

// Writes real index files for 1,000,000 entries and 200 GB, with sparse data files.
void measure_mount(PosixDisk& disk) {
  constexpr uint64_t kSegmentCount = 800;
  constexpr uint64_t kSlotCount = 1250;
  sim::Random random(1);
  check_success(disk.create_directory("cache"));
  for (uint64_t segment_id = 0; segment_id < kSegmentCount; ++segment_id) {
    const std::string name =
        cache::format_segment_name(cache::compute_binding(kClusterId), segment_id);
    std::string index;
    cache::Extent extent{.end_block = 4, .total_size = 200'000};
    for (uint64_t slot_index = 0; slot_index < kSlotCount; ++slot_index) {
      extent.key.digest = compute_sha256(random.generate_bytes(8));
      index += cache::encode_index_slot({.extent = extent}, name);
      extent.file_offset += extent.get_stored_size();
    }
    const auto create_file = [&](std::string_view suffix) {
      return disk.open_file(fmt::format("cache/{}{}", name, suffix), OpenMode::kCreateEmpty)
          .value();
    };
    check_success(
        create_file(cache::kIndexFileSuffix)->write(0, std::array{std::string_view(index)}));
    check_success(create_file(cache::kDataFileSuffix)->truncate(extent.file_offset));
  }
  drop_page_cache(disk);
  for (const char* source : {"device", "page cache"}) {
    const Clock::time_point start_time = Clock::now();
    const RunningCache cache(disk, 200 * kGiB);
    const struct mallinfo2 heap = mallinfo2();
    fmt::print(
        "mount from {}: seconds={:.2f} entry_count={:.0f} disk_gb={:.0f} heap_mib={}\n", source,
        get_elapsed_seconds(start_time), cache.get_metric("capfs_cache_disk_entries"),
        cache.get_metric("capfs_cache_disk_bytes") / 1e9, (heap.uordblks + heap.hblkhd) / kMiB);
  }
}

}  // namespace
}  // namespace capfs

int main(int argc, char** argv) {
  const std::string mode = argc == 3 ? argv[1] : "";
  if ((mode != "large" && mode != "small" && mode != "mount") || std::filesystem::exists(argv[2])) {
    fmt::print(stderr, "usage: cache_benchmark large|small|mount NEW_DIRECTORY\n");
    return 2;
  }
  const auto disk = capfs::PosixDisk::open(argv[2]);
  if (!disk) {
    fmt::print(stderr, "{}\n", disk.error().format());
    return 1;
  }
  if (mode == "large") capfs::measure_throughput(**disk, capfs::kMiB, 4096);
  if (mode == "small") capfs::measure_throughput(**disk, 4 * capfs::kKiB, 200'000);
  if (mode == "mount") capfs::measure_mount(**disk);
  std::filesystem::remove_all(argv[2]);
}
