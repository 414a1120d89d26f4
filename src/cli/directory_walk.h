#pragma once

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace capfs {

struct DirectoryVisitor {
  // `path` is that of the directory when it was opened. An error prunes the directory.
  std::function<Result<void>(const FileDescriptor& directory, const std::filesystem::path& path)>
      visit_directory;
  // Gets the errors below the top directory. An error result ends the walk.
  std::function<Result<void>(const Error& error)> handle_error;
};

// Visits the directory `path` and those below it on the same mount, each before it is listed. It
// follows a directory that is renamed within its parent, and skips one that is removed or leaves
// it.
Result<void> visit_directories(const std::filesystem::path& path, const DirectoryVisitor& visitor);

}  // namespace capfs
