// The real EntryCache between a model kernel and a model server. Applications look names up and
// rename them while another client changes them and the session ends.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "dentries/model_dentry_kernel.h"
#include "fuse/entries/entry_cache.h"
#include "sim/world/world.h"

namespace capfs::fuse {
namespace {

constexpr InodeId kDirectoryId = 1;
constexpr NodeId kDirectoryNodeId = 1;
constexpr InodeId kFirstChildId = 2;
constexpr uint64_t kChildCount = 3;
constexpr uint64_t kChangeCount = 60;
constexpr uint64_t kSeedCount = 3000;
constexpr uint64_t kMaxSearchedSeed = 40000;

// The rules that the users of the cache must follow. tests/mutations/ removes those inside it.
enum class Rule : uint8_t {
  kNone,
  kNoTimeoutForApplications,
  kRevokeWaitsForExpiry,
  kExpiryBeforeLocalChange,
  kRenameNeedsAdmission,
  kFenceAfterSessionEnd,
};

class Scenario {
 public:
  Scenario(uint64_t seed, Rule removed_rule) : world_(seed), removed_rule_(removed_rule) {
    entries_.set_node_retirement_handler([this](NodeId node_id) {
      std::erase_if(node_ids_, [node_id](const auto& item) { return item.second == node_id; });
    });
  }
  ~Scenario() { world_.crash_all_processes(); }

  // Returns the first violation, or an empty string.
  std::string run_threads() {
    for (const char* name : {"a", "a", "a", "b", "b"}) process_.spawn_task(repeat_lookups(name));
    for (const auto change : {&Scenario::change_remotely, &Scenario::change_remotely,
                              &Scenario::rename_locally, &Scenario::end_session}) {
      process_.spawn_task(repeat_change(change));
    }
    while (violation_.empty() && change_count_ < kChangeCount) {
      const uint64_t count = change_count_;
      if (!world_.run_until([&] { return change_count_ > count; }, /*timeout=*/5min)) {
        return "deadlock";
      }
    }
    return violation_;
  }
  uint64_t get_cache_hit_count() const { return cache_hit_count_; }

 private:
  using AttributeReply = ModelDentryKernel::AttributeReply;

  static bool is_directory(InodeId inode_id) { return inode_id % 2 == 0; }
  bool has_rule(Rule rule) const { return rule != removed_rule_; }
  std::string select_name() { return random_.generate_bool(0.5) ? "a" : "b"; }
  InodeId get_inode_id(const std::string& name) const { return history_.at(name).back(); }

  // ---- The daemon's handlers ----

  ModelDentryKernel::Requests make_requests(bool may_hold_lock) {
    return {std::bind_front(&Scenario::answer_getattr, this, may_hold_lock),
            std::bind_front(&Scenario::answer_lookup, this)};
  }

  Task<AttributeReply> answer_getattr(bool may_hold_lock) {
    while (!has_lease_) co_await sleep_for(loop_, 1ms);
    if (has_rule(Rule::kFenceAfterSessionEnd)) {
      co_await entries_.wait_for_fence(kDirectoryNodeId, may_hold_lock);
    }
    co_return entries_.can_cache_attributes(kDirectoryNodeId) ? AttributeReply::kCacheable
                                                              : AttributeReply::kUncacheable;
  }

  LookupReply answer_lookup(const std::string& name) {
    ++lookup_request_count_;
    const InodeId inode_id = get_inode_id(name);
    if (inode_id == 0) return {};
    if (is_directory(inode_id)) entries_.observe_directory_name({kDirectoryId, name}, inode_id);
    const NodeId node_id = node_ids_.try_emplace(inode_id, inode_ids_.size() + 2).first->second;
    inode_ids_[node_id] = inode_id;
    if (inode_id == revoked_inode_id_ || !has_lease_) return {node_id};
    entries_.observe_lookup({kDirectoryId, name}, {kDirectoryNodeId, node_id, inode_id, inode_id,
                                                   is_directory(inode_id)});
    if (random_.generate_bool(0.8)) entries_.start_deferred_grants(inode_id);
    return {node_id, has_rule(Rule::kNoTimeoutForApplications) ? 0s : 60s};
  }

  // ---- The threads ----

  Task<> repeat_lookups(std::string name) {
    while (true) {
      co_await sleep_for(loop_, random_.generate_duration({0ms, 20ms}));
      if (random_.generate_bool(0.05)) kernel_.evict_unused_dentries();
      const std::vector<InodeId>& history = history_.at(name);
      const auto first_index = std::ssize(history) - 1;
      const uint64_t request_count = lookup_request_count_;
      const auto dentry = co_await kernel_.walk_path(&requests_, name);
      if (request_count == lookup_request_count_) ++cache_hit_count_;
      const InodeId inode_id = dentry ? inode_ids_.at(dentry->node_id) : 0;
      if (std::count(history.begin() + first_index, history.end(), inode_id) == 0) {
        violation_ = fmt::format("stale entry: name={} led to inode_id={}", name, inode_id);
      }
    }
  }

  Task<> repeat_change(Task<> (Scenario::*change)()) {
    const Duration max_delay = random_.generate_duration({10ms, 2s});
    while (true) {
      co_await sleep_for(loop_, random_.generate_duration({0ms, max_delay}));
      co_await (this->*change)();
      ++change_count_;
    }
  }

  Task<> change_remotely() {
    const Semaphore::Permit server_lock = co_await server_lock_.acquire();
    const std::string name = select_name();
    revoked_inode_id_ = get_inode_id(name);
    if (has_rule(Rule::kRevokeWaitsForExpiry)) {
      co_await entries_.invalidate_inode(revoked_inode_id_);
    } else {
      process_.spawn_task(entries_.invalidate_inode(revoked_inode_id_));
    }
    revoked_inode_id_ = 0;
    replace_inode(name);
  }

  void replace_inode(const std::string& name) {
    const InodeId inode_id = kFirstChildId + random_.generate_below(kChildCount);
    const bool is_linked = inode_id == get_inode_id("a") || inode_id == get_inode_id("b");
    // An inode without a name stands for a new one, which gets a new node.
    if (!is_linked && random_.generate_bool(0.5)) node_ids_.erase(inode_id);
    history_.at(name).push_back(is_linked && is_directory(inode_id) ? 0 : inode_id);
  }

  // Holds the directory's lock while it waits for the server, which may be waiting for a revoke.
  Task<> rename_locally() {
    const std::string source = select_name();
    const std::string destination = source == "a" ? "b" : "a";
    const Semaphore::Permit directory_lock = co_await kernel_.lock_exclusively();
    const auto dentry = co_await kernel_.look_up_under_lock(&requests_, source, false);
    if (!dentry) co_return;
    co_await kernel_.look_up_under_lock(&requests_, destination, /*is_forced=*/true);
    co_await kernel_.check_permission(&locked_requests_);
    co_await kernel_.preempt_thread();
    if (!co_await answer_rename(source, destination)) co_return;
    co_await kernel_.preempt_thread();
    // Long enough for the source to be cached again.
    if (random_.generate_bool(0.3)) co_await sleep_for(loop_, 3s);
    kernel_.move_dentry(dentry, destination);
  }

  Task<bool> answer_rename(std::string source, std::string destination) {
    std::vector<EntryCache::ChangeScope> changes;
    for (const std::string& name : {source, destination}) {
      if (!has_rule(Rule::kExpiryBeforeLocalChange)) break;
      changes.push_back(
          co_await entries_.begin_change({kDirectoryId, name}, [](NodeId) { return true; }));
    }
    if (has_rule(Rule::kRenameNeedsAdmission) &&
        !entries_.admit_rename(kDirectoryNodeId, kDirectoryNodeId)) {
      co_return false;
    }
    {
      const Semaphore::Permit server_lock = co_await server_lock_.acquire();
      if (get_inode_id(source) == 0) co_return false;
      history_.at(destination).push_back(get_inode_id(source));
      history_.at(source).push_back(0);
      // Another client creates the name again at once, which revokes nothing.
      if (random_.generate_bool(0.5)) replace_inode(source);
    }
    co_await kernel_.preempt_thread();
    co_return true;
  }

  // A name changes without a revoke.
  Task<> end_session() {
    const Semaphore::Permit server_lock = co_await server_lock_.acquire();
    has_lease_ = false;
    kernel_.invalidate_attributes(kDirectoryNodeId);
    co_await sleep_for(loop_, 1ms);
    replace_inode(select_name());
    entries_.invalidate_shard(0);
    has_lease_ = true;
  }

  sim::World world_;
  const Rule removed_rule_;
  sim::SimulatedProcess& process_ = world_.get_host("client").start_process();
  EventLoop& loop_ = process_.get_loop();
  sim::Random& random_ = world_.get_random();
  Metrics metrics_;
  ModelDentryKernel kernel_{
      loop_, random_, [this](NodeId node_id) { return is_directory(inode_ids_.at(node_id)); }};
  EntryCache entries_{loop_, kernel_, metrics_, /*max_entry_count=*/random_.generate_between(1, 4)};
  const ModelDentryKernel::Requests requests_ = make_requests(/*may_hold_lock=*/false);
  const ModelDentryKernel::Requests locked_requests_ = make_requests(/*may_hold_lock=*/true);
  // Each inode that a name has had, or 0 while it was absent.
  std::map<std::string, std::vector<InodeId>> history_{{"a", {0}}, {"b", {0}}};
  Semaphore server_lock_{loop_, 1};
  InodeId revoked_inode_id_ = 0;
  bool has_lease_ = true;
  std::map<InodeId, NodeId> node_ids_;
  std::map<NodeId, InodeId> inode_ids_;
  uint64_t lookup_request_count_ = 0;
  uint64_t cache_hit_count_ = 0;
  uint64_t change_count_ = 0;
  std::string violation_;
};

TEST(EntryCacheModelTest, ServesNoStaleEntryAndNeverDeadlocks) {
  uint64_t cache_hit_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    Scenario scenario(seed, Rule::kNone);
    ASSERT_EQ(scenario.run_threads(), "") << "seed=" << seed;
    cache_hit_count += scenario.get_cache_hit_count();
  }
  EXPECT_GT(cache_hit_count, kSeedCount * kChangeCount);
}

TEST(EntryCacheModelTest, ServesStaleEntryWithoutAnyOneRule) {
  using enum Rule;
  for (const Rule rule : {kNoTimeoutForApplications, kRevokeWaitsForExpiry,
                          kExpiryBeforeLocalChange, kRenameNeedsAdmission, kFenceAfterSessionEnd}) {
    uint64_t seed = 1;
    while (seed <= kMaxSearchedSeed && !Scenario(seed, rule).run_threads().starts_with("stale"))
      ++seed;
    EXPECT_LE(seed, kMaxSearchedSeed) << "rule=" << static_cast<int>(rule);
    RecordProperty(fmt::format("seed_for_rule_{}", static_cast<int>(rule)), std::to_string(seed));
  }
}

}  // namespace
}  // namespace capfs::fuse
