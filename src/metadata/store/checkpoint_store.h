#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/disk.h"
#include "metadata/store/key_value_store.h"

namespace capfs {

// With kNonBlocking, a call that would wait for the disk fails with kWouldBlock instead.
enum class IoMode : uint8_t { kNonBlocking, kBlocking };

inline tl::unexpected<Error> make_would_block_error() {
  return make_error(ErrorCode::kWouldBlock, "the store would block");
}

// Ordered records. Calls may come from any thread but not concurrently. The destructor may block.
class StoreReader {
 public:
  virtual ~StoreReader() = default;

  virtual Result<std::optional<std::string>> get(std::string_view key, IoMode mode) = 0;
  // Visits the keys in [begin, end) in byte order. A failure may follow some of the visits.
  virtual Result<void> scan(std::string_view begin, std::string_view end, IoMode mode,
                            const KeyValueStore::Visitor& visitor) = 0;
};

// The records behind a KeyValueStore, which it can copy to files. After an error other than
// kWouldBlock, replace it with one that is opened from a checkpoint.
class CheckpointStore : public StoreReader {
 public:
  // Creates `directory`, a path on the store's Disk that must not exist, with the files of one
  // checkpoint. They need not be synced. Blocks, may run on any thread and may outlive the store.
  // After a failure, remove the directory and begin another checkpoint.
  using CheckpointWriter = absl::AnyInvocable<Result<void>(const std::string& directory)>;

  // The CRC32C of whole files, by name.
  using FileChecksums = std::map<std::string, uint32_t>;
  // Fails with kCorrupt unless `directory` has a complete checkpoint, whose files in `checksums`
  // have the content that a store wrote. Blocks, may run on any thread and may outlive the store.
  using CheckpointVerifier =
      std::function<Result<void>(const std::string& directory, const FileChecksums& checksums)>;

  // Erases `key` if `value` is unset. Even with kBlocking, a long write stall ends a call with
  // kWouldBlock, and then the caller repeats it.
  virtual Result<void> write(std::string_view key, std::optional<std::string_view> value,
                             IoMode mode) = 0;
  // Both capture the current content. A snapshot may be used concurrently with the store, and may
  // outlive it.
  virtual std::unique_ptr<StoreReader> create_snapshot() = 0;
  virtual Result<CheckpointWriter> begin_checkpoint(IoMode mode) = 0;
  // True if a file of this name has the same content in every checkpoint of this store, and in the
  // checkpoint from which it was opened. Thread-safe.
  virtual bool is_immutable_file(std::string_view name) const = 0;
  // The default suits a store that writes every file of a checkpoint from its memory.
  virtual CheckpointVerifier get_checkpoint_verifier() const {
    return [](const std::string&, const FileChecksums&) { return Result<void>(); };
  }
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
