#pragma once

#include <string>
#include <string_view>

namespace capfs {

// Returns arbitrary bytes, such as a file name, as printable ASCII for logs, messages and JSON.
// Every other byte, the backslash and the double quote become \xNN, so the mapping is injective.
std::string escape_bytes(std::string_view bytes);

}  // namespace capfs
