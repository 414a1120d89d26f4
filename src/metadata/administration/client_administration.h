#pragma once

#include "metadata/administration/administrator.h"
#include "protocol/administration.pb.h"

namespace capfs {

// The sessions that have one client name and one certificate.
struct ClientSessions {
  std::string client_name;
  std::string certificate_name;
  std::vector<std::pair<ShardId, SessionId>> sessions;
  uint64_t holder_count = 0;
};

// Sorted by name.
Task<Result<std::vector<ClientSessions>>> list_clients(Administrator* administrator);

// Ends the present sessions of `client_name`, each once its lease has expired, and returns their
// number. The client may open new ones. Fails with kNotFound if it has none.
Task<Result<size_t>> evict_client(Administrator* administrator, std::string client_name);

}  // namespace capfs
