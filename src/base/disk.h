#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

namespace capfs {

inline constexpr uint32_t kDirectIoAlignment = 4096;

// An open file. Calls block and are thread-safe.
class DiskFile {
 public:
  virtual ~DiskFile() = default;

  // A hint, given before other calls on this object: its large reads, and its writes whose offset
  // and size are multiples of kDirectIoAlignment, need no copy in the page cache.
  virtual void bypass_page_cache() {}
  // Makes later reads ignore the page cache, if the file system supports that.
  virtual void require_device_reads() {}

  // Returns fewer than `size` bytes only at the end of the file.
  virtual Result<Buffer> read(uint64_t offset, size_t size) = 0;
  // Writes `parts` consecutively. After an error, the content of the range is undefined.
  virtual Result<void> write(uint64_t offset, std::span<const std::string_view> parts) = 0;
  // Like write(), for bytes that are checked when read and can be obtained again. May bypass the
  // page cache if `offset` and the total size are multiples of kDirectIoAlignment. A read that
  // overlaps the call may then leave stale pages of the range in the page cache.
  virtual Result<void> write_expendable(uint64_t offset, std::span<const std::string_view> parts) {
    return write(offset, parts);
  }
  // Makes the content and size durable, but not the file's name. After an error, earlier writes
  // may be lost even if a later sync() succeeds.
  virtual Result<void> sync() = 0;
  virtual Result<void> truncate(uint64_t size) = 0;
  // Frees the storage of a range, which then reads as zeros. The size does not change.
  virtual Result<void> punch_hole(uint64_t offset, uint64_t size) = 0;
  virtual Result<uint64_t> get_size() = 0;
};

// kReadOnly opens an existing file, also on a read-only file system. Changes to it fail.
enum class OpenMode : uint8_t { kReadOnly, kExisting, kCreateIfMissing, kCreateEmpty };

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

// One process's state directory. Paths are relative to it, and "" names it. Calls block and are
// thread-safe: after start-up, make them through EventLoop::offload(). A power loss may drop,
// tear or reorder whatever was not synced, names included.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::shared_ptr<DiskFile>> open_file(const std::string& path, OpenMode mode) = 0;
  // Succeeds if the directory exists.
  virtual Result<void> create_directory(const std::string& path) = 0;
  // Returns the entry names, sorted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  // Removes a file or an empty directory.
  virtual Result<void> remove(const std::string& path) = 0;
  virtual Result<void> rename(const std::string& source, const std::string& destination) = 0;
  // Makes the creations, removals and renames in a directory durable.
  virtual Result<void> sync_directory(const std::string& path) = 0;
  virtual Result<DiskSpace> get_space() = 0;
};

// Durably and atomically replaces a small file with a header (`magic`, `format_version`, length,
// CRC32C) and `content`. Without `should_sync`, a power loss may leave it old, absent or damaged.
Result<void> write_checked_file(Disk& disk, const std::string& path, uint32_t magic,
                                uint32_t format_version, std::string_view content,
                                bool should_sync = true);

// The same in the blocks of the existing file, so that it works on a full disk. It is neither
// atomic nor durable.
Result<void> overwrite_checked_file(Disk& disk, const std::string& path, uint32_t magic,
                                    uint32_t format_version, std::string_view content);

// Returns the content that write_checked_file() stored. Fails with kNotFound if the file is absent,
// kCorrupt if it is damaged, and kNotSupported if it has another format version.
Result<std::string> read_checked_file(Disk& disk, const std::string& path, uint32_t magic,
                                      uint32_t format_version);

// Like read_checked_file(), but what it returns survives a power loss, even if write_checked_file()
// failed or was interrupted after its rename.
Result<std::string> recover_checked_file(Disk& disk, const std::string& path, uint32_t magic,
                                         uint32_t format_version);

}  // namespace capfs
