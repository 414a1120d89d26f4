#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"

namespace capfs {

// Finds the sequential streams among the reads of one handle, and decides how far each is fetched
// ahead. A handle has several streams when an image is mounted through it. See
// journal/read-ahead.md.
class ReadAheadPlanner {
 public:
  struct Stream {
    // The end of the range to fetch ahead. It may lie beyond the end of the file.
    uint64_t get_window_end(uint64_t max_window_bytes) const;
    // Call for each read. Returns the window that covers a few seconds at the stream's recent rate.
    uint64_t update_rate_window(uint32_t read_size, TimePoint now);

    // A stream from the start of the file is likely to reach its end.
    bool is_from_start = false;
    uint64_t next_offset = 0;
    uint64_t byte_count = 0;  // Read so far, without gaps and repetitions.
    uint64_t max_read_size = 0;
    // The sizes of the reads, each of which decays with its age at `last_read_time`.
    double recent_byte_count = 0;
    TimePoint last_read_time{};
    // The caller advances these: how far fetches were started, and how far memory was released.
    uint64_t fetched_offset = 0;
    uint64_t released_offset = 0;
  };

  // Returns the stream of the read, which is valid until the next call. A `fill_generation` that
  // differs from the previous one voids the earlier fetches.
  Stream& record_read(uint64_t offset, uint32_t size, uint64_t fill_generation);

 private:
  std::vector<Stream> streams_;  // The most recently used is first.
  uint64_t fill_generation_ = 0;
};

}  // namespace capfs
