#pragma once

#include "base/ids.h"
#include "protocol/range_set.h"
#include "protocol/types.pb.h"

namespace capfs {

// True if `file` was created in a write-once directory. This never changes.
inline bool is_write_once(const proto::Attributes& file) {
  return file.write_once_state() != proto::Attributes::MUTABLE;
}

// True if the size and the bytes of `file` will never change.
inline bool is_sealed(const proto::Attributes& file) {
  return file.write_once_state() == proto::Attributes::SEALED;
}

// What the creator of the OPEN `file` may not have written yet.
inline RangeSet get_unfinished_range(const proto::Attributes& file) {
  RangeSet range;
  range.add(file.has_unsynced_hole_offset() ? file.unsynced_hole_offset() : file.size(),
            kUnboundedEnd);
  return range;
}

// False if `file` must be sealed before the session gets its extents, or any bit but kName.
inline bool is_readable_by(const proto::Attributes& file, SessionId session_id) {
  return !is_write_once(file) || is_sealed(file) || file.creator_session_id() == session_id;
}

}  // namespace capfs
