#pragma once

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "metadata/administration/client_administration.h"

namespace capfs {

// Returns the document of `capfs client list --json`.
inline nlohmann::ordered_json convert_clients_to_json(const std::vector<ClientSessions>& clients) {
  auto json = nlohmann::ordered_json::array();
  for (const ClientSessions& client : clients) {
    json.push_back({{"name", escape_bytes(client.client_name)},
                    {"certificate_name", client.certificate_name},
                    {"session_count", client.sessions.size()},
                    {"holder_count", client.holder_count}});
  }
  return json;
}

}  // namespace capfs
