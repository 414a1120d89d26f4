#include "metadata/cluster_map/write_coverage.h"

#include <algorithm>

namespace capfs {
namespace {

auto list_active_disks(const proto::ClusterMap& map, const proto::Copyset& copyset) {
  std::set<std::pair<ServerIndex, uint64_t>> disks;
  for (const proto::CopysetMember& member : copyset.members()) {
    const ServerIndex index = member.server_index();
    if (is_active(member)) disks.emplace(index, map.servers(index).disk_id());
  }
  return disks;
}

}  // namespace

void WriteCoverage::record_map(const proto::ClusterMap& map) {
  const size_t known_count = holder_sets_.size();
  holder_sets_.resize(map.copysets_size());
  for (CopysetId copyset_id = 0; copyset_id < holder_sets_.size(); ++copyset_id) {
    const proto::Copyset& copyset = *find_copyset(map, copyset_id);
    std::set<DiskSet> sets;
    // No disk is known to have the writes of earlier terms.
    if (copyset_id >= known_count && copyset.epoch() > 1) sets.emplace();
    for (DiskSet holders : holder_sets_[copyset_id]) {
      std::erase_if(holders, [&](const auto& disk) {
        return find_member(copyset, disk.first) == nullptr ||
               map.servers(disk.first).disk_id() != disk.second;
      });
      sets.insert(std::move(holders));
    }
    if (is_writable(copyset)) sets.insert(list_active_disks(map, copyset));
    holder_sets_[copyset_id] = std::move(sets);
  }
}

void WriteCoverage::record_response(const proto::ClusterMap& map, ServerIndex server_index,
                                    const proto::HeartbeatResponse& response) {
  const std::pair<ServerIndex, uint64_t> disk{server_index, response.disk_id()};
  for (const proto::CopysetReport& report : response.copysets()) {
    if (report.copyset_id() >= holder_sets_.size() || report.lacks_sources()) continue;
    const proto::CopysetMember* member =
        find_member(*find_copyset(map, report.copyset_id()), server_index);
    std::set<DiskSet>& sets = holder_sets_[report.copyset_id()];
    if (member == nullptr || !is_active(*member) ||
        report.reconciled_epoch() < member->join_epoch() ||
        std::ranges::all_of(sets, [&](const DiskSet& holders) { return holders.contains(disk); })) {
      continue;
    }
    for (DiskSet holders : std::exchange(sets, {})) {
      holders.insert(disk);
      sets.insert(std::move(holders));
    }
  }
}

bool WriteCoverage::is_covered(const proto::ClusterMap& map, CopysetId copyset_id) const {
  if (copyset_id >= holder_sets_.size()) return false;
  const DiskSet active_disks = list_active_disks(map, *find_copyset(map, copyset_id));
  return std::ranges::all_of(holder_sets_[copyset_id], [&](const DiskSet& holders) {
    return std::ranges::find_first_of(holders, active_disks) != holders.end();
  });
}

}  // namespace capfs
