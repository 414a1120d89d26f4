#include "client/cache/idle_cache.h"

#include <set>

#include "client/cache/segment_files.h"

namespace capfs {

Result<CachePassResult> scan_idle_cache(Disk& disk, CachePass pass) {
  CAPFS_ASSIGN_OR_RETURN(const auto file_names, disk.list_directory(cache::kSegmentDirectory));
  std::set<std::string> segment_names;
  for (const std::string& name : file_names) {
    if (cache::parse_segment_id(name)) segment_names.insert(name.substr(0, name.rfind('.')));
  }
  CachePassResult result;
  for (const std::string& name : segment_names) {
    cache::SegmentFiles files(disk, name);
    Result<cache::SegmentFiles::Content> content = files.load_index();
    if (pass == CachePass::kClear) {
      CAPFS_RETURN_IF_ERROR(files.remove_files());
      if (!content) continue;
    }
    CAPFS_RETURN_IF_ERROR(content);
    result.entry_count += content->slots.size();
    result.byte_count += content->byte_count;
    if (pass != CachePass::kVerify) continue;
    result.entry_count += content->omitted_slot_count;
    result.damaged_entry_count += content->omitted_slot_count;
    for (const cache::IndexSlot& slot : content->slots) {
      if (!files.read_blocks(slot, slot.extent.get_blocks(), cache::ReadStage::kHashed)) {
        ++result.damaged_entry_count;
      }
    }
  }
  return result;
}

}  // namespace capfs
