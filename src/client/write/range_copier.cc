#include "client/write/range_copier.h"

#include "base/cancellation.h"
#include "client/write/commit.h"
#include "protocol/extended_attributes.h"
#include "protocol/file_time.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr int kMaxAnnouncementAttempts = 8;
constexpr int kMaxFlushCount = 3;
constexpr uint64_t kMaxConcurrentRecipes = 32;
// The limits of one copy between shards.
constexpr uint64_t kMaxDuplicatedBytes = 256 * kSegmentSize;
constexpr size_t kMaxExtentBytes = kMaxRequestBytes / 2;

tl::unexpected<Error> make_refusal(InodeId inode_id, std::string_view reason) {
  return make_error(ErrorCode::kNotSupported, "the servers cannot copy to inode_id={}: {}",
                    inode_id, reason);
}

bool is_clean(const CachedInode& inode, CapabilityBits bits) {
  return inode.can_use(bits) && inode.writes.dirty_data.empty() &&
         !inode.writes.has_detached_change();
}

// A write would remove the file capabilities.
bool can_extend(const CachedInode& inode, uint64_t offset) {
  return inode.get_size() <= offset && inode.attributes.incomplete_ranges().empty() &&
         find_extended_attribute(inode.attributes, kFileCapabilitiesName) == nullptr;
}

proto::ChunkRecipe make_identity_recipe(const proto::ChunkReference& chunk, CompressionMode mode) {
  proto::ChunkRecipe recipe;
  *recipe.add_sources() = chunk;
  recipe.add_copies()->set_size(chunk.size());
  if (mode != CompressionMode::kOff) recipe.set_compression(proto::ChunkRecipe::CODEC_LZ4);
  return recipe;
}

// Updates the cached state for the committed copy to [begin, end).
void apply_copy(CachedInode& inode, uint64_t begin, uint64_t end) {
  inode.invalidate_fills(kSharedBits);
  // Writes that have completed before the reply are ordered before the copy.
  inode.writes.dirty_data.erase(begin, end);
  inode.writes.forget_sent_modification_time();
  for (uint64_t index = begin / kExtentPageSpan; index * kExtentPageSpan < end; ++index) {
    inode.reads.loaded_pages.erase(index);
    inode.reads.extents.punch_hole(index * kExtentPageSpan, (index + 1) * kExtentPageSpan);
  }
}

}  // namespace

RangeCopier::RangeCopier(EventLoop& loop, Flusher& flusher, ChunkAnnouncer& announcer,
                         MetadataFetcher& metadata, ChunkIo& chunk_io, Metrics& metrics,
                         const ClientOptions& options)
    : loop_(loop),
      flusher_(flusher),
      announcer_(announcer),
      metadata_(metadata),
      chunk_io_(chunk_io),
      options_(options),
      shared_byte_count_(metrics.add_counter("capfs_client_shared_bytes_total",
                                             "Bytes copied by sharing chunks within a shard")),
      duplicated_byte_count_(
          metrics.add_counter("capfs_client_duplicated_bytes_total",
                              "Bytes copied between shards by the data servers")),
      recipe_slots_(loop, kMaxConcurrentRecipes) {}

Task<Result<uint64_t>> RangeCopier::copy_range(std::shared_ptr<OpenFile> source,
                                               std::shared_ptr<OpenFile> destination,
                                               CopyRequest request) {
  const InodePointer& inode = destination->inode;
  CAPFS_CO_RETURN_IF_ERROR(destination->check_for_lost_writes());
  // The caller's reads and writes report the cause of a failure, if it lasts.
  const Result<Copy> copy = co_await prepare_copy(source.get(), inode, request);
  if (!copy) co_return make_refusal(inode->id, copy.error().message);
  OperationProtection protection;
  const Result<void> grant = co_await acquire_clean_inode(inode, kExclusiveBits, &protection);
  if (!grant) co_return make_refusal(inode->id, grant.error().message);
  CAPFS_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await submit_copy(destination.get(), &*copy));
  (copy->operation.has_source() ? shared_byte_count_ : duplicated_byte_count_).Increment(size);
  if (announcer_.has_subscribers(get_shard_id(inode->id)))
    announcements_.spawn(announce_copy(inode, request.offset, request.offset + size));
  co_return size;
}

Task<> RangeCopier::announce_copy(InodePointer inode, uint64_t begin, uint64_t end) {
  // The next copy to the file invalidates a running fill.
  for (int attempt_count = 0; attempt_count < kMaxAnnouncementAttempts; ++attempt_count) {
    const Result<FillToken> token = FillToken::issue(inode, kSharedBits);
    if (!token) break;
    const auto extents = co_await metadata_.find_extents(*token, begin, end);
    if (!extents) continue;
    for (const proto::Extent& extent : *extents)
      announcer_.record_segment(*inode, extent.offset() / kSegmentSize);
    break;
  }
}

Task<Result<void>> RangeCopier::acquire_clean_inode(InodePointer inode, CapabilityBits bits,
                                                    OperationProtection* protection) {
  for (int flush_count = 0; flush_count < kMaxFlushCount; ++flush_count) {
    CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, bits, protection));
    if (is_clean(*inode, bits)) co_return Result<void>();
    CAPFS_CO_RETURN_IF_ERROR(co_await flusher_.flush(inode));
  }
  co_return make_error(ErrorCode::kBusy, "inode_id={} is being written", inode->id);
}

Task<Result<RangeCopier::Copy>> RangeCopier::prepare_copy(const OpenFile* source,
                                                          InodePointer destination,
                                                          CopyRequest request) {
  if (source->inode == destination || !can_extend(*destination, request.offset) ||
      request.source_offset % kSegmentSize != request.offset % kSegmentSize) {
    co_return make_error(ErrorCode::kNotSupported, "source_offset={} and offset={} are unsuitable",
                         request.source_offset, request.offset);
  }
  OperationProtection protection;
  CAPFS_CO_RETURN_IF_ERROR(co_await acquire_clean_inode(source->inode, kSharedBits, &protection));
  protection.reset();
  CAPFS_CO_RETURN_IF_ERROR(source->check_for_lost_locks());
  CAPFS_CO_RETURN_IF_ERROR(source->check_version());
  // The committed version is now the file's content, and the copy takes effect with that.
  const proto::Attributes& file = source->inode->attributes;
  const uint64_t size =
      std::min(request.size, file.size() - std::min(file.size(), request.source_offset));
  if (size == 0 || request.offset > kMaxFileSize - size || !file.incomplete_ranges().empty()) {
    co_return make_error(ErrorCode::kNotSupported,
                         "inode_id={} is incomplete, or size={} at offset={} is out of range",
                         file.inode_id(), size, request.offset);
  }
  Copy copy{.session_generation = destination->session.get_generation()};
  copy.operation.set_inode_id(destination->id);
  copy.operation.mutable_range()->set_begin(request.offset);
  copy.operation.mutable_range()->set_end(request.offset + size);
  copy.operation.mutable_source()->set_inode_id(file.inode_id());
  copy.operation.mutable_source()->set_data_version(file.data_version());
  copy.operation.mutable_source()->set_offset(request.source_offset);
  if (get_shard_id(file.inode_id()) != get_shard_id(destination->id)) {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await duplicate_chunks(source->inode, &destination->session, &copy));
  }
  co_return copy;
}

Task<Result<void>> RangeCopier::duplicate_chunks(InodePointer source, Session* session,
                                                 Copy* copy) {
  proto::CopyOperation& operation = copy->operation;
  proto::ByteRange& range = *operation.mutable_range();
  range.set_end(
      std::min(range.end(), (range.begin() / kSegmentSize * kSegmentSize) + kMaxDuplicatedBytes));
  // The unsigned arithmetic wraps for a copy to a lower offset.
  const uint64_t shift = range.begin() - operation.source().offset();
  CAPFS_CO_ASSIGN_OR_RETURN(const FillToken token, FillToken::issue(source, kSharedBits));
  CAPFS_CO_ASSIGN_OR_RETURN(
      std::vector<proto::Extent> extents,
      co_await metadata_.find_extents(token, range.begin() - shift, range.end() - shift));
  if (source->attributes.data_version() != operation.source().data_version()) {
    co_return make_error(ErrorCode::kBusy, "inode_id={} has changed", source->id);
  }
  operation.clear_source();

  // A commit adds each chunk to one segment only.
  std::map<std::pair<uint64_t, std::string>, std::vector<proto::Extent*>> extents_by_chunk;
  size_t extent_bytes = 0;
  for (proto::Extent& extent : extents) {
    extent.set_offset(extent.offset() + shift);
    extent_bytes += extent.ByteSizeLong();
    if (extent_bytes > kMaxExtentBytes) {
      range.set_end(extent.offset());
      break;
    }
    proto::Extent* added = &(*operation.add_extents() = std::move(extent));
    if (!added->has_chunk()) continue;
    extents_by_chunk[{added->offset() / kSegmentSize, added->chunk().digest()}].push_back(added);
  }
  Result<void> result;
  std::vector<Task<>> tasks;
  tasks.reserve(extents_by_chunk.size());
  for (auto& [key, chunk_extents] : extents_by_chunk) {
    tasks.push_back(duplicate_chunk(session, copy, std::move(chunk_extents), &result));
  }
  co_await wait_for_all(loop_, std::move(tasks));
  co_return result;
}

Task<> RangeCopier::duplicate_chunk(Session* session, Copy* copy,
                                    std::vector<proto::Extent*> extents, Result<void>* result) {
  const Semaphore::Permit slot = co_await recipe_slots_.acquire();
  if (!*result) co_return;
  const proto::ChunkReference& original = extents.front()->chunk();
  const auto allocate_id = [session, copy]() -> Result<proto::ChunkId> {
    if (session->get_generation() != copy->session_generation || !session->is_serving() ||
        !session->has_required_map()) {
      return make_error(ErrorCode::kSessionFenced, "the session cannot allocate a chunk ID");
    }
    return session->allocate_chunk_id(copy->sequence_holds);
  };
  // The data server compares the digest, so a collected original cannot cause a wrong byte.
  ChunkSlice slice{.digest = parse_digest(original.digest()).value_or(Digest{}),
                   .chunk_size = original.size(),
                   .blocks = {0, get_block_count(original.size())}};
  std::vector<proto::ChunkId> missing_source_ids;
  const Result<proto::ChunkReference> duplicate = co_await chunk_io_.write_recipe(
      std::move(slice), make_identity_recipe(original, options_.compression_mode), allocate_id,
      &missing_source_ids);
  if (!duplicate) {
    *result = tl::unexpected(duplicate.error());
    co_return;
  }
  for (proto::Extent* extent : extents) *extent->mutable_chunk() = *duplicate;
}

Task<Result<uint64_t>> RangeCopier::submit_copy(const OpenFile* destination, const Copy* copy) {
  const InodePointer inode = destination->inode;
  const uint64_t begin = copy->operation.range().begin();
  // A revoke's flush waits for this lock, and so for the reply.
  const Semaphore::Permit lock = co_await inode->flush_lock.acquire();
  CAPFS_CO_RETURN_IF_ERROR(destination->check_for_lost_writes());
  CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
  if (!is_clean(*inode, kExclusiveBits) || !can_extend(*inode, begin) ||
      (!copy->operation.has_source() &&
       inode->session.get_generation() != copy->session_generation)) {
    co_return make_refusal(inode->id, "it has changed, or was revoked");
  }
  // A later commit must not replace the time of the copy with an earlier one.
  send_attribute_change(inode);
  send_modification_time(inode);
  proto::SessionRequest request;
  *request.mutable_copy() = copy->operation;
  *request.mutable_copy()->mutable_modification_time() = make_file_time(loop_.get_wall_time_ns());
  Cancellation* cancellation = co_await get_cancellation();
  inode->writes.record_change();
  inode->writes.change_cancellation = cancellation;
  // As for a hole: the request cannot be withdrawn, so its caller waits for the answer.
  if (cancellation != nullptr) cancellation->set_pending_change([] {});
  const auto reply = co_await inode->session.submit(
      std::move(request), [inode, begin](const proto::OperationReply& answer) {
        inode->writes.change_cancellation = nullptr;
        if (answer.error_code() == 0) apply_copy(*inode, begin, inode->attributes.size());
        inode->changed.notify_all();
      });
  if (has_error(reply, ErrorCode::kSessionFenced)) co_return tl::unexpected(reply.error());
  if (!reply) co_return make_refusal(inode->id, reply.error().message);
  co_return reply->inodes(0).attributes().size() - begin;
}

}  // namespace capfs
