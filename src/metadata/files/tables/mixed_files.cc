#include "metadata/files/tables/mixed_files.h"

#include <algorithm>

#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr uint64_t kTimeoutNs = kMixedStateTimeout.count();
// Further files keep alternating.
constexpr size_t kMaxFileCount = 4096;

}  // namespace

bool MixedFiles::is_mixed(InodeId inode_id, uint64_t time_ns) const {
  const auto entry = files_.find(inode_id);
  return entry != files_.end() && time_ns < entry->second.expiry_ns() &&
         entry->second.alternation_count() >= kEntryAlternationCount;
}

void MixedFiles::record_alternation(InodeId inode_id, uint64_t time_ns) {
  const auto is_expired = [time_ns](const auto& entry) {
    return entry.second.expiry_ns() <= time_ns;
  };
  auto entry = files_.find(inode_id);
  if (entry == files_.end()) {
    if (files_.size() >= kMaxFileCount && std::erase_if(files_, is_expired) == 0) return;
    entry = files_.try_emplace(inode_id).first;
  }
  proto::SavedMixedFile& file = entry->second;
  if (is_expired(*entry)) file.Clear();
  file.set_inode_id(inode_id);
  file.set_alternation_count(std::min(file.alternation_count() + 1, kEntryAlternationCount));
  file.set_expiry_ns(time_ns + kTimeoutNs);
}

void MixedFiles::record_read(InodeId inode_id, SessionId session_id) {
  proto::SavedMixedFile& file = files_.at(inode_id);
  if (file.writer_session_id() != session_id) file.set_uncontended_write_count(0);
}

void MixedFiles::record_write(InodeId inode_id, SessionId session_id, uint64_t time_ns) {
  record_read(inode_id, session_id);
  proto::SavedMixedFile& file = files_.at(inode_id);
  file.set_writer_session_id(session_id);
  file.set_uncontended_write_count(file.uncontended_write_count() + 1);
  file.set_expiry_ns(time_ns + kTimeoutNs);
  if (file.uncontended_write_count() >= kExitWriteCount) files_.erase(inode_id);
}

void MixedFiles::save(proto::SavedFileState& state) const {
  for (const auto& entry : files_) *state.add_mixed_files() = entry.second;
}

void MixedFiles::load(const proto::SavedFileState& state) {
  for (const proto::SavedMixedFile& file : state.mixed_files()) files_[file.inode_id()] = file;
}

}  // namespace capfs::files
