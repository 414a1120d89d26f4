#pragma once

#include <string>

namespace capfs {

// Returns the `after_name` of the page that starts at `trash_name`, which is not empty. No other
// entry is between these two names.
inline std::string make_preceding_name(std::string trash_name) {
  --trash_name.back();
  return trash_name;
}

}  // namespace capfs
