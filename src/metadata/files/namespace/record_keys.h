#pragma once

// The encoding of NamespaceStore's records. See docs/formats/namespace.md.

#include <boost/endian/conversion.hpp>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/text.h"

namespace capfs::files {

enum class Table : char {
  kChunks = 'c',
  kDetachedRanges = 'd',
  kEntries = 'e',
  kDetachedTotals = 'f',
  kInodes = 'i',
  kCopysetChunks = 'l',
  kMountLosses = 'm',
  kOrphans = 'o',
  kQuotaScans = 'q',
  kSegments = 's',
  kTrashExpiries = 't',
};

// Returns the table's byte followed by the big-endian `fields`.
inline std::string make_key(Table table, std::initializer_list<uint64_t> fields) {
  std::string key(1, static_cast<char>(table));
  for (const uint64_t field : fields) {
    const uint64_t encoded = boost::endian::native_to_big(field);
    key.append(reinterpret_cast<const char*>(&encoded), sizeof(encoded));
  }
  return key;
}

inline uint64_t parse_key_field(std::string_view key, size_t field_index) {
  const size_t offset = 1 + (field_index * sizeof(uint64_t));
  CAPFS_CHECK(key.size() >= offset + sizeof(uint64_t), "short key={}", escape_bytes(key));
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()) + offset);
}

// Returns the lowest key above all keys that start with `prefix`.
inline std::string make_prefix_end(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

template <typename Record>
Record parse_record(std::string_view key, std::string_view value) {
  Record record;
  CAPFS_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())),
              "the metadata store has a corrupt record at key={}", escape_bytes(key));
  return record;
}

}  // namespace capfs::files
