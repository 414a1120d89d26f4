// What a descriptor, a mapping or a path shows after a change through another descriptor. The
// parameter is the writer's mount; the reader uses mount 0.

#include "support/mount_fixture.h"

namespace capfs {
namespace {

class CoherenceTest : public MountTest, public testing::WithParamInterface<size_t> {
 public:
  std::string get_writer_path(const std::string& name = "file") const {
    return get_path(GetParam(), name);
  }
  // Returns the writer's and the reader's descriptor of a new file.
  std::pair<FileDescriptor, FileDescriptor> open_both(std::string_view content,
                                                      int reader_flags = O_RDONLY) const {
    FileDescriptor writer = open_file(get_writer_path(), O_RDWR | O_CREAT);
    write_at(writer, 0, content);
    return {std::move(writer), open_file(get_path(0), reader_flags)};
  }
};

TEST_P(CoherenceTest, OverwriteIsVisibleToReadMappingAndSendfile) {
  const auto [writer, reader] = open_both("version 0");
  const Mapping mapping(reader, 9);
  for (int version = 1; version < 10; ++version) {
    const std::string content = fmt::format("version {}", version);
    write_at(writer, 0, content);
    EXPECT_EQ(mapping.load(0, 9), content);
    EXPECT_EQ(send_file_at(reader, 0, 100), content);
    EXPECT_EQ(read_at(reader, 0, 100), content);
  }
  EXPECT_EQ(cluster.get_client_metric(0, "capfs_fuse_missed_barriers_total"), 0);
}

TEST_P(CoherenceTest, DescriptorWithoutPagesFollowsSizeChanges) {
  const auto [writer, reader] = open_both("1234");
  EXPECT_EQ(get_status(reader).st_size, 4);
  write_at(writer, 4, "5678");
  EXPECT_EQ(lseek(reader.get(), 0, SEEK_END), 8);
  EXPECT_EQ(read_at(reader, 4, 100), "5678");
  ASSERT_EQ(get_errno(ftruncate(writer.get(), 2)), 0);
  EXPECT_EQ(read_at(reader, 0, 100), "12");
  EXPECT_EQ(get_status(reader).st_size, 2);
  EXPECT_EQ(lseek(reader.get(), 0, SEEK_END), 2);
}

TEST_P(CoherenceTest, MappedDescriptorFollowsSizeChanges) {
  const auto [writer, reader] = open_both("1234", O_RDWR);
  const Mapping mapping(reader, 4);
  EXPECT_EQ(mapping.load(0, 4), "1234");
  write_at(writer, 4, "5678");
  EXPECT_EQ(mapping.load(0, 8), "12345678");
  EXPECT_EQ(send_file_at(reader, 0, 100), "12345678");
  ASSERT_EQ(get_errno(ftruncate(writer.get(), 2)), 0);
  EXPECT_EQ(send_file_at(reader, 0, 100), "12");
  write_at(writer, 2, "345678");
  EXPECT_EQ(lseek(reader.get(), 0, SEEK_END), 8);
  EXPECT_EQ(get_errno(fchmod(reader.get(), 0600)), 0);
  write_at(reader, 8, "9");
  EXPECT_EQ(read_at(reader, 0, 100), "123456789");
  EXPECT_EQ(get_status(reader).st_size, 9);
  EXPECT_EQ(Mapping(open_file(get_path(0), O_RDONLY), 9).load(0, 9), "123456789");
}

TEST_P(CoherenceTest, AppendUsesCurrentSize) {
  const auto [writer, appender] = open_both("1", O_WRONLY | O_APPEND);
  write_at(writer, 1, "22");
  ASSERT_EQ(write(appender.get(), "333", 3), 3);
  EXPECT_EQ(read_at(writer, 0, 100), "122333");
  ASSERT_EQ(get_errno(ftruncate(writer.get(), 1)), 0);
  ASSERT_EQ(write(appender.get(), "4", 1), 1);
  EXPECT_EQ(read_at(writer, 0, 100), "14");
  EXPECT_EQ(get_status(appender).st_size, 2);
}

TEST_P(CoherenceTest, CachedAttributesFollowChanges) {
  write_file(get_writer_path(), "content");
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const struct stat old_status = get_status(reader);
  write_at(open_file(get_writer_path(), O_WRONLY), 0, "C");
  EXPECT_NE(get_status(reader).st_mtim.tv_nsec, old_status.st_mtim.tv_nsec);
  ASSERT_EQ(get_errno(chmod(get_writer_path().c_str(), 0400)), 0);
  EXPECT_EQ(get_status(reader).st_mode, S_IFREG | 0400);
  std::filesystem::create_hard_link(get_writer_path(), get_writer_path("link"));
  EXPECT_EQ(get_status(reader).st_nlink, 2U);
}

TEST_P(CoherenceTest, NamesFollowChanges) {
  EXPECT_EQ(read_file(get_path(0, "directory/file")), tl::unexpected(ENOENT));
  std::filesystem::create_directory(get_writer_path("directory"));
  EXPECT_TRUE(std::filesystem::is_empty(get_path(0, "directory")));
  write_file(get_writer_path("directory/file"), "old");
  EXPECT_FALSE(std::filesystem::is_empty(get_path(0, "directory")));
  const FileDescriptor old_file = open_file(get_path(0, "directory/file"), O_RDONLY);

  write_file(get_writer_path("replacement"), "new content");
  std::filesystem::rename(get_writer_path("replacement"), get_writer_path("directory/file"));
  EXPECT_EQ(read_file(get_path(0, "directory/file")), "new content");
  EXPECT_EQ(read_at(old_file, 0, 100), "old");
  EXPECT_EQ(send_file_at(old_file, 0, 100), "old");

  std::filesystem::rename(get_writer_path("directory"), get_writer_path("moved"));
  EXPECT_EQ(read_file(get_path(0, "directory/file")), tl::unexpected(ENOENT));
  EXPECT_EQ(read_file(get_path(0, "moved/file")), "new content");
  std::filesystem::remove(get_writer_path("moved/file"));
  EXPECT_EQ(read_file(get_path(0, "moved/file")), tl::unexpected(ENOENT));
}

TEST_P(CoherenceTest, StoresToSharedMappingsAreVisibleWithoutMsync) {
  const auto [writer, reader] = open_both("......", O_RDWR);
  const Mapping first(writer, 6, PROT_READ | PROT_WRITE);
  const Mapping second(reader, 6, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(first.store(0, "a"));
  EXPECT_EQ(read_at(reader, 0, 100), "a.....");
  ASSERT_TRUE(first.store(1, "b"));
  ASSERT_TRUE(second.store(2, "c"));
  write_at(writer, 3, "d");
  ASSERT_TRUE(first.store(4, "e"));
  write_at(writer, 5, "f");
  EXPECT_EQ(second.load(0, 6), "abcdef");
  EXPECT_EQ(read_file(get_path(1)), "abcdef");
}

TEST_P(CoherenceTest, MappingFollowsItsOwnDescriptorsSizeChanges) {
  const auto [writer, reader] = open_both("12");
  const Mapping mapping(writer, 2 * kPageSize, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(mapping.store(0, "a"));
  write_at(writer, 2, "3");
  ASSERT_EQ(get_errno(ftruncate(writer.get(), kPageSize + 1)), 0);
  ASSERT_TRUE(mapping.store(kPageSize, "z"));
  EXPECT_EQ(read_at(reader, 0, 2 * kPageSize), "a23" + std::string(kPageSize - 3, '\0') + "z");
}

TEST_P(CoherenceTest, ModificationTimeThatIsSetAfterAStorePersists) {
  const auto [writer, reader] = open_both("old");
  const Mapping mapping(writer, 3, PROT_READ | PROT_WRITE);
  ASSERT_TRUE(mapping.store(0, "new"));
  const std::array<timespec, 2> times{{{.tv_sec = 5}, {.tv_sec = 5}}};
  ASSERT_EQ(get_errno(utimensat(AT_FDCWD, get_writer_path().c_str(), times.data(), 0)), 0);
  EXPECT_EQ(read_at(reader, 0, 100), "new");
  EXPECT_EQ(get_status(reader).st_mtim.tv_sec, 5);
}

// Bind mounts, overlayfs and futexes in shared mappings need this.
TEST_P(CoherenceTest, NameKeepsItsKernelInodeAcrossChanges) {
  write_file(get_path(0), "1");
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const std::string link = fmt::format("/proc/self/fd/{}", reader.get());
  for (const char* content : {"longer", "2"}) {
    EXPECT_TRUE(send_file_at(reader, 0, 100));
    write_file(get_writer_path(), content);
    EXPECT_EQ(read_file(get_path(0)), content);
    EXPECT_EQ(std::filesystem::read_symlink(link), std::filesystem::canonical(get_path(0)));
    EXPECT_EQ(send_file_at(open_file(link, O_RDONLY), 0, 100), content);
  }
  write_file(link, "through the link");
  EXPECT_EQ(read_file(get_writer_path()), "through the link");
}

INSTANTIATE_TEST_SUITE_P(Writer, CoherenceTest, testing::Values(0, 1),
                         [](const auto& test) { return test.param == 0 ? "Local" : "Remote"; });

}  // namespace
}  // namespace capfs
