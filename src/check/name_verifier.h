#pragma once

#include "check/findings.h"

namespace capfs::check {

// Checks that each open, stat, create, rename and unlink saw a current state of its name, and that
// each name had its final read.
void verify_names(const HistoryIndex& index, Findings& findings);

}  // namespace capfs::check
