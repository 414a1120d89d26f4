// Measures the memory and the load time of the full piece index of a 200 GB cache.

#include <sys/resource.h>

#include <future>

#include "base/check.h"
#include "base/posix_disk.h"
#include "base/system_event_loop.h"
#include "client/delta/piece_cache.h"
#include "sim/world/random.h"

namespace capfs {
namespace {

constexpr uint64_t kCacheBytes = 200 * kGiB;
// More than the index holds.
constexpr uint64_t kChunkCount = 260'000;

void write_log(Disk& disk) {
  sim::Random random(1);
  PieceLog log(disk, /*capacity_bytes=*/150 * kMiB);
  for (uint64_t index = 0; index < kChunkCount; ++index) {
    proto::PieceSource source;
    source.mutable_chunk()->mutable_id()->set_sequence(index);
    source.mutable_chunk()->set_digest(random.generate_bytes(sizeof(Digest)));
    source.mutable_chunk()->set_size(kMaxChunkSize);
    // 64 pieces of 16 KiB.
    for (int count = 0; count < 64; ++count) {
      *source.mutable_piece_list() += "\xff\x3f" + random.generate_bytes(kEncodedPieceSize - 2);
    }
    CAPFS_CHECK(log.append_records({source.SerializeAsString()}), "index={}", index);
  }
}

Task<> wait_for_index(PieceCache* pieces, std::promise<void>* completion) {
  co_await pieces->copy_pieces(std::vector<Piece>(1));
  completion->set_value();
}

uint64_t get_peak_memory_mib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * kKiB / kMiB;
}

void measure_load(Disk& disk) {
  SystemEventLoop loop;
  Metrics metrics;
  const auto cache = Cache::open(loop, disk, metrics, {});
  const uint64_t initial_memory_mib = get_peak_memory_mib();
  const TimePoint start_time = loop.get_time();
  PieceCache pieces(loop, disk, *cache, metrics, kCacheBytes);
  const Duration constructor_time = loop.get_time() - start_time;
  std::promise<void> completion;
  TaskScope tasks;
  tasks.spawn(wait_for_index(&pieces, &completion));
  loop.start();
  completion.get_future().wait();
  loop.stop();
  fmt::print("constructor_ms={} load_ms={} index_mib={:.0f} peak_memory_mib={}\n",
             constructor_time / 1ms, (loop.get_time() - start_time) / 1ms,
             metrics.get_value("capfs_cache_piece_index_bytes") / kMiB,
             get_peak_memory_mib() - initial_memory_mib);
}

}  // namespace
}  // namespace capfs

int main(int argc, char** argv) {
  if (argc != 2 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: piece_index_benchmark NEW_DIRECTORY\n");
    return 2;
  }
  const auto disk = capfs::PosixDisk::open(argv[1]);
  CAPFS_CHECK(disk, "{}", disk.error().format());
  capfs::write_log(**disk);
  capfs::measure_load(**disk);
  std::filesystem::remove_all(argv[1]);
}
