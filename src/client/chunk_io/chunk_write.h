#pragma once

#include "client/chunk_io/chunk_io.h"
#include "client/chunk_io/chunk_operation.h"

namespace capfs {

// Implements ChunkIo::write_chunk().
Task<Result<proto::ChunkReference>> write_to_any_copyset(OperationContext* context,
                                                         ChunkSlice chunk,
                                                         ChunkIo::ChunkIdAllocator allocate_id,
                                                         proto::TransferClass transfer_class);

// Implements ChunkIo::write_recipe().
Task<Result<proto::ChunkReference>> write_recipe_to_any_copyset(
    OperationContext* context, ChunkSlice chunk, proto::ChunkRecipe recipe,
    ChunkIo::ChunkIdAllocator allocate_id, std::vector<proto::ChunkId>* missing_source_ids);

}  // namespace capfs
