#include "cli/certificate_commands.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text.h"
#include "cli/access_calls.h"
#include "cli/cluster_directory.h"
#include "cli/common_options.h"
#include "cli/operations/administrator_session.h"
#include "rpc/revocation_list.h"

namespace capfs {
namespace {

constexpr Duration kDefaultTimeout = 30s;

Result<CertificateAuthority> read_authority(const std::filesystem::path& cluster_file) {
  return read_certificate_authority(cluster_file.parent_path() / kAuthorityFileName);
}

Result<Credentials> read_named_credentials(const std::filesystem::path& cluster_file,
                                           const std::string& name) {
  CAPFS_RETURN_IF_ERROR(check_identifier(name));
  return read_credentials(get_credentials_path(cluster_file, name));
}

Result<Credentials> write_certificate_file(const std::filesystem::path& cluster_file,
                                           const std::filesystem::path& path,
                                           const PeerIdentity& identity, Duration validity) {
  CAPFS_ASSIGN_OR_RETURN(const CertificateAuthority authority, read_authority(cluster_file));
  CAPFS_ASSIGN_OR_RETURN(Credentials credentials, issue_credentials(authority, identity, validity));
  CAPFS_RETURN_IF_ERROR(write_credentials(path, credentials));
  credentials.file = path;
  return credentials;
}

std::string format_expiry_time(const PeerIdentity& identity) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(Duration(identity.expiry_time_ns) / 1s));
}

void print_certificate(const Credentials& credentials) {
  const PeerIdentity& identity = credentials.identity;
  fmt::print("Wrote {}: {} {}, {}, valid until {}.\n", escape_bytes(credentials.file.native()),
             get_role_name(identity.role), identity.name, identity.scope.format(),
             format_expiry_time(identity));
}

struct IssueOptions {
  std::filesystem::path cluster_file;
  PeerIdentity identity;
  std::string role_name = "worker";
  Duration validity = kDefaultCertificateValidity;
};

Result<void> run_issue(const IssueOptions& options) {
  PeerIdentity identity = options.identity;
  CAPFS_ASSIGN_OR_RETURN(identity.role, parse_role(options.role_name));
  CAPFS_ASSIGN_OR_RETURN(const Credentials credentials,
                         issue_certificate_file(options.cluster_file, identity, options.validity));
  print_certificate(credentials);
  return {};
}

Result<void> run_renew(const IssueOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const Credentials previous,
                         read_named_credentials(options.cluster_file, options.identity.name));
  CAPFS_ASSIGN_OR_RETURN(const Credentials credentials,
                         write_certificate_file(options.cluster_file, previous.file,
                                                previous.identity, options.validity));
  print_certificate(credentials);
  fmt::print(
      "Copy it over the old file on each machine; running processes load it within a second.\n"
      "The old certificate stays valid until: capfs certificate revoke {} --superseded\n",
      options.identity.name);
  return {};
}

struct RevokeOptions {
  ClusterAccess access;
  std::string name;
  bool is_superseded_only = false;
  Duration timeout = kDefaultTimeout;
};

Result<proto::Revocation> make_revocation(const RevokeOptions& options,
                                          const ClusterConfig& config) {
  const auto is_named = [&](const ServerConfig& server) {
    return server.name == options.name && !server.is_removed();
  };
  proto::Revocation revocation;
  revocation.set_name(options.name);
  revocation.set_minimum_serial(kAllSerials);
  if (options.is_superseded_only) {
    CAPFS_ASSIGN_OR_RETURN(const Credentials current,
                           read_named_credentials(options.access.cluster_file, options.name));
    revocation.set_name(current.identity.name);
    revocation.set_minimum_serial(current.identity.serial);
  } else if (std::ranges::any_of(config.metadata_servers, is_named) ||
             std::ranges::any_of(config.data_servers, is_named)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a server of the cluster; remove it first, or renew its certificate "
                      "and use --superseded",
                      options.name);
  }
  return revocation;
}

Result<void> run_revoke(const RevokeOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session,
                         AdministratorSession::open({options.access, options.timeout}));
  RpcCaller& caller = session->get_caller();
  CAPFS_ASSIGN_OR_RETURN(const proto::Revocation revocation,
                         make_revocation(options, caller.get_config()));
  CAPFS_RETURN_IF_ERROR(add_revocation(caller, revocation, options.timeout));
  fmt::print("Revoked {} certificate of {}.\n",
             options.is_superseded_only ? "every superseded" : "every", revocation.name());
  if (!is_existing_path(get_credentials_path(options.access.cluster_file, options.name))) {
    fmt::print("Check the spelling: credentials/ has no file with that name.\n");
  }
  const std::vector<std::string> names = wait_for_enforcement(caller, revocation, options.timeout);
  if (names.empty()) {
    fmt::print("Every shard and data server enforces it.\n");
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "not confirmed by {}; each enforces it once it reaches shard 0",
                    fmt::join(names, ", "));
}

struct ListOptions {
  ClusterAccess access;
  bool is_json = false;
  Duration timeout = kDefaultTimeout;
};

nlohmann::json describe_certificate(const PeerIdentity& identity, const RevocationList& list) {
  const bool has_expired =
      Duration(identity.expiry_time_ns) < std::chrono::system_clock::now().time_since_epoch();
  const char* unrevoked_state = has_expired ? "expired" : "valid";
  return {{"name", identity.name},
          {"role", get_role_name(identity.role)},
          {"state", list.check_peer(identity) ? unrevoked_state : "revoked"},
          {"expiry_time", format_expiry_time(identity)},
          {"restrictions", identity.scope.format()}};
}

Result<void> run_list(const ListOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const std::unique_ptr<RpcCaller> caller,
                         RpcCaller::create(options.access, Role::kAdministrator));
  CAPFS_ASSIGN_OR_RETURN(const proto::Revocations revocations,
                         list_revocations(*caller, options.timeout));
  RevocationList list;
  list.merge(revocations);
  std::map<std::string, nlohmann::json> rows;
  for (const proto::Revocation& entry : revocations.entries()) {
    if (entry.minimum_serial() != kAllSerials) continue;
    rows[entry.name()] = {{"name", entry.name()}, {"state", "revoked"}};
  }
  std::error_code error;
  const std::filesystem::path directory =
      get_credentials_path(options.access.cluster_file, kWorkerName).parent_path();
  for (const auto& file : std::filesystem::directory_iterator(directory, error)) {
    if (file.path().extension() != ".pem") continue;
    CAPFS_ASSIGN_OR_RETURN(const Credentials credentials, read_credentials(file.path()));
    rows[credentials.identity.name] = describe_certificate(credentials.identity, list);
  }
  nlohmann::json array = nlohmann::json::array();
  for (const auto& [name, row] : rows) {
    array.push_back(row);
    if (options.is_json) continue;
    fmt::print("{:24} {:14} {:8} {:21} {}\n", name, row.value("role", "-"), row.value("state", ""),
               row.value("expiry_time", "-"), row.value("restrictions", "-"));
  }
  if (options.is_json) fmt::print("{}\n", array.dump(2));
  return {};
}

IssueOptions& add_issue_options(Command command, Result<void> (*run)(const IssueOptions&)) {
  IssueOptions& options = command.set_action(run);
  command.add_text({"NAME", "The certificate's name", /*is_required=*/true}, options.identity.name);
  command.add_path({"--cluster", "The cluster.toml beside authority.pem", /*is_required=*/true},
                   options.cluster_file);
  command.add_duration({"--valid-for", "Time until the certificate expires"}, options.validity);
  return options;
}

}  // namespace

Result<Credentials> issue_certificate_file(const std::filesystem::path& cluster_file,
                                           const PeerIdentity& identity, Duration validity) {
  CAPFS_RETURN_IF_ERROR(check_identifier(identity.name));
  const std::filesystem::path path = get_credentials_path(cluster_file, identity.name);
  if (is_existing_path(path)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} already exists; use capfs certificate renew, or another name",
                      escape_bytes(path.native()));
  }
  return write_certificate_file(cluster_file, path, identity, validity);
}

void add_certificate_commands(Command parent) {
  Command group =
      parent.add_subcommand("certificate", "Issue, renew, revoke and list certificates");

  Command issue = group.add_subcommand("issue", "Write credentials/NAME.pem");
  IssueOptions& issue_options = add_issue_options(issue, run_issue);
  AccessScope& scope = issue_options.identity.scope;
  issue.add_choice({"--role", "What the holder may run"}, issue_options.role_name,
                   {"worker", "server", "administrator"});
  issue.add_text({"--subtree", "The only directory that the worker may access"}, scope.subtree);
  issue.add_flag({"--read-only", "The worker may change nothing"}, scope.is_read_only);
  issue.add_flag({"--root-squash", "The worker may not change or create root's files"},
                 scope.squashes_root);

  add_issue_options(
      group.add_subcommand("renew", "Replace credentials/NAME.pem by a new key and certificate"),
      run_renew);

  Command revoke = group.add_subcommand("revoke", "Refuse the certificates of a name, for good");
  RevokeOptions& revoke_options = revoke.set_action(run_revoke);
  revoke.add_text({"NAME", "The certificate's name", /*is_required=*/true}, revoke_options.name);
  add_cluster_options(revoke, revoke_options.access);
  revoke.add_flag({"--superseded", "Only those that are older than credentials/NAME.pem"},
                  revoke_options.is_superseded_only);
  revoke.add_duration({"--timeout", "How long to wait for the servers"}, revoke_options.timeout);

  Command list = group.add_subcommand("list", "List the files in credentials/ and revoked names");
  ListOptions& list_options = list.set_action(run_list);
  add_cluster_options(list, list_options.access);
  list.add_flag({"--json", "Print a JSON array"}, list_options.is_json);
  list.add_duration({"--timeout", "How long to wait for the servers"}, list_options.timeout);
}

}  // namespace capfs
