#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "files/test_shard.h"
#include "protocol/limits.h"
#include "sim/world/random.h"
#include "support/temporary_directory.h"

namespace capfs::files {
namespace {

using NamespaceTest = FileStateTest;
using Rename = proto::RenameOperation;

TEST_F(NamespaceTest, RootIsStickyAndWritableByAll) {
  const proto::Attributes root = first.get_report(make_get_attributes(kRoot)).attributes();
  EXPECT_EQ(root.mode(), S_IFDIR | 01777);
  EXPECT_EQ(root.link_count(), 1);
  EXPECT_EQ(root.parent_id(), kRoot);
}

TEST_F(NamespaceTest, InodesOfOtherShardsAreRefused) {
  const InodeId remote_id = make_inode_id(3, 2);
  first.get_report(make_create(kRoot, "file"));
  EXPECT_EQ(first.get_error(make_link(kRoot, "link", remote_id)), ErrorCode::kCrossShard);
  EXPECT_EQ(first.get_error(make_rename(kRoot, "file", remote_id, "file")), ErrorCode::kCrossShard);

  TestShard other_shard({}, 3);
  TestSession& session = other_shard.open_session();
  EXPECT_EQ(other_shard.get_statistics().inode_count(), 0);
  EXPECT_EQ(other_shard.get_state().get_namespace().get_next_inode_id(), remote_id);
  EXPECT_EQ(session.get_error(make_lookup(kRoot, "file")), ErrorCode::kCrossShard);
  EXPECT_EQ(session.get_error(make_get_attributes(remote_id)), ErrorCode::kStaleInode);
}

TEST_F(NamespaceTest, CreateUpdatesTheParentAndGrantsByType) {
  shard.step_wall_clock(5s);
  const proto::OperationReply reply = first.execute(make_create(kRoot, "file"));
  ASSERT_EQ(reply.inodes_size(), 2);
  EXPECT_EQ(reply.inodes(0).attributes().data_version(), 1);
  EXPECT_EQ(reply.inodes(0).attributes().modification_time().seconds(), 1'700'000'005);
  EXPECT_EQ(find_subject(reply).bits(), kExclusiveBits | kName);
  EXPECT_TRUE(find_subject(reply).has_first_page());
  EXPECT_EQ(first.get_report(make_create(kRoot, "directory", kDirectoryMode)).bits(),
            kCache | kList | kName);

  Request symlink = make_create(kRoot, "symlink", S_IFLNK | 0777);
  symlink.mutable_create()->set_symlink_target("target");
  EXPECT_EQ(first.get_report(symlink).bits(), kSharedBits | kName);
  const proto::Attributes found = second.get_report(make_lookup(kRoot, "symlink")).attributes();
  EXPECT_EQ(found.symlink_target(), "target");
  EXPECT_EQ(found.size(), 6);

  second.submit(make_unpin(kRoot));
  Request device = make_create(kRoot, "device", S_IFBLK | 0600);
  device.mutable_create()->set_device(0x701);
  EXPECT_EQ(first.get_report(device).attributes().device(), 0x701);
}

TEST_F(NamespaceTest, SetGroupIdParentDecidesTheGroup) {
  Request request = make_create(kRoot, "shared", kDirectoryMode | S_ISGID);
  request.mutable_create()->set_gid(77);
  const InodeId parent_id = first.get_inode_id(request);
  const auto file = first.get_report(make_create(parent_id, "file")).attributes();
  EXPECT_EQ(std::pair(file.gid(), file.mode()), std::pair(77U, kFileMode));
  const auto child = first.get_report(make_create(parent_id, "child", kDirectoryMode)).attributes();
  EXPECT_EQ(std::pair(child.gid(), child.mode()), std::pair(77U, kDirectoryMode | S_ISGID));
}

TEST_F(NamespaceTest, SetAttributesChangesOnlyTheGivenFields) {
  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
  shard.step_wall_clock(9s);
  Request request = make_chmod(file_id, 04711);
  request.mutable_set_attributes()->set_uid(5);
  request.mutable_set_attributes()->mutable_access_time()->set_seconds(-3);
  const proto::Attributes file = first.get_report(request).attributes();
  EXPECT_EQ(file.mode(), S_IFREG | 04711);
  EXPECT_EQ(file.uid(), 5);
  EXPECT_EQ(file.gid(), 0);
  EXPECT_EQ(file.access_time().seconds(), -3);
  EXPECT_EQ(file.modification_time().seconds(), 1'700'000'000);
  EXPECT_EQ(file.change_time().seconds(), 1'700'000'009);
  EXPECT_EQ(file.data_version(), 0);
}

TEST_F(NamespaceTest, MalformedRequestsFailWithoutAChange) {
  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
  const InodeId pipe_id = first.get_inode_id(make_create(kRoot, "pipe", S_IFIFO));
  const auto make_symlink = [](uint32_t mode, const std::string& target) {
    Request request = make_create(kRoot, "symlink", mode);
    request.mutable_create()->set_symlink_target(target);
    return request;
  };
  Request invalid_time = make_chmod(file_id, 0);
  invalid_time.mutable_set_attributes()->mutable_modification_time()->set_nanoseconds(
      1'000'000'000);
  const std::vector<std::pair<Request, ErrorCode>> cases{
      {make_create(kRoot, ""), ErrorCode::kInvalidArgument},
      {make_create(kRoot, "."), ErrorCode::kInvalidArgument},
      {make_remove(kRoot, "..", true), ErrorCode::kInvalidArgument},
      {make_lookup(kRoot, "a/b"), ErrorCode::kInvalidArgument},
      {make_link(kRoot, std::string("a\0b", 3), file_id), ErrorCode::kInvalidArgument},
      {make_create(kRoot, std::string(256, 'n')), ErrorCode::kNameTooLong},
      {make_create(kRoot, "typeless", 0644), ErrorCode::kInvalidArgument},
      {make_create(kRoot, "wide", kFileMode | (1U << 20)), ErrorCode::kInvalidArgument},
      {make_create(file_id, "child"), ErrorCode::kNotDirectory},
      {make_create(999, "child"), ErrorCode::kStaleInode},
      {make_symlink(S_IFLNK, ""), ErrorCode::kInvalidArgument},
      {make_symlink(S_IFREG, "target"), ErrorCode::kInvalidArgument},
      {make_symlink(S_IFLNK, std::string(4096, 't')), ErrorCode::kNameTooLong},
      {make_chmod(file_id, S_IFDIR), ErrorCode::kInvalidArgument},
      {invalid_time, ErrorCode::kInvalidArgument},
      {make_acquire(kRoot, kSharedBits), ErrorCode::kIsDirectory},
      {make_acquire(pipe_id, kExclusiveBits), ErrorCode::kInvalidArgument},
      {make_truncate(pipe_id, 0), ErrorCode::kCapabilityNotHeld},
      {make_truncate(999, 0), ErrorCode::kStaleInode},
      {make_recover(0), ErrorCode::kStaleInode},
      {make_rename(kRoot, "file", kRoot, "new", static_cast<Rename::Mode>(3)),
       ErrorCode::kInvalidArgument},
  };
  const auto records = shard.get_store().records;
  for (const auto& [request, expected_code] : cases) {
    const proto::OperationReply reply = second.execute(request);
    EXPECT_EQ(reply.error_code(), static_cast<uint32_t>(expected_code)) << reply.error_message();
    EXPECT_EQ(reply.inodes_size(), 0);
  }
  EXPECT_TRUE(records == shard.get_store().records);
  EXPECT_EQ(shard.get_statistics().revoke_count(), 0);
}

TEST_F(NamespaceTest, UnlinkedInodeIsDeletedWithItsLastPin) {
  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
  first.get_report(make_commit(file_id, {make_inline_extent(0, "data")}));
  const uint64_t remove = second.submit(make_remove(kRoot, "file"));
  first.acknowledge_revokes();
  EXPECT_EQ(second.get_status(remove), 0);
  EXPECT_EQ(first.get_error(make_link(kRoot, "again", file_id)), ErrorCode::kNotFound);

  second.submit(make_unpin(file_id));
  const proto::InodeReport report = first.get_report(make_acquire(file_id, kSharedBits));
  EXPECT_EQ(report.attributes().link_count(), 0);
  EXPECT_EQ(report.first_page().extents(0).inline_data(), "data");
  shard.evict(first);
  EXPECT_EQ(second.get_error(make_get_attributes(file_id)), ErrorCode::kStaleInode);
  EXPECT_EQ(shard.get_store().records.size(), 1);
  EXPECT_NE(second.get_inode_id(make_create(kRoot, "file")), file_id);
}

TEST_F(NamespaceTest, RemovedDirectoryTakesNoEntries) {
  const InodeId directory_id = first.get_inode_id(make_create(kRoot, "directory", kDirectoryMode));
  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
  first.get_report(make_remove(kRoot, "directory", true));
  EXPECT_EQ(first.get_error(make_create(directory_id, "new")), ErrorCode::kNotFound);
  EXPECT_EQ(first.get_error(make_link(directory_id, "new", file_id)), ErrorCode::kNotFound);
  EXPECT_EQ(first.get_error(make_rename(kRoot, "file", directory_id, "new")), ErrorCode::kNotFound);
}

TEST_F(NamespaceTest, RenameReportsTheReplacedInode) {
  const InodeId old_id = first.get_inode_id(make_create(kRoot, "image"));
  const InodeId new_id = first.get_inode_id(make_create(kRoot, "image.tmp"));
  const proto::OperationReply reply =
      first.execute(make_rename(kRoot, "image.tmp", kRoot, "image"));
  EXPECT_EQ(std::pair(reply.inode_id(), reply.replaced_inode_id()), std::pair(new_id, old_id));
  EXPECT_EQ(reply.inodes_size(), 3);
  EXPECT_EQ(shard.get_inode(old_id)->link_count(), 0);
  EXPECT_EQ(shard.get_inode(kRoot)->data_version(), 3);
}

TEST_F(NamespaceTest, LinkCountIsLimited) {
  shard.defer_checks();
  const InodeId file_id = first.get_inode_id(make_create(kRoot, "0"));
  for (uint32_t index = 1; index < kMaxLinkCount; ++index) {
    first.get_report(make_link(kRoot, std::to_string(index), file_id));
  }
  EXPECT_EQ(first.get_error(make_link(kRoot, "extra", file_id)), ErrorCode::kTooManyLinks);
}

TEST_F(NamespaceTest, ListingIsPagedInByteOrder) {
  shard.defer_checks();
  std::set<std::string> names{"\x01", "\xff", std::string(kMaxNameLength, '\xff')};
  while (names.size() < 2 * kMaxDirectoryPageEntries) names.insert(std::to_string(names.size()));
  const InodeId directory_id = first.get_inode_id(make_create(kRoot, "listed", kDirectoryMode));
  const InodeId next_id = first.get_inode_id(make_create(kRoot, "next", kDirectoryMode));
  first.get_report(make_create(next_id, "unlisted"));
  for (const std::string& name : names) first.get_report(make_create(directory_id, name));

  proto::ReadDirectoryRequest request;
  request.set_inode_id(directory_id);
  *request.mutable_session() = second.get_handle();
  EXPECT_ERROR(read_directory(shard.get_state(), request), ErrorCode::kCapabilityNotHeld);
  *request.mutable_session() = first.get_handle();
  std::vector<std::string> listed_names;
  for (const bool is_last_page : {false, true}) {
    const auto page = read_directory(shard.get_state(), request);
    ASSERT_OK(page);
    EXPECT_EQ(page->is_last_page(), is_last_page);
    EXPECT_EQ(page->data_version(), names.size());
    for (const auto& entry : page->entries()) listed_names.push_back(entry.name());
    request.set_after_name(listed_names.back());
  }
  EXPECT_EQ(listed_names, std::vector(names.begin(), names.end()));
}

// Runs the same random operations on the shard and on a local file system.
class LinuxComparisonTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Path {
    InodeId parent_id = kRootInodeId;
    std::string name;
    std::string local_path;
    proto::Attributes inode;  // Empty if the name is absent.
  };

  Path choose_path() {
    Path path{.local_path = directory.get_path()};
    while (true) {
      path.name = std::string(1, static_cast<char>('a' + random.generate_below(3)));
      path.local_path += "/" + path.name;
      const proto::OperationReply reply = session.execute(make_lookup(path.parent_id, path.name));
      path.inode = reply.error_code() == 0 ? find_subject(reply).attributes() : proto::Attributes();
      struct stat status{};
      lstat(path.local_path.c_str(), &status);
      EXPECT_EQ(path.inode.mode() & S_IFMT, status.st_mode & S_IFMT) << path.local_path;
      if (S_ISREG(status.st_mode)) EXPECT_EQ(path.inode.link_count(), status.st_nlink);
      if (!S_ISDIR(path.inode.mode()) || random.generate_bool(0.4)) return path;
      path.parent_id = path.inode.inode_id();
    }
  }

  void expect_same_result(const Request& request, int local_result) {
    const int expected_errno = local_result == 0 ? 0 : errno;
    const proto::OperationReply reply = session.execute(request);
    const auto code = static_cast<ErrorCode>(reply.error_code());
    EXPECT_EQ(reply.error_code() == 0 ? 0 : convert_to_errno(code), expected_errno)
        << "operation=" << request.operation_case() << ": " << reply.error_message();
  }

  sim::Random random{GetParam()};
  TemporaryDirectory directory;
  TestShard shard;
  TestSession& session = shard.open_session();
};

TEST_P(LinuxComparisonTest, EntryOperationsGiveTheSameResults) {
  shard.defer_checks();
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    const Path source = choose_path();
    const Path target = choose_path();
    SCOPED_TRACE(source.local_path + " " + target.local_path);
    const char* source_path = source.local_path.c_str();
    const char* target_path = target.local_path.c_str();
    switch (const uint64_t choice = random.generate_below(8)) {
      case 0:
        expect_same_result(make_create(target.parent_id, target.name),
                           mknod(target_path, kFileMode, 0));
        break;
      case 1:
        expect_same_result(make_create(target.parent_id, target.name, kDirectoryMode),
                           mkdir(target_path, 0755));
        break;
      case 2:
        if (source.inode.inode_id() == 0) break;
        expect_same_result(make_link(target.parent_id, target.name, source.inode.inode_id()),
                           link(source_path, target_path));
        break;
      case 3:
        expect_same_result(make_remove(target.parent_id, target.name), unlink(target_path));
        break;
      case 4:
        expect_same_result(make_remove(target.parent_id, target.name, true), rmdir(target_path));
        break;
      default:
        // The modes have the values of RENAME_NOREPLACE and RENAME_EXCHANGE.
        const auto mode = static_cast<Rename::Mode>(choice - 5);
        expect_same_result(
            make_rename(source.parent_id, source.name, target.parent_id, target.name, mode),
            renameat2(AT_FDCWD, source_path, AT_FDCWD, target_path, mode));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinuxComparisonTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace capfs::files
