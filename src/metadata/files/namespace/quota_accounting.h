#pragma once

// A shard's share of the usage of each quota. See docs/protocol/quotas.md.

#include "metadata/files/files.pb.h"

namespace capfs::files {

// Updates the quota fields of `totals` for the replacement of a record. Either inode may be null.
void replace_quota_usage(const proto::Attributes* old_inode, const proto::Attributes* new_inode,
                         proto::NamespaceTotals& totals);

}  // namespace capfs::files
