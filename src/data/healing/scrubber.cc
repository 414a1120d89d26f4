#include "data/healing/scrubber.h"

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
  // The pace is in chunks. In bytes, one large chunk that is deleted afterwards would stall the
  // scrub of the small remainder for longer than the interval.
  double due_chunk_count = 0;
  while (true) {
    co_await sleep_for(context->loop, kScrubStep);
    due_chunk_count =
        std::min(due_chunk_count, 0.0) + (static_cast<double>(store.get_chunk_count()) *
                                          (Seconds(kScrubStep) / options.scrub_interval));
    const uint64_t max_step_bytes = options.scrub_bytes_per_second * (kScrubStep / 1s);
    for (uint64_t step_bytes = 0;
         due_chunk_count > 0 && step_bytes < max_step_bytes && store.get_chunk_count() != 0;
         --due_chunk_count) {
      const ChunkKey key = store.find_next_key(cursor).value_or(store.get_key_at(0));
      cursor = key.get_successor();
      const Result<ChunkSlice> chunk = co_await store.read_whole_chunk(key);
      scrubbed_count.Increment();
      if (chunk) step_bytes += chunk->chunk_size;
    }
  }
}

}  // namespace capfs
