#include "client/client_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

class SparseFileTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    handle = open_file(get_writer(), "/file", true);
  }

  Result<uint64_t> punch_hole(uint64_t offset, uint64_t size, bool should_keep_size = true) {
    return get_writer().run(
        get_writer().get_client().allocate({handle, offset, size, true, should_keep_size}));
  }
  static std::optional<uint64_t> seek(SimulatedClient& client, FileHandle file, uint64_t offset,
                                      SeekTarget target) {
    return client.run(client.get_client().seek(file, offset, target)).value();
  }

  FileHandle handle = 0;
};

TEST_F(SparseFileTest, RandomHolesAndWritesMatchAModel) {
  Random& random = get_world().get_random();
  std::string model;
  for (int step = 0; step < 150; ++step) {
    const uint64_t offset = random.generate_below(3 * kMiB);
    const uint64_t size = 1 + random.generate_below(step % 4 == 0 ? 2 * kMiB : 9000);
    const uint64_t action = random.generate_below(4);
    const std::string data = action < 2 ? std::string(size, '\0') : generate_bytes(size);
    const size_t file_size = action == 0 ? model.size() : std::max(model.size(), offset + size);
    model.resize(std::max(model.size(), offset + size));
    model.replace(offset, size, data);
    model.resize(file_size);
    if (action < 2) {
      ASSERT_EQ(punch_hole(offset, size, action == 0), file_size);
    } else {
      write_range(get_writer(), handle, offset, data);
    }
    SimulatedClient& reader = step % 7 == 0 ? get_reader() : get_writer();
    ASSERT_TRUE(has_content(read_file(reader, "/file"), model)) << "step=" << step;
  }
}

TEST_F(SparseFileTest, HoleRemovesAllOrNoneOfAConcurrentWriteThatExtendsTheFile) {
  write_range(get_writer(), handle, 0, "old");
  const auto hole =
      get_writer().start(get_writer().get_client().allocate({handle, 0, kMiB, true, true}));
  const auto write = get_writer().start(get_writer().write_range(handle, 0, "longer"));
  ASSERT_TRUE(get_world().run_until_complete(hole));
  ASSERT_TRUE(get_world().run_until_complete(write));
  const auto content = read_file(get_reader(), "/file");
  EXPECT_TRUE(has_content(content, "longer") || has_content(content, std::string(6, '\0')));
}

TEST_F(SparseFileTest, HolesBeyondTheExtentLimitCompactTheSegment) {
  std::string model = generate_bytes(kMiB);
  write_range(get_writer(), handle, 0, model);
  ASSERT_OK(sync_file(get_writer(), handle));
  for (uint64_t index = 1; index <= 2 * kMaxSegmentExtents; ++index) {
    ASSERT_OK(punch_hole(index * 100, 10));
    model.replace(index * 100, 10, 10, '\0');
  }
  EXPECT_TRUE(has_content(read_file(get_writer(), "/file"), model));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), model));
}

TEST_F(SparseFileTest, SeekFindsBufferedAndCommittedDataWithFewQueries) {
  constexpr uint64_t kOffset = 16384 * kGiB;
  write_range(get_writer(), handle, kOffset + 1, "x");
  ASSERT_OK(get_writer().run(get_writer().truncate_path("/file", 2 * kOffset)));
  for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
    const FileHandle file = open_file(*client, "/file", false);
    EXPECT_EQ(seek(*client, file, 0, SeekTarget::kHole), 0);
    EXPECT_EQ(seek(*client, file, 0, SeekTarget::kData), kOffset);
    EXPECT_EQ(seek(*client, file, kOffset, SeekTarget::kHole), kOffset + 4096);
    EXPECT_EQ(seek(*client, file, kOffset + 4096, SeekTarget::kData), std::nullopt);
    EXPECT_EQ(seek(*client, file, 2 * kOffset, SeekTarget::kHole), std::nullopt);
    EXPECT_LT(client->get_metric("capfs_client_metadata_queries_total"), 10);
  }
}

TEST_F(SparseFileTest, AllocatedSizeSurvivesTheLossOfALongerWrite) {
  write_range(get_writer(), handle, kMiB, "lost");
  ASSERT_OK(get_writer().run(get_writer().get_client().allocate({.handle = handle, .size = 100})));
  get_writer().get_host().cut_power();
  const InodeId inode_id = get_reader().run(get_reader().resolve_path("/file")).value();
  ASSERT_OK(get_reader().run(get_reader().get_client().recover({.inode_id = inode_id})));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), std::string(100, '\0')));
}

TEST_F(SparseFileTest, LostWriteIsNeverReportedAsAHole) {
  write_range(get_writer(), handle, kMiB, "lost");
  ASSERT_OK(punch_hole(0, 2 * kMiB, /*should_keep_size=*/false));
  write_range(get_writer(), handle, kMiB, "lost");
  get_writer().get_host().cut_power();
  const FileHandle file = open_file(get_reader(), "/file", false);
  EXPECT_EQ(seek(get_reader(), file, kMiB, SeekTarget::kData), kMiB);
  EXPECT_ERROR(get_reader().run(get_reader().read_range(file, kMiB, 4)), ErrorCode::kLostWrite);
}

}  // namespace
}  // namespace capfs::sim
