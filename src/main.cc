#include "bench/commands.h"
#include "check/check_commands.h"
#include "cli/certificate_commands.h"
#include "cli/commands.h"
#include "cli/process_runtime.h"
#include "dev/dev_commands.h"

// jemalloc's settings, which MALLOC_CONF overrides. Buffers pass between threads, so each further
// arena retains free ones of its own. The background thread returns them in an idle process too.
// See journal/allocator.md.
extern "C" const char* malloc_conf;
const char* malloc_conf = "narenas:4,background_thread:true";

int main(int argument_count, char** arguments) {
  capfs::initialize_process();
  return capfs::run_command_line(argument_count, arguments, [](capfs::Command root) {
    capfs::add_init_command(root);
    capfs::add_certificate_commands(root);
    capfs::add_server_commands(root);
    capfs::add_mount_commands(root);
    capfs::add_doctor_command(root);
    capfs::add_administrator_commands(root);
    capfs::add_tree_commands(root);
    capfs::add_quota_commands(root);
    capfs::add_trash_commands(root);
    capfs::add_dev_commands(root);
    capfs::add_check_commands(root.add_subcommand("check", "Check the consistency of mounts"));
    const capfs::Command bench = root.add_subcommand("bench", "Run a benchmark");
    capfs::add_handoff_commands(bench);
    capfs::add_load_commands(bench);
    capfs::add_failover_command(bench);
    capfs::add_storm_command(bench);
    capfs::add_publish_command(bench);
    capfs::add_log_command(bench);
  });
}
