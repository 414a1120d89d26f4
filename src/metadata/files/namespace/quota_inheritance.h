#pragma once

// Which quotas an inode counts for. See docs/protocol/quotas.md.

#include "metadata/files/namespace/operation_plan.h"

namespace capfs::files {

// Makes each inode that `plan` gives a name inherit the quotas of that directory. Fails with
// kCrossShard if `request` would leave a file with links under different quotas.
Result<void> apply_quota_rules(const NamespaceView& store, const proto::SessionRequest& request,
                               OperationPlan& plan);

// Sets or, if `quotas` is null, clears Attributes::inherited_quotas. A directory needs a scan if
// that changes the quotas of its children.
void set_inherited_quotas(const proto::InheritedQuotas* quotas, proto::Attributes& inode);

// Makes the scan of `directory` start again from its first entry.
void restart_quota_scan(proto::Attributes& directory);

// Raises the trash retention of a directory to `seconds`, and lets a scan do so for those below it.
void inherit_trash_retention(uint32_t seconds, proto::Attributes& inode);

// Makes a scan raise the trash retention of the directories below `directory` to its own.
void pass_trash_retention(proto::Attributes& directory);

// Executes that step of the log.
void apply_quota_change(const proto::QuotaChange& change, NamespaceStore& store);

}  // namespace capfs::files
