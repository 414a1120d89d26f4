#pragma once

#include <string_view>

#include "base/result.h"

namespace capfs {

// Fails with kInvalidArgument if a shard would refuse a session with `name`.
inline Result<void> check_client_name(std::string_view name) {
  constexpr size_t kMaxClientNameLength = 255;
  if (name.size() <= kMaxClientNameLength) return {};
  return make_error(ErrorCode::kInvalidArgument, "the client name has {} bytes; the limit is {}",
                    name.size(), kMaxClientNameLength);
}

}  // namespace capfs
