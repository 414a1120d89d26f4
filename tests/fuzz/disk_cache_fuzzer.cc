// Damages the files of a populated disk cache, also with index slots that have valid checksums.
// The cache must open, return the right bytes or a miss, and return to its size limit.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "client/cache/cache.h"
#include "client/cache/segment_files.h"
#include "sim/world/world.h"
#include "support/block_content.h"

namespace capfs {
namespace {

constexpr uint64_t kDiskBytes = 256 * kKiB;
constexpr std::string_view kRecordValue = "value";

const std::vector<ChunkSlice>& get_chunks() {
  static const std::vector<ChunkSlice> kChunks = {
      hash_chunk(Buffer::copy_from("a")), hash_chunk(Buffer::copy_from(std::string(300, 'b'))),
      hash_chunk(Buffer::copy_from(std::string(kBlockSize + 10, 'c'))),
      make_encoded_chunk("zt", 2000)};
  return kChunks;
}

Task<> populate_cache(Cache* cache) {
  for (const ChunkSlice& chunk : get_chunks()) cache->insert_blocks(chunk);
  cache->insert_record("key", Buffer::copy_from(kRecordValue));
  co_await cache->flush();
}

Task<> check_cache(Cache* cache) {
  for (const ChunkSlice& chunk : get_chunks()) {
    for (const BlockRange blocks :
         {BlockRange{chunk.blocks.end - 1, chunk.blocks.end}, chunk.blocks}) {
      const auto data = co_await cache->read_blocks(chunk.digest, chunk.chunk_size, blocks);
      CAPFS_CHECK(
          !data || data->data.get_view() == chunk.data.get_view().substr(blocks.get_byte_offset()),
          "wrong data: chunk_size={} begin_block={}", chunk.chunk_size, blocks.begin);
    }
  }
  const std::optional<Buffer> value = co_await cache->read_record("key");
  CAPFS_CHECK(!value || value->get_view() == kRecordValue, "wrong record: size={}", value->size());
  // Evicts the segments, which relocates the entries that were just read.
  cache->insert_record("large", Buffer::copy_from(std::string(200 * kKiB, 'd')));
  co_await cache->flush();
}

void run_with_cache(sim::World& world, sim::SimulatedHost& host, Task<> (*run)(Cache*)) {
  sim::SimulatedProcess& process = host.start_process();
  Metrics metrics;
  const auto cache = Cache::open(process.get_loop(), host.get_disk(), metrics,
                                 {.cluster_id = "fuzz", .disk_bytes = kDiskBytes});
  world.run_task(process, run(cache.get()));
  world.advance_time(1s);
  process.crash();
}

// Returns an existing slot with one field replaced. Its block checksums still match the data.
std::string forge_slot(Disk& disk, const std::string& segment_name, FuzzedDataProvider& input) {
  const auto slots = cache::SegmentFiles(disk, segment_name).load_index().value().slots;
  cache::IndexSlot slot;
  if (!slots.empty()) slot = slots[input.ConsumeIntegral<uint8_t>() % slots.size()];
  cache::Extent& extent = slot.extent;
  const auto value = input.ConsumeIntegral<uint32_t>();
  const auto field_index = input.ConsumeIntegralInRange(0, 7);
  if (field_index == 0) extent.key.digest = get_chunks()[value % get_chunks().size()].digest;
  if (field_index == 1) extent.key.kind = static_cast<cache::EntryKind>(value);
  if (field_index == 2) extent.begin_block = value;
  if (field_index == 3) extent.end_block = value;
  if (field_index == 4) extent.total_size = value;
  if (field_index == 5) extent.file_offset = value;
  if (field_index == 6) extent.saved_bytes = value;
  if (field_index == 7) extent.piece_list_size = value;
  return cache::encode_index_slot(slot, segment_name);
}

// Most of these operations may fail, which only means that they do no damage.
void damage_file(Disk& disk, FuzzedDataProvider& input) {
  const std::vector<std::string> names = disk.list_directory("cache").value();
  if (names.empty()) return;
  const auto pick_path = [&] {
    return "cache/" + names[input.ConsumeIntegral<uint8_t>() % names.size()];
  };
  const std::string path = pick_path();
  const std::shared_ptr<DiskFile> file = disk.open_file(path, OpenMode::kExisting).value();
  const auto write_bytes = [&](uint64_t offset, std::string_view bytes) {
    std::ignore = file->write(offset, {&bytes, 1});
  };
  const auto number = input.ConsumeIntegral<uint16_t>();
  switch (input.ConsumeIntegralInRange(0, 4)) {
    case 0:
      write_bytes(number, input.ConsumeRandomLengthString(256));
      break;
    case 1:
      std::ignore = file->truncate(uint64_t{number} << input.ConsumeIntegralInRange(0, 46));
      break;
    case 2:
      std::ignore = disk.remove(path);
      break;
    case 3:
      std::ignore = disk.rename(path, pick_path());
      break;
    default:
      write_bytes(number % 64 * cache::kIndexSlotSize,
                  forge_slot(disk, std::filesystem::path(path).stem(), input));
  }
}

}  // namespace
}  // namespace capfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace capfs;
  spdlog::set_level(spdlog::level::off);
  std::ignore = cache::parse_segment_id({reinterpret_cast<const char*>(data), size});

  sim::World world(1);
  sim::SimulatedHost& host = world.get_host("client");
  run_with_cache(world, host, populate_cache);
  FuzzedDataProvider input(data, size);
  for (int step = 0; step < 64 && input.remaining_bytes() > 0; ++step) {
    damage_file(host.get_disk(), input);
  }
  run_with_cache(world, host, check_cache);
  const uint64_t used_bytes = host.get_disk().get_used_bytes();
  CAPFS_CHECK(used_bytes <= kDiskBytes, "used_bytes={} disk_bytes={}", used_bytes, kDiskBytes);
  return 0;
}
