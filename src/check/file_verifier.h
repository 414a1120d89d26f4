#pragma once

#include "check/findings.h"

namespace capfs::check {

// Checks the content, end of file and size that each read and stat saw, and each recovery.
void verify_files(const HistoryIndex& index, Findings& findings);

}  // namespace capfs::check
