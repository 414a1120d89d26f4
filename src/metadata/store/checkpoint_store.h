#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/disk.h"
#include "metadata/store/key_value_store.h"

namespace capfs {

// A KeyValueStore that can copy its content to files. Its destructor may block.
class CheckpointStore : public KeyValueStore {
 public:
  // Creates `directory`, a path on the store's Disk that must not exist, with the files of one
  // checkpoint. They need not be synced. Blocks, may run on any thread and may outlive the store.
  // After a failure, remove the directory and begin another checkpoint.
  using CheckpointWriter = absl::AnyInvocable<Result<void>(const std::string& directory)>;

  // Captures the current content without waiting for the disk.
  virtual CheckpointWriter begin_checkpoint() = 0;
  // True if a file of this name has the same content in every checkpoint of this store, and in the
  // checkpoint from which it was opened. Thread-safe.
  virtual bool is_immutable_file(std::string_view name) const = 0;
};

// Paths on a Disk.
struct StoreLocation {
  // Does not exist, but its parent does. The store may create it, and then removes it on close.
  std::string working_directory;
  // Holds the initial content, and may hold other files. The store does not change it and does not
  // need it after opening. Without it, the store is empty.
  std::optional<std::string> checkpoint_directory;
};

// Opens a store. Blocks and is thread-safe. Fails with kCorrupt if the checkpoint is malformed.
using StoreFactory =
    std::function<Result<std::unique_ptr<CheckpointStore>>(Disk& disk, const StoreLocation&)>;

}  // namespace capfs
