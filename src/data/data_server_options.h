#pragma once

#include "base/units.h"

namespace capfs {

struct DataServerOptions {
  // The time between two queries for new garbage.
  Duration collection_interval = 1s;
  // How long garbage stays available as a source for recipes, while space allows.
  Duration garbage_retention = 5min;
  // The time between the starts of two scrubs of the whole disk, and the limit on their read rate.
  // A scrub reads only as fast as its interval needs: 110 MiB/s for 10 TB.
  Duration scrub_interval = 24h;
  uint64_t scrub_bytes_per_second = 256 * kMiB;
  // New chunks are refused when the disk has less free space, or less than 1/16 of its size if
  // that is smaller.
  uint64_t reserved_bytes = 256 * kMiB;
};

}  // namespace capfs
