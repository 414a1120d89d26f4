#pragma once

// Local files that `capfs bench handoff` copies to the mount.

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace capfs {

struct ContentSummary {
  uint64_t size = 0;
  uint64_t hash = 0;
  // In the aligned 4 KiB pages that have a nonzero byte.
  uint64_t nonzero_bytes = 0;
};

Result<FileDescriptor> open_source_file(const std::filesystem::path& path);

// Reads `file` to its end in 1 MiB calls.
Result<ContentSummary> summarize_content(const FileDescriptor& file);

// Writes `source` to `path` in 1 MiB calls, and returns the open file. `flags` are added to those
// of open().
Result<FileDescriptor> copy_source_file(const FileDescriptor& source,
                                        const std::filesystem::path& path, int flags);

}  // namespace capfs
