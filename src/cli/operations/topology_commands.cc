// The commands that show and change the servers and shards; see docs/operations.md.

#include <nlohmann/json.hpp>
#include <thread>

#include "base/text.h"
#include "cli/certificate_commands.h"
#include "cli/cluster_directory.h"
#include "cli/commands.h"
#include "cli/operations/administrator_session.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;
using Request = proto::ChangeTopologyRequest;

constexpr Duration kPollInterval = 500ms;

struct TopologyOptions : AdministratorOptions {
  std::vector<std::string> names;
  std::string name;
  std::string role;
  std::optional<Address> address;
  std::string failure_domain;
  std::optional<uint32_t> shard_count;
  std::optional<uint32_t> replica_count;
  bool allows_shared_failure_domain = false;
  bool should_wait = false;
  bool is_json = false;
};

std::string format_progress(const ChangeProgress& progress) {
  if (progress.is_finished()) return "No change is in progress.";
  std::vector<std::string> parts;
  if (progress.forming_shard_count > 0) {
    parts.push_back(fmt::format("{} shards forming", progress.forming_shard_count));
  }
  if (progress.moving_shard_count > 0) {
    parts.push_back(fmt::format("{} shards moving", progress.moving_shard_count));
  }
  if (progress.is_rebalancing) parts.emplace_back("rebalancing");
  if (progress.moving_copyset_count > 0) {
    parts.push_back(fmt::format("{} copysets moving, {} to copy", progress.moving_copyset_count,
                                format_bytes(progress.remaining_move_bytes)));
  }
  for (const proto::DataServerStatus& server : progress.draining_servers) {
    parts.push_back(fmt::format("draining {}: {} copysets and {} left", server.name(),
                                server.copyset_count(), format_bytes(server.stored_bytes())));
  }
  parts.insert(parts.end(), progress.obstacles.begin(), progress.obstacles.end());
  return fmt::format("In progress: {}.", fmt::join(parts, "; "));
}

std::string format_progress_json(const ChangeProgress& progress) {
  Json servers = Json::array();
  for (const proto::DataServerStatus& server : progress.draining_servers) {
    servers.push_back({{"name", server.name()},
                       {"copyset_count", server.copyset_count()},
                       {"stored_bytes", server.stored_bytes()}});
  }
  return Json{{"is_finished", progress.is_finished()},
              {"forming_shard_count", progress.forming_shard_count},
              {"moving_shard_count", progress.moving_shard_count},
              {"is_rebalancing", progress.is_rebalancing},
              {"moving_copyset_count", progress.moving_copyset_count},
              {"remaining_move_bytes", progress.remaining_move_bytes},
              {"draining_servers", std::move(servers)},
              {"obstacles", progress.obstacles}}
      .dump();
}

// Prints `line` unless it is `previous_line`.
void print_change(std::string line, std::string& previous_line) {
  if (line == previous_line) return;
  fmt::print("{}\n", line);
  std::fflush(stdout);
  previous_line = std::move(line);
}

Result<void> report_progress(AdministratorSession& session, const TopologyOptions& options) {
  for (std::string previous_line;; std::this_thread::sleep_for(kPollInterval)) {
    CAPFS_ASSIGN_OR_RETURN(const ChangeProgress progress,
                           session.run(session.get_administrator().get_progress()));
    print_change(options.is_json ? format_progress_json(progress) : format_progress(progress),
                 previous_line);
    if (progress.is_finished() || !options.should_wait) return {};
  }
}

Result<void> run_progress(const TopologyOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  return report_progress(*session, options);
}

Result<void> issue_server_certificate(const TopologyOptions& options) {
  const std::filesystem::path& cluster_file = options.access.cluster_file;
  const std::filesystem::path path = get_credentials_path(cluster_file, options.name);
  if (!is_existing_path(path) &&
      is_existing_path(cluster_file.parent_path() / kAuthorityFileName)) {
    CAPFS_RETURN_IF_ERROR(
        issue_certificate_file(cluster_file, {.role = Role::kServer, .name = options.name}));
  }
  if (!is_existing_path(path)) {
    fmt::print("Run `capfs certificate issue {} --role server` beside {}.\n", options.name,
               kAuthorityFileName);
  }
  fmt::print(
      "Copy cluster.toml and credentials/{0}.pem to the machine, for the user capfs, and run:\n"
      "  systemctl enable --now capfs-{1}@{0}\n"
      "or, without systemd:\n"
      "  capfs {1}-server --cluster FILE --name {0} --state-directory DIR\n",
      options.name, options.role);
  return {};
}

Result<void> submit_change(const TopologyOptions& options, Request request) {
  const bool adds_server = request.has_add_server();
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_RETURN_IF_ERROR(
      session->run(session->get_administrator().change_topology(std::move(request))));
  if (adds_server) CAPFS_RETURN_IF_ERROR(issue_server_certificate(options));
  fmt::print("The topology has version {}.\n", session->get_config().topology_version);
  return report_progress(*session, options);
}

Result<void> add_server(const TopologyOptions& options) {
  CAPFS_RETURN_IF_ERROR(check_identifier(options.name));
  Request request;
  *request.mutable_add_server()->mutable_server() =
      encode_server({options.name, options.address.value_or(Address()), options.failure_domain});
  request.mutable_add_server()->set_is_metadata_server(options.role == "metadata");
  return submit_change(options, std::move(request));
}

template <Request::ServerNames* (Request::*SelectChange)()>
Result<void> change_servers(const TopologyOptions& options) {
  Request request;
  Request::ServerNames& change = *(request.*SelectChange)();
  change.mutable_names()->Assign(options.names.begin(), options.names.end());
  change.set_allows_shared_failure_domain(options.allows_shared_failure_domain);
  return submit_change(options, std::move(request));
}

Result<void> set_shards(const TopologyOptions& options) {
  Request request;
  Request::SetShards& change = *request.mutable_set_shards();
  if (options.shard_count) change.set_shard_count(*options.shard_count);
  if (options.replica_count) change.set_replica_count(*options.replica_count);
  return submit_change(options, std::move(request));
}

Result<void> start_rebalancing(const TopologyOptions& options) {
  Request request;
  request.mutable_rebalance();
  return submit_change(options, std::move(request));
}

Result<void> check_stop(const TopologyOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  for (std::string previous_line;; std::this_thread::sleep_for(kPollInterval)) {
    CAPFS_ASSIGN_OR_RETURN(
        const std::vector<std::string> hazards,
        session->run(session->get_administrator().list_stop_hazards(options.names)));
    if (hazards.empty()) break;
    print_change(fmt::format("{}", fmt::join(hazards, "\n")), previous_line);
    if (!options.should_wait) {
      return make_error(ErrorCode::kBusy, "it is not safe to stop {}",
                        fmt::join(options.names, ", "));
    }
  }
  fmt::print("It is safe to stop {}.\n", fmt::join(options.names, ", "));
  return {};
}

Result<void> list_servers(const TopologyOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_ASSIGN_OR_RETURN(
      const auto data,
      session->run(session->get_administrator().call_shard<proto::GetDataStatusResponse>(
          kRootShardId, proto::GetDataStatusRequest())));
  const ClusterConfig& config = session->get_config();
  Json servers = Json::array();
  std::string text;
  const auto add_row = [&](const ServerConfig& server, std::string_view role, bool is_drained,
                           const Json& counts, const std::string& summary) {
    if (server.is_removed()) return;
    std::string_view state = is_drained ? "drained" : "draining";
    if (server.is_active()) state = "active";
    servers
        .emplace_back(Json{{"name", server.name},
                           {"role", role},
                           {"state", state},
                           {"address", server.address.format()},
                           {"failure_domain", server.failure_domain}})
        .update(counts);
    text += fmt::format("{:<12} {:<9} {:<22} {:<12} {}\n", server.name, state,
                        server.address.format(), escape_bytes(server.failure_domain), summary);
  };
  for (uint32_t index = 0; index < config.metadata_servers.size(); ++index) {
    const size_t shard_count = config.count_hosted_shards(index);
    const auto leader_count = std::ranges::count_if(
        config.shard_placements,
        [&](const auto& shard) { return shard.server_indices.front() == index; });
    add_row(config.metadata_servers[index], "metadata", shard_count == 0,
            {{"shard_count", shard_count}, {"preferred_leader_count", leader_count}},
            fmt::format("{} shards, preferred leader of {}", shard_count, leader_count));
  }
  for (const ServerConfig& server : config.data_servers) {
    const auto entry =
        std::ranges::find(data.servers(), server.name, &proto::DataServerStatus::name);
    // The root shard may not have heard of a new server.
    const proto::DataServerStatus status =
        entry == data.servers().end() ? proto::DataServerStatus() : *entry;
    add_row(server, "data", status.is_drained(),
            {{"copyset_count", status.copyset_count()}, {"stored_bytes", status.stored_bytes()}},
            fmt::format("{} copysets, {}", status.copyset_count(),
                        format_bytes(status.stored_bytes())));
  }
  fmt::print(
      "{}", options.is_json
                ? servers.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n"
                : text);
  return {};
}

Result<void> print_config(const TopologyOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  fmt::print("{}", format_cluster_config(session->get_config()));
  return {};
}

struct TopologyCommand : Command {
  TopologyCommand(Command parent, const std::string& name, const std::string& description,
                  Result<void> (*run)(const TopologyOptions&))
      : Command(parent.add_subcommand(name, description)), options(set_action(run)) {
    add_administrator_options(*this, options);
  }

  TopologyCommand& add_names() {
    add_list({"NAME", "Servers", /*is_required=*/true}, options.names, ',');
    return *this;
  }
  TopologyCommand& add_wait(
      const std::string& help = "Print the progress until all changes are finished") {
    add_flag({"--wait", help}, options.should_wait);
    return *this;
  }
  void add_json() { add_flag({"--json", "Print JSON"}, options.is_json); }

  TopologyOptions& options;
};

void add_server_subcommands(Command server) {
  TopologyCommand(server, "list", "List the servers with their states and loads", list_servers)
      .add_json();

  TopologyCommand add(server, "add", "Add a server, and move its share to it", add_server);
  add.add_text({"NAME", "The new server's name", /*is_required=*/true}, add.options.name);
  add.add_choice({"--role", "The kind of server", /*is_required=*/true}, add.options.role,
                 {"metadata", "data"});
  add.add_address({"--address", "Where it listens", /*is_required=*/true}, add.options.address);
  add.add_text({"--failure-domain", "Default: its host"}, add.options.failure_domain);
  add.add_wait();

  TopologyCommand drain(server, "drain", "Move all replicas away from servers",
                        change_servers<&Request::mutable_drain_servers>);
  drain.add_names().add_wait().add_flag(
      {"--allow-shared-failure-domain", "Proceed although replicas will share a failure domain"},
      drain.options.allows_shared_failure_domain);
  TopologyCommand(server, "resume", "Return draining or drained servers to service",
                  change_servers<&Request::mutable_resume_servers>)
      .add_names()
      .add_wait();
  TopologyCommand(server, "remove", "Remove drained servers from the cluster",
                  change_servers<&Request::mutable_remove_servers>)
      .add_names();
  TopologyCommand(server, "ok-to-stop",
                  "Exit with 0 if the cluster keeps working without these servers", check_stop)
      .add_names()
      .add_wait("Wait until that is so");
}

}  // namespace

void add_topology_commands(Command parent) {
  add_server_subcommands(parent.add_subcommand("server", "Add, drain and remove servers"));

  TopologyCommand shards(parent, "set-shards", "Add shards, or change their replica count",
                         set_shards);
  shards.add_count({"--count", "The new number of shards"}, shards.options.shard_count, 1,
                   kMaxShardCount);
  shards.add_count({"--replicas", "Replicas of each shard"}, shards.options.replica_count, 1,
                   kMaxReplicaCount);
  shards.add_wait();

  TopologyCommand(parent, "rebalance", "Even out the chunks and shards over the servers",
                  start_rebalancing)
      .add_wait();
  TopologyCommand(parent, "progress", "Show what remains of the changes to servers and shards",
                  run_progress)
      .add_wait()
      .add_json();
  const TopologyCommand config(
      parent, "config", "Print a cluster.toml with the present servers and shards", print_config);
}

}  // namespace capfs
