#include "fuse/entry_cache.h"

#include <algorithm>

#include "fuse/thread_state.h"

namespace capfs::fuse {
namespace {

// Safety does not depend on it. It bounds how long a name leads to a retired node.
constexpr Duration kEntryTimeout = 60s;
constexpr size_t kMaxEntryCount = size_t{1} << 19;
constexpr size_t kSightingCount = size_t{1} << 14;
// Revoking an entry while both clients change its directory takes a fence.
constexpr Duration kMinContendedEntryAge = 2s;
constexpr size_t kMaxUnconfirmedThreads = 64;
// How long a revoke waits for an expiry before it fences the directory.
constexpr Duration kExpiryTimeout = 250ms;
// How long a directory gets no new entries after that, and after a local removal or a repeated
// change, which is usually one of many.
constexpr Duration kPauseAfterFence = 10s;
constexpr Duration kPauseAfterChange = 1s;
// The lookup of a retry may hold the lock that the expiry needs.
constexpr Duration kRetryDelayLimit = 20ms;
constexpr Duration kConfirmationPollInterval = 2ms;
// Far more than the kernel needs to process a reply.
constexpr Duration kConfirmingCpuTime = 20ms;

void pause_entry_caching(const Node& directory, TimePoint end_time) {
  TimePoint& start_time = directory.group->entry_caching_start_time;
  start_time = std::max(start_time, end_time);
}

}  // namespace

struct EntryCache::Entry : std::enable_shared_from_this<Entry> {
  Entry(EventLoop& loop, EntryName entry_name, Capabilities covering_capabilities)
      : name(std::move(entry_name)),
        capabilities(std::move(covering_capabilities)),
        changed(loop) {}

  const EntryName name;
  const Capabilities capabilities;
  // A lookup that revalidates an entry holds no lock, so its reply can undo a later expiry.
  std::vector<uint32_t> unconfirmed_thread_ids;
  // The retrying thread that was last told to retain nothing, after all those had been confirmed.
  uint32_t resetting_thread_id = 0;
  uint32_t running_expiry_count = 0;
  bool must_be_removed = false;
  bool is_confirming = false;
  EntryExpirer::Fence fence;
  Condition changed;
};

EntryCache::EntryCache(EventLoop& loop, EntryExpirer& expirer, NodeTable& nodes, Metrics& metrics,
                       Duration lease_duration)
    : loop_(loop),
      expirer_(expirer),
      nodes_(nodes),
      confirmation_timeout_(lease_duration / 5),
      entry_gauge_(metrics.add_gauge("capfs_fuse_entries",
                                     "Directory entries that the kernel may have retained")),
      sightings_(kSightingCount) {}

// ---- Lookups ----

Duration EntryCache::admit_entry(const Request& request, const EntryName& name,
                                 const EntryResult& result, bool is_permitted) {
  const uint32_t thread_id = request.get_header().pid;
  // The client finds a file of another shard through its entry, so the kernel must not keep that
  // entry longer than the client keeps the file.
  const Capabilities capabilities =
      result.attributes
          ? Capabilities{{result.name_id, kName}, {result.attributes->inode_id(), kName}}
          : Capabilities{{name.parent->inode_id, kList}};
  EntryPointer entry = find_entry(name);
  if (entry && entry->running_expiry_count == 0 && result.is_cacheable &&
      (entry->capabilities != capabilities ||
       entry->unconfirmed_thread_ids.size() >= kMaxUnconfirmedThreads)) {
    start_expiry(entry);
  }
  // A creation could not get ESTALE again if this made its name cached.
  const bool is_creation_retry = !result.attributes && nodes_.is_retrying(thread_id);
  // The reply to an invisible thread could never be confirmed.
  if (!is_permitted || !result.is_cacheable || thread_id == 0 || is_creation_retry ||
      name.parent->group->running_entry_change_count > 0 ||
      (entry ? entry->running_expiry_count > 0 : !is_worth_caching(name, result)) ||
      loop_.get_time() < name.parent->group->entry_caching_start_time) {
    if (entry && entry->unconfirmed_thread_ids.empty() && nodes_.is_retrying(thread_id)) {
      entry->resetting_thread_id = thread_id;
    }
    return 0s;
  }
  if (!entry) entry = add_entry(name, capabilities);
  entry->resetting_thread_id = 0;
  // The kernel takes an absent name only from a lookup that holds the directory's lock.
  if (result.attributes) {
    confirm_lookup(thread_id);
    entry->unconfirmed_thread_ids.push_back(thread_id);
    unconfirmed_entries_[thread_id] = entry.get();
  }
  return kEntryTimeout;
}

bool EntryCache::is_worth_caching(const EntryName& name, const EntryResult& result) {
  if (entries_.size() >= kMaxEntryCount) return false;
  if (result.attributes && !result.is_directory_contended) return true;
  const size_t hash = std::hash<std::string>()(name.name) ^ name.parent->id ^ result.name_id;
  Sighting& sighting = sightings_[hash % kSightingCount];
  // Every creation begins with one lookup of an absent name.
  if (std::exchange(sighting.hash, hash) != hash) {
    sighting.first_time = loop_.get_time();
    return false;
  }
  return !result.attributes || loop_.get_time() - sighting.first_time >= kMinContendedEntryAge;
}

void EntryCache::observe_request(const fuse_in_header& header) {
  // The thread may have started these before its lookup, without waiting for them.
  if (header.opcode != FUSE_READ && header.opcode != FUSE_WRITE) confirm_lookup(header.pid);
}

void EntryCache::confirm_lookup(uint32_t thread_id) {
  if (const auto item = unconfirmed_entries_.extract(thread_id)) {
    std::erase(item.mapped()->unconfirmed_thread_ids, thread_id);
    if (item.mapped()->is_confirming) item.mapped()->changed.notify_all();
  }
}

// ---- Local changes ----

EntryCache::ChangeScope EntryCache::begin_change(Request& request,
                                                 const std::vector<EntryName>& names) {
  const fuse_in_header& header = request.get_header();
  bool has_cached_name = false;
  bool has_unconfirmed_lookup = false;
  for (const EntryName& name : names) {
    const EntryPointer entry = find_entry(name);
    if (!entry) continue;
    // The retry has looked the name up under the lock that it still holds.
    if (header.pid != 0 && entry->resetting_thread_id == header.pid &&
        entry->running_expiry_count == 0) {
      erase_entry(entry);
      continue;
    }
    has_cached_name = true;
    has_unconfirmed_lookup |= !entry->unconfirmed_thread_ids.empty() || entry->must_be_removed;
  }
  const bool is_rename = names.size() > 1;
  if (has_cached_name || is_rename || header.opcode == FUSE_UNLINK || header.opcode == FUSE_RMDIR) {
    for (const EntryName& name : names) {
      pause_entry_caching(*name.parent, loop_.get_time() + kPauseAfterChange);
    }
  }
  // A retry looks every name up again. bind() sends MKNOD and does not retry.
  if (header.opcode != FUSE_MKNOD && !nodes_.is_retrying(header.pid) &&
      (expire_destination_listing(header.pid, names) || has_cached_name)) {
    nodes_.request_retry(request);
    return nullptr;
  }
  // A creation may still turn into an open.
  if (header.opcode != FUSE_CREATE) nodes_.end_retry(header.pid);

  for (const EntryName& name : names) {
    ++name.parent->group->running_entry_change_count;
    ++name.parent->running_request_count;
    invalidate_other_nodes_entries(name);
    if (!has_cached_name) continue;
    // A rename moves an entry, with its timeout, to the other name.
    EntryPointer entry = find_entry(name);
    if (!entry) entry = add_entry(name, {{name.parent->inode_id, kList}});
    entry->must_be_removed |= is_rename && has_unconfirmed_lookup;
    invalidate_at_once(entry);
  }
  const uint32_t child_lock_count = is_rename || header.opcode == FUSE_RMDIR ? 1 : 0;
  child_lock_count_ += child_lock_count;
  return {this, [this, names, child_lock_count](void*) {
            child_lock_count_ -= child_lock_count;
            for (const EntryName& name : names) {
              --name.parent->group->running_entry_change_count;
              --name.parent->running_request_count;
              expirer_.record_lock_release(*name.parent);
            }
          }};
}

bool EntryCache::expire_destination_listing(uint32_t thread_id,
                                            const std::vector<EntryName>& names) {
  const Capability listing(names.back().parent->inode_id, kList);
  if (get_shard_id(listing.first) == get_shard_id(names.front().parent->inode_id)) return false;
  const std::vector<EntryPointer> entries = find_covered_entries(listing, listing);
  if (entries.empty()) return false;
  std::erase_if(awaited_expiries_, [](const auto& item) { return item.second.expired(); });
  for (const EntryPointer& entry : entries) {
    if (entry->running_expiry_count == 0) start_expiry(entry);
  }
  awaited_expiries_[thread_id] = entries.back();
  return true;
}

Task<> EntryCache::wait_for_started_expiries(uint32_t thread_id) {
  const auto item = awaited_expiries_.extract(thread_id);
  const EntryPointer entry = item ? item.mapped().lock() : nullptr;
  if (entry && entry->running_expiry_count > 0) co_await entry->changed.wait_for(kRetryDelayLimit);
}

void EntryCache::invalidate_other_nodes_entries(const EntryName& name) {
  for (NodePointer& node : nodes_.get_inode_nodes(name.parent->inode_id)) {
    if (node == name.parent) continue;
    if (const EntryPointer entry = find_entry({std::move(node), name.name}))
      invalidate_at_once(entry);
  }
}

// ---- Invalidation ----

Task<> EntryCache::invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) {
  std::vector<EntryPointer> entries;
  for (const CapabilityBits bit : {kName, kList}) {
    if (!has_bits(lost_bits, bit)) continue;
    std::ranges::move(find_covered_entries({inode_id, bit}, {inode_id, bit}),
                      std::back_inserter(entries));
  }
  for (const EntryPointer& entry : entries) {
    if (entry->running_expiry_count == 0) start_expiry(entry);
    // The directory's shard may be revoking for this client's own change, which holds the lock.
    if (child_lock_count_ > 0 && (has_bits(lost_bits, kName | kList) ||
                                  entry->name.parent->group->running_entry_change_count > 0))
      fence_entry(*entry);
  }
  TimePoint deadline = loop_.get_time() + kExpiryTimeout;
  for (const EntryPointer& entry : entries) {
    while (entry->running_expiry_count > 0 && (!entry->fence || entry->is_confirming)) {
      if (entry->is_confirming) deadline = loop_.get_time() + kExpiryTimeout;
      if (loop_.get_time() < deadline) {
        co_await entry->changed.wait_for(deadline - loop_.get_time());
      } else {
        pause_entry_caching(*entry->name.parent, loop_.get_time() + kPauseAfterFence);
        fence_entry(*entry);
      }
    }
  }
}

void EntryCache::invalidate_shard(ShardId shard_id) {
  const InodeId first_id = make_inode_id(shard_id, 0);
  const InodeId last_id = make_inode_id(shard_id + 1, 0) - 1;
  for (const EntryPointer& entry : find_covered_entries({first_id, 0}, {last_id, kAllBits})) {
    invalidate_at_once(entry);
  }
}

void EntryCache::forget_directory(const Node& node) {
  for (auto next = entries_.lower_bound({node.id, ""});
       next != entries_.end() && next->first.first == node.id;) {
    const EntryPointer entry = (next++)->second;
    if (entry->running_expiry_count == 0) erase_entry(entry);
  }
}

void EntryCache::invalidate_at_once(const EntryPointer& entry) {
  // An expiry that is already running may have ended in the kernel.
  start_expiry(entry);
  fence_entry(*entry);
}

void EntryCache::start_expiry(const EntryPointer& entry) {
  ++entry->running_expiry_count;
  tasks_.spawn(run_expiry(entry));
}

Task<> EntryCache::run_expiry(EntryPointer entry) {
  if (!co_await wait_for_confirmations(entry)) entry->must_be_removed = true;
  co_await expirer_.expire_entry(entry->name.parent, entry->name.name, entry->must_be_removed);
  if (--entry->running_expiry_count > 0) co_return;
  erase_entry(entry);
  entry->fence.reset();
  entry->changed.notify_all();
}

// A thread that looks up a mount point, for example, sends no further request.
Task<bool> EntryCache::wait_for_confirmations(EntryPointer entry) {
  const TimePoint deadline = loop_.get_time() + confirmation_timeout_;
  std::map<uint32_t, Duration> initial_cpu_times;
  while (!entry->unconfirmed_thread_ids.empty() && loop_.get_time() < deadline) {
    entry->is_confirming = true;
    const uint32_t thread_id = entry->unconfirmed_thread_ids.back();
    const ThreadState state = co_await run_offloaded(
        loop_, WorkKind::kCompute, [thread_id] { return read_thread_state(thread_id); });
    if (std::ranges::count(entry->unconfirmed_thread_ids, thread_id) == 0) continue;
    const Duration initial_cpu_time =
        initial_cpu_times.try_emplace(thread_id, state.cpu_time).first->second;
    // Processing a reply can wait for the lock of a page, but never interruptibly.
    if (state.has_exited || (state.is_blocked && !state.is_uninterruptible) ||
        state.cpu_time - initial_cpu_time >= kConfirmingCpuTime) {
      confirm_lookup(thread_id);
    } else {
      co_await entry->changed.wait_for(kConfirmationPollInterval);
    }
  }
  entry->is_confirming = false;
  const bool is_confirmed = entry->unconfirmed_thread_ids.empty();
  co_return is_confirmed;
}

void EntryCache::fence_entry(Entry& entry) {
  if (!entry.fence) entry.fence = expirer_.fence_directory(entry.name.parent);
}

// ---- The table ----

EntryCache::EntryPointer EntryCache::find_entry(const EntryName& name) const {
  const auto position = entries_.find({name.parent->id, name.name});
  return position == entries_.end() ? nullptr : position->second;
}

EntryCache::EntryPointer EntryCache::add_entry(const EntryName& name,
                                               const Capabilities& capabilities) {
  auto entry = std::make_shared<Entry>(loop_, name, capabilities);
  entries_.emplace(std::pair(name.parent->id, name.name), entry);
  for (const Capability& capability : capabilities)
    covered_entries_.emplace(capability, entry.get());
  entry_gauge_.Increment();
  return entry;
}

void EntryCache::erase_entry(const EntryPointer& entry) {
  for (const uint32_t thread_id : std::exchange(entry->unconfirmed_thread_ids, {})) {
    unconfirmed_entries_.erase(thread_id);
  }
  for (const Capability& capability : entry->capabilities)
    covered_entries_.erase({capability, entry.get()});
  entries_.erase({entry->name.parent->id, entry->name.name});
  entry_gauge_.Decrement();
}

std::vector<EntryCache::EntryPointer> EntryCache::find_covered_entries(Capability first,
                                                                       Capability last) const {
  std::vector<EntryPointer> entries;
  for (auto next = covered_entries_.lower_bound({first, nullptr});
       next != covered_entries_.end() && next->first <= last; ++next) {
    entries.push_back(next->second->shared_from_this());
  }
  return entries;
}

}  // namespace capfs::fuse
