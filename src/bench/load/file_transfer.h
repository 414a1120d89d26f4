#pragma once

// Writes and verifies the files of a load.

#include <functional>

#include "bench/load/data_set.h"
#include "bench/load/load_target.h"

namespace capfs {

// Awaited after each block, with its size. The transfer ends early if it returns false.
using BlockHandler = std::function<Task<bool>(uint64_t block_size)>;

// Reads `file` through `handle`, and closes that. Fails with kCorrupt for a wrong byte or size.
Task<Result<void>> verify_open_file(LoadTarget* target, FileHandle handle, LoadFile file,
                                    BlockHandler handle_block = {});
Task<Result<void>> verify_file(LoadTarget* target, LoadFile file, BlockHandler handle_block = {});

// Creates, writes, syncs and closes `file`. Returns the size that it has reached.
Task<Result<uint64_t>> save_file(LoadTarget* target, LoadFile file, BlockHandler handle_block = {});

// Fails with kCorrupt if `path` exists.
Task<Result<void>> verify_absence(LoadTarget* target, std::string path);

}  // namespace capfs
