#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace capfs {

// Returns `mode` as Linux leaves it after a change of owner or an unprivileged write.
constexpr uint32_t clear_set_id_bits(uint32_t mode) {
  return mode & ~uint32_t{(mode & S_IXGRP) != 0 ? S_ISUID | S_ISGID : uint32_t{S_ISUID}};
}

}  // namespace capfs
