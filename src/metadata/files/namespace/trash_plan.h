#pragma once

// The part of plan_operation() that concerns the trash. See docs/protocol/trash.md.

#include "metadata/files/namespace/operation_plan.h"

namespace capfs::files {

// The expiry of an entry in the state REFUSED.
inline constexpr uint64_t kNoTrashExpiry = UINT64_MAX;

// Sets `trash_time_ns` in the untrusted `request` of a session, and refuses the leader's actions.
Result<void> prepare_trash_request(const proto::FileTime& time, proto::SessionRequest& request);

// True if `request` removes a directory together with its entries.
bool is_tree_removal(const proto::SessionRequest& request);

// Takes from `inode` its link `name` in `parent`, which `request` removes or replaces. If the link
// goes to the trash, adds the trash entry to `plan`.
Result<void> plan_link_removal(const NamespaceView& store, const proto::SessionRequest& request,
                               const proto::Attributes& parent, std::string_view name,
                               proto::Attributes& inode, OperationPlan& plan);

// Fills the empty `plan`, which is only valid in a transaction.
Result<void> plan_trash_operation(const NamespaceView& store, const proto::SessionRequest& request,
                                  OperationPlan& plan);

}  // namespace capfs::files
