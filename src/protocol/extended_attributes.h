#pragma once

#include <string_view>

#include "base/result.h"
#include "protocol/session.pb.h"

namespace capfs {

// The file capabilities of a program. A write removes them.
inline constexpr std::string_view kFileCapabilitiesName = "security.capability";

// Fails with kNotSupported outside the namespaces "user.", "trusted." and "security.", and with
// kInvalidArgument if `name` is malformed.
Result<void> validate_extended_attribute_name(std::string_view name);

// Returns null if `inode` has no attribute `name`.
const proto::ExtendedAttribute* find_extended_attribute(const proto::Attributes& inode,
                                                        std::string_view name);

// Applies the untrusted `change`. Fails as validate_extended_attribute_name(), or with
// kAlreadyExists, kNoAttribute or kNoSpace; the caller then discards `inode`.
Result<void> change_extended_attribute(const proto::ExtendedAttributeChange& change,
                                       proto::Attributes& inode);

}  // namespace capfs
