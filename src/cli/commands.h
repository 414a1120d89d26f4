#pragma once

// The subcommands of `capfs`; see docs/commands.md.

#include "cli/command_line.h"

namespace capfs {

// init
void add_init_command(Command parent);
// metadata-server, data-server
void add_server_commands(Command parent);
// mount, recover, flush, warm, metrics
void add_mount_commands(Command parent);
void add_warm_command(Command parent);
// doctor
void add_doctor_command(Command parent);
// status, fsck, override-restart-wait, and the commands of cli/operations/
void add_administrator_commands(Command parent);
// server, set-shards, rebalance, progress, config
void add_topology_commands(Command parent);
// usage, expire
void add_tree_commands(Command parent);
// quota set, quota get
void add_quota_commands(Command parent);
// top, inspect
void add_inspection_commands(Command parent);
// cache stats, cache verify, cache clear
void add_cache_commands(Command parent);
// policy set, policy get
void add_policy_commands(Command parent);
// remove, trash list, trash restore, trash purge
void add_trash_commands(Command parent);
// clone
void add_clone_command(Command parent);
// client list, client evict
void add_client_commands(Command parent);
// backup, collection
void add_backup_commands(Command parent);
// status-page
void add_status_page_command(Command parent);

}  // namespace capfs
