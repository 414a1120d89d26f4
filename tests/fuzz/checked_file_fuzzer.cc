// Overwrites and resizes a valid checked file. Reading it must return the original content or fail.

#include <fuzzer/FuzzedDataProvider.h>

#include <array>

#include "base/check.h"
#include "sim/world/disk.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace capfs;
  constexpr uint32_t kMagic = 1;
  FuzzedDataProvider input(data, size);
  sim::Random random(/*seed=*/1);
  sim::SimulatedDisk disk(random);
  const std::string content = input.ConsumeRandomLengthString();
  CAPFS_CHECK(write_checked_file(disk, "file", kMagic, /*format_version=*/1, content),
              "write failed");

  const auto file = disk.open_file("file", OpenMode::kExisting).value();
  if (input.ConsumeBool()) {
    CAPFS_CHECK(file->truncate(input.ConsumeIntegral<uint8_t>()), "truncate failed");
  }
  const auto offset = input.ConsumeIntegral<uint8_t>();
  const std::string damage = input.ConsumeRemainingBytesAsString();
  CAPFS_CHECK(file->write(offset, std::array{std::string_view(damage)}), "write failed");

  const Result<std::string> result = read_checked_file(disk, "file", kMagic, 1);
  // Damage that covers the checksum field can form another valid file.
  const bool may_be_valid = offset < 16 && offset + damage.size() > 12;
  CAPFS_CHECK(
      may_be_valid || (result ? *result == content : has_error(result, ErrorCode::kCorrupt)),
      "offset={} damage_size={}", offset, damage.size());
  return 0;
}
