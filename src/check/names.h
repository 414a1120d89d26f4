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
  kLinked = 7,     // A further name of a contended file.
  kMoved = 8,      // A directory in one of its possible parents.
};

inline constexpr uint64_t kNameClassCount = 9;

inline constexpr std::array kDirectoryNames = {"shared", "write-once"};

// Holds kParentCount directories for the linked and moved names. Initially the first of them holds
// every moved directory, and each of those holds kInnerName.
inline constexpr const char* kTreeName = "tree";
inline constexpr const char* kInnerName = "inner";
inline constexpr uint64_t kParentCount = 3;
inline constexpr uint64_t kMovedDirectoryCount = 3;

constexpr uint64_t make_name(NameClass name_class, uint64_t index) {
  return (index * kNameClassCount) + static_cast<uint64_t>(name_class);
}
constexpr NameClass get_name_class(uint64_t name) {
  return static_cast<NameClass>(name % kNameClassCount);
}
constexpr uint64_t get_name_index(uint64_t name) { return name / kNameClassCount; }

// An image is a large contended file that many workers read right after it was written.
inline constexpr uint64_t kFirstImageIndex = uint64_t{1} << 32;
constexpr uint64_t make_image_name(uint64_t index) {
  return make_name(NameClass::kContended, kFirstImageIndex + index);
}
constexpr bool is_image_name(uint64_t name) { return get_name_index(name) >= kFirstImageIndex; }

constexpr uint64_t make_moved_name(uint64_t directory_index, uint64_t parent_index) {
  return make_name(NameClass::kMoved, (directory_index * kParentCount) + parent_index);
}
constexpr uint64_t get_moved_directory_index(uint64_t name) {
  return get_name_index(name) / kParentCount;
}
// For a linked or moved name.
constexpr uint64_t get_parent_index(uint64_t name) { return get_name_index(name) % kParentCount; }

// Returns the path relative to the directory of the run.
inline std::string format_name(uint64_t name) {
  constexpr std::array<const char*, kNameClassCount> kPrefixes = {
      "invalid",   "contended", "published", "unlinked", "appended",
      "temporary", "file",      "linked",    "moved"};
  const NameClass name_class = get_name_class(name);
  std::string parent = kDirectoryNames[name_class == NameClass::kWriteOnce ? 1 : 0];
  if (is_image_name(name)) {
    return fmt::format("{}/image-{}", parent, get_name_index(name) - kFirstImageIndex);
  }
  if (name_class >= NameClass::kLinked)
    parent = fmt::format("{}/{}", kTreeName, get_parent_index(name));
  return fmt::format(
      "{}/{}-{}", parent, kPrefixes[name % kNameClassCount],
      name_class == NameClass::kMoved ? get_moved_directory_index(name) : get_name_index(name));
}

}  // namespace capfs::check
