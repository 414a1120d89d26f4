#pragma once

#include <cstdint>
#include <string_view>

#include "fuse/channel/device.h"

namespace capfs::fuse {

// What a daemon's exit means for a request that it has received.
struct RequestKind {
  enum class Type : uint8_t {
    // The next daemon can execute it again.
    kRepeatable,
    // The others are changes.
    kPageWriteBack,
    kWrite,
    kTruncation,
    kOtherChange,
  };

  Type type = Type::kRepeatable;
  uint64_t write_offset = 0;  // For kWrite.
};

RequestKind classify_request(std::string_view message);

}  // namespace capfs::fuse
