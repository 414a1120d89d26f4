// Whatever the parsers accept must survive formatting and parsing again.

#include "base/check.h"
#include "base/config_file.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace capfs;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  std::ignore = parse_size(text);
  std::ignore = parse_address(text);
  if (const Result<Duration> duration = parse_duration(text)) {
    CAPFS_CHECK(parse_duration(format_duration(*duration)).value() == *duration, "{}", text);
  }
  if (const Result<ClusterConfig> config = parse_cluster_config(text, "input")) {
    const std::string formatted = format_cluster_config(*config);
    const Result<ClusterConfig> reparsed = parse_cluster_config(formatted, "formatted");
    CAPFS_CHECK(reparsed && format_cluster_config(*reparsed) == formatted, "{}", formatted);
  }
  return 0;
}
