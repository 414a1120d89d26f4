#include <sys/stat.h>

#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

constexpr Duration kIdleDuration = 3s;

// The parameter selects a replacing rename instead of an overwrite.
class IdleReleaseTest : public ClientFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    ASSERT_OK(get_writer().run(get_writer().create_path("/out", S_IFDIR | 0755)));
    for (const char* content : {"version 0", "version 1"}) publish_and_read(content);
  }

  void publish_file(const std::string& content) {
    save_file(get_writer(), GetParam() ? "/out/temporary" : "/out/latest", content);
    if (GetParam())
      EXPECT_OK(get_writer().run(get_writer().rename_path("/out/temporary", "/out/latest")));
  }

  void publish_and_read(const std::string& content) {
    publish_file(content);
    // The reader gets kList only of a directory that has not changed lately.
    get_world().advance_time(kIdleDuration);
    EXPECT_TRUE(has_content(read_file(get_reader(), "/out/latest"), content));
  }

  bool is_file_cached() {
    const InodeId inode_id = get_writer().run(get_writer().resolve_path("/out/latest")).value();
    auto& invalidations = get_reader().get_kernel_cache().invalidations;
    invalidations.clear();
    get_world().advance_time(kIdleDuration);
    return std::ranges::none_of(invalidations,
                                [&](const auto& entry) { return entry.first == inode_id; });
  }
};

TEST_P(IdleReleaseTest, PausedReaderDoesNotDelayTheNextVersion) {
  for (const char* content : {"version 2", "version 3", "version 4"}) {
    get_world().advance_time(kIdleDuration);
    get_reader().get_process().pause();
    const Duration start_time = get_world().get_time();
    publish_file(content);
    EXPECT_LT(get_world().get_time() - start_time, 1s) << content;
    get_reader().get_process().resume();
    get_world().advance_time(kIdleDuration);
    EXPECT_TRUE(has_content(read_file(get_reader(), "/out/latest"), content));
  }
}

TEST_P(IdleReleaseTest, OpenFileStaysCached) {
  open_file(get_reader(), "/out/latest", false);
  EXPECT_TRUE(is_file_cached());
}

TEST_P(IdleReleaseTest, UnchangedFileIsReleasedOnlyOnce) {
  EXPECT_FALSE(is_file_cached());
  EXPECT_TRUE(has_content(read_file(get_reader(), "/out/latest"), "version 1"));
  EXPECT_TRUE(is_file_cached());
}

INSTANTIATE_TEST_SUITE_P(, IdleReleaseTest, testing::Bool());

}  // namespace
}  // namespace capfs::sim
