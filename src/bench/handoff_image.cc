#include "bench/handoff_image.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mount.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "base/text.h"
#include "bench/handoff_file.h"
#include "bench/pattern_file.h"
#include "bench/source_file.h"
#include "cli/cluster_directory.h"
#include "cli/process_runtime.h"
#include "dev/process.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFilesPerDirectory = 64;
constexpr uint64_t kFillPercent = 85;

struct ImageFile {
  fs::path path;
  uint64_t content_seed = 0;
  uint64_t size = 0;
};

// The sizes are log-uniform.
std::vector<ImageFile> list_image_files(const proto::HandoffRead& read) {
  std::mt19937_64 random(read.content_seed());
  std::vector<ImageFile> files;
  for (uint64_t remaining = read.file_size() * kFillPercent / 100; remaining > 0;) {
    const double exponent = 12 + (static_cast<double>(random() % 10'000) / 1000);
    const uint64_t size = std::min(remaining, static_cast<uint64_t>(std::exp2(exponent)));
    files.push_back(
        {fmt::format("{}/{}", files.size() / kFilesPerDirectory, files.size()), random(), size});
    remaining -= size;
  }
  return files;
}

// `directory` receives the program's output.
Result<void> run_tool(std::vector<std::string> arguments, const fs::path& directory) {
  const std::string name = arguments.front();
  const fs::path log_file = directory / "log";
  CAPFS_ASSIGN_OR_RETURN(Process process, Process::spawn({.arguments = std::move(arguments),
                                                          .output_file = log_file}));
  if (process.wait_for_exit(1h) && process.get_exit_status() == 0) return {};
  return make_error(ErrorCode::kIoError, "{} failed:{}", name, read_log_tail(log_file));
}

void remove_tree(const fs::path& directory) {
  std::error_code ignored_error;
  fs::remove_all(directory, ignored_error);
}

}  // namespace

Result<FileDescriptor> build_image(const proto::HandoffRead& read) {
  CAPFS_ASSIGN_OR_RETURN(const fs::path directory, create_temporary_directory());
  const absl::Cleanup directory_remover = [&] { remove_tree(directory); };
  for (const ImageFile& file : list_image_files(read)) {
    const fs::path path = directory / "tree" / file.path;
    CAPFS_RETURN_IF_ERROR(ensure_directory(path.parent_path()));
    CAPFS_RETURN_IF_ERROR(write_pattern_file(path, file.content_seed, file.size));
  }
  const fs::path image_path = directory / "image";
  CAPFS_RETURN_IF_ERROR(
      run_tool({"mkfs.ext4", "-q", "-b4096", "-i131072", "-O^has_journal", "-d", directory / "tree",
                image_path, fmt::format("{}k", read.file_size() / kKiB)},
               directory));
  return open_source_file(image_path);
}

Result<void> verify_image(const fs::path& path, const proto::HandoffRead& read, uint64_t order_seed,
                          const std::function<void()>& on_mounted) {
  CAPFS_ASSIGN_OR_RETURN(const fs::path directory, create_temporary_directory());
  const fs::path mount_point = directory / "mount";
  const absl::Cleanup unmounter = [&] {
    ::umount2(mount_point.c_str(), MNT_DETACH);
    remove_tree(directory);
  };
  CAPFS_RETURN_IF_ERROR(ensure_directory(mount_point));
  CAPFS_RETURN_IF_ERROR(run_tool(
      {"mount", "-t", "ext4", "-o", "loop,ro,nosuid,nodev,noexec", path, mount_point}, directory));
  on_mounted();
  std::vector<ImageFile> files = list_image_files(read);
  std::ranges::shuffle(files, std::mt19937_64(order_seed));
  files.resize(divide_rounding_up(files.size() * kPartialReadPercent, 100));
  for (const ImageFile& file : files) {
    CAPFS_RETURN_IF_ERROR(
        verify_pattern_file(mount_point / file.path, file.content_seed, file.size));
  }
  return {};
}

}  // namespace capfs
