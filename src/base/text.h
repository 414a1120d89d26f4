#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace capfs {

// Returns arbitrary bytes, such as a file name, as printable ASCII for logs, messages and JSON.
// Every other byte, the backslash and the double quote become \xNN, so the mapping is injective.
std::string escape_bytes(std::string_view bytes);

// Returns true for ASCII letters and digits, '.', '_' and '-'.
bool is_name_character(char character);

// Checks the name of a cluster, server or certificate: 1 to 64 name characters.
Result<void> check_identifier(std::string_view identifier);

// Returns "1.5 GB" or "0.3 MB".
std::string format_bytes(uint64_t byte_count);

}  // namespace capfs
