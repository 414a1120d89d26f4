#include "fuse/entries/system_dentry_kernel.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "fuse/caller/lock_barrier_probe.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxLockFreeThreadCount = 32;
constexpr size_t kMaxLockingThreadCount = 16;
constexpr int kMaxProbeCount = 3;
constexpr rlim_t kMaxPinCount = 32768;

int get_descriptor(const DentryPin& pin) { return static_cast<FileDescriptor*>(pin.get())->get(); }

}  // namespace

SystemDentryKernel::SystemDentryKernel(EventLoop& loop, int device, const MountClone& clone,
                                       NodeTable& nodes, const NodeOpener& opener)
    : loop_(loop),
      device_(device),
      clone_(clone),
      nodes_(nodes),
      opener_(opener),
      lock_free_pool_(std::make_unique<ThreadPool>("fuse-expire", kMaxLockFreeThreadCount)),
      locking_pool_(std::make_unique<ThreadPool>("fuse-walk", kMaxLockingThreadCount)) {
  tasks_.spawn(check_lock_barrier());
}

Task<> SystemDentryKernel::check_lock_barrier() {
  do {
    co_await sleep_for(loop_, 1ms);
  } while (clone_.is_opening());
  for (int attempt_count = 0; attempt_count < kMaxProbeCount; ++attempt_count) {
    if (!clone_.is_open()) co_return;
    Walk walk{.parent_id = FUSE_ROOT_ID,
              .name = fmt::format(".capfs-probe-{:016x}", loop_.generate_random())};
    walk.answer_lookup = [this] {
      has_lock_barrier_ = probe_lock_barrier(*locking_pool_, device_, FUSE_ROOT_ID);
      return LookupReply();
    };
    co_await start_walk(std::move(walk)).wait();
    if (has_lock_barrier_) co_return;
  }
  spdlog::warn(
      "the kernel caches no directory entries, because its entry invalidation does not wait for "
      "the directory's lock, as in Linux 6.19 to 7.1");
}

size_t SystemDentryKernel::get_pin_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min(limit.rlim_cur / 2, kMaxPinCount);
}

Promise<DentryPin> SystemDentryKernel::start_walk(Walk walk) {
  Promise<DentryPin> outcome(loop_);
  FileDescriptor parent;
  if (const DentryPin pin = std::move(walk.parent_pin)) {
    parent = FileDescriptor(fcntl(get_descriptor(pin), F_DUPFD_CLOEXEC, 0));
  }
  ThreadPool& pool = walk.may_need_lock ? *locking_pool_ : *lock_free_pool_;
  pool.submit([this, outcome, parent = std::move(parent),
               walk = std::make_shared<const Walk>(std::move(walk))]() mutable {
    FileDescriptor descriptor = run_walk(walk, std::move(parent));
    // The walk's functions may own state of the loop, so the loop destroys them.
    loop_.dispatch([this, outcome = std::move(outcome), walk = std::move(walk),
                    descriptor = std::move(descriptor)]() mutable {
      outcome.set_value(descriptor.is_open() ? make_pin(std::move(descriptor)) : nullptr);
    });
  });
  return outcome;
}

FileDescriptor SystemDentryKernel::run_walk(const std::shared_ptr<const Walk>& walk,
                                            FileDescriptor parent) {
  if (!parent.is_open()) parent = clone_.open_node(walk->parent_id, O_PATH | O_DIRECTORY);
  if (!parent.is_open()) return {};
  const auto thread_id = static_cast<uint32_t>(gettid());
  if (walk->answer_lookup) {
    const MutexLock lock(mutex_);
    running_walks_[thread_id] = walk;
  }
  FileDescriptor child(openat(parent.get(), walk->name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  const MutexLock lock(mutex_);
  running_walks_.erase(thread_id);
  return child;
}

std::shared_ptr<const Walk> SystemDentryKernel::find_walk(uint32_t thread_id) const {
  const MutexLock lock(mutex_);
  const auto position = running_walks_.find(thread_id);
  return position == running_walks_.end() ? nullptr : position->second;
}

bool SystemDentryKernel::answer_own_request(Request& request, const Node& node,
                                            SizeSynchronizer& sizes) {
  if (clone_.answer_own_request(request)) return true;
  const std::shared_ptr<const Walk> walk = find_walk(request.get_header().pid);
  if (!walk) return false;
  if (request.get_header().opcode == FUSE_LOOKUP) {
    answer_lookup(request, walk->answer_lookup(), sizes);
  } else if (request.get_header().opcode != FUSE_GETATTR) {
    return false;
  } else if (walk->should_force_lookup()) {
    request.reply_status(ESTALE);
  } else {
    const struct stat status = opener_.make_discarded_status(node);
    request.reply(fuse_reply_attr, &status, 0.0);
  }
  return true;
}

void SystemDentryKernel::answer_lookup(Request& request, const std::optional<LookupReply>& reply,
                                       SizeSynchronizer& sizes) {
  if (reply && reply->node_id == 0) return request.reply_status(ENOENT);
  const NodePointer node = reply ? nodes_.find_node(reply->node_id) : nullptr;
  // Any other error would unhash the dentry and detach the mounts below it.
  if (!reply || !node) return request.reply_status(EINTR);
  // The kernel may just have evicted the inode, and then creates it from this reply.
  if (node->is_regular_file()) sizes.prepare_entry_reply(*node);
  const fuse_entry_param entry{.ino = node->id,
                               .attr = opener_.make_discarded_status(*node),
                               .entry_timeout = convert_to_seconds(reply->entry_timeout)};
  nodes_.record_node(*node, /*pending_lookup_count=*/1);
  if (request.reply(fuse_reply_entry, &entry)) ++node->lookup_count;
}

DentryPin SystemDentryKernel::make_pin(FileDescriptor descriptor) {
  const auto position =
      pinned_descriptors_.insert(pinned_descriptors_.end(), std::move(descriptor));
  return {&*position, [this, position](FileDescriptor*) {
            // The last reference evicts the inode with all its pages, which can take a second.
            if (lock_free_pool_) lock_free_pool_->submit([closed = std::move(*position)] {});
            pinned_descriptors_.erase(position);
          }};
}

bool SystemDentryKernel::is_created_by_only_lookup(NodeId node_id) const {
  const NodePointer node = nodes_.find_node(node_id);
  return node && node->lookup_count == 1 && !node->has_received_forget &&
         node->has_received_getattr;
}

// The kernel appends " (deleted)" to the path of an unhashed dentry.
bool SystemDentryKernel::has_name(const DentryPin& pin, const std::string& name) const {
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", get_descriptor(pin)), error);
  return error || path.filename() == name;
}

void SystemDentryKernel::invalidate_attributes(NodeId directory_id) {
  invalidate_node_attributes(device_, directory_id);
}

Promise<> SystemDentryKernel::start_lock_barrier(NodeId directory_id) {
  const Promise<> completion(loop_);
  locking_pool_->submit([this, directory_id, completion] {
    acquire_directory_lock(device_, directory_id);
    loop_.dispatch([completion] { completion.set_value(); });
  });
  return completion;
}

void SystemDentryKernel::stop_threads() {
  locking_pool_.reset();
  lock_free_pool_.reset();
  for (FileDescriptor& descriptor : pinned_descriptors_) descriptor = {};
}

}  // namespace capfs::fuse
