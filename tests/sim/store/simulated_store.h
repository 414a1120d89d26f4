#pragma once

#include "metadata/store/checkpoint_store.h"
#include "sim/world/disk.h"

namespace capfs::sim {

// Memory stores that obey the conditions of `disk`, which must outlive them. An access that misses
// the cache would block, and then has the disk's delays, errors and capacity.
StoreFactory create_simulated_store_factory(SimulatedDisk& disk);

}  // namespace capfs::sim
