#include "cli/monitoring/metrics_server.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <limits>

namespace capfs {
namespace {

double read_resident_bytes() {
  double total_page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * static_cast<double>(::sysconf(_SC_PAGESIZE));
}

void sample_process(ProcessRuntime& runtime, const std::filesystem::path& directory) {
  Metrics& metrics = runtime.get_metrics();
  const Duration expiry_time(runtime.get_credentials().identity.expiry_time_ns);
  metrics
      .add_gauge("capfs_certificate_expiry_timestamp_seconds",
                 "When the certificate in use expires, since 1970")
      .Set(std::chrono::duration<double>(expiry_time).count());

  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  const auto convert_size = [&](uintmax_t size) {
    return error ? std::numeric_limits<double>::quiet_NaN() : static_cast<double>(size);
  };
  metrics.add_gauge("capfs_disk_size_bytes", "Size of the state or cache directory's file system")
      .Set(convert_size(space.capacity));
  metrics.add_gauge("capfs_disk_available_bytes", "Free space for the state or cache directory")
      .Set(convert_size(space.available));

  metrics.add_gauge("process_resident_memory_bytes", "Resident memory").Set(read_resident_bytes());
  Counter& cpu_time = metrics.add_counter("process_cpu_seconds_total", "User and system CPU time");
  cpu_time.Increment((static_cast<double>(std::clock()) / CLOCKS_PER_SEC) - cpu_time.Value());
}

Result<std::unique_ptr<HttpServer>> start_http_server(const Address& address,
                                                      std::function<std::string()> format_metrics) {
  auto server = HttpServer::start(
      address,
      [format_metrics = std::move(format_metrics)](std::string_view path) -> Result<HttpDocument> {
        if (path != "/metrics") return make_error(ErrorCode::kNotFound, "the path is /metrics");
        return HttpDocument{"text/plain; version=0.0.4; charset=utf-8", format_metrics()};
      });
  if (!server) server.error().message = "--metrics-listen: " + server.error().message;
  return server;
}

}  // namespace

void add_metrics_option(Command command, std::optional<Address>& address) {
  command.add_address({"--metrics-listen", "Serve Prometheus metrics over HTTP; default: off"},
                      address);
}

Result<std::unique_ptr<HttpServer>> start_metrics_server(const std::optional<Address>& address,
                                                         ProcessRuntime& runtime,
                                                         MonitoredProcess process) {
  if (!address) return nullptr;
  Metrics& metrics = runtime.get_metrics();
  metrics
      .add_gauge("capfs_process_info", "Always 1",
                 {{"cluster_id", runtime.get_config().cluster_id},
                  {"role", process.role},
                  {"name", process.name},
                  {"version", CAPFS_VERSION}})
      .Set(1);
  metrics.add_gauge("process_start_time_seconds", "When the process started, since 1970")
      .SetToCurrentTime();
  CAPFS_ASSIGN_OR_RETURN(
      auto server,
      start_http_server(*address, [&runtime, directory = std::move(process.directory)] {
        sample_process(runtime, directory);
        return runtime.get_metrics().format_text();
      }));
  spdlog::info("serving metrics on http://{}/metrics", server->get_address().format());
  return server;
}

Result<void> check_metrics_address(const std::optional<Address>& address) {
  if (address) CAPFS_RETURN_IF_ERROR(start_http_server(*address, [] { return std::string(); }));
  return {};
}

}  // namespace capfs
