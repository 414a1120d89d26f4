#pragma once

// The encoding of frames in a byte stream. See docs/protocol/transport.md.

#include <array>
#include <optional>
#include <span>

#include "rpc/transport.h"

namespace capfs {

// Precedes the header and the payload of each frame.
using FramePrefix = std::array<char, 8>;

FramePrefix encode_frame_prefix(const Frame& frame);

// Returns the memory that a queued frame counts for, which is never 0.
size_t get_frame_footprint(const Frame& frame);

// Receives a stream directly into the storage of its frames.
class FrameDecoder {
 public:
  // Returns the destination of the next bytes of the stream. Never empty. The first call after a
  // prefix allocates the frame.
  std::span<char> get_input_buffer();
  // Reports that the first `size` bytes of the input buffer are filled, and returns the frame that
  // they complete, if any. After an error the decoder must not be used.
  Result<std::optional<Frame>> commit_input(size_t size);
  bool has_partial_frame() const { return position_ > 0; }
  size_t get_partial_frame_size() const { return position_; }
  // Returns how many bytes of the current frame are known to be missing.
  size_t get_missing_size() const { return frame_size_ - position_; }
  bool has_only_prefix() const { return position_ == prefix_.size(); }

 private:
  FramePrefix prefix_{};
  Frame frame_;
  size_t frame_size_ = sizeof(FramePrefix);  // With the prefix.
  size_t position_ = 0;  // Within the prefix, header and payload of the current frame.
};

}  // namespace capfs
