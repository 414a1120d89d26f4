#include "raft/memory_host.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "raft/encoding.h"
#include "support/result_assertions.h"

namespace capfs::raft {

void DiskContent::apply_write(const LogWrite& log_write) {
  log.hard_state = log_write.hard_state;
  log.commit_index = log_write.commit_index;
  if (log_write.is_reset) {
    log.base = log_write.previous;
    log.entries.clear();
  }
  ASSERT_GE(log_write.previous.index, log.base.index);
  ASSERT_LE(log_write.previous.index, log.base.index + log.entries.size());
  log.entries.resize(log_write.previous.index - log.base.index);
  ASSERT_EQ(log.entries.empty() ? log.base.term : log.entries.back().term, log_write.previous.term);
  log.entries.insert(log.entries.end(), log_write.entries.begin(), log_write.entries.end());
  std::erase_if(log.entries, [&](const Entry& entry) {
    if (entry.index == log_write.compacted_index) log.base = {entry.term, entry.index};
    return entry.index <= log_write.compacted_index;
  });
}

LogPosition DiskContent::get_last_position() const {
  const LogPosition position = log.entries.empty()
                                   ? log.base
                                   : LogPosition{log.entries.back().term, log.entries.back().index};
  return snapshot ? std::max(position, decode_position(snapshot->manifest.position())) : position;
}

bool DiskContent::contains(LogPosition position) const {
  if (position.index <= (snapshot ? snapshot->manifest.position().index() : 0)) return true;
  const uint64_t offset = position.index - log.base.index - 1;
  return offset < log.entries.size() && log.entries[offset].term == position.term;
}

uint32_t compute_next_state(uint32_t state, const Entry& entry) {
  return compute_crc32c(fmt::format("{} {} {} {}", entry.term, entry.index,
                                    static_cast<int>(entry.type), entry.data.get_view()),
                        state);
}

MemoryHost::MemoryHost(const Options& options, DiskContent& disk_content) : disk(disk_content) {
  std::optional<SnapshotManifest> manifest;
  if (disk.snapshot) {
    manifest = disk.snapshot->manifest;
    store_snapshot(*disk.snapshot);
    restore_state();
  }
  node = Node::create(options, disk.log, manifest).value();
  disk.log.is_new = false;
}

void MemoryHost::store_snapshot(Snapshot snapshot) {
  const LogIndex index = snapshot.manifest.position().index();
  if (!disk.snapshot || index > disk.snapshot->manifest.position().index())
    disk.snapshot = snapshot;
  snapshots_[index] = std::move(snapshot);
}

void MemoryHost::restore_state() {
  applied_index = disk.snapshot->manifest.position().index();
  state = std::stoul(disk.snapshot->files.at("state"));
}

void MemoryHost::complete_log_write() {
  disk.apply_write(*std::exchange(log_write, std::nullopt));
  node->complete_log_write();
}

void MemoryHost::complete_snapshot_read(bool is_successful) {
  const SnapshotRead read = snapshot_reads.front();
  snapshot_reads.pop_front();
  const auto snapshot = snapshots_.find(read.snapshot_index);
  if (snapshot == snapshots_.end()) EXPECT_FALSE(node->is_snapshot_in_use(read.snapshot_index));
  if (snapshot == snapshots_.end() || !is_successful) {
    node->complete_snapshot_read(read, make_error(ErrorCode::kIoError, "read failed"));
    return;
  }
  const std::string& file = snapshot->second.files.at(read.file_name);
  node->complete_snapshot_read(read, Buffer::copy_from(file.substr(read.file_offset, read.size)));
}

void MemoryHost::execute_snapshot_step() {
  const SnapshotStep& step = *snapshot_step;
  if (step.kind == SnapshotStep::Kind::kBegin) {
    incoming_snapshot_ = {.manifest = *step.manifest};
    for (const auto& file : step.manifest->files()) incoming_snapshot_.files[file.name()];
    return;
  }
  ASSERT_EQ(incoming_snapshot_.manifest.SerializeAsString(), step.manifest->SerializeAsString());
  if (step.kind == SnapshotStep::Kind::kWrite) {
    std::string& file = incoming_snapshot_.files.at(step.file_name);
    ASSERT_EQ(step.file_offset, file.size());
    file.append(step.data.get_view());
    return;
  }
  for (const auto& file : step.manifest->files()) {
    ASSERT_EQ(compute_crc32c(incoming_snapshot_.files.at(file.name())), file.crc32c());
  }
  ASSERT_GT(step.manifest->position().index(), applied_index);
  store_snapshot(incoming_snapshot_);
  restore_state();
}

void MemoryHost::complete_snapshot_step(bool is_successful) {
  if (is_successful) execute_snapshot_step();
  snapshot_step.reset();
  node->complete_snapshot_step(is_successful);
}

void MemoryHost::begin_snapshot(size_t padding_bytes) {
  Snapshot snapshot{.manifest = node->begin_snapshot(),
                    .files = {{"empty", ""}, {"padding", ""}, {"state", std::to_string(state)}}};
  ASSERT_EQ(snapshot.manifest.position().index(), applied_index);
  // Snapshots of one index differ between replicas, as the files of a database do.
  std::mt19937_64 random(disk.log.replica_id + applied_index);
  std::generate_n(std::back_inserter(snapshot.files["padding"]), padding_bytes, random);
  for (const auto& [name, content] : snapshot.files) {
    proto::RaftSnapshotFile& file = *snapshot.manifest.add_files();
    file.set_name(name);
    file.set_size(content.size());
    file.set_crc32c(compute_crc32c(content));
  }
  unfinished_snapshot = std::move(snapshot);
}

void MemoryHost::complete_snapshot() {
  const Snapshot snapshot = *std::exchange(unfinished_snapshot, std::nullopt);
  if (!snapshots_.contains(snapshot.manifest.position().index())) store_snapshot(snapshot);
  EXPECT_OK(node->complete_snapshot(snapshot.manifest));
  std::erase_if(snapshots_,
                [&](const auto& item) { return !node->is_snapshot_in_use(item.first); });
}

}  // namespace capfs::raft
