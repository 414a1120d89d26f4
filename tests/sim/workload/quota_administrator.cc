#include "sim/workload/quota_administrator.h"

#include <sys/stat.h>

#include "metadata/administration/quota_calls.h"
#include "sim/workload/random_selection.h"

namespace capfs::sim {
namespace {

constexpr Duration kCallTimeout = 2s;

}  // namespace

QuotaAdministrator::QuotaAdministrator(SimulatedCluster& cluster, Recorder& recorder)
    : cluster_(cluster),
      recorder_(recorder),
      process_(cluster.get_world().get_host("quota-operator").start_process(Role::kAdministrator)),
      endpoint_(process_.get_loop(), process_.get_transport()),
      config_(cluster.get_config()),
      administrator_(process_.get_loop(), endpoint_, config_, kCallTimeout) {
  recorder.get_history().has_quotas = true;
}

InodeId QuotaAdministrator::select_directory() {
  std::vector<InodeId> directory_ids{kRootInodeId};
  for (const auto& [inode_id, inode] : recorder_.get_history().inodes) {
    const InodeState& state = inode.state.get_latest();
    if (S_ISDIR(state.mode) && state.link_count > 0) directory_ids.push_back(inode_id);
  }
  return directory_ids[cluster_.get_world().get_random().generate_below(directory_ids.size())];
}

Task<> QuotaAdministrator::run_changes() {
  Random& random = cluster_.get_world().get_random();
  const DurationRange interval{0ms, select_one<Duration>(random, {20ms, 200ms, 2s})};
  while (true) {
    proto::QuotaLimits limits;
    limits.set_max_bytes(select_one<uint64_t>(random, {0, 0, 0, 0, kGiB, 100 * kKiB}));
    limits.set_max_file_count(select_one<uint64_t>(random, {0, 0, 0, 1000, 1000, 6}));
    if (co_await set_quota_limits(&administrator_, select_directory(), limits)) {
      recorder_.count_probe("quota changes");
    }
    co_await sleep_for(process_.get_loop(), random.generate_duration(interval));
  }
}

}  // namespace capfs::sim
