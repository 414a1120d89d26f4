#pragma once

// How a directory that gets a new name inherits a trash retention. See docs/protocol/trash.md.

#include <span>

#include "metadata/files/namespace/operation_plan.h"

namespace capfs::files {

// Raises the retention of each existing directory that `plan` gives a name, and sets
// `plan.announced_retention_seconds` if a scan has to pass one down.
Result<void> apply_retention_rules(const NamespaceView& store, const proto::SessionRequest& request,
                                   OperationPlan& plan);

// Returns the retention that scans pass down to the children of the last directory of `path`, which
// begins at the root. No scan enters the trash, so there the parent's retention takes its place.
uint32_t compute_passed_retention(std::span<const proto::Attributes> path);

}  // namespace capfs::files
