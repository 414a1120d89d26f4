// The commands that list and evict clients; see docs/operations.md.

#include "base/text.h"
#include "cli/commands.h"
#include "cli/operations/administrator_session.h"
#include "cli/operations/client_list.h"

namespace capfs {
namespace {

struct ClientCommandOptions : AdministratorOptions {
  std::string name;
  bool is_json = false;
};

Result<void> run_list(const ClientCommandOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_ASSIGN_OR_RETURN(const auto clients,
                         session->run(list_clients(&session->get_administrator())));
  std::string text = fmt::format("{:<32} {:<16} {:>8} {:>12}\n", "CLIENT", "CERTIFICATE",
                                 "SESSIONS", "CAPABILITIES");
  for (const ClientSessions& client : clients) {
    text += fmt::format("{:<32} {:<16} {:>8} {:>12}\n", escape_bytes(client.client_name),
                        client.certificate_name, client.sessions.size(), client.holder_count);
  }
  fmt::print("{}", options.is_json ? convert_clients_to_json(clients).dump(2) + "\n" : text);
  return {};
}

Result<void> run_evict(const ClientCommandOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options));
  CAPFS_ASSIGN_OR_RETURN(const size_t session_count,
                         session->run(evict_client(&session->get_administrator(), options.name)));
  fmt::print(
      "Evicted {} sessions of {}. If it is running, it opens new ones unless its certificate is "
      "revoked.\n",
      session_count, escape_bytes(options.name));
  return {};
}

}  // namespace

void add_client_commands(Command parent) {
  Command client = parent.add_subcommand("client", "List and evict clients");
  Command list = client.add_subcommand("list", "List the clients that have a session");
  ClientCommandOptions& list_options = list.set_action(run_list);
  add_administrator_options(list, list_options);
  list.add_flag({"--json", "Print a JSON array"}, list_options.is_json);

  Command evict = client.add_subcommand(
      "evict", "End a client's sessions when their leases expire; it loses its buffered writes");
  ClientCommandOptions& evict_options = evict.set_action(run_evict);
  add_administrator_options(evict, evict_options);
  evict.add_text({"NAME", "As in `capfs client list`", /*is_required=*/true}, evict_options.name);
}

}  // namespace capfs
