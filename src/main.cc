#include "cli/commands.h"
#include "cli/process_runtime.h"

int main(int argument_count, char** arguments) {
  capfs::initialize_process();
  return capfs::run_command_line(argument_count, arguments, [](capfs::Command root) {
    capfs::add_init_command(root);
    capfs::add_server_commands(root);
    capfs::add_mount_commands(root);
    capfs::add_administrator_commands(root);
    capfs::add_dev_commands(root);
    capfs::add_handoff_commands(root.add_subcommand("bench", "Run a benchmark"));
  });
}
