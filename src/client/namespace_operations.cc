#include "client/namespace_operations.h"

#include <absl/cleanup/cleanup.h>

#include "client/read/remote_lookup.h"
#include "client/trash_position.h"
#include "client/write/commit.h"
#include "client/write/write_once.h"
#include "protocol/entry_name.h"
#include "protocol/file_time.h"
#include "protocol/limits.h"
#include "protocol/trash.h"

namespace capfs {
namespace {

constexpr Duration kListBitRequestDelay = 20ms;

bool is_known_absent(const DirectoryState& directory, const std::string& name) {
  if (directory.absent_names.contains(name)) return true;
  if (directory.filter && directory.filter->is_known_absent(name)) return true;
  const auto position = directory.listing.lower_bound(name);
  return position == directory.listing.end() ? directory.is_listing_complete
                                             : position->first != name;
}

std::optional<DirectoryPage> find_cached_page(const CachedInode& directory,
                                              const std::string& after_name) {
  if (!directory.can_use(kList)) return std::nullopt;
  const auto& listing = directory.directory.listing;
  DirectoryPage page;
  auto next = listing.upper_bound(after_name);
  for (; next != listing.end() && page.entries.size() < kMaxDirectoryPageEntries; ++next) {
    page.entries.push_back(next->second);
  }
  page.is_last_page = next == listing.end() && directory.directory.is_listing_complete;
  if (page.entries.empty() && !page.is_last_page) return std::nullopt;
  return page;
}

bool has_current_attributes(const CachedInode& inode) {
  return inode.can_use(inode.is_directory() ? kCache | kList : kCache);
}

proto::SessionRequest make_get_attributes_request(InodeId inode_id) {
  proto::SessionRequest request;
  request.mutable_get_attributes()->set_inode_id(inode_id);
  return request;
}

// Returns null unless `reply` reports the name ID of an entry for `inode_id`.
const proto::Attributes* find_reported_name(const proto::OperationReply& reply, InodeId inode_id) {
  for (const proto::InodeReport& report : reply.inodes()) {
    if (inode_id != 0 && report.attributes().named_inode_id() == inode_id)
      return &report.attributes();
  }
  return nullptr;
}

// For LinkRecord::last_ancestor_ids of a file that loses its last link in `directory_id`.
void add_ancestors(const InodeTable& inodes, InodeId directory_id,
                   google::protobuf::RepeatedField<InodeId>& ancestor_ids) {
  for (const InodeId inode_id : inodes.list_ancestors(directory_id)) ancestor_ids.Add(inode_id);
}

}  // namespace

Result<NamespaceOperations::Entry> NamespaceOperations::get_entry(InodeId parent_id,
                                                                  std::string name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "name has length={}, the limit is {}", name.size(),
                      kMaxNameLength);
  }
  CAPFS_ASSIGN_OR_RETURN(InodePointer parent, inodes_.get_inode(parent_id));
  return Entry{std::move(parent), std::move(name)};
}

void NamespaceOperations::record_entry(const CachedInode& coordinator, const Entry& entry,
                                       const proto::OperationReply& reply, InodeId inode_id) {
  if (get_shard_id(entry.parent->id) == get_shard_id(coordinator.id)) {
    const proto::Attributes* name = find_reported_name(reply, inode_id);
    inodes_.record_entry(*entry.parent, entry.name, name == nullptr ? inode_id : name->inode_id());
    return;
  }
  if (const InodePointer child = inodes_.find_inode(inode_id)) {
    inodes_.record_link_hint(entry.parent->id, entry.name, *child);
  }
  // The parent's shard has revoked what covered the entry, and may since have granted it again.
  kernel_cache_.invalidate_attributes(entry.parent->id);
}

// ---- Reading ----

std::optional<EntryResult> NamespaceOperations::find_cached_entry(const Entry& entry) {
  const DirectoryState& directory = entry.parent->directory;
  if (directory.changing_names.contains(entry.name)) return std::nullopt;
  const auto position = directory.present_names.find(entry.name);
  if (position == directory.present_names.end()) {
    if (!entry.parent->can_use(kList) || !is_known_absent(directory, entry.name)) {
      return std::nullopt;
    }
    return EntryResult{.is_cacheable = true};
  }
  Result<InodePointer> child = inodes_.get_inode(position->second);
  if (child) prefetcher_.handle_lookup_hit(*child);
  if (child && is_name_id((*child)->id) && (*child)->can_use(kName)) {
    child = inodes_.get_inode((*child)->attributes.named_inode_id());
  }
  if (!child || !(*child)->can_use(kName)) return std::nullopt;
  inodes_.record_link_hint(entry.parent->id, entry.name, **child);
  // The kernel takes no part in most removals of the marker of lost creates.
  return EntryResult{(*child)->get_attributes(), has_current_attributes(**child),
                     /*is_cacheable=*/entry.name != kLostCreatesName, position->second};
}

InodeId NamespaceOperations::find_remote_inode(const Entry& entry) const {
  const auto& names = entry.parent->directory.present_names;
  const auto position = names.find(entry.name);
  if (position == names.end() || !is_name_id(position->second)) return 0;
  const InodePointer name = inodes_.find_inode(position->second);
  return name && name->can_use(kName) ? name->attributes.named_inode_id() : 0;
}

Task<Result<EntryResult>> NamespaceOperations::describe_entry(Entry entry, InodeId inode_id) {
  const InodePointer child = inodes_.find_inode(inode_id);
  CAPFS_CO_RETURN_IF_ERROR(co_await entry.parent->session.wait_for_lease());
  const std::optional<EntryResult> cached = find_cached_entry(entry);
  if (cached && (cached->attributes ? cached->attributes->inode_id() : 0) == inode_id) {
    co_return *cached;
  }
  if (inode_id == 0) co_return EntryResult();
  if (!child) co_return make_error(ErrorCode::kStaleInode, "inode_id={} is unknown", inode_id);
  co_return EntryResult{child->get_attributes(), has_current_attributes(*child)};
}

Task<Result<void>> NamespaceOperations::pin_remote_inode(InodeId inode_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer inode, inodes_.get_inode(inode_id));
  co_return co_await complete_remote_lookup(inode);
}

Task<Result<EntryResult>> NamespaceOperations::describe_new_entry(Entry entry,
                                                                  proto::OperationReply reply) {
  if (const proto::Attributes* name = find_reported_name(reply, reply.inode_id())) {
    const Result<void> pinning = co_await pin_remote_inode(reply.inode_id());
    if (has_error(pinning, ErrorCode::kStaleInode)) {
      // The operation has succeeded, and another client has already removed the inode.
      proto::Attributes attributes;
      attributes.set_inode_id(reply.inode_id());
      attributes.set_mode(name->mode());
      co_return EntryResult{attributes};
    }
    CAPFS_CO_RETURN_IF_ERROR(pinning);
  }
  co_return co_await describe_entry(entry, reply.inode_id());
}

void NamespaceOperations::apply_lookup_reply(const Entry& entry,
                                             const proto::LookupOperation& lookup,
                                             const proto::OperationReply& reply) {
  if (reply.error_code() == 0) {
    record_entry(*entry.parent, entry, reply, reply.inode_id());
    prefetcher_.apply_siblings(*entry.parent, lookup, reply);
    const proto::Attributes* name = find_reported_name(reply, reply.inode_id());
    if (name != nullptr && S_ISDIR(name->mode())) subdirectories_.handle_cold_lookup(entry.parent);
  } else if (reply.error_code() == static_cast<uint32_t>(ErrorCode::kNotFound)) {
    inodes_.record_entry(*entry.parent, entry.name, 0);
    if (reply.has_name_filter()) filters_.install_filter(*entry.parent, reply.name_filter());
  }
}

Task<Result<EntryResult>> NamespaceOperations::look_up(InodeId parent_id, std::string name) {
  CAPFS_CO_ASSIGN_OR_RETURN(const Entry entry, get_entry(parent_id, std::move(name)));
  InodeId deleted_inode_id = 0;
  trees_.handle_use(*entry.parent, /*is_listing=*/false);
  auto& running_names = entry.parent->directory.running_lookup_names;
  for (bool may_share_lookup = true;;) {
    if (std::optional<EntryResult> cached = find_cached_entry(entry)) co_return *std::move(cached);
    if (entry.parent->directory.are_entries_requested) {
      co_await entry.parent->changed.wait();
      continue;
    }
    // Only once, because that reply may not be cacheable.
    if (std::exchange(may_share_lookup, false) && running_names.contains(entry.name)) {
      co_await entry.parent->changed.wait();
      continue;
    }
    if (const InodeId inode_id = find_remote_inode(entry); inode_id != 0) {
      // The second search fails if the entry was revoked meanwhile, or the inode has no kName.
      if (co_await pin_remote_inode(inode_id)) {
        if (auto cached = find_cached_entry(entry)) co_return *std::move(cached);
      }
    }
    if (entry.parent->directory.has_prefetched_subdirectories) {
      if (const InodePointer child =
              co_await subdirectories_.find_subdirectory(entry.parent, entry.name)) {
        co_return EntryResult{child->get_attributes(), has_current_attributes(*child)};
      }
    }
    proto::SessionRequest request;
    proto::LookupOperation& lookup = *request.mutable_lookup();
    lookup.set_parent_id(parent_id);
    lookup.set_name(entry.name);
    lookup.set_has_list_bit(entry.parent->can_use(kList));
    lookup.set_max_filter_bytes(filters_.get_max_reply_bytes(*entry.parent));
    auto sibling_request = prefetcher_.request_siblings(*entry.parent, lookup);
    // A deposed leader may lack this client's own change, of which no revoke tells.
    const bool must_be_logged = entry.parent->directory.changing_names.contains(entry.name);
    const auto running_name = running_names.insert(entry.name);
    const TimePoint start_time = loop_.get_time();
    const auto reply = co_await entry.parent->session.execute_request(
        request,
        [this, &entry, &lookup](const proto::OperationReply& answer) {
          apply_lookup_reply(entry, lookup, answer);
        },
        must_be_logged);
    running_names.erase(running_name);
    entry.parent->changed.notify_all();
    sibling_request.reset();
    if (has_error(reply, ErrorCode::kSessionFenced)) continue;
    if (!has_error(reply, ErrorCode::kNotFound)) CAPFS_CO_RETURN_IF_ERROR(reply);
    if (reply && find_reported_name(*reply, reply->inode_id()) != nullptr) {
      const Result<void> pinning = co_await pin_remote_inode(reply->inode_id());
      // The entry has changed meanwhile, unless it names the deleted inode again.
      if (has_error(pinning, ErrorCode::kStaleInode) &&
          std::exchange(deleted_inode_id, reply->inode_id()) != reply->inode_id())
        continue;
      CAPFS_CO_RETURN_IF_ERROR(pinning);
    }
    if (!reply) {
      cold_failed_lookup_count_.Increment();
      co_await filters_.handle_miss(entry.parent, loop_.get_time() - start_time);
    } else if (const InodePointer child = inodes_.find_inode(reply->inode_id())) {
      child->has_cold_lookup = true;
    }
    co_return co_await describe_entry(entry, reply ? reply->inode_id() : 0);
  }
}

std::optional<AttributesResult> NamespaceOperations::find_cached_attributes(
    const CachedInode& inode) const {
  if (!has_current_attributes(inode)) return std::nullopt;
  if (inode.attributes.has_detached_segments()) return AttributesResult{inode.get_attributes()};
  return AttributesResult{inode.get_attributes(), inode.session.get_remaining_lease()};
}

Task<Result<AttributesResult>> NamespaceOperations::get_attributes(InodeId inode_id,
                                                                   bool needs_directory_times) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer inode, inodes_.get_inode(inode_id));
  // The kernel holds a directory's lock while it asks, and an invalidation may need that lock.
  const auto must_wait = [&inode] {
    return has_bits(inode->suspended_bits, kCache) && !inode->is_directory();
  };
  while (true) {
    while (inode->writes.has_detached_change()) co_await inode->changed.wait();
    if (!inode->attributes.has_detached_segments()) {
      if (auto cached = find_cached_attributes(*inode)) co_return *std::move(cached);
    }
    if (!inode->session.has_lease()) {
      CAPFS_CO_RETURN_IF_ERROR(co_await inode->session.wait_for_lease());
      continue;
    }
    // The kernel is already invalidated, and `rm` of the file that fills the servers needs this.
    const auto is_blocked_writer = [&inode] {
      return inode->is_waiting_for_space && has_bits(inode->held_bits, kCache);
    };
    // Without kName, another client may have removed the file. The reply has the link count.
    if (is_blocked_writer() && has_bits(inode->suspended_bits, kName)) {
      co_await query_other_pins(inode);
      if (!is_blocked_writer() || !inode->session.has_lease()) continue;
    }
    if (is_blocked_writer()) co_return AttributesResult{inode->get_attributes()};
    if (must_wait()) {
      co_await inode->changed.wait();
      continue;
    }
    // After the deadline, a directory asks for kList.
    const bool lacks_only_list_bit = inode->is_directory() && inode->can_use(kCache);
    const bool is_contended = loop_.get_time() < inode->directory.contention_deadline;
    if (lacks_only_list_bit && !needs_directory_times) {
      if (!is_contended && !inode->directory.is_list_bit_requested) {
        tasks_.spawn(request_list_bit(inode));
      }
      co_return AttributesResult{inode->get_attributes()};
    }
    if (lacks_only_list_bit && is_contended) {
      // The query is not part of the request stream.
      co_await wait_for_batched_creates(inode);
      const auto attributes = co_await metadata_.read_directory_attributes(inode);
      if (has_error(attributes, ErrorCode::kSessionFenced) || !inode->can_use(kCache)) continue;
      CAPFS_CO_RETURN_IF_ERROR(attributes);
      co_return AttributesResult{*attributes};
    }
    const auto reply =
        co_await inode->session.execute_request(make_get_attributes_request(inode_id));
    if (has_error(reply, ErrorCode::kSessionFenced)) continue;
    CAPFS_CO_RETURN_IF_ERROR(reply);
    if (auto cached = find_cached_attributes(*inode)) co_return *std::move(cached);
    // The table's attributes may already come from a later lookup, which ignores dirty data.
    if (inode->session.has_lease() && !must_wait() && reply->inodes_size() == 1) {
      co_return AttributesResult{expose_lost_tail(reply->inodes(0).attributes())};
    }
  }
}

Task<> NamespaceOperations::request_list_bit(InodePointer directory) {
  directory->directory.is_list_bit_requested = true;
  // The lookup that follows a permission check may make this request unnecessary.
  co_await sleep_for(loop_, kListBitRequestDelay);
  if (!directory->can_use(kList) && loop_.get_time() >= directory->directory.contention_deadline) {
    std::ignore =
        co_await directory->session.execute_request(make_get_attributes_request(directory->id));
  }
  directory->directory.is_list_bit_requested = false;
}

Task<Result<DirectoryPage>> NamespaceOperations::read_directory(InodeId inode_id,
                                                                std::string after_name) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer directory, inodes_.get_inode(inode_id));
  prefetcher_.handle_listing(*directory);
  trees_.handle_use(*directory, /*is_listing=*/true);
  while (directory->directory.are_entries_requested) co_await directory->changed.wait();
  Result<DirectoryPage> page = co_await read_page(directory, std::move(after_name));
  if (page) trees_.handle_listed_entries(page->entries);
  co_return page;
}

Task<Result<DirectoryPage>> NamespaceOperations::read_page(InodePointer directory,
                                                           std::string after_name) {
  while (true) {
    CAPFS_CO_RETURN_IF_ERROR(co_await directory->session.wait_for_lease());
    // The query needs a pin. Only a bit proves one, because a revoke may have crossed its release.
    if (directory->held_bits == 0 || (after_name.empty() && !directory->can_use(kList))) {
      const auto reply =
          co_await directory->session.execute_request(make_get_attributes_request(directory->id));
      if (has_error(reply, ErrorCode::kSessionFenced)) continue;
      CAPFS_CO_RETURN_IF_ERROR(reply);
    }
    // An unanswered change of this client may have taken effect, and no revoke tells of it.
    std::optional<FillToken> token;
    if (directory->directory.changing_names.empty()) {
      if (auto cached = find_cached_page(*directory, after_name)) co_return *std::move(cached);
      if (Result<FillToken> issued = FillToken::issue(directory, kList)) token = *std::move(issued);
    }
    // The query is not part of the request stream.
    co_await wait_for_batched_creates(directory);
    const auto response = co_await metadata_.read_directory_page(directory, token, after_name);
    // A page from the disk cache is current only while the lease is.
    if (has_error(response, ErrorCode::kSessionFenced) || !directory->session.has_lease()) continue;
    CAPFS_CO_RETURN_IF_ERROR(response);
    co_return DirectoryPage{{response->entries().begin(), response->entries().end()},
                            response->is_last_page()};
  }
}

// ---- Changing ----

Task<Result<proto::OperationReply>> NamespaceOperations::execute_change(
    InodePointer inode, proto::SessionRequest request, std::vector<Entry> changed_entries,
    Session::ReplyHandler handle_success) {
  for (const Entry& entry : changed_entries)
    entry.parent->directory.changing_names.insert(entry.name);
  Result<proto::OperationReply> reply = co_await inode->session.execute_request(
      std::move(request), [this, &handle_success](const proto::OperationReply& answer) {
        if (answer.error_code() != 0) return;
        if (handle_success) handle_success(answer);
        for (const proto::InodeReport& report : answer.inodes()) {
          kernel_cache_.invalidate_attributes(report.attributes().inode_id());
        }
      });
  for (const Entry& entry : changed_entries) {
    auto& names = entry.parent->directory.changing_names;
    names.erase(names.find(entry.name));
    if (!reply) batcher_.handle_failed_change(*entry.parent);
  }
  co_return reply;
}

Task<Result<AttributesResult>> NamespaceOperations::set_attributes(
    proto::SetAttributesOperation operation) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer inode, inodes_.get_inode(operation.inode_id()));
  CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
  if (operation.has_modification_time()) discard_reported_time(*inode);
  if (buffer_attribute_change(*inode, operation, make_file_time(loop_.get_wall_time_ns()))) {
    kernel_cache_.invalidate_attributes(inode->id);
    co_return co_await get_attributes(inode->id);
  }
  send_attribute_change(inode);
  ++inode->running_attribute_change_count;
  const absl::Cleanup end_change = [&inode] { --inode->running_attribute_change_count; };
  // A later flush must not overwrite this time with that of an earlier write, which the shard still
  // needs if this request fails.
  const bool sets_time = operation.has_modification_time();
  if (sets_time) send_modification_time(inode);
  operation.set_revokes_name(true);
  proto::SessionRequest request;
  *request.mutable_set_attributes() = std::move(operation);
  CAPFS_CO_RETURN_IF_ERROR(co_await execute_change(
      inode, std::move(request), {}, [&inode, sets_time](const proto::OperationReply&) {
        if (sets_time) inode->writes.forget_sent_modification_time();
      }));
  co_return co_await get_attributes(inode->id);
}

Task<Result<EntryResult>> NamespaceOperations::create(proto::CreateOperation operation) {
  CAPFS_CO_ASSIGN_OR_RETURN(const Entry entry, get_entry(operation.parent_id(), operation.name()));
  CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
  if (const InodePointer child = batcher_.try_create(entry.parent, operation)) {
    kernel_cache_.invalidate_attributes(entry.parent->id);
    co_return EntryResult{child->get_attributes(), true, true, child->id};
  }
  proto::SessionRequest request;
  *request.mutable_create() = operation;
  const auto handle_success = [this, &entry, &operation](const proto::OperationReply& answer) {
    record_entry(*entry.parent, entry, answer, answer.inode_id());
    batcher_.start_batch(entry.parent, operation, answer);
    const InodePointer child = inodes_.find_inode(answer.inode_id());
    if (!child || &child->session != &entry.parent->session) return;
    child->directory.is_listing_complete = has_bits(child->held_bits, kList);
    if (has_bits(child->held_bits, kWrite)) child->writes.assume_whole_file_intent();
  };
  CAPFS_CO_ASSIGN_OR_RETURN(
      const proto::OperationReply reply,
      co_await execute_change(entry.parent, std::move(request), {entry}, handle_success));
  Result<EntryResult> result = co_await describe_new_entry(entry, reply);
  const InodePointer child = inodes_.find_inode(reply.inode_id());
  if (child && child->is_directory()) batcher_.handle_new_directory(*child);
  co_return result;
}

Task<Result<EntryResult>> NamespaceOperations::link(proto::LinkOperation operation) {
  CAPFS_CO_ASSIGN_OR_RETURN(const Entry entry, get_entry(operation.parent_id(), operation.name()));
  // The parent's shard may ask another for the inode.
  const auto suspension = batcher_.suspend_batches();
  co_await batcher_.end_batches(get_shard_id(operation.inode_id()));
  proto::SessionRequest request;
  *request.mutable_link() = std::move(operation);
  CAPFS_CO_ASSIGN_OR_RETURN(
      const proto::OperationReply reply,
      co_await execute_change(entry.parent, std::move(request), {entry},
                              [this, &entry](const proto::OperationReply& answer) {
                                record_entry(*entry.parent, entry, answer, answer.inode_id());
                              }));
  co_return co_await describe_new_entry(entry, reply);
}

Task<Result<void>> NamespaceOperations::remove(proto::RemoveOperation operation) {
  CAPFS_CO_ASSIGN_OR_RETURN(const Entry entry, get_entry(operation.parent_id(), operation.name()));
  const auto suspension = operation.is_directory() ? batcher_.suspend_batches() : nullptr;
  if (suspension) co_await batcher_.end_batches();
  if (!operation.is_directory()) {
    add_ancestors(inodes_, entry.parent->id, *operation.mutable_parent_ancestor_ids());
  }
  proto::SessionRequest request;
  *request.mutable_remove() = std::move(operation);
  auto change =
      execute_change(entry.parent, std::move(request), {entry},
                     [this, &entry](const proto::OperationReply& answer) {
                       inodes_.forget_link_hint(entry.parent->id, entry.name, answer.inode_id());
                       inodes_.record_entry(*entry.parent, entry.name, 0);
                     });
  CAPFS_CO_RETURN_IF_ERROR(co_await removals_.run_removal(
      get_shard_id(entry.parent->id), entry.parent->id, entry.name, std::move(change)));
  co_return Result<void>();
}

Task<Result<void>> NamespaceOperations::rename(proto::RenameOperation operation) {
  CAPFS_CO_ASSIGN_OR_RETURN(const Entry source,
                            get_entry(operation.source_parent_id(), operation.source_name()));
  CAPFS_CO_ASSIGN_OR_RETURN(const Entry destination, get_entry(operation.destination_parent_id(),
                                                               operation.destination_name()));
  const bool is_exchange = operation.mode() == proto::RenameOperation::EXCHANGE;
  const bool may_replace = operation.mode() == proto::RenameOperation::REPLACE;
  if (may_replace) {
    add_ancestors(inodes_, destination.parent->id, *operation.mutable_destination_ancestor_ids());
  }
  proto::SessionRequest request;
  *request.mutable_rename() = std::move(operation);
  const auto handle_success = [&](const proto::OperationReply& answer) {
    // Renaming one link of an inode over another changes nothing.
    if (answer.inode_id() == answer.replaced_inode_id()) return;
    inodes_.forget_link_hint(source.parent->id, source.name, answer.inode_id());
    inodes_.forget_link_hint(destination.parent->id, destination.name, answer.replaced_inode_id());
    record_entry(*source.parent, source, answer, is_exchange ? answer.replaced_inode_id() : 0);
    record_entry(*source.parent, destination, answer, answer.inode_id());
  };
  auto change =
      execute_change(source.parent, std::move(request), {source, destination}, handle_success);
  auto monitored_change =
      may_replace ? removals_.run_removal(get_shard_id(source.parent->id), destination.parent->id,
                                          destination.name, std::move(change))
                  : std::move(change);
  CAPFS_CO_RETURN_IF_ERROR(co_await monitored_change);
  co_return Result<void>();
}

Task<Result<DirectoryPage>> NamespaceOperations::read_trash(InodeId directory_id,
                                                            std::string after_name) {
  proto::ReadDirectoryRequest request;
  request.set_after_name(std::move(after_name));
  request.set_lists_trash(true);
  CAPFS_CO_ASSIGN_OR_RETURN(const auto response,
                            co_await query_directory(directory_id, std::move(request)));
  co_return DirectoryPage{{response.entries().begin(), response.entries().end()},
                          response.is_last_page()};
}

Task<Result<proto::DirectoryPolicy>> NamespaceOperations::read_policy(InodeId directory_id) {
  proto::ReadDirectoryRequest request;
  request.set_reads_attributes(true);
  CAPFS_CO_ASSIGN_OR_RETURN(const auto response,
                            co_await query_directory(directory_id, std::move(request)));
  co_return response.attributes().policy();
}

Task<Result<proto::ReadDirectoryResponse>> NamespaceOperations::query_directory(
    InodeId directory_id, proto::ReadDirectoryRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer directory, inodes_.get_inode(directory_id));
  request.set_inode_id(directory_id);
  while (true) {
    // The query needs a pin, as in read_page().
    if (directory->held_bits == 0) {
      const auto reply =
          co_await directory->session.execute_request(make_get_attributes_request(directory_id));
      if (has_error(reply, ErrorCode::kSessionFenced)) continue;
      CAPFS_CO_RETURN_IF_ERROR(reply);
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await directory->session.wait_for_lease());
    auto response = co_await directory->session.query<proto::ReadDirectoryResponse>(request);
    if (!has_error(response, ErrorCode::kSessionFenced)) co_return response;
  }
}

Task<Result<void>> NamespaceOperations::change_trash(proto::TrashOperation operation) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer parent, inodes_.get_inode(operation.parent_id()));
  proto::SessionRequest request;
  *request.mutable_trash() = operation;
  Result<proto::OperationReply> reply = co_await execute_change(parent, request, {});
  if (has_error(reply, ErrorCode::kNotPermitted) && is_trash_name(operation.name())) {
    // The shard knows only some links of the file, and the request does not name its inode.
    CAPFS_CO_ASSIGN_OR_RETURN(
        const DirectoryPage page,
        co_await read_trash(parent->id, make_preceding_name(operation.name())));
    const InodePointer file =
        page.entries.empty() ? nullptr : inodes_.find_inode(page.entries.front().inode_id());
    if (file && !file->link_hints.empty()) {
      request.mutable_link_hints()->Add(file->link_hints.rbegin(), file->link_hints.rend());
      reply = co_await execute_change(parent, std::move(request), {});
    }
  }
  CAPFS_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

Task<> NamespaceOperations::announce_move(InodeId directory_id, std::string name) {
  const Result<InodePointer> directory = inodes_.get_inode(directory_id);
  if (!directory) co_return;
  proto::SessionRequest request = make_get_attributes_request(directory_id);
  request.mutable_get_attributes()->set_announced_name(std::move(name));
  // The rename has taken effect, so no error may fail it.
  std::ignore = co_await (*directory)->session.execute_request(std::move(request));
}

void NamespaceOperations::request_move_announcement(InodeId directory_id) {
  const InodePointer directory = inodes_.find_inode(directory_id);
  if (!directory) return;
  proto::SessionRequest request = make_get_attributes_request(directory_id);
  request.mutable_get_attributes()->set_completes_lookup(true);
  request.mutable_get_attributes()->set_awaits_changes(true);
  std::ignore = directory->session.submit(std::move(request));
}

Task<Result<void>> NamespaceOperations::clear_incomplete_ranges(InodePointer inode,
                                                                proto::RecoverOperation operation) {
  proto::SessionRequest request;
  *request.mutable_recover() = std::move(operation);
  request.mutable_recover()->set_inode_id(inode->id);
  CAPFS_CO_RETURN_IF_ERROR(co_await execute_change(inode, std::move(request), {}));
  co_return Result<void>();
}

Task<Result<void>> NamespaceOperations::record_sync(InodePointer file) {
  // Only a truncation, which revokes kCache, resets the field.
  if ((file->attributes.allocated_bytes() > 0 || file->attributes.is_synced()) &&
      !file->has_unsynced_holes()) {
    co_return Result<void>();
  }
  proto::SessionRequest request;
  request.mutable_set_attributes()->set_inode_id(file->id);
  request.mutable_set_attributes()->set_marks_synced(true);
  Result<proto::OperationReply> reply;
  do {
    reply = co_await file->session.execute_request(request);
  } while (has_error(reply, ErrorCode::kSessionFenced));
  // A client that may not change the file has written nothing to it, and nobody recovers a file
  // that was removed.
  if (!has_error(reply, ErrorCode::kPermissionDenied) &&
      !has_error(reply, ErrorCode::kStaleInode)) {
    CAPFS_CO_RETURN_IF_ERROR(reply);
  }
  co_return Result<void>();
}

}  // namespace capfs
