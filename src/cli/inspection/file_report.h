#pragma once

#include <nlohmann/json.hpp>

#include "cli/inspection/mounted_path.h"
#include "cli/operations/administrator_session.h"

namespace capfs {

// Returns the document of `capfs inspect --json` without its `path`; see docs/commands.md.
Result<nlohmann::ordered_json> query_file_report(AdministratorSession& session,
                                                 const MountedPath& path, uint32_t row_count);

// Lists at most `row_count` copysets, the degraded ones first.
std::string format_file_report(const nlohmann::ordered_json& report, uint32_t row_count);

}  // namespace capfs
