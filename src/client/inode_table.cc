#include "client/inode_table.h"

#include <algorithm>

#include "client/client_records.h"
#include "client/write/write_once.h"
#include "protocol/limits.h"
#include "protocol/request_access.h"
#include "protocol/session_limits.h"
#include "protocol/write_once.h"

namespace capfs {
namespace {

// Estimates of memory use.
constexpr uint64_t kBytesPerExtent = 320;
constexpr uint64_t kBytesPerName = 192;

constexpr size_t kMaxAbsentNames = 8192;
constexpr size_t kMaxCachedListingEntries = 65536;
// Leaves room for the pins that are taken between two rounds of releases.
constexpr size_t kMaxShardInodeCount = kMaxSessionPinCount / 8 * 7;
// A pin outlives the last use by this much, so that the open that follows a lookup finds the inode
// even if another client has replaced it in between.
constexpr Duration kPinGracePeriod = 2s;

void drop_listing(DirectoryState& directory) {
  directory.absent_names.clear();
  directory.listing.clear();
  directory.is_listing_complete = false;
  directory.is_private = false;
  directory.use = PrefetchUse::kNone;
  directory.used_subdirectory_count = 0;
  directory.has_prefetched_subdirectories = false;
  directory.contention_deadline = {};
}

bool is_hint_of_entry(InodeId parent_id, const std::string& name, const proto::LinkHint& hint) {
  return hint.parent_id() == parent_id && hint.name() == name;
}

// True if a request for the shared bits may wait for the creator of a write-once file.
bool may_await_creator(const CachedInode& inode) {
  return is_write_once(inode.attributes) && !is_sealed(inode.attributes) &&
         !inode.write_once.creator_generation &&
         inode.attributes.creator_session_id() != inode.session.get_id();
}

// Refreshes the attributes after a delay, with a request that does not wait for the creator.
Task<Result<void>> poll_attributes(InodePointer inode) {
  constexpr Duration kPollInterval = 1s;
  co_await inode->changed.wait_for(kPollInterval);
  CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
  proto::SessionRequest request;
  request.mutable_get_attributes()->set_inode_id(inode->id);
  const auto reply = co_await inode->session.execute_request(std::move(request));
  if (!has_error(reply, ErrorCode::kSessionFenced)) CAPFS_CO_RETURN_IF_ERROR(reply);
  co_return {};
}

}  // namespace

OperationProtection protect_operation(const InodePointer& inode) {
  ++inode->protected_operation_count;
  return {nullptr, [inode](void*) {
            if (--inode->protected_operation_count == 0) inode->changed.notify_all();
          }};
}

Task<Result<void>> acquire_bits(InodePointer inode, CapabilityBits bits,
                                OperationProtection* protection, bool is_for_small_write) {
  if (inode->can_use(bits) && !inode->writes.has_detached_change()) co_return Result<void>();
  protection->reset();
  while (!inode->can_use(bits) || inode->writes.has_detached_change()) {
    if (!inode->session.has_lease()) {
      CAPFS_CO_RETURN_IF_ERROR(co_await inode->session.wait_for_lease());
    } else if (bits == kSharedBits && (inode->suspended_bits & bits) != 0 && inode->flush_error) {
      co_return tl::unexpected(*inode->flush_error);
    } else if (inode->is_acquiring && has_bits(bits, kWrite) && may_await_creator(*inode)) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "inode_id={} is a write-once file of another client", inode->id);
    } else if ((inode->suspended_bits & bits) != 0 || inode->is_acquiring ||
               inode->writes.has_detached_change()) {
      co_await inode->changed.wait();
    } else {
      proto::SessionRequest request;
      request.mutable_acquire()->set_inode_id(inode->id);
      request.mutable_acquire()->set_is_exclusive(has_bits(bits, kWrite));
      request.mutable_acquire()->set_is_for_small_write(is_for_small_write);
      request.mutable_acquire()->set_accepts_stage(inode->stage.has_waiting_open());
      request.mutable_acquire()->set_may_seal(may_await_creator(*inode));
      Semaphore::Permit wait_slot;
      if (may_await_creator(*inode) && !has_bits(bits, kWrite) &&
          inode->attributes.write_once_state() == proto::Attributes::OPEN) {
        wait_slot = inode->session.try_acquire_creator_wait_slot();
        if (!wait_slot) {
          CAPFS_CO_RETURN_IF_ERROR(co_await poll_attributes(inode));
          continue;
        }
      }
      inode->is_acquiring = true;
      const auto reply = co_await inode->session.execute_request(
          std::move(request), [inode](const proto::OperationReply&) { inode->drop_stage_bit(); });
      inode->is_acquiring = false;
      inode->changed.notify_all();
      if (!has_error(reply, ErrorCode::kSessionFenced)) CAPFS_CO_RETURN_IF_ERROR(reply);
    }
  }
  *protection = protect_operation(inode);
  co_return Result<void>();
}

Result<InodePointer> InodeTable::get_inode(InodeId inode_id) {
  const ShardId shard_id = get_shard_id(inode_id);
  if (shard_id >= kMaxShardCount) {
    return make_error(ErrorCode::kStaleInode,
                      "inode_id={} is on shard_id={}, but max_shard_count={}", inode_id, shard_id,
                      kMaxShardCount);
  }
  InodePointer inode = find_inode(inode_id);
  if (inode) {
    recency_.splice(recency_.end(), recency_, inode->recency_position);
  } else {
    inode = std::make_shared<CachedInode>(loop_, inode_id, sessions_.get_session(shard_id));
    inodes_.emplace(inode_id, inode);
    ++shard_inode_counts_[shard_id];
    if (const auto hints = lost_link_hints_.find(inode_id); hints != lost_link_hints_.end()) {
      inode->link_hints = hints->second;
    }
    inode->recency_position = recency_.insert(recency_.end(), inode_id);
    mark_for_release(inode_id);
  }
  inode->last_use_time = loop_.get_time();
  return inode;
}

InodePointer InodeTable::find_inode(InodeId inode_id) const {
  const auto position = inodes_.find(inode_id);
  return position == inodes_.end() ? nullptr : position->second;
}

std::vector<InodePointer> InodeTable::list_inodes() const {
  std::vector<InodePointer> inodes;
  inodes.reserve(inodes_.size());
  for (const auto& [inode_id, inode] : inodes_) inodes.push_back(inode);
  std::ranges::sort(inodes, {}, &CachedInode::id);
  return inodes;
}

void InodeTable::apply_report(const proto::InodeReport& report, TimePoint submit_time) {
  const Result<InodePointer> found = get_inode(report.attributes().inode_id());
  if (!found) return;
  CachedInode& inode = **found;
  const bool is_new_version = report.attributes().data_version() != inode.attributes.data_version();
  observe_reported_time(inode, report.attributes().modification_time());
  inode.attributes = report.attributes();
  if (is_new_version) observe_version(inode, /*is_external=*/!has_bits(inode.held_bits, kWrite));
  inode.is_mixed = report.is_mixed();
  inode.has_open_writer = report.has_open_writer();
  inode.quota_report_time = loop_.get_time();
  if (is_write_once(inode.attributes) && has_bits(report.bits(), kWrite)) {
    inode.write_once.creator_generation = inode.session.get_generation();
  }
  if (has_bits(report.bits() & ~inode.held_bits, kBuffer))
    inode.buffer_grant_time = loop_.get_time();
  // The CreateBatcher adds kCreate, because a report may cross the end of its batch.
  inode.held_bits |= report.bits() & ~kCreate;
  inode.is_pinned = true;
  inode.directory.contention_deadline = submit_time + kContendedDirectoryPeriod;
  if (report.has_first_page() && has_bits(report.bits(), kSharedBits)) {
    install_page(inode, 0, report.first_page());
  }
  if (inode.attributes.link_count() == 0) mark_for_release(inode.id);
  inode.changed.notify_all();
}

void InodeTable::observe_version(CachedInode& inode, bool is_external) {
  if (is_external) ++inode.external_change_count;
  if (version_observer_ && inode.handle_count > 0) version_observer_(inode.id, is_external);
}

void InodeTable::drop_bits(CachedInode& inode, CapabilityBits bits) {
  inode.held_bits &= ~bits;
  inode.invalidate_fills(bits);
  if ((bits & kSharedBits) != 0) drop_extents(inode);
  if ((bits & kWriteBits) != 0) inode.writes = {};
  if (has_bits(bits, kList)) {
    drop_listing(inode.directory);
    inode.directory.filter.reset();
  }
  if (has_bits(bits, kName)) {
    for (const auto& [parent_id, name] : std::exchange(inode.cached_links, {})) {
      const InodePointer parent = find_inode(parent_id);
      if (!parent) continue;
      auto& names = parent->directory.present_names;
      const auto position = names.find(name);
      if (position != names.end() && position->second == inode.id) names.erase(position);
    }
  }
  if (inode.held_bits == 0) mark_for_release(inode.id);
  update_memory_use(inode);
  inode.changed.notify_all();
}

void InodeTable::record_entry(CachedInode& parent, const std::string& name, InodeId child_id) {
  DirectoryState& directory = parent.directory;
  if (const auto previous = directory.present_names.extract(name)) {
    const InodePointer previous_child = find_inode(previous.mapped());
    if (previous_child) previous_child->cached_links.erase({parent.id, name});
    // A name ID belongs to one entry, so it is now of no use.
    if (previous_child && is_name_id(previous_child->id) && previous_child->id != child_id) {
      previous_child->attributes.set_link_count(0);
      mark_for_release(previous_child->id);
    }
  }
  const InodePointer child = find_inode(child_id);
  if (child) record_link_hint(parent.id, name, *child);
  if (child && has_bits(child->held_bits, kName)) {
    directory.present_names[name] = child_id;
    child->cached_links.emplace(parent.id, name);
  }
  if (!has_bits(parent.held_bits, kList)) return;
  if (directory.filter && child_id != 0) directory.filter->add_name(name);

  const bool is_in_listed_range =
      directory.is_listing_complete ||
      (!directory.listing.empty() && name <= directory.listing.rbegin()->first);
  if (child) {
    directory.absent_names.erase(name);
    if (is_in_listed_range) {
      proto::DirectoryEntry& entry = directory.listing[name];
      entry.set_name(name);
      entry.set_inode_id(is_name_id(child_id) ? child->attributes.named_inode_id() : child_id);
      entry.set_type(child->attributes.mode() & S_IFMT);
    }
  } else if (child_id != 0) {
    drop_listing(directory);
  } else {
    directory.listing.erase(name);
    if (directory.absent_names.size() >= kMaxAbsentNames) directory.absent_names.clear();
    if (!is_in_listed_range) directory.absent_names.insert(name);
  }
  update_memory_use(parent);
}

void InodeTable::record_link_hint(InodeId parent_id, const std::string& name,
                                  const CachedInode& child) {
  if (!options_.sends_link_hints || child.is_directory()) return;
  const Result<InodePointer> inode =
      get_inode(is_name_id(child.id) ? child.attributes.named_inode_id() : child.id);
  if (!inode) return;
  std::vector<proto::LinkHint>& hints = (*inode)->link_hints;
  if (std::ranges::any_of(hints, std::bind_front(is_hint_of_entry, parent_id, name))) return;
  // The first name is the likeliest to outlast the others.
  if (hints.size() == kMaxLinkHintCount) {
    hints.erase(hints.begin() + 1);
    (*inode)->has_dropped_link_hints = true;
  }
  proto::LinkHint& hint = hints.emplace_back();
  hint.set_inode_id((*inode)->id);
  hint.set_parent_id(parent_id);
  hint.set_name(name);
}

void InodeTable::forget_link_hint(InodeId parent_id, const std::string& name, InodeId inode_id) {
  const InodePointer inode = find_inode(inode_id);
  if (inode) std::erase_if(inode->link_hints, std::bind_front(is_hint_of_entry, parent_id, name));
}

void InodeTable::add_link_hints(proto::SessionRequest& request) const {
  if (!options_.sends_link_hints) return;
  const RequestAccess access = get_request_access(request).value_or(RequestAccess());
  for (const InodeId inode_id : access.inode_ids) {
    const InodePointer inode = find_inode(inode_id);
    if (inode)
      request.mutable_link_hints()->Add(inode->link_hints.rbegin(), inode->link_hints.rend());
  }
}

std::vector<InodeId> InodeTable::list_ancestors(InodeId directory_id) const {
  std::vector<InodeId> ancestor_ids;
  // A move of a directory revokes all its bits.
  for (InodePointer inode = find_inode(directory_id);
       inode && inode->id != kRootInodeId && inode->held_bits != 0;
       inode = find_inode(ancestor_ids.back())) {
    if (std::ranges::count(ancestor_ids, inode->attributes.parent_id()) > 0) break;
    ancestor_ids.push_back(inode->attributes.parent_id());
  }
  std::ranges::reverse(ancestor_ids);
  ancestor_ids.resize(std::min(ancestor_ids.size(), kMaxMovedAncestorCount));
  return ancestor_ids;
}

void InodeTable::extend_listing(
    CachedInode& directory, const std::string& after_name,
    const google::protobuf::RepeatedPtrField<proto::DirectoryEntry>& entries, bool has_last_entry) {
  DirectoryState& state = directory.directory;
  const bool continues_listing =
      after_name.empty() || (!state.listing.empty() && after_name <= state.listing.rbegin()->first);
  if (state.is_listing_complete || !continues_listing ||
      state.listing.size() >= kMaxCachedListingEntries) {
    return;
  }
  for (const proto::DirectoryEntry& entry : entries) {
    state.listing.insert_or_assign(state.listing.end(), entry.name(), entry);
  }
  state.is_listing_complete = has_last_entry;
  update_memory_use(directory);
}

void InodeTable::install_extent(CachedInode& inode, const proto::Extent& extent) {
  inode.reads.loaded_pages.insert(extent.offset() / kExtentPageSpan);
  inode.reads.extents.overlay(extent);
  inode.reads.extent_bytes += kBytesPerExtent + extent.inline_data().size();
  update_memory_use(inode);
}

void InodeTable::install_page(CachedInode& inode, uint64_t page_index,
                              const proto::ExtentPage& page) {
  if (!inode.reads.loaded_pages.insert(page_index).second) return;
  for (const proto::Extent& extent : page.extents()) install_extent(inode, extent);
}

std::atomic<bool>& InodeTable::get_loss_flag() {
  return options_.records != nullptr ? options_.records->has_unreported_loss : has_unreported_loss_;
}

void InodeTable::record_loss(CachedInode& inode) {
  ++inode.loss_count;
  get_loss_flag() = true;
  lost_inode_ids_.insert(inode.id);
  if (!inode.link_hints.empty()) lost_link_hints_[inode.id] = inode.link_hints;
  // A loss changes the file's content too. The observer records the failed handles for a restart.
  observe_version(inode, /*is_external=*/false);
}

void InodeTable::forget_loss(InodeId inode_id) {
  lost_inode_ids_.erase(inode_id);
  lost_link_hints_.erase(inode_id);
}

void InodeTable::drop_extents(CachedInode& inode) {
  inode.reads.extents = {};
  inode.reads.loaded_pages.clear();
  inode.reads.extent_bytes = 0;
  inode.reads.data_use = PrefetchUse::kNone;
}

void InodeTable::update_memory_use(CachedInode& inode) {
  const size_t name_count = inode.directory.absent_names.size() + inode.directory.listing.size();
  const size_t filter_bytes = inode.directory.filter ? inode.directory.filter->get_byte_count() : 0;
  const uint64_t byte_count =
      inode.reads.extent_bytes + (name_count * kBytesPerName) + filter_bytes;
  memory_bytes_ += byte_count - std::exchange(inode.accounted_bytes, byte_count);
}

std::vector<InodePointer> InodeTable::select_for_release(size_t max_count) {
  std::vector<InodePointer> selected;
  const TimePoint now = loop_.get_time();
  for (auto next = marked_inode_ids_.begin();
       next != marked_inode_ids_.end() && selected.size() < max_count;) {
    const InodePointer inode = find_inode(*next);
    const bool is_useless = inode && (inode->held_bits == 0 || inode->attributes.link_count() == 0);
    if (is_useless && (inode.use_count() > 2 || now < inode->last_use_time + kPinGracePeriod)) {
      ++next;
      continue;
    }
    if (is_useless) selected.push_back(inode);
    next = marked_inode_ids_.erase(next);
  }

  size_t remaining_count = inodes_.size() - selected.size();
  // Each release is a log entry on every shard that it touches, so a full table releases in
  // batches.
  const size_t max_inode_count = options_.max_cached_inodes;
  const size_t target_count =
      max_inode_count - (remaining_count > max_inode_count ? max_inode_count / 64 : 0);
  uint64_t remaining_bytes = memory_bytes_;
  std::map<ShardId, size_t> excess_counts;
  for (const auto& [shard_id, count] : shard_inode_counts_) {
    if (count > kMaxShardInodeCount) excess_counts[shard_id] = count - kMaxShardInodeCount;
  }
  for (auto next = recency_.begin(); next != recency_.end() && selected.size() < max_count;
       ++next) {
    const bool exceeds_memory = remaining_bytes > options_.metadata_memory_bytes;
    const auto excess = excess_counts.find(get_shard_id(*next));
    if (remaining_count <= target_count && !exceeds_memory) {
      if (excess_counts.empty()) break;
      if (excess == excess_counts.end()) continue;
    }
    const InodePointer& inode = inodes_.at(*next);
    if (inode.use_count() == 1) {
      selected.push_back(inode);
      --remaining_count;
      if (excess != excess_counts.end() && --excess->second == 0) excess_counts.erase(excess);
      remaining_bytes -= inode->accounted_bytes;
    } else if (exceeds_memory) {
      remaining_bytes -= inode->accounted_bytes;
      drop_extents(*inode);
      if (inode->directory.filter) inode->directory.filter->drop_filter();
      update_memory_use(*inode);
      remaining_bytes += inode->accounted_bytes;
    }
  }
  return selected;
}

void InodeTable::erase_inode(const CachedInode& inode) {
  // Without `present_names`, a later change of an entry could not remove its link.
  for (const auto& [name, child_id] : inode.directory.present_names) {
    if (const InodePointer child = find_inode(child_id))
      child->cached_links.erase({inode.id, name});
  }
  memory_bytes_ -= inode.accounted_bytes;
  recency_.erase(inode.recency_position);
  --shard_inode_counts_[get_shard_id(inode.id)];
  inodes_.erase(inode.id);
}

}  // namespace capfs
