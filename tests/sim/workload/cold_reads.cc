// The part of Workload that makes leaders grant files without a log entry.

#include <sys/stat.h>

#include "sim/workload/workload.h"

namespace capfs::sim {
namespace {

// Above kMaxDeclaredGrantCount.
constexpr size_t kPublishedFileCount = 24;
constexpr uint64_t kUsesPerDirectory = 200;

EntryName make_entry(InodeId directory_id, size_t index) {
  return {directory_id, fmt::format("file-{}", index)};
}

}  // namespace

void Workload::add_cold_reads() {
  actions_.insert(actions_.end(), 4 * actions_.size(), &Workload::use_published_file);
}

Task<> Workload::publish_directory(Application* application) {
  SystemCalls& calls = application->calls;
  const EntryName entry{kRootInodeId, fmt::format("published-{}", filled_directory_count_++)};
  const InodeId directory_id = co_await calls.create_inode(entry, S_IFDIR | 0755);
  if (directory_id == 0) co_return;
  for (size_t index = 0; index < kPublishedFileCount; ++index) {
    const InodeId inode_id =
        co_await calls.create_inode(make_entry(directory_id, index), S_IFREG | 0644);
    // An open and a close release the write bits.
    const auto descriptor = inode_id == 0 ? std::nullopt : co_await calls.open_file(inode_id, true);
    if (descriptor) co_await calls.close_file(*descriptor);
  }
  published_directory_id_ = directory_id;
}

Task<> Workload::use_published_file(Application* application) {
  if (published_use_count_++ % kUsesPerDirectory == 0) co_await publish_directory(application);
  if (published_directory_id_ == 0) co_return;
  SystemCalls& calls = application->calls;
  const EntryName entry =
      make_entry(published_directory_id_, random_.generate_below(kPublishedFileCount));
  if (random_.generate_bool(0.005)) co_return co_await calls.remove_entry(entry, false);
  if (random_.generate_bool(0.01)) {
    const EntryName destination = co_await select_entry(application, false);
    co_return co_await calls.rename_entry(entry, destination, false);
  }
  const InodeId inode_id = co_await calls.look_up(entry);
  if (inode_id == 0) co_return;
  if (random_.generate_bool(0.03)) {
    co_return co_await calls.change_mode(inode_id, random_.generate_between(1, ACCESSPERMS));
  }
  const bool is_writer = random_.generate_bool(0.08);
  const auto descriptor = co_await calls.open_file(inode_id, is_writer);
  if (!descriptor) co_return;
  if (is_writer) {
    co_await calls.write_direct(*descriptor, 0, generate_data(generate_size()));
  } else {
    co_await calls.read_direct(*descriptor, 0, generate_size());
  }
  co_await calls.close_file(*descriptor);
}

}  // namespace capfs::sim
