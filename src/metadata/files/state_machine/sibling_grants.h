#pragma once

#include "metadata/files/state_machine/capability_arbiter.h"

namespace capfs::files {

// Adds the entries and grants that `lookup.siblings()` asks for to `reply`, which answers the
// successful `lookup` and is the session's next event. Revokes nothing and passes no waiter.
void grant_siblings(const NamespaceStore& store, const FileTables& tables, const FileLimits& limits,
                    CapabilityArbiter& arbiter, const Session& session,
                    const proto::LookupOperation& lookup, proto::OperationReply& reply);

// Executes `operation`. The result must be the session's next event.
proto::OperationReply grant_directories(const NamespaceStore& store, FileTables& tables,
                                        const FileLimits& limits, CapabilityArbiter& arbiter,
                                        const Session& session,
                                        const proto::GrantDirectoriesOperation& operation);

}  // namespace capfs::files
