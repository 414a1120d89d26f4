#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "client/write/untracked_writes.h"
#include "protocol/range_set.h"

namespace capfs::fuse {

// A local file without a name, which applications write through FUSE passthrough. Thread-safe. The
// methods that return a Result may wait for the disk.
class SpoolFile final : public UntrackedWrites {
 public:
  // The file is one hole of `size` bytes. Fails if the file system of `directory` has no leases.
  static Result<std::shared_ptr<SpoolFile>> create(const std::filesystem::path& directory,
                                                   uint64_t size,
                                                   const timespec& modification_time);

  int get_descriptor() const { return descriptor_.get(); }
  Status get_status() const override;
  // A mapping keeps this file open after the kernel has released the FUSE descriptor, so only these
  // two are exact. An open that they would count waits while they run.
  bool has_writer() const;
  bool has_reader_or_writer() const;

  // Returns the bytes from `offset` on that are in no hole.
  Result<RangeSet> find_data(uint64_t offset) const;
  // As lseek() with SEEK_DATA or SEEK_HOLE, with nullopt for ENXIO.
  Result<std::optional<uint64_t>> seek_offset(uint64_t offset, int whence) const;
  // The result is short at the end of the file.
  Result<Buffer> read_range(uint64_t begin, uint64_t end) const;
  // Fails if the disk has lost a page since the last call. Reads may then have returned zeros.
  Result<void> check_write_back() const;

  Result<void> set_size(uint64_t size) const;
  Result<void> punch_hole(uint64_t offset, uint64_t size) const;
  Result<void> set_modification_time(const timespec& time) const;

 private:
  explicit SpoolFile(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  bool can_take_lease(int type) const;

  const FileDescriptor descriptor_;  // Read-only, so that it does not count as a writer.
};

}  // namespace capfs::fuse
