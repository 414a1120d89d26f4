#pragma once

// Answers to the data servers' questions about chunks. Those that take a NamespaceStore read
// thousands of records, and only records, so they run on a snapshot. All accept untrusted requests.

#include "metadata/files/state_machine/file_state.h"
#include "protocol/shard.pb.h"

namespace capfs::files {

// Sets `garbage_indices` to the chunks that no session can commit, for exclude_live_chunks().
// Leaves the incarnation unset. Fails with kInvalidArgument for too many chunks or another shard's.
Result<proto::FindGarbageChunksResponse> find_garbage_candidates(
    const FileState& state, const proto::FindGarbageChunksRequest& request);
// `store` must not be older than the state from which `response` came.
proto::FindGarbageChunksResponse exclude_live_chunks(const NamespaceStore& store,
                                                     const proto::FindGarbageChunksRequest& request,
                                                     proto::FindGarbageChunksResponse response);

proto::ListLiveChunksResponse list_live_chunks(const NamespaceStore& store,
                                               const proto::ListLiveChunksRequest& request);

}  // namespace capfs::files
