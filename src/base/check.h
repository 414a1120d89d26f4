#pragma once

#include <fmt/format.h>

#include <string_view>

namespace capfs {

[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             std::string_view message);

}  // namespace capfs

// Aborts, in every build type, if a programmer's invariant is broken. Never use it on input.
#define CAPFS_CHECK(condition, ...) \
  ((condition) ? void()             \
               : ::capfs::fail_check(__FILE__, __LINE__, #condition, ::fmt::format(__VA_ARGS__)))
