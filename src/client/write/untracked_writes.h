#pragma once

#include <cstdint>

#include "protocol/types.pb.h"

namespace capfs {

// A local copy of a write-once file, which applications change without a call of the client. See
// Client::begin_untracked_writes().
class UntrackedWrites {
 public:
  struct Status {
    uint64_t size = 0;
    uint64_t allocated_bytes = 0;
    proto::FileTime modification_time;
  };

  virtual ~UntrackedWrites() = default;

  // Includes every write that has returned.
  virtual Status get_status() const = 0;
};

}  // namespace capfs
