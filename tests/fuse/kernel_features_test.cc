#include "fuse/mount/kernel_features.h"

#include <gmock/gmock.h>

#include "support/result_assertions.h"

namespace capfs::fuse {
namespace {

using testing::HasSubstr;

constexpr uint32_t kLowerFlags = 0x73fffffb;

std::string get_refusal(const fuse_init_in& offer) {
  const Result<void> result = check_kernel_features(offer);
  return result ? "" : result.error().message;
}

TEST(KernelFeaturesTest, RefusalNamesEachMissingFeature) {
  EXPECT_THAT(get_refusal({.major = 7, .minor = 39, .flags = kLowerFlags, .flags2 = 0x1f}),
              HasSubstr("(FUSE protocol 7.39) lacks FUSE_HAS_RESEND,"));
  EXPECT_THAT(get_refusal({.flags = kLowerFlags & ~FUSE_INIT_EXT, .flags2 = ~0U}),
              HasSubstr("lacks FUSE_HAS_EXPIRE_ONLY, FUSE_DIRECT_IO_ALLOW_MMAP, FUSE_HAS_RESEND,"));
  EXPECT_THAT(get_refusal({.flags = kLowerFlags & ~FUSE_AUTO_INVAL_DATA, .flags2 = ~0U}),
              HasSubstr("lacks FUSE_AUTO_INVAL_DATA,"));
}

TEST(KernelFeaturesTest, OldestAcceptedKernelCannotForwardSyncfs) {
  const fuse_init_in offer{.major = 7, .minor = 40, .flags = kLowerFlags, .flags2 = 0xfd};
  EXPECT_OK(check_kernel_features(offer));
  EXPECT_FALSE(can_forward_syncfs(offer));
}

}  // namespace
}  // namespace capfs::fuse
