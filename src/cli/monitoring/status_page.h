#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace capfs {

// Returns an HTML page without scripts or external resources. `report` is the document of
// /status.json; see docs/monitoring.md. Each of its strings stays text.
std::string render_status_page(const nlohmann::ordered_json& report);

}  // namespace capfs
