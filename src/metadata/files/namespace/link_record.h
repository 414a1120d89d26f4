#pragma once

#include "metadata/files/namespace/operation_plan.h"

namespace capfs::files {

// Applies the entry changes of `plan`, which was made from `store` and has not run, to
// Attributes::link_record of its non-directories.
void update_link_records(const NamespaceView& store, const proto::SessionRequest& request,
                         OperationPlan& plan);

}  // namespace capfs::files
