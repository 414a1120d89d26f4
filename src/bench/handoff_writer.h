#pragma once

#include <filesystem>

#include "bench/handoff_report.h"

namespace capfs {

// Runs the rounds of `workload` in a new directory below `mount_point`, and removes it. All readers
// must have joined `coordinator`. Fails if the writer's own I/O fails.
Result<HandoffReport> run_handoff_writer(const HandoffWorkload& workload,
                                         const std::filesystem::path& mount_point,
                                         Coordinator& coordinator, Duration read_timeout);

}  // namespace capfs
