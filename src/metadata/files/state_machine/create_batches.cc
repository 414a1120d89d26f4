#include "metadata/files/state_machine/create_batches.h"

#include <sys/stat.h>

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/state_machine/command_executor.h"
#include "protocol/entry_name.h"
#include "protocol/limits.h"
#include "protocol/new_inode.h"

namespace capfs::files {
namespace {

bool is_entry_locked(const TransactionTable& transactions, InodeId parent_id,
                     std::string_view name) {
  return transactions.find_inode_lock(parent_id) != nullptr ||
         transactions.find_entry_lock(parent_id, name) != nullptr;
}

// Requires kList, and that no other session has pinned the directory.
bool can_start_batch(const CapabilityTable& capabilities, SessionId session_id,
                     InodeId directory_id) {
  const std::optional<Holder> holder = capabilities.find_holder(session_id, directory_id);
  return holder && has_bits(holder->bits, kList) &&
         capabilities
             .find_holders(directory_id, {.excluded_session_id = session_id, .max_count = 1})
             .empty();
}

// Reserves inode IDs if `session` has none left. Returns false if the shard has none either.
bool reserve_batch_inode_ids(NamespaceStore& store, Session& session) {
  proto::InodeIdRange& range = session.reserved_inode_ids;
  if (range.begin() < range.end()) return true;
  const std::optional<InodeId> first_id = store.reserve_inode_ids(kReservedInodeIdCount);
  if (!first_id) return false;
  range.set_begin(*first_id);
  range.set_end(*first_id + kReservedInodeIdCount);
  return true;
}

Result<OperationPlan> plan_batched_create(const NamespaceStore& store, const FileTables& tables,
                                          const Session& session,
                                          const proto::SessionRequest& request) {
  const proto::CreateOperation& create = request.create();
  const Holder holder =
      tables.capabilities.find_holder(session.id, create.parent_id()).value_or(Holder{});
  if (!has_bits(holder.bits, kCreate) ||
      is_entry_locked(tables.transactions, create.parent_id(), create.name())) {
    return make_error(ErrorCode::kCapabilityNotHeld,
                      "session_id={} has bits={:#x} on parent_id={}, without kCreate, or a "
                      "transaction has locked the entry",
                      session.id, holder.bits, create.parent_id());
  }
  const proto::InodeIdRange& range = session.reserved_inode_ids;
  if (!S_ISREG(create.mode()) || create.starts_batch() ||
      create.batched_inode_id() != range.begin() || range.begin() >= range.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a batched create with mode={:#o} starts_batch={} batched_inode_id={} is not "
                      "of a regular file with the first of reserved_inode_ids=[{},{})",
                      create.mode(), create.starts_batch(), create.batched_inode_id(),
                      range.begin(), range.end());
  }
  CAPFS_ASSIGN_OR_RETURN(const proto::FileTime time, validate_time(create.batched_time()));
  return plan_operation(store, request, time);
}

}  // namespace

std::optional<InodeId> find_foreign_batch(const CapabilityTable& capabilities, SessionId session_id,
                                          const proto::SessionRequest& request) {
  const proto::GetAttributesOperation& get_attributes = request.get_attributes();
  for (const InodeId inode_id :
       {request.lookup().parent_id(), request.create().parent_id(), request.link().parent_id(),
        request.remove().parent_id(), request.rename().source_parent_id(),
        request.rename().destination_parent_id(),
        get_attributes.completes_lookup() ? 0 : get_attributes.inode_id()}) {
    if (inode_id != 0 && capabilities.has_other_holder(inode_id, session_id, kCreate)) {
      return inode_id;
    }
  }
  return std::nullopt;
}

void record_lost_creates(NamespaceStore& store, const TransactionTable& transactions,
                         InodeId directory_id) {
  Result<proto::Attributes> directory = store.get_inode(directory_id);
  // Only the session's own transaction locks the directory, and it batches no create meanwhile.
  if (!directory || directory->link_count() == 0 ||
      is_entry_locked(transactions, directory_id, kLostCreatesName)) {
    return;
  }
  proto::SessionRequest request;
  *request.mutable_create() = make_lost_creates_marker(*directory);
  // This fails if the name exists, in which case that entry serves as the marker.
  if (const auto plan = plan_operation(store, request, directory->modification_time())) {
    store.put_inode(plan->inodes.back().attributes);
    store.put_entry(directory_id, plan->entries.front().entry);
    directory = plan->inodes.front().attributes;
  }
  RangeSet whole_file;
  whole_file.add(0, kUnboundedEnd);
  add_incomplete_ranges(whole_file, *directory);
  store.put_inode(*directory);
}

void CommandExecutor::start_create_batch(SessionId session_id, proto::OperationReply& reply) {
  Session& session = *tables_.sessions.find(session_id);
  proto::InodeReport& parent = *reply.mutable_inodes(0);
  const InodeId parent_id = parent.attributes().inode_id();
  if (!can_start_batch(tables_.capabilities, session_id, parent_id) ||
      arbiter_.select_grantable_bits(session_id, parent_id, kCreate) == 0 ||
      !reserve_batch_inode_ids(store_, session)) {
    return;
  }
  parent = arbiter_.report_inode(session, parent.attributes(), kCreate);
  *reply.mutable_reserved_inode_ids() = session.reserved_inode_ids;
}

Result<void> CommandExecutor::execute_batched_create(const Session& session,
                                                     const proto::SessionRequest& request) {
  proto::SessionRequest create = request;
  create.set_records_links(has_feature(CommandFeature::kLinkRecords));
  CAPFS_ASSIGN_OR_RETURN(const OperationPlan plan,
                         plan_batched_create(store_, tables_, session, create));
  // The client cannot repeat it. The reserved IDs bound the excess, because a create that renews
  // them is subject to the limit.
  if (!has_feature(CommandFeature::kBatchedCreatesAbovePinLimit)) {
    CAPFS_RETURN_IF_ERROR(check_pin_limit(session.id, plan));
  }
  tables_.sessions.find(session.id)->reserved_inode_ids.set_begin(plan.inode_id + 1);
  execute_plan({.session_id = session.id, .request = std::move(create)}, plan);
  return {};
}

void CommandExecutor::end_create_batch(const Session& session,
                                       const proto::SessionRequest& request) {
  proto::ReleaseOperation::Item item;
  item.set_inode_id(request.end_create_batch().directory_id());
  item.set_retained_bits(kAllBits & ~kCreate);
  item.set_retains_pin(true);
  // Unlike a release, this crosses no report: the client waits for the reply.
  arbiter_.release(session.id, session.events.get_last_sequence(), item);
  send_reply(session.id, request.sequence(), {});
}

}  // namespace capfs::files
