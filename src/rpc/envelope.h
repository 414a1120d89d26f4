#pragma once

// The encoding of Frame::header: a fixed-size envelope, then the body. See
// docs/protocol/transport.md.

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string_view>

#include "rpc/transport.h"

namespace capfs {

inline constexpr size_t kEnvelopeSize = 17;
inline constexpr size_t kMaxErrorMessageSize = 4 * kKiB;

// The values are part of the wire format.
enum class EnvelopeKind : uint8_t {
  kRequest = 1,
  kReply = 2,
  kErrorReply = 3,  // The body is the text of the error message.
  kMessage = 4,
  kPing = 5,
  kPong = 6,
  kChannelClosed = 7,  // Nothing listens on the channel any more.
  kCancel = 8,         // The caller of `call_id` has stopped waiting.
};

struct Envelope {
  EnvelopeKind kind = EnvelopeKind::kMessage;
  Priority priority = Priority::kNormal;
  ErrorCode error_code{};  // Nonzero exactly in a kErrorReply.
  ChannelId channel = 0;   // Of the listening side, in both directions.
  uint32_t method_id = 0;
  uint64_t call_id = 0;
};

// `type_name` is the full name of a request's protobuf type.
uint32_t compute_method_id(std::string_view type_name);

// Returns a frame header with `body` after an uninitialized envelope.
Buffer serialize_body(const google::protobuf::MessageLite& body);
Buffer serialize_text_body(std::string_view body);

// Stores `envelope` at the start of `header`, which has at least kEnvelopeSize bytes.
Buffer write_envelope(const Envelope& envelope, Buffer header);

// Both keep the other fields of `envelope`.
Frame make_error_reply(Envelope envelope, const Error& error);
Frame make_control_frame(EnvelopeKind kind, Envelope envelope);

// Both fail with kInvalidArgument on malformed input.
Result<Envelope> parse_envelope(std::string_view header);
Result<void> parse_body(const Buffer& body, google::protobuf::MessageLite& message);

}  // namespace capfs
