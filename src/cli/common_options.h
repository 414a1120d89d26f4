#pragma once

// Options that several commands take.

#include "cli/command_line.h"
#include "cli/mount_process.h"
#include "cli/process_runtime.h"
#include "data/data_server_options.h"

namespace capfs {

// --cluster and --credentials.
void add_cluster_options(Command command, ClusterAccess& access);

// The cache, memory and write-back options of a mount.
void add_client_options(Command command, MountProcessOptions& options);
// One of those; see MountProcessOptions::allows_stale_end_of_file.
void add_stale_end_of_file_option(Command command, bool& is_allowed);

void add_data_server_options(Command command, DataServerOptions& options);

}  // namespace capfs
