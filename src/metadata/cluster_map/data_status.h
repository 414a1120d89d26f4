#pragma once

#include <span>

#include "rpc/data_plane/cluster_map.h"

namespace capfs {

// `responses` has one element for each server of `map`, which is null for a server that is down.
using HeartbeatResponses = std::span<const proto::HeartbeatResponse* const>;

// True if `member`, which has sent `response`, has every chunk of the copyset that it should have.
bool has_all_chunks(const proto::HeartbeatResponse& response, CopysetId copyset_id,
                    const proto::CopysetMember& member);

proto::GetDataStatusResponse compute_data_status(const proto::ClusterMap& map,
                                                 HeartbeatResponses responses,
                                                 const proto::GetDataStatusRequest& request);

// Counts the servers that are up and in service. Fails with kBusy if there is none.
Result<proto::GetDataSpaceResponse> compute_data_space(const proto::ClusterMap& map,
                                                       HeartbeatResponses responses);

}  // namespace capfs
