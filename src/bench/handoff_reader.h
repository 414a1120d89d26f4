#pragma once

#include <filesystem>
#include <optional>

#include "cli/process_runtime.h"

namespace capfs {

struct HandoffReaderOptions {
  ClusterAccess access;
  std::filesystem::path mount_point;
  std::optional<Address> writer_address;  // Required.
  std::optional<Address> listen_address;  // For the link test.
  // For the first contact, so that readers can be started before the writer.
  Duration join_timeout = 10min;
};

// Executes the writer's reads until it has finished. Fails if the writer refuses the reader or
// stops answering, or if a read was not verified.
Result<void> run_handoff_reader(const HandoffReaderOptions& options);

}  // namespace capfs
