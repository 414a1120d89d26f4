#pragma once

#include <array>

namespace capfs {

// These open a file to attach it as an image, of which the kernel then reads scattered parts.
inline constexpr std::array kImageProgramNames{"mount", "losetup"};

}  // namespace capfs
