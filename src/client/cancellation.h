#pragma once

#include <functional>

#include "base/result.h"

namespace capfs {

// `is_cancelled` may be empty.
inline Result<void> check_not_cancelled(const std::function<bool()>& is_cancelled) {
  if (!is_cancelled || !is_cancelled()) return {};
  return make_error(ErrorCode::kIoError, "the change was cancelled while it waited");
}

}  // namespace capfs
