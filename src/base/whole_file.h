#pragma once

// Small files outside a state directory, such as the configuration and the keys.

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace capfs {

// Fails with kFileTooLarge if the file has more than `max_size` bytes.
Result<std::string> read_whole_file(const std::filesystem::path& path, size_t max_size = kMiB);

// Durably and atomically replaces the file. `mode` holds its permission bits.
Result<void> write_whole_file(const std::filesystem::path& path, std::string_view content,
                              mode_t mode);

}  // namespace capfs
