#pragma once

// The file names of a check, as the non-zero integers that a history stores.

#include <fmt/format.h>

#include <array>
#include <cstdint>
#include <string>

namespace capfs::check {

enum class NameClass : uint8_t {
  kContended = 1,  // Every worker writes, truncates and reads the file.
  kPublished = 2,  // Replaced by rename, and never removed.
  kUnlinked = 3,   // Created, replaced and removed.
  kAppended = 4,   // One descriptor appends, and every worker reads.
  kTemporary = 5,  // The source of a rename.
  kWriteOnce = 6,  // Written once, synced and kept.
};

inline constexpr std::array kDirectoryNames = {"shared", "write-once"};

constexpr uint64_t make_name(NameClass name_class, uint64_t index) {
  return (index * 8) + static_cast<uint64_t>(name_class);
}
constexpr NameClass get_name_class(uint64_t name) { return static_cast<NameClass>(name % 8); }
constexpr uint64_t get_name_index(uint64_t name) { return name / 8; }

// Returns the path relative to the directory of the run.
inline std::string format_name(uint64_t name) {
  constexpr std::array kPrefixes = {"invalid",  "contended", "published", "unlinked",
                                    "appended", "temporary", "file",      "invalid"};
  const bool is_write_once = get_name_class(name) == NameClass::kWriteOnce;
  return fmt::format("{}/{}-{}", kDirectoryNames[is_write_once ? 1 : 0], kPrefixes[name % 8],
                     get_name_index(name));
}

}  // namespace capfs::check
