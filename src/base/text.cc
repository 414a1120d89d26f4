#include "base/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <locale>

namespace capfs {

std::string escape_bytes(std::string_view bytes) {
  std::string text;
  text.reserve(bytes.size());
  for (const char byte : bytes) {
    if (byte >= ' ' && byte <= '~' && byte != '\\' && byte != '"') {
      text.push_back(byte);
    } else {
      fmt::format_to(std::back_inserter(text), "\\x{:02x}", static_cast<unsigned char>(byte));
    }
  }
  return text;
}

bool is_name_character(char character) {
  return std::isalnum(character, std::locale::classic()) || character == '.' || character == '_' ||
         character == '-';
}

Result<void> check_identifier(std::string_view identifier) {
  constexpr size_t kMaxIdentifierSize = 64;
  if (!identifier.empty() && identifier.size() <= kMaxIdentifierSize &&
      std::ranges::all_of(identifier, is_name_character)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{}\" must have 1 to {} characters: letters, digits, '.', '_' and '-'",
                    escape_bytes(identifier), kMaxIdentifierSize);
}

std::string format_bytes(uint64_t byte_count) {
  const bool is_large = byte_count >= 1'000'000'000;
  return fmt::format("{:.1f} {}", static_cast<double>(byte_count) / (is_large ? 1e9 : 1e6),
                     is_large ? "GB" : "MB");
}

}  // namespace capfs
