#pragma once

#include "client/chunk_io/chunk_io.h"
#include "client/chunk_io/chunk_operation.h"
#include "protocol/chunk.h"
#include "protocol/types.pb.h"

namespace capfs {

// Implements ChunkIo::read_chunk().
Task<Result<ChunkSlice>> read_from_copyset(OperationContext* context, proto::ChunkReference chunk,
                                           BlockRange blocks, ChunkAssembly* assembly,
                                           proto::TransferClass transfer_class);

}  // namespace capfs
