#include "rpc/frame_codec.h"

#include <bit>
#include <boost/endian/arithmetic.hpp>

namespace capfs {
namespace {

constexpr size_t kFrameOverheadBytes = 128;

struct WirePrefix {
  boost::endian::little_uint32_t header_size;
  boost::endian::little_uint32_t payload_size;
};

}  // namespace

FramePrefix encode_frame_prefix(const Frame& frame) {
  return std::bit_cast<FramePrefix>(WirePrefix{static_cast<uint32_t>(frame.header.size()),
                                               static_cast<uint32_t>(frame.payload.size())});
}

size_t get_frame_footprint(const Frame& frame) {
  return kFrameOverheadBytes + frame.header.size() + frame.payload.size();
}

std::span<char> FrameDecoder::get_input_buffer() {
  if (position_ < prefix_.size()) return std::span(prefix_).subspan(position_);
  if (frame_.header.empty() && frame_.payload.empty()) {
    const auto prefix = std::bit_cast<WirePrefix>(prefix_);
    if (prefix.header_size != 0) frame_.header = Buffer::allocate(prefix.header_size);
    if (prefix.payload_size != 0) frame_.payload = Buffer::allocate(prefix.payload_size);
  }
  const size_t offset = position_ - prefix_.size();
  if (offset < frame_.header.size()) {
    return std::span(frame_.header.get_mutable_data(), frame_.header.size()).subspan(offset);
  }
  return std::span(frame_.payload.get_mutable_data(), frame_.payload.size())
      .subspan(offset - frame_.header.size());
}

Result<std::optional<Frame>> FrameDecoder::commit_input(size_t size) {
  position_ += size;
  if (position_ == prefix_.size() && size > 0) {
    const auto prefix = std::bit_cast<WirePrefix>(prefix_);
    CAPFS_RETURN_IF_ERROR(check_frame_size(prefix.header_size, prefix.payload_size));
    frame_size_ += size_t{prefix.header_size} + prefix.payload_size;
  }
  if (position_ < frame_size_) return std::nullopt;
  frame_size_ = prefix_.size();
  position_ = 0;
  return std::exchange(frame_, {});
}

}  // namespace capfs
