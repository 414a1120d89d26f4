#pragma once

#include <sys/stat.h>

#include "sim/cluster/simulated_client.h"

namespace capfs::sim {

// Copies `source_path` to the new file `path`, as cp does, and closes both.
inline Task<Result<void>> copy_file(SimulatedClient* client, std::string source_path,
                                    std::string path) {
  CAPFS_CO_RETURN_IF_ERROR(co_await client->create_path(path, S_IFREG | 0644));
  CopyRequest request{.size = kGiB};
  CAPFS_CO_ASSIGN_OR_RETURN(request.source_handle, co_await client->open_path(source_path, false));
  CAPFS_CO_ASSIGN_OR_RETURN(request.handle, co_await client->open_path(path, true));
  CAPFS_CO_ASSIGN_OR_RETURN(const InodeId source_id, co_await client->resolve_path(source_path));
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult source,
                            co_await client->get_client().get_attributes(source_id));
  while (request.offset < source.attributes.size()) {
    CAPFS_CO_ASSIGN_OR_RETURN(const uint64_t size,
                              co_await client->get_client().copy_range(request));
    request.source_offset = request.offset += size;
  }
  client->get_client().close(request.source_handle);
  client->get_client().close(request.handle);
  co_return Result<void>();
}

}  // namespace capfs::sim
