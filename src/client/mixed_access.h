#pragma once

#include "client/capability_releaser.h"
#include "client/client.h"
#include "client/open_file.h"
#include "client/read/file_reader.h"

namespace capfs {

// Reads and writes a file in the mixed state, with one request each and without a capability.
//
// The shard may grant the bits instead. A method then engages `protection` and returns nullopt. A
// read does so at once if the file is not known to be mixed. The caller continues with
// acquire_bits().
class MixedAccess {
 public:
  MixedAccess(FileReader& reader, CapabilityReleaser& releaser, Metrics& metrics);

  // Returns attributes from a moment of the call at which no client had buffered writes.
  Task<Result<std::optional<proto::Attributes>>> get_committed_attributes(
      InodePointer inode, OperationProtection* protection);
  // The result was current at some moment of the call, so no KernelCache may retain it.
  Task<Result<std::optional<ReadResult>>> read(std::shared_ptr<OpenFile> file, uint64_t offset,
                                               uint32_t size, OperationProtection* protection);
  // The write is committed when it returns. Requires 1 to kMaxMixedWriteBytes bytes. Fails with
  // kSessionFenced if its outcome is unknown.
  Task<Result<std::optional<WriteResult>>> write(std::shared_ptr<OpenFile> file,
                                                 WriteRequest request,
                                                 OperationProtection* protection);

 private:
  using OptionalReply = Result<std::optional<proto::OperationReply>>;

  static Task<OptionalReply> request_extents(InodePointer inode, uint64_t begin, uint64_t end,
                                             OperationProtection* protection);
  // Requires a lease.
  static Task<OptionalReply> submit_access(InodePointer inode, proto::AcquireOperation acquire,
                                           OperationProtection* protection);

  FileReader& reader_;
  CapabilityReleaser& releaser_;
  Counter& read_count_;
  Counter& write_count_;
};

}  // namespace capfs
