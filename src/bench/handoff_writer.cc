#include "bench/handoff_writer.h"

#include <absl/cleanup/cleanup.h>

#include <cstdio>
#include <random>

#include "base/text.h"
#include "bench/handoff_file.h"
#include "bench/handoff_image.h"
#include "cli/cluster_directory.h"
#include "fuse/control.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

uint64_t generate_seed() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

Result<void> check_call(int return_value, const char* operation,
                        const std::filesystem::path& path) {
  if (return_value == 0) return {};
  const int error_number = errno;
  return make_system_error(error_number,
                           fmt::format("{} {}", operation, escape_bytes(path.native())));
}

struct HandoffWriter {
  Result<void> run_link_test() {
    read.set_read_number(read.read_number() + 1);
    proto::HandoffRead step = read;
    step.mutable_link_test()->set_duration_ms(workload.link_test_duration / 1ms);
    CAPFS_ASSIGN_OR_RETURN(const std::vector<ReadSample> samples,
                           coordinator.run_read(step, read_timeout));
    report.add_outcomes(samples);
    report.add_link_rates(samples);
    return {};
  }

  // Returns 0 for another file system.
  double read_durable_bytes() const {
    return read_mount_metric(mount_point, "capfs_client_uploaded_bytes_total").value_or(0);
  }

  Result<void> run_round(bool is_warm_up) {
    const bool is_new_path = workload.publish_mode == "new";
    read.set_read_number(read.read_number() + 1);
    read.set_file_index(is_new_path ? read.read_number() : 0);
    if (workload.publish_mode == "rebuild" && !is_warm_up) {
      read.set_rebuild_seed(generate_seed() | 1);
    } else {
      read.set_content_seed(generate_seed());
    }
    read.set_is_image(workload.read_mode == "mount");
    read.set_is_partial(workload.read_mode == "partial" && !is_warm_up);
    const std::filesystem::path path = get_handoff_path(mount_point, read);
    std::filesystem::path write_path = path;
    if (workload.publish_mode == "rename" || workload.publish_mode == "rebuild")
      write_path += ".new";
    FileDescriptor image;
    if (read.is_image()) {
      CAPFS_ASSIGN_OR_RETURN(image, build_image(read));
    }

    const double initial_durable_bytes = read_durable_bytes();
    const TimePoint start_time = Clock::now();
    CAPFS_ASSIGN_OR_RETURN(FileDescriptor file, read.is_image()
                                                    ? copy_image(image, write_path)
                                                    : write_handoff_file(write_path, read));
    const TimePoint last_write_time = Clock::now();
    const double durable_bytes = read_durable_bytes() - initial_durable_bytes;
    if (workload.writer_mode == "close") {
      CAPFS_RETURN_IF_ERROR(check_call(::close(file.release()), "close", write_path));
    }
    if (write_path != path) {
      CAPFS_RETURN_IF_ERROR(
          check_call(::rename(write_path.c_str(), path.c_str()), "rename", write_path));
    }
    const Duration writer_duration = Clock::now() - start_time;
    if (workload.should_print_progress) fmt::print(stderr, "Read {} starts\n", read.read_number());

    CAPFS_ASSIGN_OR_RETURN(const std::vector<ReadSample> samples,
                           coordinator.run_read(read, read_timeout));
    report.add_outcomes(samples);
    if (!is_warm_up) {
      report.add_times(samples, last_write_time, writer_duration,
                       std::max(0.0, static_cast<double>(workload.file_size) - durable_bytes));
    }
    if (file.is_open()) CAPFS_RETURN_IF_ERROR(check_call(::close(file.release()), "close", path));
    return check_call(is_new_path ? ::unlink(path.c_str()) : 0, "remove", path);
  }

  const HandoffWorkload& workload;
  const std::filesystem::path& mount_point;
  HandoffCoordinator& coordinator;
  Duration read_timeout;
  HandoffReport report{workload};
  proto::HandoffRead read{};
};

}  // namespace

Result<HandoffReport> run_handoff_writer(const HandoffWorkload& workload,
                                         const std::filesystem::path& mount_point,
                                         HandoffCoordinator& coordinator, Duration read_timeout) {
  HandoffWriter writer{workload, mount_point, coordinator, read_timeout};
  writer.read.set_run_id(generate_seed());
  writer.read.set_file_size(workload.file_size);
  const std::filesystem::path directory = get_handoff_directory(mount_point, writer.read.run_id());
  CAPFS_RETURN_IF_ERROR(ensure_directory(directory));
  const absl::Cleanup directory_remover = [&] {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (!error) return;
    fmt::print(stderr, "capfs: remove {}: {}\n", escape_bytes(directory.native()), error.message());
  };

  if (workload.link_test_duration > 0s) CAPFS_RETURN_IF_ERROR(writer.run_link_test());
  // Creates the old version, and puts it in every reader's cache.
  if (workload.publish_mode != "new") CAPFS_RETURN_IF_ERROR(writer.run_round(/*is_warm_up=*/true));
  for (uint32_t round_index = 0; round_index < workload.round_count; ++round_index) {
    CAPFS_RETURN_IF_ERROR(writer.run_round(/*is_warm_up=*/false));
  }
  return std::move(writer.report);
}

}  // namespace capfs
