#pragma once

// The file I/O of `capfs bench handoff`.

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "bench/handoff.pb.h"

namespace capfs {

inline constexpr uint64_t kPartialReadPercent = 6;

std::filesystem::path get_handoff_directory(const std::filesystem::path& mount_point,
                                            uint64_t run_id);
std::filesystem::path get_handoff_path(const std::filesystem::path& mount_point,
                                       const proto::HandoffRead& read);

// Writes the content that `read` expects to `path`, without truncating it, and returns the open
// file as soon as the last write() has returned.
Result<FileDescriptor> write_handoff_file(const std::filesystem::path& path,
                                          const proto::HandoffRead& read);

// Opens the file, and compares its size and each byte that it reads. `order_seed` selects the
// blocks of a partial read.
proto::HandoffOutcome verify_handoff_file(const std::filesystem::path& mount_point,
                                          const proto::HandoffRead& read, uint64_t order_seed);

}  // namespace capfs
