#include "data/healing/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs {
namespace {

constexpr Duration kScrubStep = 1s;

}  // namespace

Task<> run_scrubber(ServerContext* context) {
  using Seconds = std::chrono::duration<double>;
  ChunkStore& store = context->store;
  const DataServerOptions& options = context->options;
  Counter& scrubbed_count =
      context->metrics.add_counter("capfs_data_scrubbed_chunks_total", "Chunks read by scrubbing");
  // A random start covers the whole disk even if the server restarts more often than it scrubs.
  ChunkKey cursor;
  if (store.get_chunk_count() != 0) {
    cursor = store.get_key_at(context->loop.generate_random() % store.get_chunk_count());
  }
  // A pass omits the chunks that are stored after its start. A steady writer would otherwise keep
  // adding keys just ahead of the cursor.
  AppendPosition pass_position = store.get_append_position();
  size_t pass_chunk_count = store.get_chunk_count();
  // The pace is in chunks. In bytes, one large chunk that is deleted afterwards would stall the
  // scrub of the small remainder for longer than the interval.
  double due_chunk_count = 0;
  while (true) {
    co_await sleep_for(context->loop, kScrubStep);
    const size_t chunk_count = std::max(pass_chunk_count, store.get_chunk_count());
    due_chunk_count =
        std::min(due_chunk_count, 0.0) +
        (static_cast<double>(chunk_count) * (Seconds(kScrubStep) / options.scrub_interval));
    const uint64_t max_step_bytes = options.scrub_bytes_per_second * (kScrubStep / 1s);
    for (uint64_t step_bytes = 0;
         due_chunk_count > 0 && step_bytes < max_step_bytes && store.get_chunk_count() != 0;) {
      const std::optional<ChunkKey> key = store.find_next_key(cursor, pass_position);
      if (!key) {
        if (const Result<void> result = co_await context->identity.scrub_copies(); !result) {
          spdlog::warn("cannot rewrite the disk identity: {}", result.error().message);
        }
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
      if (chunk) step_bytes += chunk->chunk_size;
    }
  }
}

}  // namespace capfs
