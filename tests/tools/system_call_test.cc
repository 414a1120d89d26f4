// Sparse files, extended attributes, direct I/O and limits on real mounts.

#include <sys/xattr.h>

#include "acceptance/acceptance_fixture.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr int kPunchMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

int set_attribute(const std::string& path, const std::string& name, const std::string& value,
                  int flags = 0) {
  return get_errno(setxattr(path.c_str(), name.c_str(), value.data(), value.size(), flags));
}

// Lists the names if `name` is empty.
ReadOutcome get_attribute(const std::string& path, const std::string& name,
                          size_t buffer_size = 8192) {
  std::string bytes(buffer_size, '\0');
  const ssize_t size = name.empty()
                           ? listxattr(path.c_str(), bytes.data(), bytes.size())
                           : getxattr(path.c_str(), name.c_str(), bytes.data(), bytes.size());
  if (size < 0) return tl::unexpected(errno);
  return bytes.substr(0, size);
}

class SystemCallTest : public MountTest {
 public:
  void SetUp() override {
    MountTest::SetUp();
    file = open_file(get_path(0), O_RDWR | O_CREAT);
  }

  FileDescriptor file;
};

TEST_F(SystemCallTest, FallocateExtendsPunchesAndZeroes) {
  std::string expected = generate_content(3 * kMiB);
  write_at(file, 0, expected);
  const FileDescriptor reader = open_file(get_path(1), O_RDONLY);
  const Mapping remote_mapping(reader, expected.size());
  const Mapping local_mapping(file, expected.size(), PROT_READ | PROT_WRITE);
  EXPECT_EQ(remote_mapping.load(kMiB, 4), expected.substr(kMiB, 4));
  EXPECT_TRUE(local_mapping.store(kMiB, "gone"));

  ASSERT_EQ(get_errno(fallocate(file.get(), kPunchMode, kMiB, kMiB)), 0);
  expected.replace(kMiB, kMiB, kMiB, '\0');
  EXPECT_EQ(local_mapping.load(kMiB, 4), expected.substr(kMiB, 4));
  EXPECT_EQ(remote_mapping.load(kMiB, 4), expected.substr(kMiB, 4));
  EXPECT_EQ(get_status(get_path(1)).st_blocks * 512, 2 * kMiB);

  ASSERT_EQ(get_errno(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, 9 * kMiB)), 0);
  ASSERT_EQ(get_errno(fallocate(file.get(), FALLOC_FL_ZERO_RANGE, (3 * kMiB) - 5, 10)), 0);
  expected.replace((3 * kMiB) - 5, 5, 10, '\0');
  EXPECT_TRUE(has_content(read_file(get_path(1)), expected));
  ASSERT_EQ(get_errno(fallocate(file.get(), 0, 0, 4 * kMiB)), 0);
  expected.resize(4 * kMiB);
  EXPECT_TRUE(has_content(read_file(get_path(1)), expected));
  EXPECT_EQ(get_errno(fallocate(file.get(), FALLOC_FL_COLLAPSE_RANGE, 0, kMiB)), EOPNOTSUPP);
}

TEST_F(SystemCallTest, SeekAndBlockCountIncludeBufferedWritesAndMappedStores) {
  ASSERT_EQ(get_errno(ftruncate(file.get(), 64 * kMiB)), 0);
  const Mapping mapping(file, 64 * kMiB, PROT_READ | PROT_WRITE);
  EXPECT_EQ(get_status(get_path(0)).st_blocks, 0);
  EXPECT_TRUE(mapping.store(40 * kMiB, "mapped"));
  EXPECT_GT(get_status(get_path(0)).st_blocks, 0);
  EXPECT_GT(get_status(get_path(1)).st_blocks, 0);
  write_at(file, kMiB, "buffered");
  for (size_t client_index = 0; client_index < 2; ++client_index) {
    const FileDescriptor reader = open_file(get_path(client_index), O_RDONLY);
    EXPECT_EQ(lseek(reader.get(), 0, SEEK_DATA), kMiB);
    EXPECT_EQ(lseek(reader.get(), kMiB, SEEK_HOLE), kMiB + kPageSize);
    EXPECT_EQ(lseek(reader.get(), 40 * kMiB, SEEK_DATA), 40 * kMiB);
    EXPECT_EQ(get_errno(lseek(reader.get(), 60 * kMiB, SEEK_DATA)), ENXIO);
  }
}

TEST_F(SystemCallTest, ExtendedAttributesAreCoherentAndBounded) {
  const std::string value("a\0b", 3);
  EXPECT_EQ(get_attribute(get_path(1), "user.a"), tl::unexpected(ENODATA));
  EXPECT_EQ(set_attribute(get_path(0), "user.a", value, XATTR_REPLACE), ENODATA);
  EXPECT_EQ(set_attribute(get_path(0), "user.a", value, XATTR_CREATE), 0);
  EXPECT_EQ(set_attribute(get_path(1), "user.a", "", XATTR_CREATE), EEXIST);
  EXPECT_EQ(get_attribute(get_path(1), "user.a"), value);
  EXPECT_EQ(get_attribute(get_path(1), "user.a", 2), tl::unexpected(ERANGE));
  EXPECT_EQ(get_attribute(get_path(1), ""), std::string("user.a") + '\0');
  EXPECT_EQ(set_attribute(get_path(0), "user.a", ""), 0);
  EXPECT_EQ(get_attribute(get_path(1), "user.a"), "");
  EXPECT_EQ(set_attribute(get_path(0), "user.b", std::string(kMaxExtendedAttributeBytes, 'b')),
            ENOSPC);
  EXPECT_EQ(set_attribute(get_path(0), "system.nfs4_acl", "acl"), EOPNOTSUPP);
  EXPECT_EQ(get_errno(removexattr(get_path(0).c_str(), "user.a")), 0);
  EXPECT_EQ(get_errno(removexattr(get_path(1).c_str(), "user.a")), ENODATA);
}

TEST_F(SystemCallTest, AttributeReadsAndWritesCostNoExtraRequest) {
  constexpr int kCallCount = 500;
  ASSERT_EQ(set_attribute(get_path(0), "user.a", "value"), 0);
  const auto count_requests = [&](const std::string& metric, const std::function<void()>& call) {
    const double initial_count = cluster.get_client_metric(0, metric);
    for (int index = 0; index < kCallCount; ++index) call();
    return cluster.get_client_metric(0, metric) - initial_count;
  };
  EXPECT_LT(count_requests("capfs_client_metadata_requests_total",
                           [&] { EXPECT_EQ(get_attribute(get_path(0), "user.a"), "value"); }),
            kCallCount / 10);
  EXPECT_LT(count_requests("capfs_fuse_requests_total", [&] { write_at(file, 0, "x"); }),
            kCallCount * 1.1);
}

TEST_F(SystemCallTest, WriteRemovesFileCapabilitiesAndTrustedNamesAreHidden) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  std::string capabilities(20, '\0');
  capabilities[3] = 2;  // VFS_CAP_REVISION_2
  write_at(file, 0, "before");
  ASSERT_EQ(set_attribute(get_path(0), "security.capability", capabilities), 0);
  ASSERT_EQ(set_attribute(get_path(0), "trusted.a", "value"), 0);
  EXPECT_EQ(get_attribute(get_path(1), "security.capability"), capabilities);
  write_at(file, 0, "after");
  EXPECT_EQ(get_attribute(get_path(1), ""), std::string("trusted.a") + '\0');
  const FileDescriptor reader = open_file(get_path(1), O_RDONLY);
  run_as_other_user([&] { EXPECT_EQ(flistxattr(reader.get(), nullptr, 0), 0); });
}

TEST_F(SystemCallTest, DirectIoIsCoherent) {
  const std::string content = generate_content(kMiB + 1);
  write_at(open_file(get_path(0), O_WRONLY | O_DIRECT), 0, content);
  const FileDescriptor reader = open_file(get_path(1), O_RDONLY | O_DIRECT);
  EXPECT_TRUE(has_content(read_at(reader, 0, 2 * kMiB), content));
  write_at(file, 0, "changed");
  EXPECT_EQ(read_at(reader, 0, 7), "changed");
}

TEST_F(SystemCallTest, LimitsHaveTheirErrno) {
  write_at(file, kMaxFileSize - 1, "x");
  EXPECT_EQ(read_at(open_file(get_path(1), O_RDONLY), kMaxFileSize - 1, 2), "x");
  EXPECT_EQ(get_errno(pwrite(file.get(), "x", 1, kMaxFileSize)), EFBIG);
  EXPECT_EQ(get_errno(ftruncate(file.get(), kMaxFileSize + 1)), EFBIG);
  EXPECT_EQ(get_errno(fallocate(file.get(), 0, kMaxFileSize, 1)), EFBIG);
  EXPECT_EQ(get_errno(fallocate(file.get(), kPunchMode, 0, 2 * kMaxFileSize)), 0);
  const std::string longest_name = get_path(0, std::string(kMaxNameLength, 'n'));
  EXPECT_EQ(get_errno(mkdir(longest_name.c_str(), 0755)), 0);
  EXPECT_EQ(get_errno(mkdir((longest_name + 'n').c_str(), 0755)), ENAMETOOLONG);
}

TEST_F(SystemCallTest, FlushCommandCommitsWritesAndMappedStoresBelowAPath) {
  std::filesystem::create_directories(get_path(0, "tree/branch"));
  const FileDescriptor writer = open_file(get_path(0, "tree/branch/leaf"), O_RDWR | O_CREAT);
  write_at(writer, 0, "buffered write");
  const Mapping mapping(writer, kPageSize, PROT_READ | PROT_WRITE);
  EXPECT_TRUE(mapping.store(9, "store"));
  ASSERT_OK(run_capfs({"flush", get_path(0, "tree")}).check_success());
  ASSERT_OK(cluster.restart_process("client-0"));
  ASSERT_OK(run_capfs({"recover", get_path(1, "tree/branch/leaf")}).check_success());
  EXPECT_EQ(read_file(get_path(1, "tree/branch/leaf")), "buffered store");
  EXPECT_NE(run_capfs({"flush", cluster.get_cluster_file()}).exit_status, 0);
}

}  // namespace
}  // namespace capfs
