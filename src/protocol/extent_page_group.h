#pragma once

// Consecutive pages of an extent map in one reply. See journal/mounted-images.md.

#include "base/result.h"
#include "base/units.h"
#include "protocol/session.pb.h"

namespace capfs {

// Page i belongs to group i / kPagesPerGroup.
inline constexpr uint64_t kPagesPerGroup = 32;
// A group omits larger pages. One with a single extent in each segment has about 5 KiB.
inline constexpr size_t kMaxGroupedPageBytes = 16 * kKiB;

// `group` must be within these limits.
proto::EncodedPageGroup encode_page_group(const proto::ExtentPageGroup& group);
// Fails with kCorrupt.
Result<proto::ExtentPageGroup> decode_page_group(const proto::EncodedPageGroup& encoded);

}  // namespace capfs
