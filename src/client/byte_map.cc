#include "client/byte_map.h"

#include "protocol/limits.h"

namespace capfs {
namespace {

void append_zeros(uint64_t byte_count, std::vector<Buffer>& parts) {
  static const Buffer kZeros = Buffer::copy_from(std::string(kSegmentSize, '\0'));
  for (; byte_count > 0; byte_count -= parts.back().size()) {
    parts.push_back(kZeros.slice(0, std::min(byte_count, kSegmentSize)));
  }
}

}  // namespace

void ByteMap::assign(uint64_t offset, Buffer data) {
  const uint64_t end = offset + data.size();
  if (offset < end) entries_.assign(offset, end, Entry{std::move(data)});
}

void ByteMap::overlay(uint64_t offset, const ByteMap& source, uint64_t begin, uint64_t end) {
  for (auto& part : source.entries_.find(begin, end)) {
    assign(offset + (part.begin - begin), std::move(part.value.data));
  }
}

std::vector<Buffer> ByteMap::get_parts(uint64_t begin, uint64_t end) const {
  std::vector<Buffer> parts;
  uint64_t position = begin;
  for (auto& part : entries_.find(begin, end)) {
    append_zeros(part.begin - position, parts);
    parts.push_back(std::move(part.value.data));
    position = part.end;
  }
  if (position < end) append_zeros(end - position, parts);
  return parts;
}

}  // namespace capfs
