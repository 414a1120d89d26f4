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
  for (double budget_bytes = 0;;) {
    co_await sleep_for(context->loop, kScrubStep);
    const double bytes_per_second = std::min(
        static_cast<double>(store.get_stored_bytes()) / Seconds(options.scrub_interval).count(),
        static_cast<double>(options.scrub_bytes_per_second));
    budget_bytes = std::min(budget_bytes, 0.0) + (bytes_per_second * Seconds(kScrubStep).count());
    while (budget_bytes > 0 && store.get_chunk_count() != 0) {
      const ChunkKey key = store.find_next_key(cursor).value_or(store.get_key_at(0));
      cursor = key.get_successor();
      const Result<ChunkSlice> chunk = co_await store.read_whole_chunk(key);
      scrubbed_count.Increment();
      budget_bytes -= chunk ? chunk->chunk_size
                            : static_cast<double>(store.get_stored_bytes()) /
                                  static_cast<double>(store.get_chunk_count() + 1);
    }
  }
}

}  // namespace capfs
