#include "client/read/stage_policy.h"

#include "client/read/image_programs.h"

namespace capfs {
namespace {

constexpr uint64_t kMinRecordedFileBytes = 8 * kMiB;
constexpr size_t kMaxProgramCount = 1024;
constexpr size_t kMaxOpenFileCount = 16;
constexpr size_t kMaxClosedFileCount = 2;

}  // namespace

StagePolicy::StagePolicy() {
  const auto unread_file = std::make_shared<const ReadUsage>(ReadUsage{.allocated_bytes = 1});
  for (const char* name : kImageProgramNames) {
    histories_[name].closed_files = {unread_file};
  }
}

std::optional<bool> StagePolicy::History::predict_scan(size_t min_file_count) {
  std::erase_if(open_files, [&](const OpenFileUsage& file) {
    if (!file.open.expired()) return false;
    if (closed_files.empty() || closed_files.back() != file.usage)
      closed_files.push_back(file.usage);
    if (closed_files.size() > kMaxClosedFileCount) closed_files.erase(closed_files.begin());
    return true;
  });
  if (closed_files.size() < min_file_count) return std::nullopt;
  return std::ranges::any_of(closed_files, [](const auto& usage) {
    return 2 * usage->read_bytes >= usage->allocated_bytes;
  });
}

void StagePolicy::History::add_file(OpenFileUsage file) {
  if (open_files.size() < kMaxOpenFileCount) open_files.push_back(std::move(file));
}

bool StagePolicy::should_stage(const std::string& program_name) {
  const bool is_scan_by_default =
      new_program_history_.predict_scan(kMaxClosedFileCount).value_or(true);
  const auto entry = histories_.find(program_name);
  if (entry == histories_.end()) return is_scan_by_default;
  return entry->second.predict_scan(/*min_file_count=*/1).value_or(is_scan_by_default);
}

void StagePolicy::record_open(const std::shared_ptr<WaitingOpen>& open, CachedInode& inode) {
  const proto::Attributes& attributes = inode.attributes;
  if (attributes.allocated_bytes() < kMinRecordedFileBytes) return;
  std::shared_ptr<ReadUsage>& usage = inode.stage.usage;
  if (!usage || usage->data_version != attributes.data_version()) {
    usage = std::make_shared<ReadUsage>(attributes.data_version(), attributes.allocated_bytes());
  }
  if (histories_.size() >= kMaxProgramCount) *this = {};
  const auto [entry, is_new_program] = histories_.try_emplace(open->program_name);
  entry->second.add_file({open, usage});
  if (is_new_program) new_program_history_.add_file({open, usage});
}

}  // namespace capfs
