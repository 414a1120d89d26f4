#pragma once

#include "data/server_context.h"
#include "protocol/data.pb.h"

namespace capfs {

// Turns a writer's recipe into an ordinary chunk. It reads a source like any reader, by its ID and
// digest, so a recipe reaches only bytes that its sender could read itself.
class RecipeAssembler {
 public:
  explicit RecipeAssembler(ServerContext& context);

  // Returns the whole chunk of `request`, verified against its digest. Returns nullopt, in bounded
  // time, if it rejects the recipe, and then describes that in `response`.
  Task<std::optional<ChunkSlice>> assemble_chunk(const proto::WriteChunkRequest* request,
                                                 Buffer payload,
                                                 proto::WriteChunkResponse* response);

 private:
  Task<Result<ChunkSlice>> run_assembly(const proto::WriteChunkRequest* request, Buffer payload,
                                        proto::WriteChunkResponse* response);
  // Leaves `output` empty if no member of the copyset returns the blocks.
  Task<> read_source(const proto::ChunkReference* source, BlockRange blocks, ChunkSlice* output);
  Task<Result<ChunkSlice>> read_from_member(ServerIndex server_index,
                                            const proto::ChunkReference* source, BlockRange blocks);

  ServerContext& context_;
  // Bounds the memory of sources and results, which a small request can make large.
  Semaphore assembly_bytes_;
  Counter& assembled_count_;
  Counter& rejected_count_;
};

}  // namespace capfs
