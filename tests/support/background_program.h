#pragma once

#include <csignal>

#include "base/config_file.h"
#include "support/mount_fixture.h"

namespace capfs {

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
      const std::string log = read_file(log_file_).value_or("");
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

}  // namespace capfs
