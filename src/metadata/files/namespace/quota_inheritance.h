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
// Starts no scan if the directory already has that retention.
void inherit_trash_retention(uint32_t seconds, proto::Attributes& inode);

// The same, but always starts the scan, because a subdirectory may have less. The directory's shard
// must have a pending retention of at least `seconds`.
void inherit_tree_retention(uint32_t seconds, proto::Attributes& directory);

// Makes a scan raise the trash retention of the directories below `directory`.
void pass_trash_retention(proto::Attributes& directory);

// Returns the retention that the scan of `directory` passes to its subdirectories, or 0.
uint32_t get_scan_retention(const NamespaceStore& store, const proto::Attributes& directory);

// Executes that step of a command of `format_version`.
void apply_quota_change(const proto::QuotaChange& change, uint32_t format_version,
                        NamespaceStore& store);

}  // namespace capfs::files
