#pragma once

#include "cli/command_line.h"

namespace capfs {

// dev up, dev start, dev down
void add_dev_commands(Command parent);

}  // namespace capfs
