#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/result.h"

namespace capfs {

using FileVisitor = std::function<Result<void>(const std::filesystem::path&)>;

// What a walk does if the names in its tree change during each of its passes.
enum class BusyTree : uint8_t { kFail, kAcceptMissedFiles };

// Visits `path`, or the regular files below it, and follows no symbolic link below it. Prints each
// error and continues. Fails at the end with the count of paths that could not be `participle`.
// Ignores files that are removed during the walk, and may visit a renamed one twice.
Result<void> visit_mounted_files(const std::filesystem::path& path, std::string_view participle,
                                 const FileVisitor& visit_file,
                                 BusyTree busy_tree = BusyTree::kFail);

}  // namespace capfs
