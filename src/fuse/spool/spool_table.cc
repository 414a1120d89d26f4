#include "fuse/spool/spool_table.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/cancellation.h"
#include "protocol/write_once.h"

namespace capfs::fuse {
namespace {

constexpr Duration kScanInterval = 20ms;
// The kernel releases a descriptor just before its backing file, and reports no munmap().
constexpr Duration kMinProbeInterval = 500us;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kFenceInterval = 1s;

enum class SpoolPhase : uint8_t {
  kStarting,
  kWritable,
  // The content is final, and the client lacks some of it.
  kFinishing,
  // Only readers are left.
  kSaved,
  kLost,
  kRemoved,
};
using enum SpoolPhase;

bool has_write_access(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

// True if only one open uses the kernel's inode, and nothing but a write can change its size.
bool is_used_only_by_opener(const Node& node) {
  const SizeState& state = node.size_state;
  return node.spool.admission_count == 1 && node.spool.internal_handle_count == 0 &&
         !node.has_pages() && node.running_change_count == 0 && !state.answered_call &&
         state.relation == SizeRelation::kEqual && state.lock_request_count == 0 &&
         !state.is_gate_closed && (!state.size_lock || state.size_lock->get_used_count() == 0);
}

}  // namespace

struct SpoolTable::Spool {
  Spool(EventLoop& loop, NodePointer spooled_node) : node(std::move(spooled_node)), changed(loop) {}

  void set_state(SpoolPhase new_state) {
    state = new_state;
    changed.notify_all();
  }

  const NodePointer node;
  SpoolPhase state = kStarting;
  std::shared_ptr<const SpoolFile> file;
  // Keeps the file in the state OPEN until the client has all of it.
  FileHandle handle = 0;
  std::shared_ptr<SpoolCopier> copier;
  // Of the admissions.
  uint32_t user_count = 0;
  uint32_t writer_count = 0;
  bool is_waiting_for_space = false;
  Condition changed;
};

SpoolTable::Admission::Admission(NodePointer node, bool is_writer)
    : node_(std::move(node)), is_writer_(is_writer) {
  ++node_->spool.admission_count;
}

SpoolTable::Admission::~Admission() {
  --node_->spool.admission_count;
  if (!spool_) return;
  --spool_->user_count;
  if (is_writer_) --spool_->writer_count;
  spool_->changed.notify_all();
}

void SpoolTable::Admission::join_spool(std::shared_ptr<Spool> spool) {
  spool_ = std::move(spool);
  ++spool_->user_count;
  if (is_writer_) ++spool_->writer_count;
}

SpoolTable::SpoolTable(EventLoop& loop, Client& client, Connection& connection, NodeKernel& kernel,
                       Metrics& metrics, Options options)
    : loop_(loop),
      client_(client),
      connection_(connection),
      kernel_(kernel),
      options_(std::move(options)),
      file_counter_(metrics.add_counter("capfs_fuse_spooled_files_total",
                                        "Files that were opened with a new spool file")),
      copied_bytes_(metrics.add_counter("capfs_fuse_spool_copied_bytes_total",
                                        "Bytes copied from spool files, including repetitions")),
      spool_gauge_(metrics.add_gauge("capfs_fuse_spool_files", "Spool files that exist")) {}

// The kernel would execute a synchronous write, and an msync(), on the spool file alone. Only an
// O_RDWR descriptor can have a shared writable mapping.
bool SpoolTable::can_use_spool(const Request& request, int flags) const {
  if ((flags & (O_DSYNC | O_DIRECT)) != 0) return false;
  if ((flags & O_ACCMODE) == O_RDWR && !options_.allows_ineffective_msync) return false;
  const std::string name = request.read_caller_name();
  return std::ranges::any_of(options_.program_patterns, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  });
}

Task<Result<SpoolTable::AdmissionPointer>> SpoolTable::admit_open(const Request* request,
                                                                  NodePointer node, int flags) {
  return admit_caller(std::move(node), has_write_access(flags),
                      [this, request, flags] { return can_use_spool(*request, flags); });
}

Task<Result<SpoolTable::AdmissionPointer>> SpoolTable::admit_truncation(NodePointer node) {
  return admit_caller(std::move(node), /*is_writer=*/true, [] { return true; });
}

Task<Result<SpoolTable::AdmissionPointer>> SpoolTable::admit_caller(
    NodePointer node, bool is_writer, std::function<bool()> can_write_spool) {
  if (options_.program_patterns.empty()) co_return nullptr;
  if (spools_.contains(node->inode_id)) {
    co_await connection_.wait_for_queued_requests(&loop_, node->id);
  }
  while (spools_.contains(node->inode_id)) {
    const SpoolPointer spool = spools_.at(node->inode_id);
    update_state(spool);
    if (spool->state == kRemoved) break;
    const bool is_in_use = spool->state != kStarting && spool->node == node &&
                           (spool->user_count > 0 ||
                            (spool->state != kLost && node->spool.internal_handle_count == 0 &&
                             spool->file->has_reader_or_writer()));
    if (!is_in_use && !spool->is_waiting_for_space) {
      CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
      co_await spool->changed.wait_for(kRetryInterval);
      continue;
    }
    if (spool->state == kLost) {
      co_return make_error(ErrorCode::kLostWrite, "inode_id={} has lost its spooled writes",
                           node->inode_id);
    }
    if (!is_in_use || (is_writer && (spool->state != kWritable || !can_write_spool()))) {
      co_return make_error(is_in_use ? ErrorCode::kBusy : ErrorCode::kNoSpace,
                           "the caller cannot use the spool file of inode_id={}", node->inode_id);
    }
    auto admission = std::make_shared<Admission>(std::move(node), is_writer);
    admission->join_spool(spool);
    co_return admission;
  }
  co_return std::make_shared<Admission>(std::move(node), is_writer);
}

Task<> SpoolTable::start_spool(const Request* request, Admission* admission, proto::Attributes file,
                               int flags) {
  if (admission == nullptr || admission->spool_ || !admission->is_writer_ || !is_write_once(file) ||
      file.allocated_bytes() > 0 || !file.incomplete_ranges().empty()) {
    co_return;
  }
  const NodePointer& node = admission->node_;
  if (!is_used_only_by_opener(*node) || node->size_state.size != file.size() ||
      spools_.contains(node->inode_id) || !can_use_spool(*request, flags)) {
    co_return;
  }
  const auto spool = std::make_shared<Spool>(loop_, node);
  spools_.emplace(node->inode_id, spool);
  spool_gauge_.Increment();
  const Result<void> result = co_await prepare_spool(spool, std::move(file));
  if (!result) {
    if (!std::exchange(has_logged_fallback_, true)) {
      spdlog::warn("inode_id={} is written without a spool file: {}", node->inode_id,
                   result.error().message);
    }
    if (spool->handle != 0) client_.close(spool->handle);
    co_return remove_spool(*spool);
  }
  file_counter_.Increment();
  spool->copier = std::make_shared<SpoolCopier>(loop_, client_, node->inode_id, spool->handle,
                                                spool->file, copied_bytes_);
  admission->join_spool(spool);
  spool->set_state(kWritable);
  tasks_.spawn(run_spool(spool));
}

Task<Result<void>> SpoolTable::prepare_spool(SpoolPointer spool, proto::Attributes file) {
  Node& node = *spool->node;
  const timespec time = convert_to_stat(file).st_mtim;
  CAPFS_CO_ASSIGN_OR_RETURN(
      spool->file,
      co_await run_offloaded(loop_, WorkKind::kDisk,
                             [directory = options_.directory, size = file.size(), time] {
                               return SpoolFile::create(directory, size, time);
                             }));
  if (!is_used_only_by_opener(node)) {
    co_return make_error(ErrorCode::kBusy, "another call uses node_id={}", node.id);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(
      node.spool.backing_id,
      register_backing_file(connection_.get_device(), spool->file->get_descriptor()));
  node.spool.file = spool->file;
  CAPFS_CO_ASSIGN_OR_RETURN(const OpenResult opened,
                            co_await client_.open(node.inode_id, /*is_writable=*/true));
  spool->handle = opened.handle;
  kernel_.invalidate_attributes(node.id);
  co_return co_await client_.begin_untracked_writes(spool->handle, spool->file);
}

void SpoolTable::update_state(const SpoolPointer& spool) {
  if (spool->state == kWritable && spool->writer_count == 0 && !spool->file->has_writer()) {
    spool->set_state(kFinishing);
  }
  // A mapping for reading would miss the writes of the ordinary path.
  if (spool->user_count == 0 && spool->node->spool.internal_handle_count == 0 &&
      (spool->state == kLost || (spool->state == kSaved && !spool->file->has_reader_or_writer()))) {
    remove_spool(*spool);
  }
}

void SpoolTable::remove_spool(Spool& spool) {
  Node& node = *spool.node;
  if (node.spool.file) {
    unregister_backing_file(connection_.get_device(), std::exchange(node.spool.backing_id, 0));
    node.size_state.size = node.spool.file->get_status().size;
    node.size_state.relation = SizeRelation::kUnknown;
    node.spool.file.reset();
    node.spool.is_lost = false;
  }
  spool.copier.reset();
  // The last close frees the pages of the file.
  loop_.offload(WorkKind::kDisk, [file = std::move(spool.file)]() mutable { file.reset(); }, [] {});
  spool.set_state(kRemoved);
  spool_gauge_.Decrement();
  spools_.erase(InodeId{node.inode_id});
}

Task<> SpoolTable::run_spool(SpoolPointer spool) {
  co_await copy_while_writable(spool);
  co_await finish_copy(spool);
  TaskScope fence;
  if (spool->node->spool.is_lost) fence.spawn(fence_writers(spool));
  for (Duration interval = kMinProbeInterval;; interval = std::min(2 * interval, kRetryInterval)) {
    update_state(spool);
    if (spool->state == kRemoved) break;
    if (co_await spool->changed.wait_for(interval)) interval = kMinProbeInterval;
  }
}

Task<> SpoolTable::copy_while_writable(SpoolPointer spool) {
  uint64_t scanned_bytes = 0;
  bool needs_scan = false;
  for (Duration interval = kScanInterval;; interval = std::min(2 * interval, kScanInterval)) {
    if (co_await spool->changed.wait_for(interval)) interval = kMinProbeInterval;
    update_state(spool);
    if (spool->state != kWritable || spool->copier->has_failed() ||
        !client_.check_handle(spool->handle)) {
      co_return;
    }
    // The shard asks only a holder of kBuffer for the size that other mounts report.
    if (!client_.get_cached_size(spool->node->inode_id, kExclusiveBits)) {
      std::ignore = co_await client_.hold_capability(spool->node->inode_id, kExclusiveBits);
    }
    const uint64_t allocated_bytes = spool->file->get_status().allocated_bytes;
    if (std::exchange(scanned_bytes, allocated_bytes) == allocated_bytes && !needs_scan) continue;
    // copy_all_changes() reports the errors that last.
    needs_scan = (co_await spool->copier->copy_settled_segments()).value_or(true);
    if (spool->state != kWritable || spool->writer_count == 0) interval = kMinProbeInterval;
  }
}

Task<> SpoolTable::finish_copy(SpoolPointer spool) {
  const InodeId inode_id = spool->node->inode_id;
  bool is_lost = spool->state != kFinishing;
  while (!is_lost) {
    const Result<void> result = co_await spool->copier->copy_all_changes();
    if (result) break;
    // Writes that nobody can read must not wait for space.
    const Result<AttributesResult> file = co_await client_.get_attributes(inode_id);
    is_lost =
        !has_error(result, ErrorCode::kNoSpace) || !file || file->attributes.link_count() == 0;
    spool->is_waiting_for_space = !is_lost;
    spool->changed.notify_all();
    if (!is_lost) co_await sleep_for(loop_, kRetryInterval);
  }
  spool->is_waiting_for_space = false;
  spool->set_state(kFinishing);
  const bool is_saved = (co_await client_.end_untracked_writes(spool->handle, is_lost)).has_value();
  if (!is_saved) spdlog::error("inode_id={} has lost its spooled writes", inode_id);
  client_.close(spool->handle);
  spool->node->spool.is_lost = !is_saved;
  spool->set_state(is_saved ? kSaved : kLost);
}

// After each installation of attributes, a passthrough write first removes the file's capabilities,
// which ExtendedAttributeHandlers fails. Under the inode lock, no write can discard the attributes.
Task<> SpoolTable::fence_writers(SpoolPointer spool) {
  const NodePointer& node = spool->node;
  while (spool->state == kLost && spool->writer_count > 0) {
    const Promise<InodeLock> future_lock(loop_);
    kernel_.lock_inode(node->id,
                       [future_lock](InodeLock lock) { future_lock.set_value(std::move(lock)); });
    if (const InodeLock lock = co_await future_lock.wait(); lock && spool->state == kLost) {
      const Promise<> completion(loop_);
      co_await kernel_.install_attributes(node->id,
                                          {spool->file->get_status().size, node->permissions},
                                          [completion] { completion.set_value(); });
      co_await completion.wait();
    }
    co_await sleep_for(loop_, kFenceInterval);
  }
}

Task<Result<void>> SpoolTable::save_file(InodeId inode_id) {
  if (!spools_.contains(inode_id)) co_return {};
  const SpoolPointer spool = spools_.at(inode_id);
  co_await connection_.wait_for_queued_requests(&loop_, spool->node->id);
  update_state(spool);
  if (spool->state == kWritable) {
    const std::shared_ptr<SpoolCopier> copier = spool->copier;
    const Result<void> result = co_await copier->copy_all_changes();
    if (result || (!copier->has_failed() && !has_error(result, ErrorCode::kLostWrite))) {
      co_return result;
    }
    while (spool->state == kWritable) co_await spool->changed.wait();
  }
  while (spool->state == kFinishing) {
    if (spool->is_waiting_for_space) {
      co_return make_error(ErrorCode::kNoSpace, "the data servers have no space for inode_id={}",
                           inode_id);
    }
    co_await spool->changed.wait();
  }
  co_return {};
}

Task<Result<void>> SpoolTable::save_all_files() {
  const auto keys = std::views::keys(spools_);
  Result<void> combined_result;
  for (const InodeId inode_id : std::vector(keys.begin(), keys.end())) {
    if (Result<void> result = co_await save_file(inode_id); !result) combined_result = result;
  }
  co_return combined_result;
}

Task<Result<void>> SpoolTable::shut_down() {
  Result<void> result = co_await save_all_files();
  while (has_error(result, ErrorCode::kNoSpace)) {
    co_await sleep_for(loop_, kRetryInterval);
    result = co_await save_all_files();
  }
  for (const auto& [inode_id, spool] : spools_) {
    if (spool->state == kSaved) continue;
    result =
        make_error(ErrorCode::kLostWrite,
                   "inode_id={} is incomplete, because its spool file is still open", inode_id);
  }
  co_return result;
}

}  // namespace capfs::fuse
