#pragma once

#include <filesystem>
#include <vector>

namespace capfs::fuse {

inline constexpr const char* kProcessListName = "cgroup.procs";

// Returns the directories of the calling process's cgroups that can be frozen: that of version 2
// and that of the version 1 freezer, as far as they are mounted.
std::vector<std::filesystem::path> find_freezable_cgroups();
// The same for the version 1 memory controller.
std::vector<std::filesystem::path> find_memory_cgroups();
// The same for that controller and for version 2.
std::vector<std::filesystem::path> find_charged_cgroups();

}  // namespace capfs::fuse
