#include "fuse/entries/entry_cache.h"

#include <fmt/format.h>

namespace capfs::fuse {
namespace {

// Safety does not depend on it. A name in use is looked up this often, which protects its entry
// from replacement.
constexpr Duration kEntryTimeout = 60s;
// For the last quarter of the table, which a scan of a large tree must not fill.
constexpr uint32_t kMinLookupCount = 3;
constexpr size_t kLookupCountTableSize = size_t{1} << 16;
constexpr size_t kMaxRunningGrantCount = 64;
// A file that was looked up once gets its timeout when there has been no lookup for this long.
constexpr Duration kDeferredGrantDelay = 20ms;
constexpr size_t kMaxDeferredGrantCount = 4;
constexpr size_t kMaxRunningExpiryCount = 8;
// An expiry never times out. It checks this often whether its dentry is still hashed, and repeats a
// failed walk after this delay.
constexpr Duration kExpiryPollInterval = 10ms;

}  // namespace

struct EntryCache::Entry {
  Entry(EventLoop& loop, EntryName entry_name, const EntryTarget& entry_target)
      : name(std::move(entry_name)), target(entry_target), changed(loop) {}

  const EntryName name;
  const EntryTarget target;
  DentryPin pin;
  TimePoint grant_time;
  std::list<EntryPointer>::iterator age_position;
  std::optional<std::list<EntryPointer>::iterator> deferral_position;
  bool is_granting = false;
  // A reply has carried a timeout.
  bool has_timeout = false;
  // The walk that got such a reply has not returned, so it may still apply the timeout.
  bool has_unapplied_timeout = false;
  bool is_expiring = false;
  bool needs_lock = false;
  std::optional<Fences::iterator> fence;
  bool is_erased = false;
  Condition changed;
};

EntryCache::EntryCache(EventLoop& loop, DentryKernel& kernel, Metrics& metrics,
                       size_t max_entry_count)
    : loop_(loop),
      kernel_(kernel),
      max_entry_count_(max_entry_count),
      entry_gauge_(metrics.add_gauge("capfs_fuse_entries",
                                     "Directory entries that the kernel may have retained")),
      expiry_counter_(metrics.add_counter("capfs_fuse_expired_entries_total",
                                          "Directory entries expired in the kernel")),
      lookup_counts_(std::min(kLookupCountTableSize, 8 * (max_entry_count + 1))),
      fence_ended_(loop),
      grants_changed_(loop),
      expiry_slots_(loop, kMaxRunningExpiryCount) {
  tasks_.spawn(run_deferred_grants());
}

// ---- Grants ----

void EntryCache::observe_directory_name(const EntryName& name, InodeId directory_id) const {
  for (const EntryPointer& entry : find_covered_entries(directory_id, directory_id)) {
    if (entry->name != name) node_retirement_handler_(entry->target.node_id);
  }
}

void EntryCache::observe_lookup(const EntryName& name, const EntryTarget& target) {
  last_lookup_time_ = loop_.get_time();
  const auto position = entries_.find(name);
  EntryPointer entry = position == entries_.end() ? nullptr : position->second;
  // The directory, or the one that the name leads to, has another node now.
  if (entry && entry->target != target) return start_expiry(entry);
  if (is_stopped_ || running_grant_count_ >= kMaxRunningGrantCount) return;
  if (!entry) {
    if (changing_names_.contains(name)) return;
    if (!is_worth_caching(name, target) || !kernel_.can_walk() || !reserve_entry()) return;
    entry = add_entry(name, target);
    if (!target.is_directory) return defer_grant(entry);
  }
  if (!entry->is_granting && !entry->is_expiring) tasks_.spawn(grant_timeout(entry));
}

// A walk before the caller's GETATTR would delay that, and would need a second walk.
void EntryCache::defer_grant(const EntryPointer& entry) {
  entry->deferral_position = deferred_entries_.insert(deferred_entries_.end(), entry);
  grants_changed_.notify_all();
}

void EntryCache::start_deferred_grants(InodeId inode_id) {
  for (const EntryPointer& entry : find_covered_entries(inode_id, inode_id)) {
    if (entry->deferral_position && running_grant_count_ < kMaxRunningGrantCount) {
      tasks_.spawn(grant_timeout(entry));
    }
  }
}

Task<> EntryCache::run_deferred_grants() {
  while (true) {
    const Duration delay = last_lookup_time_ + kDeferredGrantDelay - loop_.get_time();
    if (deferred_entries_.empty() || running_grant_count_ >= kMaxDeferredGrantCount) {
      co_await grants_changed_.wait();
    } else if (delay > 0s) {
      co_await sleep_for(loop_, delay);
    } else {
      tasks_.spawn(grant_timeout(deferred_entries_.front()));
    }
  }
}

void EntryCache::end_deferral(Entry& entry) {
  if (const auto position = std::exchange(entry.deferral_position, std::nullopt)) {
    deferred_entries_.erase(*position);
  }
}

bool EntryCache::is_worth_caching(const EntryName& name, const EntryTarget& target) {
  if (entries_.size() < max_entry_count_ * 3 / 4) return true;
  // The IDs of different shards differ only in their upper bits.
  const size_t name_hash = std::hash<std::string>()(name.name + std::to_string(target.name_id));
  LookupCount& lookups = lookup_counts_[name_hash % lookup_counts_.size()];
  // Two busy names in one slot would reset each other's count for ever.
  if (lookups.name_hash != name_hash) {
    lookups.count = lookups.previous_name_hash == name_hash ? kMinLookupCount : 0;
    lookups.previous_name_hash = std::exchange(lookups.name_hash, name_hash);
  }
  lookups.count = std::min(lookups.count + 1, kMinLookupCount);
  return lookups.count == kMinLookupCount;
}

bool EntryCache::reserve_entry() {
  if (entries_.size() < max_entry_count_) return true;
  if (entries_by_age_.empty()) return false;
  const EntryPointer oldest = entries_by_age_.front();
  if (loop_.get_time() - oldest->grant_time > kEntryTimeout) start_expiry(oldest);
  return false;
}

Walk EntryCache::make_walk(NodeId parent_node_id, const EntryName& name) const {
  Walk walk{.parent_id = parent_node_id, .name = name.name};
  const InodeId directory_id = name.directory_id;
  for (const EntryPointer& parent : find_covered_entries(directory_id, directory_id)) {
    if (parent->target.node_id == walk.parent_id) walk.parent_pin = parent->pin;
  }
  return walk;
}

Task<> EntryCache::grant_timeout(EntryPointer entry) {
  end_deferral(*entry);
  entry->is_granting = true;
  entry->grant_time = loop_.get_time();
  entries_by_age_.splice(entries_by_age_.end(), entries_by_age_, entry->age_position);
  ++running_grant_count_;
  // A slow caller could still move the dentry to another name, with the timeout that it has then:
  // that of a rename or, for a directory, that of a lookup of an earlier name.
  if (!entry->pin && (entry->target.is_directory ||
                      renaming_directories_.contains(entry->target.parent_node_id))) {
    co_await kernel_.start_lock_barrier(entry->target.parent_node_id).wait();
  }
  if (co_await pin_dentry(entry) && !entry->has_timeout) co_await pin_dentry(entry);
  --running_grant_count_;
  grants_changed_.notify_all();
  entry->is_granting = false;
  if (!entry->has_timeout) start_expiry(entry);
}

Task<bool> EntryCache::pin_dentry(EntryPointer entry) {
  if (entry->is_expiring) co_return false;
  const bool had_timeout = entry->has_timeout;
  Walk walk = make_walk(entry->target.parent_node_id, entry->name);
  walk.answer_lookup = [this, entry]() -> std::optional<LookupReply> {
    if (entry->is_expiring) return std::nullopt;
    const NodeId node_id = entry->target.node_id;
    // The first walk may find a dentry of another node, and then waits for the lock after its
    // reply. An expiry could not wait for that walk, so it gets no timeout unless that is excluded.
    if (!entry->pin && !kernel_.is_created_by_only_lookup(node_id)) return LookupReply{node_id, 0s};
    entry->has_timeout = entry->has_unapplied_timeout = true;
    if (record_handler_) record_handler_(entry->name, &entry->target);
    return LookupReply{node_id, kEntryTimeout};
  };
  const DentryPin pin = co_await kernel_.start_walk(std::move(walk)).wait();
  if (pin && !entry->is_erased) {
    if (had_timeout && !is_hashed(*entry)) {
      set_has_unhashed_dentry(entry->target.parent_node_id, /*has_dentry=*/true);
    }
    entry->pin = pin;
  }
  // A walk that applies a reply returns its dentry.
  if (!entry->pin) entry->has_timeout = false;
  entry->has_unapplied_timeout = false;
  entry->changed.notify_all();
  co_return pin != nullptr;
}

// ---- Invalidation ----

Task<EntryCache::ChangeScope> EntryCache::begin_change(EntryName name,
                                                       std::function<bool(NodeId)> holds_lock) {
  ChangeScope scope(this, [this, change = changing_names_.emplace(name, std::move(holds_lock))](
                              void*) { changing_names_.erase(change); });
  if (const auto position = entries_.find(name); position != entries_.end()) {
    co_await expire_entries({position->second});
  }
  co_return scope;
}

bool EntryCache::is_changing(const EntryName& name, NodeId parent_node_id) const {
  const auto [first, last] = changing_names_.equal_range(name);
  return std::any_of(first, last,
                     [&](const auto& change) { return change.second(parent_node_id); });
}

bool EntryCache::admit_rename(NodeId parent_node_id, NodeId new_parent_node_id) {
  size_t unhashed_count = 0;
  for (const NodeId node_id : {parent_node_id, new_parent_node_id}) {
    renaming_directories_.insert(node_id);
    if (set_has_unhashed_dentry(node_id, /*has_dentry=*/false)) ++unhashed_count;
  }
  return unhashed_count == 0;
}

void EntryCache::forget_directory(NodeId node_id) {
  renaming_directories_.erase(node_id);
  set_has_unhashed_dentry(node_id, /*has_dentry=*/false);
}

bool EntryCache::set_has_unhashed_dentry(NodeId node_id, bool has_dentry) {
  const bool had_dentry = has_dentry ? !directories_with_unhashed_dentries_.insert(node_id).second
                                     : directories_with_unhashed_dentries_.erase(node_id) > 0;
  if (had_dentry != has_dentry && unhashed_record_handler_) {
    unhashed_record_handler_(node_id, has_dentry);
  }
  return had_dentry;
}

Task<> EntryCache::invalidate_inode(InodeId inode_id) {
  co_await expire_entries(find_covered_entries(inode_id, inode_id));
  rename_barrier_.observe_name_loss(inode_id, inode_id);
}

void EntryCache::invalidate_shard(ShardId shard_id) {
  const InodeId last_id = make_inode_id(shard_id + 1, 0) - 1;
  for (const EntryPointer& entry : find_covered_entries(make_inode_id(shard_id, 0), last_id)) {
    if (entry->has_timeout) {
      const NodeId parent_id = entry->target.parent_node_id;
      if (!is_fenced(parent_id)) kernel_.invalidate_attributes(parent_id);
      set_fence(*entry, true);
    }
    start_expiry(entry);
  }
  rename_barrier_.observe_name_loss(make_inode_id(shard_id, 0), last_id);
}

void EntryCache::stop_caching(Callback on_stopped) {
  is_stopped_ = true;
  tasks_.spawn(expire_all_entries(std::move(on_stopped)));
}

Task<> EntryCache::expire_all_entries(Callback on_expired) {
  co_await expire_entries({entries_by_age_.begin(), entries_by_age_.end()});
  on_expired();
}

Task<> EntryCache::expire_entries(std::vector<EntryPointer> entries) {
  for (const EntryPointer& entry : entries) start_expiry(entry);
  for (const EntryPointer& entry : entries) {
    while (!entry->is_erased) co_await entry->changed.wait();
  }
}

void EntryCache::start_expiry(const EntryPointer& entry) {
  if (std::exchange(entry->is_expiring, true)) return;
  if (!entry->has_timeout) return erase_entry(*entry);
  tasks_.spawn(run_expiry(entry));
}

Task<> EntryCache::run_expiry(EntryPointer entry) {
  expiry_counter_.Increment();
  while (entry->has_unapplied_timeout) co_await entry->changed.wait();
  const auto expiry = expiring_directories_.insert(entry->target.parent_node_id);
  while (entry->has_timeout && !co_await try_expiry(entry) && !kernel_.is_aborted()) {
    if (entry->target.is_directory && !is_hashed(*entry)) co_await exclude_rehashing(entry);
    // No path walk finds an unhashed dentry.
    if (!is_hashed(*entry)) {
      set_has_unhashed_dentry(entry->target.parent_node_id, /*has_dentry=*/true);
      break;
    }
    co_await sleep_for(loop_, kExpiryPollInterval);
  }
  expiring_directories_.erase(expiry);
  erase_entry(*entry);
}

void EntryCache::expire_inherited_entry(const EntryName& name, const EntryTarget& target) {
  const EntryPointer entry = add_entry(name, target);
  entry->has_timeout = entry->is_expiring = true;
  set_fence(*entry, true);
  tasks_.spawn(run_inherited_expiry(entry));
}

Task<> EntryCache::run_inherited_expiry(EntryPointer entry) {
  entry->pin = co_await pin_inherited_dentry(entry);
  if (!entry->pin) {
    // A waiting rename may hold the dentry that had the timeout.
    set_has_unhashed_dentry(entry->target.parent_node_id, /*has_dentry=*/true);
    co_return erase_entry(*entry);
  }
  entry->needs_lock = false;
  set_fence(*entry, true);
  co_await run_expiry(entry);
}

// Returns null if the name has no timeout, or the kernel has evicted its directory.
Task<DentryPin> EntryCache::pin_inherited_dentry(EntryPointer entry) {
  // Without a LOOKUP, a walk can also fail because the watchdog has found the daemon stopped.
  constexpr int kMaxFailureCount = 6;
  Duration blocked_delay = 100ms;
  const auto has_lookup = std::make_shared<bool>(false);
  Semaphore::Permit slot = co_await expiry_slots_.acquire();
  for (int failure_count = 0; !*has_lookup && failure_count < kMaxFailureCount;) {
    Walk walk = make_walk(entry->target.parent_node_id, entry->name);
    walk.answer_lookup = [has_lookup]() -> std::optional<LookupReply> {
      *has_lookup = true;
      return std::nullopt;
    };
    const Promise<DentryPin> outcome = kernel_.start_walk(std::move(walk));
    if (const std::optional<DentryPin> pin = co_await outcome.wait_for(blocked_delay)) {
      if (*pin) co_return *pin;
      ++failure_count;
      continue;
    }
    // The walk of an evicted dentry waits for the directory's lock. Its holder may wait for the
    // fence, or for this expiry, and then has a dentry that the next walk finds.
    slot.reset();
    blocked_delay *= 2;
    entry->needs_lock = true;
    set_fence(*entry, true);
  }
  co_return nullptr;
}

Task<bool> EntryCache::try_expiry(EntryPointer entry) {
  const Semaphore::Permit slot = co_await expiry_slots_.acquire();
  if (!is_hashed(*entry)) co_return false;
  const auto has_lookup = std::make_shared<bool>(false);
  Walk walk = make_walk(entry->target.parent_node_id, entry->name);
  walk.may_need_lock = false;
  walk.should_force_lookup = [is_first = true]() mutable { return std::exchange(is_first, false); };
  walk.answer_lookup = [entry, has_lookup]() -> std::optional<LookupReply> {
    if (entry->is_erased) return std::nullopt;
    *has_lookup = true;
    // Any other node would unhash the dentry, and the name may well remain.
    return LookupReply{entry->target.node_id, 0s};
  };
  kernel_.invalidate_attributes(entry->target.parent_node_id);
  const Promise<DentryPin> outcome = kernel_.start_walk(std::move(walk));
  while (true) {
    if (const std::optional<DentryPin> pin = co_await outcome.wait_for(kExpiryPollInterval)) {
      co_return *pin != nullptr && *has_lookup&& is_hashed(*entry);
    }
    // The walk then waits for the lock.
    if (!is_hashed(*entry)) co_return false;
  }
}

bool EntryCache::is_hashed(const Entry& entry) const {
  return kernel_.has_name(entry.pin, entry.name.name);
}

// A lookup under the parent's lock hashes such a dentry again, and only then resets its timeout.
Task<> EntryCache::exclude_rehashing(EntryPointer entry) {
  const NodeId parent_id = entry->target.parent_node_id;
  node_retirement_handler_(entry->target.node_id);
  entry->needs_lock = true;
  set_fence(*entry, entry->fence.has_value());
  const Promise<> barrier = kernel_.start_lock_barrier(parent_id);
  // A change that holds the lock may be waiting for this expiry, but it is a barrier itself.
  while (!barrier.is_set() && std::ranges::none_of(changing_names_, [&](const auto& change) {
    return change.second(parent_id);
  })) {
    co_await barrier.wait_for(kExpiryPollInterval);
  }
}

// The lookup of a new name takes the directory's shared lock. Unlike the exclusive one, that does
// not wait for an application's lookup, which may itself be waiting for this.
Task<> EntryCache::wait_for_renames(NodeId node_id, InodeId directory_id) {
  co_await wait_for_fence(node_id, /*may_hold_lock=*/true);
  const auto has_lookup = std::make_shared<bool>(false);
  Walk walk = make_walk(
      node_id, {directory_id, fmt::format(".capfs-barrier-{:016x}", loop_.generate_random())});
  walk.answer_lookup = [has_lookup]() -> std::optional<LookupReply> {
    *has_lookup = true;
    return std::nullopt;
  };
  co_await kernel_.start_walk(std::move(walk)).wait();
  if (!*has_lookup) co_await kernel_.start_lock_barrier(node_id).wait();
}

void EntryCache::set_fence(Entry& entry, bool has_fence) {
  if (const auto fence = std::exchange(entry.fence, std::nullopt)) {
    fences_.erase(*fence);
    fence_ended_.notify_all();
  }
  if (has_fence) entry.fence = fences_.emplace(entry.target.parent_node_id, entry.needs_lock);
}

Task<> EntryCache::wait_for_fence(NodeId node_id, bool may_hold_lock) {
  while (is_fenced(node_id, may_hold_lock)) co_await fence_ended_.wait();
}

// ---- The table ----

EntryCache::EntryPointer EntryCache::add_entry(const EntryName& name, const EntryTarget& target) {
  auto entry = std::make_shared<Entry>(loop_, name, target);
  entries_.emplace(name, entry);
  for (const InodeId id : {target.name_id, target.inode_id}) covered_names_.emplace(id, name);
  entry->age_position = entries_by_age_.insert(entries_by_age_.end(), entry);
  entry_gauge_.Increment();
  return entry;
}

void EntryCache::erase_entry(Entry& entry) {
  set_fence(entry, false);
  if (record_handler_) record_handler_(entry.name, nullptr);
  end_deferral(entry);
  entry.is_erased = true;
  entry.pin = nullptr;
  entry.changed.notify_all();
  for (const InodeId id : {entry.target.name_id, entry.target.inode_id}) {
    covered_names_.erase({id, entry.name});
  }
  entries_by_age_.erase(entry.age_position);
  entries_.erase(entry.name);
  entry_gauge_.Decrement();
}

std::vector<EntryCache::EntryPointer> EntryCache::find_covered_entries(InodeId first_id,
                                                                       InodeId last_id) const {
  std::vector<EntryPointer> entries;
  for (auto next = covered_names_.lower_bound({first_id, {}});
       next != covered_names_.end() && next->first <= last_id; ++next) {
    entries.push_back(entries_.at(next->second));
  }
  return entries;
}

}  // namespace capfs::fuse
