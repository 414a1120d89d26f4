#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "raft/raft.pb.h"

// The framing of the records in a log segment; see docs/formats/raft-log.md.
namespace capfs::raft {

// Where a record starts. It seeds the header's checksum, so a record is valid nowhere else.
struct RecordAddress {
  uint64_t segment_number = 0;
  uint64_t offset = 0;
};

struct ParsedRecord {
  proto::RaftLogRecord record;
  uint64_t end_offset = 0;
};

std::string frame_record(RecordAddress address, std::string_view payload);

// Returns nothing if the segment ends at `address` with a record that may have been torn. Fails
// with kCorrupt if anything was written after a damaged record, and with kNotSupported for another
// format version.
Result<std::optional<ParsedRecord>> parse_record(RecordAddress address, std::string_view segment);

}  // namespace capfs::raft
