#pragma once

#include <mutex>
#include <vector>

#include "base/disk.h"
#include "client/cache/format.h"

namespace capfs::cache {

inline constexpr const char* kSegmentDirectory = "cache";

// Creates the cache's directory, removes the segments that have another binding, and returns the
// IDs of the others in ascending order. Blocks.
Result<std::vector<uint64_t>> list_segments(Disk& disk, const Sha256& binding);

// How far a read processes the blocks. Each stage includes the earlier ones.
enum class ReadStage : uint8_t { kChecksummed, kDecoded, kHashed };

// The data file and the index file of one segment. Each is opened at its first use and stays open
// while this object exists. Calls block and are thread-safe. Nothing is synced.
class SegmentFiles {
 public:
  struct Content {
    uint64_t byte_count = 0;  // Of both files.
    std::vector<IndexSlot> slots;
    size_t omitted_slot_count = 0;  // Without those that were never written.
  };

  SegmentFiles(Disk& disk, std::string segment_name)
      : disk_(disk), segment_name_(std::move(segment_name)) {}

  // Reads only the index file. Omits the slots that are damaged or point beyond the data file.
  Result<Content> load_index();

  // Writes the data, then the slot, so a killed process leaves no slot without its data.
  // `slice.block_hashes` is ignored for a record. See DiskFile::write_expendable() for
  // `is_expendable`.
  Result<IndexSlot> write_extent(const Extent& extent, uint32_t slot_index, const ChunkSlice& slice,
                                 bool is_expendable);

  // Reads `blocks` of the slot's extent. Fails with kCorrupt or the disk's error.
  Result<ChunkSlice> read_blocks(const IndexSlot& slot, BlockRange blocks, ReadStage stage);

  // Succeeds if the files are absent.
  Result<void> remove_files();

 private:
  Result<DiskFile*> open_file(std::string_view suffix, OpenMode mode);

  Disk& disk_;
  std::string segment_name_;
  std::mutex mutex_;
  std::shared_ptr<DiskFile> data_file_;
  std::shared_ptr<DiskFile> index_file_;
};

}  // namespace capfs::cache
