#include "metadata/replica/probe.h"

#include <spdlog/spdlog.h>

#include "base/text.h"

namespace capfs {
namespace {

constexpr Duration kProbeTimeout = 1s;

Task<> probe_server(ReplicaComponents components, uint32_t server_index,
                    proto::ProbeReplicaRequest request, proto::ProbeReplicaResponse* output) {
  const ReplicaOptions& options = components.options;
  const Address address = options.config.get_replica_address(server_index, options.shard_id);
  auto reply = co_await components.endpoint.call<proto::ProbeReplicaResponse>(
      address, std::move(request), {.timeout = kProbeTimeout, .priority = Priority::kHigh});
  if (!reply) co_return;
  const proto::ProbeReplicaResponse& response = reply->body;
  if (response.cluster_id() == options.config.cluster_id &&
      response.shard_id() == options.shard_id && response.server_index() == server_index) {
    *output = response;
    co_return;
  }
  spdlog::error(
      "shard {}: {} runs cluster_id={} shard_id={} server_index={}, expected {}, {} and {}",
      options.shard_id, address.format(), escape_bytes(response.cluster_id()), response.shard_id(),
      response.server_index(), options.config.cluster_id, options.shard_id, server_index);
  co_await sleep_for(components.loop, kProbeTimeout);  // Limits the rate of that message.
}

}  // namespace

Task<ProbeResponses> probe_servers(ReplicaComponents components,
                                   std::vector<uint32_t> server_indices, bool is_forming_group) {
  proto::ProbeReplicaRequest request;
  request.set_is_forming_group(is_forming_group);
  ProbeResponses responses(server_indices.size());
  std::vector<Task<>> probes;
  probes.reserve(server_indices.size());
  for (size_t index = 0; index < server_indices.size(); ++index) {
    probes.push_back(probe_server(components, server_indices[index], request, &responses[index]));
  }
  co_await wait_for_all(components.loop, std::move(probes));
  std::erase_if(responses, [](const auto& response) { return response.replica_id() == 0; });
  co_return responses;
}

}  // namespace capfs
