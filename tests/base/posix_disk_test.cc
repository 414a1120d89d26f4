#include "base/posix_disk.h"

#include <gmock/gmock.h>

#include <array>
#include <climits>

#include "base/whole_file.h"
#include "support/result_assertions.h"
#include "support/temporary_directory.h"

namespace capfs {
namespace {

using namespace std::string_view_literals;
using std::filesystem::perms;
using testing::ElementsAre;
using testing::HasSubstr;

class PosixDiskTest : public testing::Test {
 protected:
  std::shared_ptr<DiskFile> create_file(const std::string& path, std::string_view content) {
    std::shared_ptr<DiskFile> file = disk->open_file(path, OpenMode::kCreateEmpty).value();
    EXPECT_OK(file->write(0, std::array{content}));
    return file;
  }

  TemporaryDirectory temporary_directory;
  std::filesystem::path directory = temporary_directory.get_path() / "state" / "data-0";
  std::unique_ptr<PosixDisk> disk = PosixDisk::open(directory).value();
};

TEST_F(PosixDiskTest, DirectoryIsLockedWhileOpen) {
  const auto second = PosixDisk::open(directory);
  ASSERT_TRUE(has_error_code(second, ErrorCode::kBusy));
  EXPECT_THAT(second.error().message, HasSubstr(directory.native()));
  disk.reset();
  EXPECT_OK(PosixDisk::open(directory / ""));
}

TEST_F(PosixDiskTest, ExpendableWritesOfAnyAlignmentAreReadable) {
  disk->limit_page_cache();
  const auto file = create_file("file", "");
  std::string expected;
  for (const size_t size : {8 * kKiB, 2 * kMiB, kMiB, 5 * kKiB, 8 * kKiB}) {
    const std::string body(size - 6, static_cast<char>('a' + (expected.size() % 23)));
    ASSERT_OK(
        file->write_expendable(expected.size(), std::array{"header"sv, std::string_view(body)}));
    expected += "header" + body;
    EXPECT_TRUE(file->read(0, 4 * kMiB)->get_view() == expected) << "size=" << size;
  }
}

TEST_F(PosixDiskTest, UncachedRangesOfAnyAlignmentAreReadable) {
  disk->limit_page_cache();
  const auto file = create_file("file", "");
  std::string content;
  while (content.size() < kMiB) content += fmt::format("{:8}", content.size());
  ASSERT_OK(file->write_expendable(0, std::array{std::string_view(content)}));
  for (const size_t offset : {0UL, 1UL, 4095UL, kMiB - 100'000, kMiB - 5, 2 * kMiB}) {
    EXPECT_TRUE(file->read(offset, 100'000)->get_view() ==
                content.substr(std::min(offset, kMiB), 100'000))
        << "offset=" << offset;
  }
}

TEST_F(PosixDiskTest, DirectAndBufferedAppendsAlternateInOneFile) {
  disk->allow_page_cache_bypass();
  const auto buffered_file = create_file("file", "");
  const auto file = disk->open_file("file", OpenMode::kExisting).value();
  file->bypass_page_cache();
  std::string expected;
  for (const size_t size : {kMiB, 100UL, 128 * kKiB, 5 * kKiB, 2 * kMiB, kMiB}) {
    const std::string body(size, static_cast<char>('a' + (expected.size() % 23)));
    expected.resize(divide_rounding_up(expected.size(), kDirectIoAlignment) * kDirectIoAlignment);
    ASSERT_OK(file->write(expected.size(), std::array{std::string_view(body)}));
    expected += body;
    EXPECT_TRUE(file->read(0, expected.size())->get_view() == expected) << "size=" << size;
    EXPECT_TRUE(buffered_file->read(0, 8 * kMiB)->get_view() == expected) << "size=" << size;
  }
}

TEST_F(PosixDiskTest, OnlyTheOwnerHasAccess) {
  ASSERT_OK(disk->create_directory("chunks"));
  create_file("chunks/1", "");
  EXPECT_EQ(status(directory).permissions(), perms::owner_all);
  EXPECT_EQ(status(directory / "chunks").permissions(), perms::owner_all);
  EXPECT_EQ(status(directory / "chunks/1").permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(PosixDiskTest, OpenModesKeepOrDiscardTheContent) {
  EXPECT_ERROR(disk->open_file("file", OpenMode::kExisting), ErrorCode::kNotFound);
  create_file("file", "abc");
  EXPECT_EQ(disk->open_file("file", OpenMode::kCreateIfMissing).value()->get_size().value(), 3);
  EXPECT_EQ(disk->open_file("file", OpenMode::kCreateEmpty).value()->get_size().value(), 0);
}

TEST_F(PosixDiskTest, ReadIsShortOnlyAtTheEnd) {
  const auto file = create_file("file", "abcdef");
  ASSERT_OK(file->punch_hole(1, 2));
  ASSERT_OK(file->truncate(5));
  ASSERT_OK(file->sync());
  EXPECT_EQ(file->read(0, 100).value().get_view(), "a\0\0de"sv);
  EXPECT_TRUE(file->read(7, 1).value().empty());
}

TEST_F(PosixDiskTest, WritesMorePartsThanOneSystemCallTakes) {
  std::vector<std::string_view> parts;
  std::string expected_content = "x";
  for (int index = 0; index < 3 * IOV_MAX; ++index) {
    expected_content += parts.emplace_back("abcde"sv.substr(index % 6));
  }
  const auto file = create_file("file", "x");
  ASSERT_OK(file->write(1, parts));
  EXPECT_EQ(file->read(0, kMiB).value().get_view(), expected_content);
}

TEST_F(PosixDiskTest, ManagesNames) {
  ASSERT_OK(disk->create_directory("b"));
  ASSERT_OK(disk->create_directory("b"));
  create_file("c", "");
  create_file("a", "");
  EXPECT_ERROR(disk->create_directory("a"), ErrorCode::kNotDirectory);
  EXPECT_THAT(disk->list_directory("").value(), ElementsAre("a", "b", "c"));
  ASSERT_OK(disk->rename("c", "b/c"));
  EXPECT_ERROR(disk->remove("b"), ErrorCode::kDirectoryNotEmpty);
  ASSERT_OK(disk->remove("b/c"));
  ASSERT_OK(disk->remove("b"));
  ASSERT_OK(disk->sync_directory(""));
  EXPECT_THAT(disk->list_directory("").value(), ElementsAre("a"));
  EXPECT_ERROR(disk->list_directory("b"), ErrorCode::kNotFound);
  EXPECT_GE(disk->get_space().value().total_bytes, disk->get_space().value().available_bytes);
}

TEST_F(PosixDiskTest, StoresCheckedFiles) {
  ASSERT_OK(write_checked_file(*disk, "identity", 1, 1, "content"));
  EXPECT_EQ(read_checked_file(*disk, "identity", 1, 1).value(), "content");
  EXPECT_THAT(disk->list_directory("").value(), ElementsAre("identity"));
}

TEST_F(PosixDiskTest, WholeFileHasItsModeAndASizeLimit) {
  const std::string content(100'000, 'x');
  ASSERT_OK(write_whole_file(directory / "file", content, 0640));
  EXPECT_EQ(status(directory / "file").permissions(), perms{0640});
  EXPECT_EQ(read_whole_file(directory / "file", content.size()).value(), content);
  EXPECT_ERROR(read_whole_file(directory / "file", content.size() - 1), ErrorCode::kFileTooLarge);
  EXPECT_ERROR(read_whole_file(directory), ErrorCode::kIsDirectory);
}

}  // namespace
}  // namespace capfs
