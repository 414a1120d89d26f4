#include "fuse/entries/removal_guard.h"

#include <algorithm>

namespace capfs::fuse {
namespace {

// A repeated call that fails in the kernel leaves its record, until one of these limits ends it.
constexpr size_t kMaxRetryCount = 256;
// The name can occur in both paths of a rename, each time with revalidations and a lookup.
constexpr uint32_t kMaxLookupCount = 8;

}  // namespace

std::deque<RemovalGuard::Retry>::iterator RemovalGuard::find_retry(const Request& request,
                                                                   InodeId parent_id,
                                                                   const std::string& name) {
  return std::ranges::find_if(retries_, [&](const Retry& retry) {
    const EntryName& entry = retry.removal.location.entry;
    return retry.thread_id == request.get_header().pid && entry.directory_id == parent_id &&
           entry.name == name;
  });
}

std::optional<InodeId> RemovalGuard::admit_removal(const Request& request, const Removal& removal) {
  const DentryLocation& location = removal.location;
  const bool is_rename_admitted =
      !removal.source ||
      entries_.admit_rename(removal.source->parent_node_id, location.parent_node_id);
  const auto retry = find_retry(request, location.entry.directory_id, location.entry.name);
  if (retry != retries_.end()) {
    const auto get_source_name = [](const Removal& call) {
      return call.source.value_or(DentryLocation()).entry;
    };
    const bool is_repetition =
        retry->lookup_count > 0 && get_source_name(retry->removal) == get_source_name(removal);
    retries_.erase(retry);
    if (is_repetition) return 0;
  }
  if (!is_rename_admitted) return std::nullopt;
  if (!removal.may_remove_directory) return 0;
  InodeId inode_id = 0;
  for (const NodePointer& node : locations_.list_nodes_at(location)) {
    if (inode_id != 0 && inode_id != node->inode_id) return std::nullopt;
    inode_id = node->inode_id;
  }
  return inode_id;
}

Task<Result<void>> RemovalGuard::request_retry(Request* request, Removal removal) {
  Retry retry{.thread_id = request->get_header().pid, .removal = std::move(removal)};
  for (const auto& location : {std::optional(retry.removal.location), retry.removal.source}) {
    if (!location) continue;
    retry.changes.push_back(
        co_await entries_.begin_change(location->entry, [](NodeId) { return false; }));
  }
  if (retries_.size() == kMaxRetryCount) retries_.pop_front();
  retries_.push_back(std::move(retry));
  nodes_.request_retry(*request);
  co_return {};
}

void RemovalGuard::observe_lookup(const Request& request, InodeId parent_id,
                                  const std::string& name) {
  const auto retry = find_retry(request, parent_id, name);
  if (retry != retries_.end() && ++retry->lookup_count > kMaxLookupCount) retries_.erase(retry);
}

NodePointer RemovalGuard::look_up_directory(const Request& request,
                                            const proto::Attributes& directory,
                                            const DentryLocation& location) {
  const auto retry = find_retry(request, location.entry.directory_id, location.entry.name);
  return retry == retries_.end() || retry->removal.keeps_destination
             ? locations_.look_up_node(directory, location)
             : locations_.add_private_node(directory, location);
}

}  // namespace capfs::fuse
