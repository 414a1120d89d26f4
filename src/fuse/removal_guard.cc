#include "fuse/removal_guard.h"

#include <algorithm>

namespace capfs::fuse {
namespace {

// A repeated call that fails in the kernel leaves its record, until one of these limits ends it.
constexpr size_t kMaxRetryCount = 256;
// One revalidation and one lookup.
constexpr uint32_t kMaxLookupCount = 2;

}  // namespace

std::deque<RemovalGuard::Retry>::iterator RemovalGuard::find_retry(const Request& request,
                                                                   InodeId parent_id,
                                                                   const std::string& name) {
  return std::ranges::find_if(retries_, [&](const Retry& retry) {
    return retry.thread_id == request.get_header().pid && retry.entry.directory_id == parent_id &&
           retry.entry.name == name;
  });
}

std::optional<InodeId> RemovalGuard::take_expected_inode(const Request& request,
                                                         const DentryLocation& location) {
  const auto retry = find_retry(request, location.entry.directory_id, location.entry.name);
  if (retry != retries_.end()) {
    const bool has_private_node = retry->lookup_count > 0;
    retries_.erase(retry);
    if (has_private_node) return 0;
  }
  InodeId inode_id = 0;
  for (const NodePointer& node : locations_.list_nodes_at(location)) {
    if (inode_id != 0 && inode_id != node->inode_id) return std::nullopt;
    inode_id = node->inode_id;
  }
  return inode_id;
}

Result<void> RemovalGuard::request_retry(Request& request, const DentryLocation& location) {
  if (retries_.size() == kMaxRetryCount) retries_.pop_front();
  retries_.push_back({request.get_header().pid, location.entry});
  nodes_.request_retry(request);
  return {};
}

void RemovalGuard::observe_lookup(const Request& request, InodeId parent_id,
                                  const std::string& name) {
  const auto retry = find_retry(request, parent_id, name);
  if (retry != retries_.end() && ++retry->lookup_count > kMaxLookupCount) retries_.erase(retry);
}

NodePointer RemovalGuard::look_up_directory(const Request& request,
                                            const proto::Attributes& directory,
                                            const DentryLocation& location) {
  return find_retry(request, location.entry.directory_id, location.entry.name) == retries_.end()
             ? locations_.look_up_node(directory, location)
             : locations_.add_private_node(directory, location);
}

}  // namespace capfs::fuse
