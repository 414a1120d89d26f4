#pragma once

#include <sys/syscall.h>

#include <array>
#include <cstdint>
#include <string>

namespace capfs::fuse {

inline constexpr auto kRenameCallNumbers = std::to_array<int64_t>({
    SYS_renameat,
    SYS_renameat2,
#ifdef SYS_rename
    SYS_rename,
#endif
});

// Returns false only if /proc proves that the thread's unanswered LOOKUP of `name` is not the one
// for the destination of a rename. It may block.
bool may_be_rename_destination(uint32_t thread_id, const std::string& name);

}  // namespace capfs::fuse
