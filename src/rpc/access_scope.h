#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace capfs {

// The restrictions in a worker's certificate. The default has none.
struct AccessScope {
  bool operator==(const AccessScope&) const = default;
  bool is_restricted() const { return *this != AccessScope(); }
  // Requires a normalized `path`.
  bool contains_path(std::string_view path) const;
  // Returns, for example, "subtree /builds, read-only", or "unrestricted".
  std::string format() const;

  std::string subtree{};  // A normalized path.
  bool is_read_only = false;
  bool squashes_root = false;
};

// Returns the absolute `path` without empty components, and so "" for the root directory. Fails
// with kInvalidArgument if it is relative or too long, or has "." or "..".
Result<std::string> normalize_path(std::string_view path);
// Returns the names in `path`.
std::vector<std::string> split_path(std::string_view path);

}  // namespace capfs
