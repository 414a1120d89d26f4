#include "dev/dev_settings.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "base/whole_file.h"
#include "cli/cluster_directory.h"

namespace capfs {
namespace {

constexpr const char* kFileName = "dev.json";
constexpr int kFormatVersion = 1;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DevSettings, mount_count, serves_metrics,
                                                client_options, data_server_options)

bool is_dev_directory(const std::filesystem::path& directory) {
  return is_existing_path(directory / kFileName);
}

Result<DevSettings> read_dev_settings(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFileName;
  CAPFS_ASSIGN_OR_RETURN(const std::string text, read_whole_file(path));
  std::string cause;
  try {
    const auto json = nlohmann::json::parse(text);
    if (json.at("format_version") != kFormatVersion) {
      cause = fmt::format("format_version is not {}", kFormatVersion);
    } else if (json.at("mount_count") < 0 || json.at("mount_count") > kMaxMountCount) {
      cause = fmt::format("mount_count is not between 0 and {}", kMaxMountCount);
    } else {
      return json.get<DevSettings>();
    }
  } catch (const nlohmann::json::exception& error) {
    cause = escape_bytes(error.what());
  }
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", escape_bytes(path.native()), cause);
}

Result<void> write_dev_settings(const std::filesystem::path& directory,
                                const DevSettings& settings) {
  nlohmann::json json = settings;
  json["format_version"] = kFormatVersion;
  return write_whole_file(directory / kFileName, json.dump(2) + "\n", 0644);
}

}  // namespace capfs
