#include "protocol/entry_name.h"

#include "base/text.h"
#include "protocol/limits.h"

namespace capfs {

Result<void> validate_name(std::string_view name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "a name has length={}, above the limit of {}",
                      name.size(), kMaxNameLength);
  }
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "name=\"{}\" is not a valid entry name",
                      escape_bytes(name));
  }
  return {};
}

}  // namespace capfs
