#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/load/load.pb.h"

namespace capfs {

// Describes the result of a KIND_RUN step that `client_count` clients started; see
// docs/commands.md.
nlohmann::ordered_json describe_load(const proto::LoadStep& step, uint32_t client_count,
                                     const proto::LoadResult& result);

// Formats what describe_load() returned.
std::string format_load_text(const nlohmann::ordered_json& report);

}  // namespace capfs
