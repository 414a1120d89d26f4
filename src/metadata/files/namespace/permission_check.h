#pragma once

#include "metadata/files/namespace/operation_plan.h"

namespace capfs::files {

// Applies the rules of the request's Caller and of root squash to `plan`, which was made from
// `store` and has not run. Fails with kNotPermitted or kPermissionDenied. See docs/security.md.
Result<void> check_permissions(const NamespaceView& store, const proto::SessionRequest& request,
                               const OperationPlan& plan);

// Tests whether `remover` may list `directory` and remove an entry of it. Needs the entry's `child`
// only in a sticky directory. Fails like check_permissions().
Result<void> check_removal_permission(const proto::Remover& remover,
                                      const proto::Attributes& directory,
                                      const proto::Attributes* child);

// Applies root squash to the buffered mode in the commit of `request`.
Result<void> check_commit_permissions(const NamespaceView& store,
                                      const proto::SessionRequest& request);

}  // namespace capfs::files
