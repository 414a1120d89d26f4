#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/load/load.pb.h"

namespace capfs {

// A file whose content is the ContentPattern of `content_seed`.
struct LoadFile {
  std::string path;
  uint64_t content_seed = 0;
  uint64_t size = 0;
};

// The names, sizes and contents of a load:
//
//   /capfs-load-SEED/files-D/file-I        small files, I modulo the directory count being D
//   /capfs-load-SEED/files-D/artifact-I    from 1 MB to the maximum, evenly on a logarithmic scale
//   /capfs-load-SEED/shared-S/SEED-SIZE    published by any client while the load runs
class DataSet {
 public:
  static constexpr uint32_t kSharedDirectoryCount = 32;
  static constexpr uint64_t kMinArtifactBytes = 1'000'000;

  explicit DataSet(proto::LoadDataSet description);

  const proto::LoadDataSet& get_description() const { return description_; }
  const std::string& get_root_path() const { return root_path_; }
  std::string get_directory_path(uint32_t directory_index) const;
  std::string get_shared_directory_path(uint32_t directory_index) const;
  // Without the root.
  std::vector<std::string> list_directory_paths() const;

  // A lower index is more popular.
  LoadFile get_small_file(uint32_t index) const;
  LoadFile get_artifact(uint32_t index) const;
  // `position` is from 0, for the smallest, to 1.
  uint64_t get_artifact_size(double position) const;

  static std::string format_published_name(const LoadFile& file);
  // Returns nullopt unless `name` comes from format_published_name().
  static std::optional<LoadFile> parse_published_name(const std::string& directory_path,
                                                      const std::string& name);

 private:
  proto::LoadDataSet description_;
  std::string root_path_;
};

}  // namespace capfs
