#pragma once

#include "metadata/files/namespace/namespace_view.h"
#include "protocol/session.pb.h"

namespace capfs::files {

// Returns whether `directory` is the directory `ancestor_id` or is below it.
Result<bool> is_in_subtree(const NamespaceView& store, proto::Attributes directory,
                           InodeId ancestor_id);

// Fails with kNotFound if `directory` or one of its ancestors is in the trash.
Result<void> check_outside_trash(const NamespaceView& store, const proto::Attributes& directory);

// Fails with kBusy if `remove` has a required_path, and its parent is not in that subtree.
Result<void> check_required_path(const NamespaceView& store, const proto::RemoveOperation& remove);

}  // namespace capfs::files
