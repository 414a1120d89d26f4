#include "cli/direct_client.h"

#include "cli/mount_process.h"
#include "cli/peer_network.h"

namespace capfs {
namespace {

// A client without a mount has no cache above it.
class NullKernelCache final : public KernelCache {
 public:
  Task<> invalidate_inode(InodeId /*inode_id*/, CapabilityBits /*lost_bits*/) override {
    co_return;
  }
  Task<> invalidate_shard(ShardId /*shard_id*/) override { co_return; }
  void invalidate_attributes(InodeId /*inode_id*/) override {}
  void set_lease_deadline(ShardId /*shard_id*/, TimePoint /*deadline*/) override {}
};

}  // namespace

Result<std::unique_ptr<DirectClient>> DirectClient::create(
    ProcessRuntime& runtime, const NetworkLoop& network,
    const std::filesystem::path& cache_directory, ClientOptions options) {
  auto direct = std::make_unique<DirectClient>();
  direct->kernel_cache_ = std::make_unique<NullKernelCache>();
  CAPFS_ASSIGN_OR_RETURN(direct->disk_, PosixDisk::open(cache_directory));
  direct->disk_->limit_page_cache();
  CAPFS_ASSIGN_OR_RETURN(options.instance_id, make_instance_id(cache_directory));
  PeerNetwork peer_network;
  if (options.peer_mode != PeerMode::kOff) {
    CAPFS_ASSIGN_OR_RETURN(peer_network, create_peer_network(runtime, *network.loop, std::nullopt));
  }
  direct->client_ = std::make_unique<Client>(
      *network.loop, *network.transport, *direct->disk_, direct->metrics_, *direct->kernel_cache_,
      runtime.get_config(), std::move(options), peer_network);
  return direct;
}

}  // namespace capfs
