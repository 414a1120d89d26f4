#pragma once

#include "data/server_context.h"

namespace capfs {

// Reads every chunk once per `scrub_interval`, at an even pace, so that the store marks the damaged
// ones for repair. It keeps its position on `disk`. Never returns.
Task<> run_scrubber(ServerContext* context, Disk* disk);

}  // namespace capfs
