// Applies the input as edits to a valid segment file. The store must then open, return only exact
// chunks, accept new ones and delete everything.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>

#include "data/store/chunk_store.h"
#include "sim/world/world.h"
#include "support/block_content.h"

namespace capfs {
namespace {

constexpr SegmentId kSegmentId = 1;
constexpr uint32_t kChunkCount = 4;

template <typename T>
void check_success(const Result<T>& result) {
  CAPFS_CHECK(result, "{}", result.error().format());
}

ChunkKey make_key(uint32_t index) { return {index % 2, 0, 1, index}; }

ChunkSlice make_chunk(uint32_t index) {
  constexpr std::array kBlockKinds{"rr", "zt", "r", "z", "t"};
  return make_encoded_chunk(kBlockKinds.at(index), 1 + (index * 1500));
}

void write_valid_segment(Disk& disk) {
  std::vector<NewRecord> records;
  uint32_t offset = kSlotTableSize;
  for (uint32_t index = 0; index < kChunkCount; ++index) {
    const ChunkSlice chunk = make_chunk(index);
    RecordLocation location = RecordLocation::describe_chunk(chunk);
    location.segment_id = kSegmentId;
    location.slot_index = index + 1;
    location.offset = offset;
    records.push_back({{make_key(index), location}, chunk});
    offset += location.get_allocated_size();
  }
  CAPFS_CHECK(list_segments(disk) && create_segment(disk, kSegmentId) &&
                  append_records(disk, records, false),
              "cannot write the segment");
}

void apply_edit(FuzzedDataProvider& input, DiskFile& file) {
  constexpr size_t kChecksumOffset = kSlotSize - sizeof(uint32_t);
  const auto kind = input.ConsumeIntegralInRange<uint8_t>(0, 3);
  uint64_t offset = input.ConsumeIntegralInRange<uint32_t>(0, 4 * kSlotTableSize);
  if (kind == 0) {
    check_success(file.truncate(offset));
    return;
  }
  std::string bytes = input.ConsumeRandomLengthString(kSlotSize);
  if (kind > 1) {
    // Changes a slot and corrects its checksum, which the fuzzer could not guess.
    const size_t field_offset = offset % kSlotSize;
    offset = offset / kSlotSize % (2 * kChunkCount) * kSlotSize;
    std::string slot(file.read(offset, kSlotSize)->get_view());
    slot.resize(kSlotSize);
    bytes = slot.replace(field_offset, bytes.size(), bytes).substr(0, kSlotSize);
    boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&bytes[kChecksumOffset]),
                                    compute_crc32c(bytes.substr(0, kChecksumOffset)));
  }
  check_success(file.write(offset, std::array{std::string_view(bytes)}));
}

Task<> exercise_store(ChunkStore* store) {
  for (uint32_t index = 0; index <= kChunkCount; ++index) {
    const ChunkSlice expected = make_chunk(index);
    const auto chunk = co_await store->read_whole_chunk(make_key(index));
    const auto decoded = chunk ? decode_chunk_slice(*chunk) : chunk;
    CAPFS_CHECK(!decoded || decoded->data.get_view() == expected.data.get_view(), "index={}",
                index);
    CAPFS_CHECK(
        !chunk || chunk->get_payload().bytes.get_view() == expected.get_payload().bytes.get_view(),
        "index={}", index);
    if (!decoded) store->remove_chunk(make_key(index));
    check_success(co_await store->put_chunk(make_key(index), expected, WritePurpose::kRepair));
    check_success(co_await store->read_blocks(make_key(index), expected.digest, expected.blocks));
  }
  while (const auto key = store->find_next_key({})) {
    std::ignore = co_await store->read_whole_chunk(*key);
    store->remove_chunk(*key);
  }
}

void run_input(FuzzedDataProvider& input) {
  spdlog::set_level(spdlog::level::off);
  sim::World world(1);
  sim::SimulatedHost& host = world.get_host("data");
  write_valid_segment(host.get_disk());
  const auto file =
      host.get_disk().open_file(get_segment_path(kSegmentId), OpenMode::kExisting).value();
  while (input.remaining_bytes() != 0) apply_edit(input, *file);

  Metrics metrics;
  sim::SimulatedProcess& process = host.start_process();
  const auto store = ChunkStore::open(process.get_loop(), host.get_disk(), metrics, 0).value();
  world.run_task(process, exercise_store(store.get()));
  world.advance_time(1s);
  CAPFS_CHECK(host.get_disk().get_used_bytes() == 0, "deletion left bytes on the disk");
  world.crash_all_processes();
}

}  // namespace
}  // namespace capfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  capfs::run_input(input);
  return 0;
}
