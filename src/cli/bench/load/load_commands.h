#pragma once

#include "cli/command_line.h"

namespace capfs {

// bench opens, bench farm, bench worker
void add_load_commands(Command parent);

}  // namespace capfs
