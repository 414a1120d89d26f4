#include "sim/cluster/simulated_client.h"

namespace capfs::sim {
namespace {

PeerNetwork make_peer_network(const SimulatedHost& host, SimulatedProcess& process) {
  Transport* transport = &process.get_peer_transport();
  return {transport, [transport, address = Address{host.get_name(), 7300}]() -> Result<Address> {
            CAPFS_RETURN_IF_ERROR(transport->listen(address));
            return address;
          }};
}

}  // namespace

SimulatedClient::SimulatedClient(World& world, SimulatedHost& host, const ClusterConfig& config,
                                 const ClientOptions& options,
                                 const KernelCacheFactory& create_kernel_cache)
    : PathClient(&simulated_client_, options.root_inode_id),
      world_(world),
      host_(host),
      process_(host.start_process(Role::kWorker)),
      kernel_cache_(create_kernel_cache
                        ? create_kernel_cache(world, host, process_)
                        : std::make_unique<RecordingKernelCache>(process_.get_loop())),
      simulated_client_(process_.get_loop(), process_.get_transport(), host.get_disk(), metrics_,
                        *kernel_cache_, config, options, make_peer_network(host, process_)) {}

}  // namespace capfs::sim
