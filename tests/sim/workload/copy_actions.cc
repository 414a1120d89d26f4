// The action of Workload that copies between files.

#include "protocol/limits.h"
#include "sim/workload/workload.h"

namespace capfs::sim {

void Workload::add_copies() {
  file_name_count_ = std::max<size_t>(file_name_count_, 3);
  actions_.insert(actions_.end(), actions_.size() / 5, &Workload::copy_file);
}

Task<> Workload::copy_file(Application* application) {
  SystemCalls& calls = application->calls;
  const auto destination = co_await select_descriptor(application, true);
  const bool is_artifact =
      std::ranges::count(actions_, &Workload::use_artifact) > 0 && random_.generate_bool(0.3);
  const EntryName entry =
      co_await (is_artifact ? select_artifact(application) : select_entry(application, false));
  const InodeId source_id = entry.parent_id == 0 ? 0 : co_await calls.look_up(entry);
  if (!destination || source_id == 0 || source_id == destination->inode_id) co_return;
  const auto source = co_await calls.open_file(source_id, /*is_writable=*/false);
  if (!source) co_return;

  if (random_.generate_bool(0.8)) {
    co_await calls.truncate_file(destination->inode_id,
                                 random_.generate_bool(0.7) ? 0 : generate_offset());
  }
  const auto attributes = co_await calls.stat_inode(destination->inode_id);
  CopyRequest request{.offset = attributes ? attributes->size() : 0};
  if (random_.generate_bool(0.2)) request.offset += generate_size();
  request.source_offset = request.offset;
  if (random_.generate_bool(0.2)) request.source_offset %= kSegmentSize;
  if (random_.generate_bool(0.1)) request.source_offset += kSegmentSize;
  request.size = random_.generate_bool(0.7) ? kGiB : generate_size();
  do {
    const uint64_t size = co_await calls.copy_range(*source, *destination, request);
    if (size == 0) break;
    request.source_offset += size;
    request.offset += size;
  } while (random_.generate_bool(0.8));
  co_await calls.close_file(*source);
  co_await calls.read_direct(*destination, generate_offset(), generate_size());
}

}  // namespace capfs::sim
