#pragma once

#include "check/findings.h"

namespace capfs::check {

// Checks each link count against the names that the file must have had, and may have had, during
// the call.
void verify_link_counts(const HistoryIndex& index, const OperationsByName& operations_by_name,
                        Findings& findings);

}  // namespace capfs::check
