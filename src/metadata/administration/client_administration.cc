#include "metadata/administration/client_administration.h"

#include "base/shard_placement.h"
#include "base/text.h"

namespace capfs {
namespace {

constexpr Duration kPollInterval = 100ms;

using ClientTable = std::map<std::pair<std::string, std::string>, ClientSessions>;

Task<Result<void>> list_shard_sessions(Administrator* administrator, ShardId shard_id,
                                       ClientTable* clients) {
  if (is_shard_unformed(administrator->get_config(), shard_id)) co_return {};
  for (proto::ListSessionsRequest request;;) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto page,
        co_await administrator->call_shard<proto::ListSessionsResponse>(shard_id, request));
    if (page.sessions().empty()) co_return {};
    for (const proto::ListSessionsResponse::Session& session : page.sessions()) {
      ClientSessions& client = (*clients)[{session.client_name(), session.certificate_name()}];
      client.client_name = session.client_name();
      client.certificate_name = session.certificate_name();
      client.sessions.emplace_back(shard_id, session.session_id());
      client.holder_count += session.holder_count();
      request.set_after_session_id(session.session_id());
    }
  }
}

// The request is repeated, because a new leader renews the session until it is told again.
Task<Result<void>> evict_session(Administrator* administrator, ShardId shard_id,
                                 SessionId session_id) {
  proto::EvictSessionRequest request;
  request.set_session_id(session_id);
  while (true) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await administrator->call_shard<proto::EvictSessionResponse>(shard_id, request));
    if (response.has_ended()) co_return {};
    co_await sleep_for(administrator->get_loop(), kPollInterval);
  }
}

}  // namespace

Task<Result<std::vector<ClientSessions>>> list_clients(Administrator* administrator) {
  CAPFS_CO_RETURN_IF_ERROR(co_await administrator->refresh_topology());
  ClientTable table;
  CAPFS_CO_RETURN_IF_ERROR(co_await administrator->run_on_shards(
      [&](ShardId shard_id) { return list_shard_sessions(administrator, shard_id, &table); }));
  std::vector<ClientSessions> clients;
  clients.reserve(table.size());
  for (auto& [names, client] : table) clients.push_back(std::move(client));
  co_return clients;
}

Task<Result<size_t>> evict_client(Administrator* administrator, std::string client_name) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto clients, co_await list_clients(administrator));
  std::vector<Task<Result<void>>> evictions;
  for (const ClientSessions& client : clients) {
    if (client.client_name != client_name) continue;
    for (const auto& [shard_id, session_id] : client.sessions) {
      evictions.push_back(evict_session(administrator, shard_id, session_id));
    }
  }
  const size_t session_count = evictions.size();
  if (session_count == 0) {
    co_return make_error(ErrorCode::kNotFound,
                         "no client \"{}\" has a session; see `capfs client list`",
                         escape_bytes(client_name));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await administrator->run_concurrently(std::move(evictions)));
  co_return session_count;
}

}  // namespace capfs
