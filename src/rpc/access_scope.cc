#include "rpc/access_scope.h"

#include <absl/strings/str_split.h>

#include "base/text.h"
#include "protocol/limits.h"

namespace capfs {

bool AccessScope::contains_path(std::string_view path) const {
  return path.starts_with(subtree) &&
         (path.size() == subtree.size() || path[subtree.size()] == '/');
}

std::string AccessScope::format() const {
  std::vector<std::string> restrictions;
  if (!subtree.empty()) restrictions.push_back("subtree " + escape_bytes(subtree));
  if (is_read_only) restrictions.emplace_back("read-only");
  if (squashes_root) restrictions.emplace_back("root squash");
  return restrictions.empty() ? "unrestricted" : fmt::format("{}", fmt::join(restrictions, ", "));
}

Result<std::string> normalize_path(std::string_view path) {
  if (path.size() > kMaxSymlinkLength) {
    return make_error(ErrorCode::kInvalidArgument, "the path has length={}, above the limit of {}",
                      path.size(), kMaxSymlinkLength);
  }
  bool is_valid = path.empty() || path.starts_with('/');
  std::string normalized_path;
  for (const std::string& name : split_path(path)) {
    is_valid &= name != "." && name != ".." && name.find('\0') == std::string::npos;
    normalized_path += "/" + name;
  }
  if (is_valid) return normalized_path;
  return make_error(ErrorCode::kInvalidArgument,
                    R"(path "{}" must start with "/" and have no "." or ".." component)",
                    escape_bytes(path));
}

std::vector<std::string> split_path(std::string_view path) {
  return absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty());
}

}  // namespace capfs
