#pragma once

// Verifies a history and summarizes it. docs/checking.md describes the report.

#include <nlohmann/json.hpp>
#include <string>

#include "check/history.h"

namespace capfs::check {

struct VerifierOptions {
  // See HistoryIndex.
  std::chrono::nanoseconds settle_time = std::chrono::seconds(30);
  // The fewest operations with a result that pass.
  uint32_t min_operation_count = 100;
};

using Report = nlohmann::ordered_json;

// The report's "verdict" is "pass", "violations" or "inconclusive".
Report verify_history(const History& history, const VerifierOptions& options);

std::string format_report(const Report& report);

}  // namespace capfs::check
