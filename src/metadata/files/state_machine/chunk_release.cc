#include "metadata/files/state_machine/chunk_release.h"

namespace capfs::files {
namespace {

// An uncommitted chunk separates each two ranges.
constexpr size_t kMaxReleasedRangeCount = 65536;
// For one request. Above the number of chunks in a commit.
constexpr uint64_t kMaxCountedChunkCount = 32768;

}  // namespace

void release_chunks(NamespaceStore& store, Session& session, const proto::SessionRequest& request) {
  uint64_t countable_count =
      store.get_work_budget().has_limit() ? kMaxCountedChunkCount : UINT64_MAX;
  const auto announce_garbage = [&](uint64_t begin, uint64_t end) {
    if (end - begin <= countable_count) {
      countable_count -= end - begin;
      if (store.count_live_chunks(session.id, begin, end) == end - begin) return;
    }
    store.get_garbage_log().add_range(session.id, begin, end);
  };
  RangeSet& released = session.released_chunk_sequences;
  if (request.chunk_watermark() > session.chunk_watermark) {
    announce_garbage(session.chunk_watermark, request.chunk_watermark());
    session.chunk_watermark = request.chunk_watermark();
    released.remove(0, session.chunk_watermark);
  }
  for (const proto::ByteRange& range : request.released_chunk_ranges()) {
    if (range.begin() < session.chunk_watermark || range.begin() >= range.end() ||
        released.overlaps(range.begin(), range.end()) ||
        released.get_range_count() >= kMaxReleasedRangeCount) {
      continue;
    }
    announce_garbage(range.begin(), range.end());
    released.add(range.begin(), range.end());
  }
}

Result<void> check_unreleased_chunks(const Session& session, const proto::CommitOperation& commit) {
  for (const proto::Extent& extent : commit.extents()) {
    const uint64_t sequence = extent.chunk().id().sequence();
    if (extent.has_chunk() && session.released_chunk_sequences.overlaps(sequence, sequence + 1)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "session_id={} cannot commit the chunk with sequence={}: it was released",
                        session.id, sequence);
    }
  }
  return {};
}

}  // namespace capfs::files
