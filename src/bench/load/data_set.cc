#include "bench/load/data_set.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>
#include <numbers>

namespace capfs {
namespace {

// Returns values in [0, 1) that cover the range evenly for any run of consecutive indices, so the
// size of a file is independent of its popularity.
double get_size_position(uint32_t index) { return std::fmod(index * std::numbers::phi, 1); }

uint64_t interpolate_size(uint64_t minimum, uint64_t maximum, double position) {
  const double ratio = static_cast<double>(maximum) / static_cast<double>(minimum);
  return std::llround(static_cast<double>(minimum) * std::pow(ratio, position));
}

}  // namespace

DataSet::DataSet(proto::LoadDataSet description)
    : description_(std::move(description)),
      root_path_(fmt::format("/capfs-load-{}", description_.seed())) {}

std::string DataSet::get_directory_path(uint32_t directory_index) const {
  return fmt::format("{}/files-{}", root_path_, directory_index % description_.directory_count());
}

std::string DataSet::get_shared_directory_path(uint32_t directory_index) const {
  return fmt::format("{}/shared-{}", root_path_, directory_index);
}

std::vector<std::string> DataSet::list_directory_paths() const {
  std::vector<std::string> paths;
  paths.reserve(description_.directory_count() + kSharedDirectoryCount);
  for (uint32_t index = 0; index < description_.directory_count(); ++index) {
    paths.push_back(get_directory_path(index));
  }
  for (uint32_t index = 0; index < kSharedDirectoryCount; ++index) {
    paths.push_back(get_shared_directory_path(index));
  }
  return paths;
}

LoadFile DataSet::get_small_file(uint32_t index) const {
  constexpr uint64_t kMinFileBytes = 1024;
  return {fmt::format("{}/file-{}", get_directory_path(index), index),
          (description_.seed() << 32) + index,
          interpolate_size(kMinFileBytes, description_.max_file_bytes(), get_size_position(index))};
}

LoadFile DataSet::get_artifact(uint32_t index) const {
  // The most popular artifact is the largest.
  return {fmt::format("{}/artifact-{}", get_directory_path(index), index),
          ~((description_.seed() << 32) + index), get_artifact_size(1 - get_size_position(index))};
}

uint64_t DataSet::get_artifact_size(double position) const {
  return interpolate_size(kMinArtifactBytes, description_.max_artifact_bytes(), position);
}

std::string DataSet::format_published_name(const LoadFile& file) {
  return fmt::format("{}-{}", file.content_seed, file.size);
}

std::optional<LoadFile> DataSet::parse_published_name(const std::string& directory_path,
                                                      const std::string& name) {
  LoadFile file{.path = directory_path + "/" + name};
  const std::pair<std::string, std::string> fields = absl::StrSplit(name, '-');
  if (absl::SimpleAtoi(fields.first, &file.content_seed) &&
      absl::SimpleAtoi(fields.second, &file.size)) {
    return file;
  }
  return std::nullopt;
}

}  // namespace capfs
