#include "client/write/create_batcher.h"

#include "protocol/entry_name.h"
#include "protocol/file_time.h"
#include "protocol/new_inode.h"

namespace capfs {
namespace {

constexpr size_t kMaxBatchCount = 256;
constexpr size_t kMaxUnansweredCreates = 1024;

}  // namespace

CreateBatcher::CreateBatcher(EventLoop& loop, InodeTable& inodes, Metrics& metrics,
                             const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      options_(options),
      batched_create_count_(metrics.add_counter("capfs_client_batched_creates_total",
                                                "Creates that returned before they were logged")),
      batch_ended_(loop) {}

void CreateBatcher::handle_new_directory(CachedInode& directory) {
  directory.directory.is_private =
      options_.batches_creates && directory.directory.is_listing_complete;
  directory.directory.batch_deadline = loop_.get_time() + options_.create_batch_timeout;
}

void CreateBatcher::handle_failed_change(CachedInode& directory) {
  directory.directory.is_private = false;
  const auto position = batches_.find(directory.id);
  if (position != batches_.end()) end_batch(*position->second);
}

InodePointer CreateBatcher::try_create(const InodePointer& parent,
                                       proto::CreateOperation& operation) {
  if ((operation.mode() & ~uint32_t{ACCESSPERMS}) != S_IFREG) return nullptr;
  const TimePoint now = loop_.get_time();
  const TimePoint deadline = now + options_.create_batch_timeout;
  if (std::exchange(burst_deadline_, deadline) <= now) burst_create_count_ = 0;
  ++burst_create_count_;
  DirectoryState& directory = parent->directory;
  const bool is_active = std::exchange(directory.batch_deadline, deadline) > now;

  const auto position = batches_.find(parent->id);
  if (position != batches_.end() && can_add_create(*position->second, operation)) {
    return add_create(*position->second, std::move(operation));
  }
  // In a running batch, this renews the reserved IDs.
  operation.set_starts_batch(is_active && directory.is_private &&
                             burst_create_count_ >= options_.min_burst_create_count &&
                             batches_.size() < kMaxBatchCount);
  return nullptr;
}

bool CreateBatcher::can_add_create(const Batch& batch, const proto::CreateOperation& operation) {
  const CachedInode& parent = *batch.directory;
  const DirectoryState& directory = parent.directory;
  const proto::InodeIdRange& ids = reserved_inode_ids_[get_shard_id(parent.id)];
  // The reply to an earlier lookup or change of the name would replace the new entry.
  return suspension_.use_count() == 1 && ids.begin() < ids.end() &&
         parent.can_use(kCreate | kList) && parent.attributes.link_count() > 0 &&
         directory.is_listing_complete && !directory.listing.contains(operation.name()) &&
         !directory.changing_names.contains(operation.name()) &&
         directory.running_lookup_names.empty() &&
         directory.batched_create_count - directory.answered_create_count < kMaxUnansweredCreates &&
         operation.uid() == batch.uid && operation.gid() == batch.gid &&
         operation.symlink_target().empty() && validate_name(operation.name());
}

InodePointer CreateBatcher::add_create(const Batch& batch, proto::CreateOperation operation) {
  const InodePointer& parent = batch.directory;
  proto::InodeIdRange& ids = reserved_inode_ids_[get_shard_id(parent->id)];
  const InodeId inode_id = ids.begin();
  ids.set_begin(inode_id + 1);
  const proto::FileTime time = make_file_time(loop_.get_wall_time_ns());

  // What the reply will report.
  proto::InodeReport report;
  report.set_bits(kExclusiveBits | kName);
  report.mutable_first_page();
  *report.mutable_attributes() = make_new_inode(inode_id, operation, parent->attributes, time);
  inodes_.apply_report(report, loop_.get_time());
  InodePointer child = inodes_.find_inode(inode_id);
  child->writes.assume_whole_file_intent();
  inodes_.record_entry(*parent, operation.name(), inode_id);
  ++parent->directory.batched_create_count;
  parent->writes.modification_time = time;

  // It must not be refused, and another client's change of the mode revokes kCreate first.
  operation.clear_caller();
  operation.set_batched_inode_id(inode_id);
  *operation.mutable_batched_time() = time;
  proto::SessionRequest request;
  *request.mutable_create() = std::move(operation);
  // The handler keeps both inodes from being released.
  std::ignore = parent->session.submit(
      std::move(request), [parent, child](const proto::OperationReply& reply) {
        // Ending the session with kCreate makes the loss visible.
        if (reply.error_code() != 0) {
          return parent->session.abandon_session("a batched create was refused: " +
                                                 reply.error_message());
        }
        DirectoryState& directory = parent->directory;
        if (++directory.answered_create_count == directory.batched_create_count) {
          parent->writes.modification_time.reset();
        }
      });
  batched_create_count_.Increment();
  return child;
}

void CreateBatcher::start_batch(const InodePointer& parent, const proto::CreateOperation& operation,
                                const proto::OperationReply& reply) {
  if (!reply.has_reserved_inode_ids()) return;
  // Creates that were batched after `operation` may have used the first IDs of a known range.
  proto::InodeIdRange& ids = reserved_inode_ids_[get_shard_id(parent->id)];
  if (ids.end() != reply.reserved_inode_ids().end()) ids = reply.reserved_inode_ids();

  std::shared_ptr<Batch>& batch = batches_[parent->id];
  if (batch) return;
  parent->held_bits |= kCreate;
  batch = std::make_shared<Batch>(parent, operation.uid(), operation.gid());
  if (suspension_.use_count() > 1 || !parent->directory.is_private ||
      burst_create_count_ < options_.min_burst_create_count) {
    end_batch(*batch);
  }
  if (tasks_.get_task_count() == 0) tasks_.spawn(end_idle_batches());
}

void CreateBatcher::end_batch(Batch& batch) {
  if (std::exchange(batch.is_ending, true)) return;
  inodes_.drop_bits(*batch.directory, kCreate);
  proto::SessionRequest request;
  request.mutable_end_create_batch()->set_directory_id(batch.directory->id);
  std::ignore = batch.directory->session.submit(
      std::move(request), [this, directory = batch.directory](const proto::OperationReply&) {
        batches_.erase(directory->id);
        batch_ended_.notify_all();
      });
}

Task<> CreateBatcher::end_batches(std::optional<ShardId> shard_id) {
  burst_create_count_ = 0;
  std::vector<std::weak_ptr<Batch>> ending_batches;
  for (const auto& [directory_id, batch] : batches_) {
    if (shard_id && get_shard_id(directory_id) != *shard_id) continue;
    end_batch(*batch);
    ending_batches.push_back(batch);
  }
  return wait_for_batches(std::move(ending_batches));
}

Task<> CreateBatcher::wait_for_batches(std::vector<std::weak_ptr<Batch>> batches) {
  for (const std::weak_ptr<Batch>& batch : batches) {
    while (!batch.expired()) co_await batch_ended_.wait();
  }
}

Task<> CreateBatcher::end_idle_batches() {
  while (!batches_.empty()) {
    co_await sleep_for(loop_, options_.create_batch_timeout / 2);
    for (const auto& [directory_id, batch] : batches_) {
      if (batch->directory->directory.batch_deadline <= loop_.get_time()) end_batch(*batch);
    }
  }
}

std::shared_ptr<void> CreateBatcher::suspend_batches() { return suspension_; }

void CreateBatcher::handle_session_end(ShardId shard_id) {
  reserved_inode_ids_.erase(shard_id);
  std::erase_if(batches_, [this, shard_id](const auto& entry) {
    if (get_shard_id(entry.first) != shard_id) return false;
    inodes_.record_loss(*entry.second->directory);
    DirectoryState& directory = entry.second->directory->directory;
    directory.answered_create_count = directory.batched_create_count;
    return true;
  });
  batch_ended_.notify_all();
}

Task<> wait_for_batched_creates(InodePointer directory) {
  const uint64_t create_count = directory->directory.batched_create_count;
  while (directory->directory.answered_create_count < create_count) {
    co_await directory->changed.wait();
  }
}

}  // namespace capfs
