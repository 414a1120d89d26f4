#pragma once

#include "data/healing/shard_queries.h"

namespace capfs {

// Disposes of the chunks of copysets in which this server was replaced: sends the members those
// that they lack, and deletes a chunk once every member has it. Never returns.
Task<> run_stray_chunk_transfer(ServerContext* context, ShardQueries* queries);

}  // namespace capfs
