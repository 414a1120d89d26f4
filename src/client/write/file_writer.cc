#include "client/write/file_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/cancellation.h"
#include "client/write/commit.h"
#include "client/write/write_once.h"
#include "protocol/extended_attributes.h"
#include "protocol/file_time.h"
#include "protocol/limits.h"
#include "protocol/quota.h"
#include "protocol/set_id_bits.h"

namespace capfs {
namespace {

// The bookkeeping of one buffered write, so that tiny writes are bounded too.
constexpr uint64_t kBytesPerWrite = 320;
// A write that reaches the end of a segment starts the upload if this much of it is unsealed.
constexpr uint64_t kMinEarlyUploadBytes = kSegmentSize / 4;
constexpr Duration kMemoryPollInterval = 20ms;
// Other appenders can fill the segment again between a compaction and the next attempt.
constexpr int kMaxMixedWriteAttempts = 4;
constexpr int kMaxPreparationAttempts = 8;
constexpr Duration kPreparationTimeout = 60s;
constexpr Duration kPreparationRetryDelay = 1s;

// False if the shard would grant the bits instead, or their release would remove mapped pages.
bool can_write_mixed(const CachedInode& inode) {
  return inode.is_mixed && inode.writes.mapped_ranges.empty() &&
         inode.attributes.incomplete_ranges().empty() &&
         find_extended_attribute(inode.attributes, kFileCapabilitiesName) == nullptr;
}

// The kernel does not do this before a direct write.
Task<Result<void>> remove_file_capabilities(InodePointer inode) {
  proto::SessionRequest request;
  request.mutable_set_attributes()->set_inode_id(inode->id);
  request.mutable_set_attributes()->mutable_extended_attribute()->set_name(
      std::string(kFileCapabilitiesName));
  const auto reply = co_await inode->session.execute_request(std::move(request));
  if (!has_error(reply, ErrorCode::kSessionFenced)) CAPFS_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

Task<Result<void>> remove_set_id_bits(InodePointer inode) {
  proto::SessionRequest request;
  request.mutable_set_attributes()->set_inode_id(inode->id);
  request.mutable_set_attributes()->set_clears_set_id_bits(true);
  const auto reply = co_await inode->session.execute_request(std::move(request));
  if (!has_error(reply, ErrorCode::kSessionFenced)) CAPFS_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

// Asks a holder that waits for space to truncate the file. Returns false if the shard has granted
// the exclusive bits instead.
Task<Result<bool>> request_truncation(InodePointer inode, uint64_t size) {
  proto::SessionRequest request;
  request.mutable_acquire()->set_inode_id(inode->id);
  request.mutable_acquire()->set_is_exclusive(true);
  request.mutable_acquire()->set_truncate_size(size);
  CAPFS_CO_ASSIGN_OR_RETURN(const proto::OperationReply reply,
                            co_await inode->session.execute_request(std::move(request)));
  co_return reply.has_truncated_size();
}

}  // namespace

Result<void> FileWriter::check_accepting_writes() const {
  if (is_accepting_writes_) return {};
  return make_error(ErrorCode::kIoError, "the client is shutting down");
}

Result<void> FileWriter::admit_change(CachedInode& inode) const {
  inode.write_once.has_refused_change |= !is_accepting_writes_;
  return check_accepting_writes();
}

bool FileWriter::is_memory_exhausted() const {
  return uploader_.is_out_of_space() && !memory_.has_room(0);
}

Task<Result<WriteResult>> FileWriter::write(std::shared_ptr<OpenFile> file, WriteRequest request) {
  if (request.is_page_writeback) co_return co_await write_back_page(file, std::move(request));
  const InodePointer& inode = file->inode;
  const uint64_t size = request.data.size();
  const bool is_small =
      size > 0 && size <= std::min(options_.mixed_write_bytes, kMaxMixedWriteBytes);
  const bool needs_bits = !is_small || request.needs_exclusive_access ||
                          request.required_file_size || file->is_version_pinned;
  int mixed_attempt_count = 0;
  Preparation preparation;
  OperationProtection protection;
  while (true) {
    CAPFS_CO_RETURN_IF_ERROR(admit_change(*inode));
    CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_writes());
    CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
    if (has_bits(inode->held_bits, kBuffer) && uploader_.is_out_of_space()) {
      co_return make_error(ErrorCode::kNoSpace, "the data servers have no space");
    }
    if (!needs_bits && can_write_mixed(*inode) && mixed_attempt_count < kMaxMixedWriteAttempts) {
      // The shard has granted the bits instead, because the segment has no room for inline data.
      if (mixed_attempt_count++ > 0) {
        const uint64_t offset = request.is_append ? inode->get_size() : request.offset;
        const Result<void> compaction =
            co_await flusher_.compact_segment(inode, offset / kSegmentSize);
        if (has_error(compaction, ErrorCode::kNoSpace)) CAPFS_CO_RETURN_IF_ERROR(compaction);
      }
      CAPFS_CO_ASSIGN_OR_RETURN(const auto result,
                                co_await mixed_.write(file, request, &protection));
      if (result) co_return *result;
      continue;
    }
    if (!inode->can_use(kExclusiveBits) || inode->writes.has_detached_change()) {
      const Result<void> grant =
          co_await acquire_bits(inode, kExclusiveBits, &protection, is_small);
      // A later session may not write a write-once file.
      CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_writes());
      CAPFS_CO_RETURN_IF_ERROR(grant);
      continue;
    }
    if (request.required_file_size.value_or(inode->get_size()) != inode->get_size()) {
      co_return make_error(ErrorCode::kBusy, "inode_id={} has size={}, not required_file_size={}",
                           inode->id, inode->get_size(), request.required_file_size.value_or(0));
    }
    const uint64_t offset = request.is_append ? inode->get_size() : request.offset;
    if (size == 0) co_return WriteResult{offset, inode->get_reported_size()};
    if (offset > kMaxFileSize - size) {
      co_return make_error(ErrorCode::kFileTooLarge, "write offset={} size={} ends beyond {}",
                           offset, size, kMaxFileSize);
    }
    // A hole ends at the earlier size, so it would remove only a part of this write.
    if (offset + size > inode->get_size() && punched_inode_ids_.contains(inode->id)) {
      co_await inode->changed.wait_for(kMemoryPollInterval);
      continue;
    }
    if (find_extended_attribute(inode->attributes, kFileCapabilitiesName) != nullptr) {
      CAPFS_CO_RETURN_IF_ERROR(co_await remove_file_capabilities(inode));
      continue;
    }
    // A chmod can complete during the preparation.
    if (request.should_clear_set_id_bits && preparation.attempt_count > 0 &&
        clear_set_id_bits(inode->attributes.mode()) != inode->attributes.mode()) {
      CAPFS_CO_RETURN_IF_ERROR(co_await remove_set_id_bits(inode));
      continue;
    }
    // The caller commits these writes at once, and can then no longer refuse them. A synchronous
    // overwrite is exempt: its repetition is idempotent, and its upload must not block other
    // writes.
    const bool needs_preparation =
        inode->is_mixed || (request.is_synchronous && offset == inode->get_size());
    const bool is_prepared = preparation.is_current(*inode, offset);
    if (needs_preparation && !is_prepared && preparation.attempt_count < kMaxPreparationAttempts) {
      protection = protect_operation(inode);
      CAPFS_CO_RETURN_IF_ERROR(co_await prepare_write(inode, offset, request.data, &preparation));
      continue;
    }
    relieve_memory_pressure(size + kBytesPerWrite);
    if (!memory_.has_room(size + kBytesPerWrite)) {
      co_await memory_.wait_for_release(kMemoryPollInterval);
    } else if (!is_covered_by_intent(*inode, offset, offset + size)) {
      schedule_write_back(inode, /*is_urgent=*/false);
      co_await widen_intent(inode, offset, offset + size);
    } else {
      if (!is_prepared) preparation.parts = {{.data = request.data}};
      for (uint64_t part_offset = offset; Preparation::Part & part : preparation.parts) {
        buffer_write(inode, part_offset, part.data, std::move(part.chunk));
        part_offset += part.data.size();
      }
      co_return WriteResult{offset, inode->get_reported_size()};
    }
  }
}

bool FileWriter::Preparation::is_current(const CachedInode& inode, uint64_t write_offset) const {
  return data_version == inode.attributes.data_version() && offset == write_offset &&
         session_generation == inode.session.get_generation();
}

Task<Result<void>> FileWriter::prepare_write(InodePointer inode, uint64_t offset, Buffer data,
                                             Preparation* preparation) {
  auto old_parts = std::exchange(preparation->parts, {});
  if (preparation->session_generation != inode->session.get_generation()) old_parts.clear();
  preparation->session_generation = inode->session.get_generation();
  preparation->offset = offset;
  preparation->data_version.reset();
  for (uint64_t begin = 0; begin < data.size();) {
    const uint64_t size =
        std::min(data.size() - begin, kSegmentSize - ((offset + begin) % kSegmentSize));
    preparation->parts.push_back({.data = data.slice(begin, size)});
    begin += size;
  }
  // The uploaded chunks stay usable while the segment boundaries divide `data` in the same way.
  if (!old_parts.empty() &&
      old_parts.front().data.size() == preparation->parts.front().data.size()) {
    preparation->parts = std::move(old_parts);
  }

  const uint64_t data_version = inode->attributes.data_version();
  Result<bool> is_ready = true;
  for (Preparation::Part& part : preparation->parts) {
    is_ready = co_await flusher_.prepare_write(inode, offset, part.data, &part.chunk);
    if (!is_ready.value_or(false)) break;
    offset += part.data.size();
  }
  if (is_ready.value_or(false)) preparation->data_version = data_version;
  if (is_ready || has_error(is_ready, ErrorCode::kStaleFill) ||
      has_error(is_ready, ErrorCode::kCapabilityNotHeld) ||
      has_error(is_ready, ErrorCode::kLostWrite)) {
    ++preparation->attempt_count;
    co_return Result<void>();
  }
  if (has_error(is_ready, ErrorCode::kNoSpace)) co_return tl::unexpected(is_ready.error());
  // Every replica may fail its reads for some time.
  preparation->read_deadline =
      preparation->read_deadline.value_or(loop_.get_time() + kPreparationTimeout);
  if (loop_.get_time() >= *preparation->read_deadline) {
    co_return make_error(ErrorCode::kIoError, "cannot prepare a write to inode_id={}: {}",
                         inode->id, is_ready.error().format());
  }
  co_await sleep_for(loop_, kPreparationRetryDelay);
  co_return Result<void>();
}

Task<Result<WriteResult>> FileWriter::write_back_page(std::shared_ptr<OpenFile> file,
                                                      WriteRequest request) {
  const InodePointer& inode = file->inode;
  relieve_memory_pressure(request.data.size());
  // An invalidation at the end of a lease cannot wait for the data servers.
  while (!memory_.has_room(request.data.size()) && inode->session.has_lease() &&
         !uploader_.is_out_of_space()) {
    inode->writes.has_recent_writeback |= !uploader_.is_stalled();
    co_await memory_.wait_for_release(kMemoryPollInterval);
  }
  inode->writes.record_change();
  if (!request.is_current || request.is_current()) {
    CAPFS_CO_RETURN_IF_ERROR(buffer_pages(inode, request.offset, request.data));
  }
  co_return WriteResult{request.offset, inode->get_reported_size()};
}

Result<void> FileWriter::buffer_pages(const InodePointer& inode, uint64_t offset,
                                      const Buffer& data) {
  // The store has already returned, so earlier losses of the handle must not discard it too.
  if (!has_bits(inode->held_bits, kExclusiveBits) || inode->writes.is_release_sent) {
    ++inode->loss_count;
    return make_error(ErrorCode::kLostWrite,
                      "page write-back at offset={} of inode_id={} without kBuffer", offset,
                      inode->id);
  }
  inode->writes.has_recent_writeback = true;
  const uint64_t file_size = inode->get_size();
  if (offset < file_size) {
    buffer_write(inode, offset, data.slice(0, std::min<uint64_t>(data.size(), file_size - offset)));
  }
  if (is_memory_exhausted() && overflowed_inode_ids_.insert(inode->id).second) {
    tasks_.spawn(stop_mapped_writes(inode));
  }
  return {};
}

// Only without kBuffer does a store to a cached page cause a fault, which can be refused.
Task<> FileWriter::stop_mapped_writes(InodePointer inode) {
  co_await releaser_.release_bits(inode, kWriteBits);
  overflowed_inode_ids_.erase(inode->id);
}

Result<void> FileWriter::check_mapped_write_memory(InodeId inode_id) const {
  if (!is_memory_exhausted() &&
      !(uploader_.is_out_of_space() && overflowed_inode_ids_.contains(inode_id)))
    return {};
  return make_error(ErrorCode::kNoSpace, "the data servers have no space for dirty_bytes={}",
                    memory_.get_used_bytes());
}

Task<Result<void>> FileWriter::prepare_mapped_writes(InodePointer inode, uint64_t begin,
                                                     uint64_t end,
                                                     OperationProtection* protection) {
  while (true) {
    CAPFS_CO_RETURN_IF_ERROR(check_mapped_write_memory(inode->id));
    CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, kExclusiveBits, protection));
    CAPFS_CO_RETURN_IF_ERROR(admit_change(*inode));
    // That truncation has no intent, so its call can fail while it is unanswered. It would then
    // erase the later stores to these pages.
    if (inode->writes.change_cancellation != nullptr && inode->writes.mapped_ranges.empty()) {
      co_await inode->changed.wait();
      continue;
    }
    const uint64_t mapped_end = std::min(end, inode->get_size());
    if (begin >= mapped_end) co_return Result<void>();
    if (is_covered_by_intent(*inode, begin, mapped_end)) {
      inode->writes.mapped_ranges.add(begin, mapped_end);
      if (inode->writable_handle_count > 0) mapped_files_.emplace(inode->id, inode);
      co_return Result<void>();
    }
    schedule_write_back(inode, /*is_urgent=*/false);
    co_await widen_intent(inode, begin, mapped_end);
  }
}

void FileWriter::buffer_write(const InodePointer& inode, uint64_t offset, const Buffer& data,
                              std::shared_ptr<DirtyChunk> chunk) {
  const uint64_t end = offset + data.size();
  WriteState& writes = inode->writes;
  writes.record_change();
  // The shard cannot tell whether a write has preceded the removal; see submit_commit().
  if (has_applicable_quotas(inode->attributes) && is_unreachable(inode->attributes)) {
    inode->attributes.set_is_written_after_removal(true);
  }
  if (chunk) {
    writes.dirty_data.write_chunk(offset, std::move(chunk));
  } else {
    writes.dirty_data.write(offset, data, memory_.charge(data.size() + kBytesPerWrite));
  }
  writes.modification_time = make_file_time(loop_.get_wall_time_ns());
  writes.is_modification_time_sent = false;
  for (const auto& pointer : inode->reads.active_reads) {
    const auto read = pointer.lock();
    if (read && read->begin < end && offset < read->end) read->later_writes.assign(offset, data);
  }
  for (uint64_t index = offset / kSegmentSize; index < end / kSegmentSize; ++index) {
    flusher_.seal_segment(*inode, index, kMinEarlyUploadBytes);
  }
  schedule_write_back(inode, /*is_urgent=*/false);
}

void FileWriter::relieve_memory_pressure(uint64_t byte_count) {
  const bool is_under_pressure = memory_.get_used_bytes() + byte_count >
                                 uploader_.get_memory_bytes() + (memory_.get_capacity_bytes() / 4);
  if (!is_under_pressure || loop_.get_time() < next_relief_time_) return;
  next_relief_time_ = loop_.get_time() + kMemoryPollInterval;
  for (const auto& [inode_id, inode] : written_files_) {
    if (!inode->writes.dirty_data.empty()) schedule_write_back(inode, /*is_urgent=*/true);
  }
}

Task<Result<void>> FileWriter::truncate(InodePointer inode, uint64_t size,
                                        std::shared_ptr<OpenFile> file) {
  if (size > kMaxFileSize) {
    co_return make_error(ErrorCode::kFileTooLarge, "size={} exceeds {}", size, kMaxFileSize);
  }
  OperationProtection protection;
  Result<void> result;
  do {
    // The suspension may turn into a wait for space, which permits the truncation.
    while (has_bits(inode->suspended_bits, kBuffer) && !inode->can_truncate())
      co_await inode->changed.wait();
    if (!inode->can_truncate()) {
      const Result<void> grant = co_await acquire_bits(inode, kExclusiveBits, &protection);
      if (has_error(grant, ErrorCode::kNoSpace)) {
        if (file) CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_locks());
        CAPFS_CO_ASSIGN_OR_RETURN(const bool is_truncated,
                                  co_await request_truncation(inode, size));
        if (is_truncated) co_return Result<void>();
      } else {
        CAPFS_CO_RETURN_IF_ERROR(grant);
      }
    }
    if (file) CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_locks());
    result = co_await flusher_.truncate(inode, size);
    // The intent of an unsent truncation must be withdrawn, and syncfs must find an unanswered one.
    if (result ? inode->writes.has_detached_change() : !inode->writes.mapped_ranges.empty()) {
      schedule_write_back(inode, /*is_urgent=*/false);
    }
  } while (has_error(result, ErrorCode::kCapabilityNotHeld));
  co_return result;
}

Task<Result<void>> FileWriter::allocate(std::shared_ptr<OpenFile> file, AllocateRequest request) {
  const uint64_t begin = std::min(request.offset, kMaxFileSize + 1);
  const uint64_t end = begin + std::min(request.size, kMaxFileSize + 1);
  if (end > kMaxFileSize && !request.should_keep_size) {
    co_return make_error(ErrorCode::kFileTooLarge, "offset={} size={} ends beyond {}",
                         request.offset, request.size, kMaxFileSize);
  }
  if (request.should_keep_size && !request.should_punch_hole) {
    co_return file->check_for_lost_writes();
  }
  OperationProtection protection;
  Result<void> result;
  do {
    CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(file->inode, kExclusiveBits, &protection));
    CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_writes());
    protection = protect_operation(file->inode);
    const absl::Cleanup end_punch = [this, entry = punched_inode_ids_.insert(file->inode->id)] {
      punched_inode_ids_.erase(entry);
    };
    result =
        co_await flusher_.punch_hole(file->inode, begin, request.should_punch_hole ? end : begin,
                                     request.should_keep_size ? 0 : end);
    file->inode->changed.notify_all();
  } while (has_error(result, ErrorCode::kCapabilityNotHeld) ||
           has_error(result, ErrorCode::kStaleFill));
  co_return result;
}

void FileWriter::schedule_write_back(const InodePointer& inode, bool is_urgent) {
  if (is_urgent) {
    inode->is_write_back_urgent = true;
    inode->write_back_requested.notify_all();
  }
  if (written_files_.try_emplace(inode->id, inode).second) tasks_.spawn(run_write_back(inode));
}

std::vector<InodePointer> FileWriter::list_written_files() const {
  const auto files = std::views::values(written_files_);
  return {files.begin(), files.end()};
}

void FileWriter::record_if_empty(const InodePointer& inode) {
  // Bounds the time of each syncfs, and of each fsync or rename of a directory.
  constexpr size_t kMaxEmptyFileCount = 4096;
  if (inode->attributes.allocated_bytes() > 0 || inode->attributes.is_synced()) return;
  if (!recent_empty_files_.empty() && recent_empty_files_.back().lock() == inode) return;
  if (recent_empty_files_.size() == kMaxEmptyFileCount) recent_empty_files_.pop_front();
  recent_empty_files_.push_back(inode);
}

std::vector<InodePointer> FileWriter::list_recent_empty_files() const {
  std::vector<InodePointer> files;
  for (const std::weak_ptr<CachedInode>& pointer : recent_empty_files_) {
    if (InodePointer file = pointer.lock()) files.push_back(std::move(file));
  }
  return files;
}

std::vector<InodePointer> FileWriter::list_mapped_files() const {
  std::vector<InodePointer> files;
  for (const auto& [inode_id, file] : mapped_files_) {
    if (!file->writes.mapped_ranges.empty()) files.push_back(file);
  }
  return files;
}

void FileWriter::record_lost_pages(const InodePointer& inode) {
  if (!has_bits(inode->held_bits, kWrite)) return;
  spdlog::error("inode_id={} has lost dirty mapped pages", inode->id);
  inode->writes.record_change();
  for (const proto::ByteRange& range : inode->writes.mapped_ranges.serialize()) {
    inode->writes.dirty_data.mark_as_lost(range.begin(), std::min(range.end(), inode->get_size()));
  }
  inode->invalidate_fills(kSharedBits);
  schedule_write_back(inode, /*is_urgent=*/true);
}

void FileWriter::release_mapped_ranges(const InodePointer& inode) {
  if (std::exchange(inode->writes.mapped_ranges, {}).empty()) return;
  schedule_write_back(inode, /*is_urgent=*/inode->writes.dirty_data.empty());
}

void FileWriter::handle_last_writer_close(const InodePointer& inode) {
  announce_writer_close(inode);
  mapped_files_.erase(inode->id);
  if (!has_bits(inode->held_bits, kWrite)) return record_if_empty(inode);
  inode->writes.mapped_ranges = {};
  schedule_write_back(inode, /*is_urgent=*/true);
}

// The bits are suspended only after the uploads, so that a program can reopen the file during them.
// Other files are often reopened at once, as by appends, and keep the bits until the commit's
// reply.
Task<> FileWriter::finish_new_file(InodePointer inode) {
  const auto is_finished = [&inode] {
    return inode->writes.is_new_file && inode->writable_handle_count == 0 &&
           inode->suspended_bits == 0 && !inode->writes.dirty_data.empty();
  };
  if (!is_finished()) co_return;
  inode->is_finishing_writes = true;
  const uint64_t dirty_bytes = inode->writes.dirty_data.get_byte_count();
  if (co_await flusher_.upload_writes(inode) && is_finished() &&
      inode->writes.dirty_data.get_byte_count() <= dirty_bytes) {
    co_await releaser_.release_bits(inode, kWriteBits);
  }
  inode->is_finishing_writes = false;
  inode->changed.notify_all();
}

Task<> FileWriter::run_write_back(InodePointer inode) {
  co_await yield_to_loop(loop_);
  while (has_bits(inode->held_bits, kWrite)) {
    if (!inode->is_write_back_urgent) {
      co_await inode->write_back_requested.wait_for(options_.write_back_delay);
    }
    inode->is_write_back_urgent = false;
    co_await finish_new_file(inode);
    const Result<void> result = co_await flusher_.flush(inode);
    if (!result || !inode->writes.dirty_data.empty()) continue;
    if (inode->writable_handle_count == 0) {
      co_await releaser_.release_bits(inode, kWriteBits);
    } else if (inode->writes.sent_intent == inode->writes.mapped_ranges) {
      break;
    }
  }
  inode->is_write_back_urgent = false;
  written_files_.erase(inode->id);
  // mknod() creates a file without a handle.
  announce_writer_close(inode);
  record_if_empty(inode);
}

}  // namespace capfs
