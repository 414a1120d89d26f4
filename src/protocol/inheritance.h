#pragma once

namespace capfs {

// Of one InheritOperation.
inline constexpr int kMaxInheritedItems = 256;

}  // namespace capfs
