#include "client/read/stage_policy.h"

namespace capfs {
namespace {

constexpr uint64_t kMinRecordedFileBytes = 8 * kMiB;
constexpr size_t kMaxProgramCount = 1024;
constexpr size_t kMaxOpenFileCount = 16;

}  // namespace

StagePolicy::StagePolicy() {
  const auto unread_file = std::make_shared<const ReadUsage>(ReadUsage{.allocated_bytes = 1});
  for (const char* name : {"mount", "losetup"}) {
    histories_[name].closed_files = {unread_file, unread_file};
  }
}

bool StagePolicy::should_stage(const std::string& program_name) {
  const auto entry = histories_.find(program_name);
  if (entry == histories_.end()) return true;
  auto& closed_files = entry->second.closed_files;
  std::erase_if(entry->second.open_files, [&](const OpenFileUsage& file) {
    if (!file.open.expired()) return false;
    if (closed_files.front() != file.usage) closed_files = {file.usage, closed_files.front()};
    return true;
  });
  return std::ranges::any_of(closed_files, [](const auto& usage) {
    return !usage || 2 * usage->read_bytes >= usage->allocated_bytes;
  });
}

void StagePolicy::record_open(const std::shared_ptr<WaitingOpen>& open, CachedInode& inode) {
  const proto::Attributes& attributes = inode.attributes;
  if (attributes.allocated_bytes() < kMinRecordedFileBytes) return;
  std::shared_ptr<ReadUsage>& usage = inode.stage.usage;
  if (!usage || usage->data_version != attributes.data_version()) {
    usage = std::make_shared<ReadUsage>(attributes.data_version(), attributes.allocated_bytes());
  }
  if (histories_.size() >= kMaxProgramCount) *this = {};
  auto& open_files = histories_[open->program_name].open_files;
  if (open_files.size() < kMaxOpenFileCount) open_files.emplace_back(open, usage);
}

}  // namespace capfs
