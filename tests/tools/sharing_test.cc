// Two mounts that use one file or one directory at the same time.

#include <future>
#include <set>

#include "acceptance/acceptance_fixture.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

using SharingTest = MountTest;

TEST_F(SharingTest, ExactlyOneExclusiveCreateOfEachNameSucceeds) {
  constexpr size_t kNameCount = 100;
  const auto create_names = [&](size_t client_index) {
    size_t created_count = 0;
    for (size_t index = 0; index < kNameCount; ++index) {
      const std::string path = get_path(client_index, std::to_string(index));
      const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644));
      EXPECT_TRUE(file.is_open() || errno == EEXIST) << "errno=" << errno;
      if (file.is_open()) ++created_count;
    }
    return created_count;
  };
  auto other_count = std::async(std::launch::async, create_names, 1);
  const size_t own_count = create_names(0);
  EXPECT_EQ(own_count + other_count.get(), kNameCount);
}

TEST_F(SharingTest, ListingHasEachUnchangedNameOnceWhileAnotherMountChangesTheRest) {
  constexpr size_t kNameCount = kMaxDirectoryPageEntries + 100;
  constexpr size_t kChangeInterval = 25;
  const auto make_name = [](size_t index) { return fmt::format("{:0100}", index); };
  for (size_t index = 0; index < kNameCount; ++index) {
    ASSERT_EQ(get_errno(mkfifo(get_path(0, make_name(index)).c_str(), 0600)), 0);
  }
  std::multiset<std::string> listed_names;
  for (const auto& entry : std::filesystem::directory_iterator(get_path(1, "."))) {
    // Each of these names moves once, across the position of the listing in either direction.
    if (const size_t index = listed_names.size();
        index % kChangeInterval == 0 && index < kNameCount) {
      std::filesystem::rename(get_path(0, make_name(index)),
                              get_path(0, make_name(kNameCount - index) + "-moved"));
    }
    listed_names.insert(entry.path().filename());
  }
  for (size_t index = 0; index < kNameCount; ++index) {
    if (index % kChangeInterval != 0) EXPECT_EQ(listed_names.count(make_name(index)), 1) << index;
  }
}

TEST_F(SharingTest, ReadMappingAndSendfileSeeWritesOfTheMixedState) {
  const std::array files{open_file(get_path(0), O_RDWR | O_CREAT | O_APPEND),
                         open_file(get_path(1), O_RDWR | O_APPEND)};
  std::string content;
  const auto append_lines = [&] {
    for (size_t index = 0; index < 10; ++index) {
      const std::string line = fmt::format("{}\n", index);
      EXPECT_EQ(write(files[index % 2].get(), line.data(), line.size()), line.size());
      content += line;
      EXPECT_EQ(read_at(files[1 - (index % 2)], 0, kMiB), content);
    }
    return cluster.get_client_metric(1, "capfs_client_mixed_writes_total") > 0;
  };
  ASSERT_TRUE(wait_until(append_lines));
  for (size_t round = 0; round < 3; ++round) {
    const FileDescriptor reader = open_file(get_path(round % 2), O_RDONLY);
    const Mapping mapping(reader, kPageSize);
    EXPECT_EQ(mapping.load(0, 2), content.substr(0, 2));
    content[0] = static_cast<char>('a' + round);
    write_at(open_file(get_path(round / 2), O_WRONLY), 0, content.substr(0, 1));
    EXPECT_EQ(mapping.load(0, 2), content.substr(0, 2));
    EXPECT_EQ(send_file_at(reader, 0, 64 * kKiB), content);
    append_lines();
  }
}

}  // namespace
}  // namespace capfs
