#include "sim/world/random.h"

#include <cstring>

namespace capfs::sim {

std::string Random::generate_bytes(size_t size) {
  std::string bytes(size + sizeof(uint64_t), '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = generate();
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace capfs::sim
