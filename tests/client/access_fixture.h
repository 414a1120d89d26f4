#pragma once

#include "client/sharded_fixture.h"
#include "protocol/access.pb.h"
#include "rpc/leader_client.h"

namespace capfs::sim {

// A process that makes calls with a certificate of the test's choice.
class RawCaller {
 public:
  RawCaller(SimulatedCluster& cluster, const std::string& host_name, const PeerIdentity& identity)
      : cluster_(cluster),
        process_(start_process(cluster.get_world().get_host(host_name), identity)),
        endpoint_(process_.get_loop(), process_.get_transport()),
        peer_endpoint_(process_.get_loop(), process_.get_peer_transport()) {}
  RawCaller(const RawCaller&) = delete;
  RawCaller& operator=(const RawCaller&) = delete;
  ~RawCaller() { process_.crash(); }

  template <typename Response, typename Request>
  Result<Reply<Response>> call_shard(ShardId shard_id, Request request) {
    LeaderClient leader(endpoint_, cluster_.get_config(), shard_id);
    return cluster_.get_world().run_task(process_, leader.call<Response>(std::move(request)));
  }
  template <typename Response, typename Request>
  Result<Reply<Response>> call_server(Address address, Request request, Buffer payload = {}) {
    return cluster_.get_world().run_task(
        process_, endpoint_.call<Response>(std::move(address), std::move(request),
                                           {.timeout = 30s, .payload = std::move(payload)}));
  }
  template <typename Response, typename Request>
  Result<Reply<Response>> call_peer(Address address, Request request) {
    return cluster_.get_world().run_task(
        process_, peer_endpoint_.call<Response>(std::move(address), std::move(request)));
  }

  proto::SessionHandle open_session(ShardId shard_id, uint64_t key) {
    proto::OpenSessionRequest request;
    request.set_key(key);
    const auto reply = call_shard<proto::OpenSessionResponse>(shard_id, request);
    EXPECT_OK(reply);
    proto::SessionHandle handle;
    handle.set_session_id(reply ? reply->body.session_id() : 0);
    handle.set_key(key);
    return handle;
  }

 private:
  static SimulatedProcess& start_process(SimulatedHost& host, const PeerIdentity& identity) {
    host.certificate = identity;
    return host.start_process(identity.role);
  }

  SimulatedCluster& cluster_;
  SimulatedProcess& process_;
  RpcEndpoint endpoint_;
  RpcEndpoint peer_endpoint_;
};

// Client 0 is unrestricted, and client 1 gets the certificate under test.
class AccessFixture : public ShardedFixture {
 protected:
  SimulatedClient& start_restricted_client(const AccessScope& scope) {
    get_world().get_host("client-1").certificate.scope = scope;
    return cluster->start_client(1, get_inode_id(scope.subtree));
  }
  Address get_data_address(size_t index) {
    return cluster->get_config().data_servers.at(index).address;
  }
};

}  // namespace capfs::sim
