#include "rpc/envelope.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/checksum.h"

namespace capfs {
namespace {

struct WireEnvelope {
  uint8_t kind;
  uint8_t priority;
  uint8_t error_code;
  boost::endian::little_uint16_t channel;
  boost::endian::little_uint32_t method_id;
  boost::endian::little_uint64_t call_id;
};
static_assert(sizeof(WireEnvelope) == kEnvelopeSize);

}  // namespace

uint32_t compute_method_id(std::string_view type_name) { return compute_crc32c(type_name); }

Buffer serialize_body(const google::protobuf::MessageLite& body) {
  Buffer header = Buffer::allocate(kEnvelopeSize + body.ByteSizeLong());
  body.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(header.get_mutable_data() + kEnvelopeSize));
  return header;
}

Buffer serialize_text_body(std::string_view body) {
  Buffer header = Buffer::allocate(kEnvelopeSize + body.size());
  std::ranges::copy(body, header.get_mutable_data() + kEnvelopeSize);
  return header;
}

Buffer write_envelope(const Envelope& envelope, Buffer header) {
  const WireEnvelope wire{.kind = static_cast<uint8_t>(envelope.kind),
                          .priority = static_cast<uint8_t>(envelope.priority),
                          .error_code = static_cast<uint8_t>(envelope.error_code),
                          .channel = envelope.channel,
                          .method_id = envelope.method_id,
                          .call_id = envelope.call_id};
  std::memcpy(header.get_mutable_data(), &wire, sizeof(wire));
  return header;
}

Frame make_error_reply(Envelope envelope, const Error& error) {
  envelope.kind = EnvelopeKind::kErrorReply;
  envelope.error_code = error.code;
  const std::string_view message = std::string_view(error.message).substr(0, kMaxErrorMessageSize);
  return {.header = write_envelope(envelope, serialize_text_body(message))};
}

Frame make_control_frame(EnvelopeKind kind, Envelope envelope) {
  envelope.kind = kind;
  return {.header = write_envelope(envelope, serialize_text_body(""))};
}

Result<Envelope> parse_envelope(std::string_view header) {
  if (header.size() < kEnvelopeSize) {
    return make_error(ErrorCode::kInvalidArgument, "header_size={} is less than envelope_size={}",
                      header.size(), kEnvelopeSize);
  }
  WireEnvelope wire{};
  std::memcpy(&wire, header.data(), sizeof(wire));
  const Envelope envelope{.kind = static_cast<EnvelopeKind>(wire.kind),
                          .priority = static_cast<Priority>(wire.priority),
                          .error_code = static_cast<ErrorCode>(wire.error_code),
                          .channel = wire.channel,
                          .method_id = wire.method_id,
                          .call_id = wire.call_id};
  if (envelope.kind < EnvelopeKind::kRequest || envelope.kind > EnvelopeKind::kCancel ||
      envelope.priority > Priority::kDeferred ||
      (wire.error_code != 0) != (envelope.kind == EnvelopeKind::kErrorReply)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid envelope: kind={} priority={} error_code={}", wire.kind,
                      wire.priority, wire.error_code);
  }
  return envelope;
}

Result<void> parse_body(const Buffer& body, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(body.data(), static_cast<int>(body.size()))) return {};
  return make_error(ErrorCode::kInvalidArgument, "body of size={} is not a valid {}", body.size(),
                    message.GetTypeName());
}

}  // namespace capfs
