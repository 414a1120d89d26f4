#include "metadata/files/state_machine/sibling_grants.h"

#include <sys/stat.h>

#include <span>

#include "metadata/files/namespace/operation_plan.h"
#include "protocol/limits.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

// The size of the reports at which a reply is closed.
constexpr size_t kTargetReportBytes = 256 * kKiB;

// Returns the attributes to report for `entry`, or nullopt for a large file. A needless holder
// would delay the next writer of an image.
std::optional<proto::Attributes> find_grantable_attributes(const NamespaceStore& store,
                                                           const proto::DirectoryEntry& entry) {
  if (entry.name_id() != 0) return make_name_attributes(entry);
  Result<proto::Attributes> inode = store.get_inode(entry.inode_id());
  if (!inode || inode->size() > kMaxSiblingFileSize) return std::nullopt;
  return *std::move(inode);
}

}  // namespace

void grant_siblings(const NamespaceStore& store, const FileTables& tables, const FileLimits& limits,
                    CapabilityArbiter& arbiter, const Session& session,
                    const proto::LookupOperation& lookup, proto::OperationReply& reply) {
  const CapabilityTable& capabilities = tables.capabilities;
  const proto::LookupOperation::Siblings& siblings = lookup.siblings();
  const size_t max_count = std::min<size_t>(siblings.max_count(), kMaxSiblingCount);
  // A directory that others are changing has no kList, and neither has one with a locked entry.
  if (!has_bits(reply.inodes(0).bits(), kList) ||
      arbiter.select_grantable_bits(session.id, lookup.parent_id(), kList) == 0 ||
      capabilities.count_holders(session.id) + max_count > limits.max_session_pin_count) {
    return;
  }
  reply.set_has_last_sibling(true);
  size_t report_bytes = 0;
  const auto add_sibling = [&](const proto::DirectoryEntry& entry) {
    if (std::cmp_equal(reply.siblings_size(), max_count) || report_bytes >= kTargetReportBytes) {
      reply.set_has_last_sibling(false);
      return false;
    }
    *reply.add_siblings() = entry;
    if (siblings.skip_files() && !S_ISDIR(entry.type())) return true;
    const InodeId inode_id = entry.name_id() != 0 ? entry.name_id() : entry.inode_id();
    const CapabilityBits bits = kName | (entry.name_id() != 0 ? 0 : get_shared_bits(entry.type()));
    const std::optional<Holder> holder = capabilities.find_holder(session.id, inode_id);
    if ((holder && has_bits(holder->bits, bits)) ||
        arbiter.select_grantable_bits(session.id, inode_id, bits) != bits) {
      return true;
    }
    if (const auto attributes = find_grantable_attributes(store, entry);
        attributes && is_readable_by(*attributes, session.id)) {
      proto::InodeReport& report = *reply.add_inodes();
      report = arbiter.report_inode(session, *attributes, bits, siblings.include_first_pages());
      report_bytes += report.ByteSizeLong();
    }
    return true;
  };
  store.scan_entries(lookup.parent_id(), siblings.follow_name() ? lookup.name() : "", add_sibling);
}

proto::OperationReply grant_directories(const NamespaceStore& store, FileTables& tables,
                                        const FileLimits& limits, CapabilityArbiter& arbiter,
                                        const Session& session,
                                        const proto::GrantDirectoriesOperation& operation) {
  proto::OperationReply reply;
  const int inode_count = std::min<int>(operation.inode_ids_size(), kMaxSiblingCount);
  if (tables.capabilities.count_holders(session.id) + inode_count > limits.max_session_pin_count) {
    return reply;
  }
  for (const InodeId inode_id : std::span(operation.inode_ids().data(), inode_count)) {
    const CapabilityBits bits =
        arbiter.select_grantable_bits(session.id, inode_id, get_shared_bits(S_IFDIR) | kName);
    // This also excludes a frozen inode.
    if (!has_bits(bits, kCache | kName)) continue;
    const Result<proto::Attributes> directory = get_directory(store, inode_id);
    if (!directory) continue;
    *reply.add_inodes() = arbiter.report_inode(session, *directory, bits);
    if (tables.totals.has_unlogged_grants()) tables.scopes.add_scope(session.id, inode_id);
  }
  if (operation.has_entries() && !reply.inodes().empty()) {
    proto::LookupOperation lookup;
    lookup.set_parent_id(reply.inodes(0).attributes().inode_id());
    *lookup.mutable_siblings() = operation.entries();
    grant_siblings(store, tables, limits, arbiter, session, lookup, reply);
  }
  return reply;
}

}  // namespace capfs::files
