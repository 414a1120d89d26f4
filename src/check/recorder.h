#pragma once

// Orders the records of all workers and writes the history file.
//
// A worker starts an operation only after the receipt for its invocation, and reports the
// completion after the operation has returned. So if one completion precedes another invocation in
// the history, it did so in real time, whatever any wall clock shows.

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace capfs::check {

struct RecorderOptions {
  std::filesystem::path history_file = "capfs-check.history";
  // Of the workload, from the first join.
  Duration duration = 1min;
  // The limit for the first join, and for the final reads.
  Duration timeout = 5min;
};

// Serves workers on `listener` until the final reads are complete or have timed out.
Result<void> run_recorder(const FileDescriptor& listener, const RecorderOptions& options);

}  // namespace capfs::check
