#pragma once

// Answers to the calls that read the state. The caller authenticates the session and confirms the
// leadership. All accept untrusted requests.

#include "metadata/files/leader/page_group_cache.h"
#include "metadata/files/state_machine/file_state.h"
#include "protocol/shard.pb.h"

namespace capfs::files {

// Both fail with kCapabilityNotHeld unless the request's session has pinned the inode.
Result<proto::ReadExtentsResponse> read_extents(const FileState& state,
                                                const proto::ReadExtentsRequest& request,
                                                PageGroupCache& groups);
Result<proto::ReadDirectoryResponse> read_directory(const FileState& state,
                                                    const proto::ReadDirectoryRequest& request);

proto::ListRecordsResponse list_records(const FileState& state,
                                        const proto::ListRecordsRequest& request);
proto::ListFileChunksResponse list_file_chunks(const NamespaceStore& store,
                                               const proto::ListFileChunksRequest& request);
proto::ScanDirectoryResponse scan_directory(const FileState& state,
                                            const proto::ScanDirectoryRequest& request);
Result<proto::ReadInodesResponse> read_inodes(const FileState& state,
                                              const proto::ReadInodesRequest& request);
proto::GetShardStatisticsResponse get_statistics(const FileState& state);

}  // namespace capfs::files
