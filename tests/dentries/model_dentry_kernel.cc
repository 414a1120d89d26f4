#include "dentries/model_dentry_kernel.h"

namespace capfs::fuse {
namespace {

using AttributeReply = ModelDentryKernel::AttributeReply;
using DentryPointer = ModelDentryKernel::DentryPointer;

Task<AttributeReply> answer_own_getattr(const Walk* walk) {
  co_return walk->should_force_lookup() ? AttributeReply::kStale : AttributeReply::kUncacheable;
}

}  // namespace

Promise<DentryPin> ModelDentryKernel::start_walk(Walk walk) {
  const Promise<DentryPin> outcome(loop_);
  tasks_.spawn(run_walk(std::move(walk), outcome));
  return outcome;
}

Task<> ModelDentryKernel::run_walk(Walk walk, Promise<DentryPin> outcome) {
  const Requests requests{std::bind_front(answer_own_getattr, &walk),
                          [&walk](const std::string&) { return walk.answer_lookup(); }};
  co_await preempt_thread();
  DentryPointer dentry = co_await walk_path(&requests, walk.name);
  co_await preempt_thread();
  outcome.set_value(std::move(dentry));
}

bool ModelDentryKernel::has_name(const DentryPin& pin, const std::string& name) const {
  return find_dentry(name) == pin;
}

void ModelDentryKernel::invalidate_attributes(NodeId /*directory_id*/) {
  has_valid_attributes_ = false;
  ++attribute_version_;
}

Promise<> ModelDentryKernel::start_lock_barrier(NodeId /*directory_id*/) {
  const Promise<> completion(loop_);
  tasks_.spawn(run_barrier(completion));
  return completion;
}

Task<> ModelDentryKernel::run_barrier(Promise<> completion) {
  co_await preempt_thread();
  co_await lock_exclusively();
  completion.set_value();
}

Task<> ModelDentryKernel::preempt_thread() {
  Duration max_delay = 20us;
  while (max_delay < 1s && random_.generate_bool(0.15)) max_delay *= 15;
  return sleep_for(loop_, random_.generate_duration({0us, max_delay}));
}

Task<bool> ModelDentryKernel::check_permission(const Requests* requests) {
  if (has_valid_attributes_) co_return true;
  const uint64_t version = attribute_version_;
  co_await preempt_thread();
  const AttributeReply reply = co_await requests->get_attributes();
  co_await preempt_thread();
  if (reply == AttributeReply::kStale) co_return false;
  if (version == attribute_version_) {
    has_valid_attributes_ = reply == AttributeReply::kCacheable;
    ++attribute_version_;
  }
  co_return true;
}

Task<DentryPointer> ModelDentryKernel::walk_path(const Requests* requests, std::string name) {
  const bool is_forced = !co_await check_permission(requests);
  if (is_forced && !co_await check_permission(requests)) co_return nullptr;
  co_await preempt_thread();
  if (auto dentry = co_await revalidate_dentry(requests, name, is_forced)) co_return *dentry;
  const Semaphore::Permit shared_lock = co_await lock_.acquire();
  co_return co_await look_up_under_lock(requests, name, is_forced);
}

Task<std::optional<DentryPointer>> ModelDentryKernel::revalidate_dentry(const Requests* requests,
                                                                        std::string name,
                                                                        bool is_forced) {
  const DentryPointer dentry = find_dentry(name);
  if (!dentry) co_return std::nullopt;
  if (dentry->has_timeout && !is_forced) co_return dentry;
  co_await preempt_thread();
  const std::optional<LookupReply> reply = send_lookup(*requests, name);
  co_await preempt_thread();
  if (!reply) co_return DentryPointer();
  if (reply->node_id != dentry->node_id) {
    unhash_dentry(dentry);
    co_return std::nullopt;
  }
  dentry->has_timeout = reply->entry_timeout > 0s;
  co_return dentry;
}

Task<DentryPointer> ModelDentryKernel::look_up_under_lock(const Requests* requests,
                                                          std::string name, bool is_forced) {
  Semaphore::Permit lookup_lock =
      co_await lookup_locks_.try_emplace(name, loop_, 1).first->second.acquire();
  if (auto dentry = co_await revalidate_dentry(requests, name, is_forced)) co_return *dentry;
  co_await preempt_thread();
  const std::optional<LookupReply> reply = send_lookup(*requests, name);
  co_await preempt_thread();
  if (!reply || reply->node_id == 0) co_return nullptr;
  DentryPointer dentry = directory_dentries_[reply->node_id].lock();
  if (!dentry) dentry = std::make_shared<Dentry>(name, reply->node_id);
  if (is_directory_(reply->node_id)) directory_dentries_[reply->node_id] = dentry;
  move_dentry(dentry, name);
  lookup_lock.reset();
  // This has woken the other lookups of the name.
  if (random_.generate_bool(0.3)) co_await sleep_for(loop_, 100ms);
  co_await preempt_thread();
  dentry->has_timeout = reply->entry_timeout > 0s;
  created_node_ids_.insert(reply->node_id);
  co_return dentry;
}

std::optional<LookupReply> ModelDentryKernel::send_lookup(const Requests& requests,
                                                          const std::string& name) {
  const std::optional<LookupReply> reply = requests.look_up(name);
  if (reply) ++reply_counts_[reply->node_id];
  return reply;
}

DentryPointer ModelDentryKernel::find_dentry(const std::string& name) const {
  const auto position = hashed_dentries_.find(name);
  return position == hashed_dentries_.end() ? nullptr : position->second;
}

void ModelDentryKernel::move_dentry(const DentryPointer& dentry, const std::string& name) {
  unhash_dentry(dentry);
  dentry->name = name;
  hashed_dentries_[name] = dentry;
}

void ModelDentryKernel::unhash_dentry(const DentryPointer& dentry) {
  if (find_dentry(dentry->name) == dentry) hashed_dentries_.erase(dentry->name);
}

void ModelDentryKernel::evict_unused_dentries() {
  std::erase_if(hashed_dentries_, [](const auto& item) { return item.second.use_count() == 1; });
}

}  // namespace capfs::fuse
