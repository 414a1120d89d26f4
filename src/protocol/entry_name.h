#pragma once

#include <string_view>

#include "base/result.h"

namespace capfs {

// The incomplete file that stands for the creates that a directory may have lost. Until this entry
// is removed, no other name counts as absent there.
inline constexpr std::string_view kLostCreatesName = ".capfs-lost-creates";

// Fails with kNameTooLong or kInvalidArgument.
Result<void> validate_name(std::string_view name);

}  // namespace capfs
