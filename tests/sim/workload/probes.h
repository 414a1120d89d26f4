#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace capfs::sim {

// How often each event of interest occurred, by name.
using Probes = std::map<std::string, uint64_t, std::less<>>;

}  // namespace capfs::sim
