#pragma once

#include "client/client.h"
#include "client/read/metadata_fetcher.h"

namespace capfs {

// Returns what Client::seek() does, in time that is proportional to the data that it passes and
// independent of the size of the holes. Fails with kStaleFill, after which the caller acquires the
// capability again and retries.
Task<Result<std::optional<uint64_t>>> find_seek_offset(MetadataFetcher* metadata, FillToken token,
                                                       uint64_t offset, SeekTarget target);

}  // namespace capfs
