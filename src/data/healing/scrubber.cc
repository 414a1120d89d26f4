#include "data/healing/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "data/healing/scrub_state.pb.h"

namespace capfs {
namespace {

constexpr Duration kScrubStep = 1s;
constexpr Duration kSaveInterval = 1min;
constexpr const char* kStatePath = "scrub";
constexpr uint32_t kStateMagic = 0x43534643;  // "CFSC"
constexpr uint32_t kStateFormatVersion = 1;

// Blocks. Without a readable file, a new pass starts.
proto::ScrubState read_state(Disk& disk) {
  proto::ScrubState state;
  const auto content = read_checked_file(disk, kStatePath, kStateMagic, kStateFormatVersion);
  if (!content || !state.ParseFromString(*content)) state.Clear();
  return state;
}

Task<> save_state(ServerContext* context, Disk* disk, ChunkKey cursor) {
  proto::ScrubState state;
  state.set_next_copyset_id(cursor.copyset_id);
  *state.mutable_next_chunk_id() = cursor.get_chunk_id();
  state.set_last_pass_time_ns(context->last_scrub_time_ns);
  const Result<void> result = co_await run_offloaded(
      context->loop, WorkKind::kDisk, [disk, content = state.SerializeAsString()] {
        return write_checked_file(*disk, kStatePath, kStateMagic, kStateFormatVersion, content);
      });
  if (!result) spdlog::warn("cannot save the position of the scrub: {}", result.error().message);
}

}  // namespace

Task<> run_scrubber(ServerContext* context, Disk* disk) {
  using Seconds = std::chrono::duration<double>;
  ChunkStore& store = context->store;
  const DataServerOptions& options = context->options;
  Counter& scrubbed_count =
      context->metrics.add_counter("capfs_data_scrubbed_chunks_total", "Chunks read by scrubbing");
  const proto::ScrubState state = read_state(*disk);
  ChunkKey cursor = ChunkKey::create(state.next_copyset_id(), state.next_chunk_id());
  context->last_scrub_time_ns = state.last_pass_time_ns();
  bool has_unsaved_progress = false;
  TimePoint next_save_time = context->loop.get_time() + kSaveInterval;
  // A pass omits the chunks that are stored after its start. A steady writer would otherwise keep
  // adding keys just ahead of the cursor.
  AppendPosition pass_position = store.get_append_position();
  size_t pass_chunk_count = store.get_chunk_count();
  // The pace is in chunks. In bytes, one large chunk that is deleted afterwards would stall the
  // scrub of the small remainder for longer than the interval.
  double due_chunk_count = 0;
  for (TimePoint step_time = context->loop.get_time();;) {
    // The reads of a step are part of its duration.
    co_await sleep_for(context->loop,
                       std::max(step_time + kScrubStep - context->loop.get_time(), 0ns));
    const Seconds elapsed = context->loop.get_time() - step_time;
    step_time = context->loop.get_time();
    const auto chunk_count =
        static_cast<double>(std::max(pass_chunk_count, store.get_chunk_count()));
    // A step that is cut short, as in a range of large chunks, leaves its rest to the later ones.
    due_chunk_count =
        std::min(due_chunk_count + (chunk_count * (elapsed / options.scrub_interval)), chunk_count);
    const uint64_t max_step_bytes = options.scrub_bytes_per_second * (kScrubStep / 1s);
    for (uint64_t step_bytes = 0; due_chunk_count > 0 && step_bytes < max_step_bytes &&
                                  store.get_chunk_count() != 0 &&
                                  context->loop.get_time() < step_time + kScrubStep;) {
      has_unsaved_progress = true;
      const std::optional<ChunkKey> key = store.find_next_key(cursor, pass_position);
      if (!key) {
        if (const Result<void> result = co_await context->identity.scrub_copies(); !result) {
          spdlog::warn("cannot rewrite the disk identity: {}", result.error().message);
        }
        // The first pass on a new disk has no chunk.
        if (pass_chunk_count != 0) context->last_scrub_time_ns = context->loop.get_wall_time_ns();
        cursor = {};
        pass_position = store.get_append_position();
        pass_chunk_count = store.get_chunk_count();
        due_chunk_count = std::min(due_chunk_count, static_cast<double>(pass_chunk_count));
        continue;
      }
      cursor = key->get_successor();
      --due_chunk_count;
      const Result<ChunkSlice> chunk = co_await store.scrub_chunk(*key);
      scrubbed_count.Increment();
      if (chunk) step_bytes += chunk->get_payload().bytes.size();
    }
    if (context->loop.get_time() >= next_save_time && std::exchange(has_unsaved_progress, false)) {
      co_await save_state(context, disk, cursor);
      next_save_time = context->loop.get_time() + kSaveInterval;
    }
  }
}

}  // namespace capfs
