#pragma once

#include <csignal>

#include "base/config_file.h"
#include "cli/cli_test_helpers.h"
#include "rpc/http_client.h"

namespace capfs {

inline constexpr std::string_view kHostileName = "<img src=x>\"'&amp;\n</td>\xff\\";
// The result of escape_bytes().
inline constexpr std::string_view kEscapedName = R"(<img src=x>\x22'&amp;\x0a</td>\xff\x5c)";

// A child process that ends with this object, or else with the test process.
class BackgroundProgram {
 public:
  BackgroundProgram(std::vector<std::string> arguments, std::filesystem::path log_file)
      : log_file_(std::move(log_file)), process_(spawn_process(std::move(arguments))) {}
  BackgroundProgram(const BackgroundProgram&) = delete;
  BackgroundProgram& operator=(const BackgroundProgram&) = delete;
  ~BackgroundProgram() {
    stop_process();
    if (testing::Test::HasFailure()) fmt::print("{}\n", read_log_tail(log_file_));
  }

  // Returns the exit status.
  std::optional<int> stop_process() {
    process_.send_signal(SIGTERM);
    if (!process_.wait_for_exit(60s)) process_.send_signal(SIGKILL);
    return process_.get_exit_status();
  }

  // Returns the address of the first URL in the log.
  Result<Address> wait_for_address() const {
    Result<Address> address = make_error(ErrorCode::kTimeout, "no URL in {}", log_file_.native());
    wait_until([&] {
      const std::string log = read_text(log_file_);
      const size_t start = log.find("http://");
      const size_t end = start == std::string::npos ? start : log.find('/', start + 7);
      if (end != std::string::npos) address = parse_address(log.substr(start + 7, end - start - 7));
      return address.has_value();
    });
    return address;
  }

 private:
  Process spawn_process(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig=TERM"});
    return Process::spawn({.arguments = std::move(arguments), .output_file = log_file_}).value();
  }

  std::filesystem::path log_file_;
  Process process_;
};

// The cluster's own loopback address, on which a test can use any port.
inline std::string get_cluster_host(const DevCluster& cluster) {
  return read_cluster_config(cluster.get_cluster_file()).value().data_servers[0].address.host;
}

// Mounts the cluster on the directory "hostile", as a client with the name kHostileName.
inline std::vector<std::string> make_hostile_mount_command(const DevCluster& cluster,
                                                           const Address& metrics_address) {
  const std::filesystem::path& directory = cluster.get_temporary_directory();
  std::filesystem::create_directory(directory / "hostile");
  return add_namespace_option({get_capfs_path(), "mount", directory / "hostile", "--cluster",
                               cluster.get_cluster_file(), "--cache-directory", directory / "cache",
                               "--name", std::string(kHostileName), "--metrics-listen",
                               metrics_address.format()});
}

}  // namespace capfs
