#include "base/text.h"

#include "support/result_assertions.h"

namespace capfs {
namespace {

using namespace std::string_view_literals;

TEST(TextTest, EscapesEverythingButPrintableAscii) {
  EXPECT_EQ(escape_bytes("disk image-1.img"), "disk image-1.img");
  EXPECT_EQ(escape_bytes("a\n\0\xff\"\\\x7f"sv), R"(a\x0a\x00\xff\x22\x5c\x7f)");
}

TEST(TextTest, IdentifierHasLimitedSizeAndAlphabet) {
  EXPECT_OK(check_identifier("Data-0.rack_1"));
  EXPECT_OK(check_identifier(std::string(64, 'a')));
  for (const std::string& text :
       std::vector<std::string>{"", "a/b", "\xe9", std::string(65, 'a')}) {
    EXPECT_ERROR(check_identifier(text), ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace capfs
