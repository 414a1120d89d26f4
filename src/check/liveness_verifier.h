#pragma once

#include "check/findings.h"

namespace capfs::check {

// Finds the calls that had not returned, and the workers that had made no final read, at the end of
// a finished run. Each is a violation if it had `timeout` to do so, and otherwise a shortcoming.
void verify_liveness(const History& history, Time timeout, Findings& findings);

}  // namespace capfs::check
