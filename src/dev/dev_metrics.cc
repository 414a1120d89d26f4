#include "dev/dev_metrics.h"

#include <limits>

#include "base/whole_file.h"

namespace capfs {
namespace {

// The first port above the default ephemeral range.
constexpr uint32_t kFirstPort = 61000;
constexpr uint32_t kDaemonKindCount = 3;
constexpr uint32_t kMaxDaemonCount =
    (std::numeric_limits<uint16_t>::max() + 1 - kFirstPort) / kDaemonKindCount;

Result<std::string> format_job(std::string_view job_name, const std::string& host,
                               const std::vector<DaemonId>& ids) {
  std::string text = fmt::format("  - job_name: {}\n    static_configs:\n", job_name);
  for (const DaemonId id : ids) {
    CAPFS_ASSIGN_OR_RETURN(const Address address, get_metrics_address(host, id));
    text += fmt::format("      - {{targets: ['{}'], labels: {{cluster: dev, instance: {}}}}}\n",
                        address.format(), id.get_name());
  }
  return text;
}

}  // namespace

Result<Address> get_metrics_address(const std::string& host, DaemonId id) {
  if (id.index >= kMaxDaemonCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--metrics has no port for {}: the limit is {} processes of each kind",
                      id.get_name(), kMaxDaemonCount);
  }
  return Address{host, static_cast<uint16_t>(kFirstPort + (id.index * kDaemonKindCount) +
                                             static_cast<uint32_t>(id.kind))};
}

Result<void> write_prometheus_config(const std::filesystem::path& path, const std::string& host,
                                     const std::vector<DaemonId>& server_ids,
                                     const std::vector<DaemonId>& client_ids) {
  CAPFS_ASSIGN_OR_RETURN(const std::string servers, format_job("capfs-server", host, server_ids));
  CAPFS_ASSIGN_OR_RETURN(const std::string mounts, format_job("capfs-mount", host, client_ids));
  return write_whole_file(path,
                          "# Each `capfs dev up` rewrites this file.\n"
                          "global: {scrape_interval: 2s, evaluation_interval: 2s}\n"
                          "rule_files: ['*.rules.yml']\n"
                          "scrape_configs:\n" +
                              servers + mounts,
                          0644);
}

}  // namespace capfs
