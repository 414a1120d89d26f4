#include "raft/log_record.h"

#include <array>
#include <boost/endian/buffers.hpp>
#include <cstring>

#include "base/checksum.h"

namespace capfs::raft {
namespace {

constexpr std::string_view kMagic = "CFRL";
constexpr uint32_t kFormatVersion = 1;

struct Header {
  std::array<char, 4> magic;
  boost::endian::little_uint32_buf_t format_version;
  boost::endian::little_uint32_buf_t payload_size;
  boost::endian::little_uint32_buf_t payload_crc32c;
  boost::endian::little_uint32_buf_t header_crc32c;
};

template <typename T>
std::string_view get_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

uint32_t compute_header_crc32c(RecordAddress address, const Header& header) {
  const std::array seed{boost::endian::little_uint64_buf_t(address.segment_number),
                        boost::endian::little_uint64_buf_t(address.offset)};
  return compute_crc32c(get_bytes(header).substr(0, offsetof(Header, header_crc32c)),
                        compute_crc32c(get_bytes(seed)));
}

std::optional<Header> parse_header(RecordAddress address, std::string_view segment) {
  const std::string_view bytes = segment.substr(address.offset);
  if (bytes.size() < sizeof(Header) || !bytes.starts_with(kMagic)) return std::nullopt;
  Header header{};
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.header_crc32c.value() != compute_header_crc32c(address, header)) return std::nullopt;
  return header;
}

bool has_later_header(RecordAddress address, std::string_view segment) {
  while ((address.offset = segment.find(kMagic, address.offset + 1)) != std::string_view::npos) {
    if (parse_header(address, segment)) return true;
  }
  return false;
}

tl::unexpected<Error> make_record_error(RecordAddress address, std::string_view cause) {
  return make_error(ErrorCode::kCorrupt, "Raft log record at segment_number={} offset={} {}",
                    address.segment_number, address.offset, cause);
}

}  // namespace

std::string frame_record(RecordAddress address, std::string_view payload) {
  Header header{};
  kMagic.copy(header.magic.data(), header.magic.size());
  header.format_version = kFormatVersion;
  header.payload_size = static_cast<uint32_t>(payload.size());
  header.payload_crc32c = compute_crc32c(payload);
  header.header_crc32c = compute_header_crc32c(address, header);
  return std::string(get_bytes(header)).append(payload);
}

Result<std::optional<ParsedRecord>> parse_record(RecordAddress address, std::string_view segment) {
  const std::optional<Header> header = parse_header(address, segment);
  if (!header) {
    if (has_later_header(address, segment)) return make_record_error(address, "has a bad header");
    return std::nullopt;
  }
  if (header->format_version.value() != kFormatVersion) {
    return make_error(ErrorCode::kNotSupported, "Raft log has format_version={}, expected {}",
                      header->format_version.value(), kFormatVersion);
  }
  const uint64_t payload_offset = address.offset + sizeof(Header);
  ParsedRecord parsed{.end_offset = payload_offset + header->payload_size.value()};
  if (parsed.end_offset > segment.size()) return std::nullopt;
  const std::string_view payload = segment.substr(payload_offset, header->payload_size.value());
  if (compute_crc32c(payload) != header->payload_crc32c.value()) {
    if (parsed.end_offset == segment.size()) return std::nullopt;
    return make_record_error(address, "has a bad payload checksum");
  }
  if (!parsed.record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_record_error(address, "is unparsable");
  }
  return parsed;
}

}  // namespace capfs::raft
