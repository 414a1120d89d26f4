#pragma once

// Lets a benchmark remove its files and temporary mounts after SIGINT or SIGTERM.

#include "base/result.h"

namespace capfs {

// From now on, the first of each signal only interrupts a blocked system call and makes
// check_interruption() fail. The second ends the process.
void catch_interruption();

Result<void> check_interruption();

}  // namespace capfs
