#pragma once

#include "cli/command_line.h"

namespace capfs {

// check run, check record, check worker, check verify, check print
void add_check_commands(Command parent);

}  // namespace capfs
