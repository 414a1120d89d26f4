#include "client/read/stage_policy.h"

namespace capfs {
namespace {

constexpr uint64_t kMinRecordedFileBytes = 8 * kMiB;
constexpr size_t kMaxProgramCount = 1024;

}  // namespace

StagePolicy::StagePolicy() {
  const auto unread_file = std::make_shared<const ReadUsage>(ReadUsage{.allocated_bytes = 1});
  for (const char* name : {"mount", "losetup"}) histories_[name] = {unread_file, unread_file};
}

bool StagePolicy::should_stage(const std::string& program_name) const {
  const auto entry = histories_.find(program_name);
  return entry == histories_.end() || std::ranges::any_of(entry->second, [](const auto& usage) {
           return !usage || 2 * usage->read_bytes >= usage->allocated_bytes;
         });
}

void StagePolicy::record_open(const std::string& program_name, CachedInode& inode) {
  const proto::Attributes& attributes = inode.attributes;
  if (attributes.allocated_bytes() < kMinRecordedFileBytes) return;
  std::shared_ptr<ReadUsage>& usage = inode.stage.usage;
  if (!usage || usage->data_version != attributes.data_version()) {
    usage = std::make_shared<ReadUsage>(attributes.data_version(), attributes.allocated_bytes());
  }
  if (histories_.size() >= kMaxProgramCount) *this = {};
  History& history = histories_[program_name];
  if (history.front() != usage) history = {usage, history.front()};
}

}  // namespace capfs
