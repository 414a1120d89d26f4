#include "metadata/cluster_map/write_shares.h"

#include <algorithm>
#include <vector>

namespace capfs {
namespace {

constexpr int kFullSharePercent = 100;
// A larger share is rounded up to kFullSharePercent.
constexpr int kMaxReducedSharePercent = 89;
constexpr int kNearlyFullSharePercent = 10;
// A share is kept until it is wrong by more than this fraction of itself.
constexpr int kToleranceDivisor = 8;

int get_share_percent(const proto::DataServerEntry& server) {
  return kFullSharePercent - static_cast<int>(server.skipped_write_percent());
}

}  // namespace

void update_write_shares(proto::ClusterMap& map, std::span<const ServerVerdict> verdicts) {
  std::vector<ServerIndex> up_indexes;
  for (ServerIndex index = 0; index < verdicts.size(); ++index) {
    // A new leader would otherwise take the median of the first servers that answer.
    if (verdicts[index].state == ServerVerdict::State::kUnknown && map.servers(index).is_up())
      return;
    if (map.servers(index).is_up() && is_in_service(map.servers(index)))
      up_indexes.push_back(index);
  }
  if (up_indexes.empty()) return;
  const auto get_available_bytes = [&](ServerIndex index) {
    return verdicts[index].available_bytes;
  };
  std::ranges::sort(up_indexes, {}, get_available_bytes);
  // The maximum would send nearly all writes to a few added servers.
  const uint64_t median_bytes = get_available_bytes(up_indexes[up_indexes.size() / 2]);
  for (const ServerIndex index : up_indexes) {
    int share_percent = kFullSharePercent;
    if (get_available_bytes(index) < median_bytes) {
      share_percent =
          static_cast<int>(kFullSharePercent * get_available_bytes(index) / median_bytes);
    }
    if (share_percent > kMaxReducedSharePercent) share_percent = kFullSharePercent;
    const int old_percent = get_share_percent(map.servers(index));
    if (std::abs(share_percent - old_percent) > old_percent / kToleranceDivisor) {
      map.mutable_servers(index)->set_skipped_write_percent(kFullSharePercent - share_percent);
    }
  }
}

bool is_nearly_full(const proto::DataServerEntry& server) {
  return server.is_full() || get_share_percent(server) <= kNearlyFullSharePercent;
}

}  // namespace capfs
