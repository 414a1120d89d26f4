#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace capfs {

// The ordered store of one replica, used on its event loop. Writes are visible at once, and become
// durable only with the replica's next snapshot: the log restores the rest. An access that fails
// does not return, because a replica cannot skip a command; see StoreExecutor.
class KeyValueStore {
 public:
  // Returns false to stop the scan. Must not write to the store.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~KeyValueStore() = default;

  virtual std::optional<std::string> get(std::string_view key) = 0;
  virtual void put(std::string_view key, std::string_view value) = 0;
  virtual void erase(std::string_view key) = 0;
  // Visits the keys in [begin, end) in byte order.
  virtual void scan(std::string_view begin, std::string_view end, const Visitor& visitor) = 0;
};

// Reads a snapshot of a store on a worker thread. It owns what else it uses.
using SnapshotQuery = absl::AnyInvocable<void(KeyValueStore& snapshot)>;

}  // namespace capfs
