#pragma once

#include <cstdint>
#include <map>

#include "metadata/store/key_value_store.h"

namespace capfs::files {

// A store in memory that counts the records that it touches.
struct CountingStore : KeyValueStore {
  std::optional<std::string> get(std::string_view key) override {
    ++access_count;
    const auto record = records.find(key);
    return record == records.end() ? std::nullopt : std::optional(record->second);
  }
  void put(std::string_view key, std::string_view value) override {
    ++access_count;
    records[std::string(key)] = value;
  }
  void erase(std::string_view key) override {
    ++access_count;
    records.erase(std::string(key));
  }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    for (auto next = records.lower_bound(begin); next != records.end() && next->first < end;
         ++next) {
      ++access_count;
      if (!visitor(next->first, next->second)) break;
    }
  }

  std::map<std::string, std::string, std::less<>> records;
  uint64_t access_count = 0;
};

}  // namespace capfs::files
