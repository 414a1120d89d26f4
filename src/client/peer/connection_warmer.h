#pragma once

#include "client/peer/tracker_client.h"

namespace capfs {

// Opens connections to the data servers and to some other clients of this subtree before a read
// needs them, and replaces those that are lost. Never returns.
Task<> warm_connections(EventLoop* loop, DataServerCaller* caller, TrackerClient* tracker,
                        PeerTable* peers, SwarmPlan::Member own_member);

}  // namespace capfs
