#include "metadata/topology/creation_token.h"

#include <algorithm>

namespace capfs {
namespace {

Task<Result<Reply<proto::FindCreationTokenResponse>>> report_creation_token(EventLoop* loop,
                                                                            Disk* disk) {
  CAPFS_CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> names,
      co_await run_offloaded(*loop, WorkKind::kDisk, [disk] { return disk->list_directory(""); }));
  Reply<proto::FindCreationTokenResponse> reply;
  reply.body.set_has_token(std::ranges::count(names, kCreationTokenName) != 0);
  co_return reply;
}

struct TokenSearch {
  size_t remaining_count;
  Promise<bool> outcome;
};

Task<> query_server(RpcEndpoint* endpoint, Address address, Duration timeout, TokenSearch* search) {
  const auto reply = co_await endpoint->call<proto::FindCreationTokenResponse>(
      std::move(address), proto::FindCreationTokenRequest(),
      {.timeout = timeout, .priority = Priority::kHigh});
  if (search->remaining_count == 0) co_return;
  const bool has_token = reply && reply->body.has_token();
  search->remaining_count = has_token ? 0 : search->remaining_count - 1;
  if (search->remaining_count == 0) search->outcome.set_value(has_token);
}

}  // namespace

Result<void> store_creation_token(Disk& disk) {
  CAPFS_ASSIGN_OR_RETURN(const auto file,
                         disk.open_file(kCreationTokenName, OpenMode::kCreateIfMissing));
  CAPFS_RETURN_IF_ERROR(file->sync());
  return disk.sync_directory("");
}

void register_creation_token_handler(EventLoop& loop, RpcEndpoint& endpoint, Disk& disk) {
  endpoint.register_call_handler<proto::FindCreationTokenRequest, proto::FindCreationTokenResponse>(
      {Role::kServer}, [&loop, &disk](auto, auto) { return report_creation_token(&loop, &disk); });
}

Task<bool> find_creation_token(EventLoop* loop, RpcEndpoint* endpoint,
                               std::vector<ServerConfig> servers, Duration timeout) {
  std::erase_if(servers, std::mem_fn(&ServerConfig::is_removed));
  if (servers.empty()) co_return false;
  TokenSearch search{servers.size(), Promise<bool>(*loop)};
  TaskScope queries;
  for (const ServerConfig& server : servers) {
    queries.spawn(query_server(endpoint, server.address, timeout, &search));
  }
  co_return co_await search.outcome.wait();
}

}  // namespace capfs
