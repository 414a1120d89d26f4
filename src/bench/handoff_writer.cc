#include "bench/handoff_writer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <cstdio>
#include <random>

#include "base/text.h"
#include "bench/handoff_file.h"
#include "bench/handoff_image.h"
#include "bench/source_file.h"
#include "cli/cluster_directory.h"
#include "fuse/control.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kDurableBytesName = "capfs_client_uploaded_bytes_total";
constexpr const char* kSentBytesName = "capfs_transport_sent_bytes_total";

uint64_t generate_seed() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

struct HandoffWriter {
  Result<void> run_link_test() {
    read.set_read_number(read.read_number() + 1);
    proto::HandoffRead step = read;
    step.mutable_link_test()->set_duration_ms(workload.link_test_duration / 1ms);
    CAPFS_ASSIGN_OR_RETURN(const std::vector<ReadSample> samples,
                           run_handoff_step(coordinator, step, read_timeout));
    report.add_outcomes(samples);
    report.add_link_rates(samples);
    return {};
  }

  // Returns 0 for another file system.
  double read_counter(const std::string& name) const {
    return read_mount_metric(mount_point, name).value_or(0);
  }

  // Returns the file to copy, or none for generated content.
  Result<FileDescriptor> prepare_source(const std::filesystem::path& source_path,
                                        WriterSample& sample) {
    sample.file_size = sample.nonzero_bytes = read.file_size();
    if (read.is_image()) return build_image(read);
    if (source_path.empty()) return FileDescriptor();
    CAPFS_ASSIGN_OR_RETURN(FileDescriptor source, open_source_file(source_path));
    CAPFS_ASSIGN_OR_RETURN(const ContentSummary summary, summarize_content(source));
    read.set_file_size(summary.size);
    read.set_content_hash(summary.hash);
    sample.file_size = summary.size;
    sample.nonzero_bytes = summary.nonzero_bytes;
    return source;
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
    WriterSample sample;
    CAPFS_ASSIGN_OR_RETURN(
        const FileDescriptor source,
        prepare_source(is_warm_up ? workload.old_file : workload.new_file, sample));

    const double initial_durable_bytes = read_counter(kDurableBytesName);
    const double initial_sent_bytes = read_counter(kSentBytesName);
    sample.start_time = Clock::now();
    CAPFS_ASSIGN_OR_RETURN(
        FileDescriptor file,
        source.is_open()
            ? copy_source_file(source, write_path, read.has_content_hash() ? O_TRUNC : 0)
            : write_handoff_file(write_path, read));
    sample.last_write_time = Clock::now();
    sample.dirty_bytes =
        std::max(0.0, static_cast<double>(sample.file_size) -
                          (read_counter(kDurableBytesName) - initial_durable_bytes));
    if (workload.writer_mode == "close") {
      CAPFS_RETURN_IF_ERROR(check_system_call(::close(file.release()), "close", write_path));
    }
    if (write_path != path) {
      CAPFS_RETURN_IF_ERROR(
          check_system_call(::rename(write_path.c_str(), path.c_str()), "rename", write_path));
    }
    sample.end_time = Clock::now();
    if (workload.should_print_progress) fmt::print(stderr, "Read {} starts\n", read.read_number());

    CAPFS_ASSIGN_OR_RETURN(const std::vector<ReadSample> samples,
                           run_handoff_step(coordinator, read, read_timeout));
    report.add_outcomes(samples);
    sample.sent_bytes = read_counter(kSentBytesName) - initial_sent_bytes;
    if (!is_warm_up) report.add_times(samples, sample);
    if (file.is_open())
      CAPFS_RETURN_IF_ERROR(check_system_call(::close(file.release()), "close", path));
    return check_system_call(is_new_path && !is_warm_up ? ::unlink(path.c_str()) : 0, "remove",
                             path);
  }

  const HandoffWorkload& workload;
  const std::filesystem::path& mount_point;
  Coordinator& coordinator;
  Duration read_timeout;
  HandoffReport report{workload};
  proto::HandoffRead read{};
};

}  // namespace

Result<HandoffReport> run_handoff_writer(const HandoffWorkload& workload,
                                         const std::filesystem::path& mount_point,
                                         Coordinator& coordinator, Duration read_timeout) {
  HandoffWriter writer{workload, mount_point, coordinator, read_timeout};
  writer.read.set_run_id(generate_seed());
  writer.read.set_file_size(workload.file_size);
  writer.read.set_start_spread_ms(workload.start_spread / 1ms);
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
  const bool is_generated = workload.new_file.empty();
  const bool has_old_version =
      is_generated ? workload.publish_mode != "new" : !workload.old_file.empty();
  if (has_old_version) CAPFS_RETURN_IF_ERROR(writer.run_round(/*is_warm_up=*/true));
  // A second round would find the file in every cache.
  const uint32_t round_count = is_generated ? workload.round_count : 1;
  for (uint32_t round_index = 0; round_index < round_count; ++round_index) {
    CAPFS_RETURN_IF_ERROR(writer.run_round(/*is_warm_up=*/false));
  }
  return std::move(writer.report);
}

}  // namespace capfs
