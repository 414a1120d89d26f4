#pragma once

#include "cli/command_line.h"

namespace capfs {

// bench handoff, bench handoff-reader
void add_handoff_commands(Command parent);
// bench opens, bench farm, bench worker
void add_load_commands(Command parent);

// These start their own cluster and inject faults; see docs/failures.md.

// bench failover
void add_failover_command(Command parent);
// bench storm
void add_storm_command(Command parent);
// bench publish
void add_publish_command(Command parent);
// bench log, which injects no fault
void add_log_command(Command parent);

}  // namespace capfs
