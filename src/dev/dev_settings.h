#pragma once

#include <filesystem>

#include "cli/command_line.h"

namespace capfs {

// What `capfs dev up` remembers beside cluster.toml, in dev.json.
struct DevSettings {
  uint32_t mount_count = 2;
  bool serves_metrics = false;
  OptionValues client_options;
  OptionValues data_server_options;
};

inline constexpr uint32_t kMaxMountCount = 4096;

// Whether `capfs dev up` created `directory`.
bool is_dev_directory(const std::filesystem::path& directory);

Result<DevSettings> read_dev_settings(const std::filesystem::path& directory);
Result<void> write_dev_settings(const std::filesystem::path& directory,
                                const DevSettings& settings);

}  // namespace capfs
