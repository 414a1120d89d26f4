#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "cli/cluster_status.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/inspection/top.h"
#include "cli/monitoring/status_page.h"
#include "cli/operations/client_list.h"
#include "rpc/http_server.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint16_t kDefaultPort = 9479;
// Bounds the load that any number of viewers put on the cluster.
constexpr Duration kReportLifetime = 3s;
constexpr Duration kTopologyReloadInterval = 2s;
constexpr Duration kActivityInterval = 1s;
constexpr uint32_t kActivityRowCount = 10;

struct StatusPageOptions {
  ClusterAccess access;
  std::optional<Address> listen_address;
};

// Returns null if a shard does not answer.
Json query_clients(RpcCaller& caller) {
  Administrator administrator(caller.get_loop(), caller.get_endpoint(), caller.get_mutable_config(),
                              kStatusTimeout);
  const auto clients = run_task_and_wait(caller.get_loop(), list_clients(&administrator));
  return clients ? convert_clients_to_json(*clients) : Json();
}

Json query_report(RpcCaller& caller) {
  const ClusterStatus status = query_cluster_status(caller);
  // A query of a shard without a leader would only wait for its timeout.
  const auto leader_count = std::ranges::count_if(
      status.shards, [](const ShardStatus& shard) { return shard.leader_index.has_value(); });
  return {
      {"time", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))},
      {"status", Json::parse(status.format_json())},
      {"clients", leader_count == std::ssize(status.shards) ? query_clients(caller) : Json()},
      {"top", leader_count > 0 ? query_top(caller, kActivityInterval, kActivityRowCount) : Json()}};
}

// Queries the status only when a request arrives.
class StatusSite {
 public:
  explicit StatusSite(RpcCaller& caller) : caller_(caller) {}

  Result<HttpDocument> get_document(std::string_view path) {
    const std::scoped_lock lock(mutex_);
    if (path == "/")
      return HttpDocument{"text/html; charset=utf-8", render_status_page(get_report())};
    if (path == "/status.json")
      return HttpDocument{"application/json", get_report().dump(2) + "\n"};
    return make_error(ErrorCode::kNotFound, "the paths are / and /status.json");
  }

  // All metadata servers may be replaced between two requests.
  void reload_topology() {
    const std::scoped_lock lock(mutex_);
    std::ignore = caller_.reload_config();
  }

 private:
  const Json& get_report() {
    if (caller_.get_loop().get_time() >= expiry_time_) {
      report_ = query_report(caller_);
      expiry_time_ = caller_.get_loop().get_time() + kReportLifetime;
    }
    return report_;
  }

  std::mutex mutex_;
  RpcCaller& caller_;
  Json report_;
  TimePoint expiry_time_ = TimePoint::min();
};

Result<void> run_status_page(const StatusPageOptions& options) {
  block_termination_signals();
  CAPFS_ASSIGN_OR_RETURN(const auto caller,
                         RpcCaller::create(options.access, Role::kAdministrator));
  StatusSite site(*caller);
  CAPFS_ASSIGN_OR_RETURN(
      const auto server,
      HttpServer::start(options.listen_address.value_or(Address{"127.0.0.1", kDefaultPort}),
                        std::bind_front(&StatusSite::get_document, &site)));
  spdlog::info("serving the status page on http://{}/", server->get_address().format());
  while (!wait_for_termination(kTopologyReloadInterval)) site.reload_topology();
  return {};
}

}  // namespace

void add_status_page_command(Command parent) {
  Command command = parent.add_subcommand("status-page", "Serve a read-only status page over HTTP");
  StatusPageOptions& options = command.set_action(run_status_page);
  add_cluster_options(command, options.access);
  command.add_address(
      {"--listen", fmt::format("Has no authentication; default: 127.0.0.1:{}", kDefaultPort)},
      options.listen_address);
}

}  // namespace capfs
