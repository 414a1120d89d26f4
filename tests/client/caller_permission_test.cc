// The shard checks a change's Caller, and root squash, when it executes the change.

#include "client/access_fixture.h"
#include "metadata/access/root_squash.h"

namespace capfs::sim {
namespace {

constexpr uint32_t kUserId = 1001;
constexpr ErrorCode kNotPermitted = ErrorCode::kNotPermitted;

// The root directory is sticky. The parameter is the shard of the files in it.
class CallerPermissionTest : public AccessFixture, public testing::WithParamInterface<ShardId> {
 protected:
  proto::SetAttributesOperation make_change(const std::string& path) {
    proto::SetAttributesOperation operation;
    operation.set_inode_id(get_inode_id(path));
    return operation;
  }
  static Result<AttributesResult> run_change(SimulatedClient& client,
                                             const proto::SetAttributesOperation& operation) {
    return client.run(client.get_client().set_attributes(operation));
  }
  void set_permissions(const std::string& path, uint32_t mode, uint32_t uid) {
    proto::SetAttributesOperation operation = make_change(path);
    operation.set_mode(mode);
    operation.set_uid(uid);
    ASSERT_OK(run_change(get_writer(), operation));
  }
  void add_owned_file(const std::string& path, uint32_t uid) {
    add_file(path, GetParam());
    set_permissions(path, 0644, uid);
  }
  Task<Result<void>> remove_as_user(const std::string& name) {
    proto::RemoveOperation operation;
    operation.set_parent_id(kRootInodeId);
    operation.set_name(name);
    operation.mutable_caller()->set_uid(kUserId);
    return get_reader().get_client().remove(operation);
  }
  Result<void> rename_as_user(const std::string& source, const std::string& destination) {
    proto::RenameOperation operation;
    operation.set_source_parent_id(kRootInodeId);
    operation.set_source_name(source);
    operation.set_destination_parent_id(kRootInodeId);
    operation.set_destination_name(destination);
    operation.mutable_caller()->set_uid(kUserId);
    return get_reader().run(get_reader().get_client().rename(operation));
  }

  // Starts `removal` of "/file" by the reader while root's chown of that file waits for a holder.
  void expect_refusal_behind_chown(Task<Result<void>> removal) {
    SimulatedClient& holder = cluster->get_client(2);
    ASSERT_OK(read_file(holder, "/file"));
    proto::SetAttributesOperation operation = make_change("/file");
    operation.set_uid(0);
    holder.get_process().pause();
    const auto chown = get_writer().start(get_writer().get_client().set_attributes(operation));
    get_world().advance_time(200ms);
    const auto waiting_removal = get_reader().start(std::move(removal));
    get_world().advance_time(200ms);
    ASSERT_FALSE(waiting_removal.is_complete());
    holder.get_process().resume();
    ASSERT_TRUE(get_world().run_until_complete(waiting_removal));
    ASSERT_TRUE(get_world().run_until_complete(chown));
    EXPECT_OK(chown.get_result());
    EXPECT_ERROR(waiting_removal.get_result(), kNotPermitted);
    EXPECT_TRUE(has_content(read_file(holder, "/file"), "/file"));
    check_shards();
  }
};

TEST_P(CallerPermissionTest, StickyDirectoryProtectsFilesOfOtherUsers) {
  add_owned_file("/own", kUserId);
  add_owned_file("/other", kUserId + 1);
  EXPECT_ERROR(get_reader().run(remove_as_user("other")), kNotPermitted);
  EXPECT_ERROR(rename_as_user("other", "moved"), kNotPermitted);
  EXPECT_ERROR(rename_as_user("own", "other"), kNotPermitted);
  EXPECT_OK(rename_as_user("own", "moved"));
  EXPECT_OK(get_reader().run(remove_as_user("moved")));
  set_permissions("", 01777, kUserId);
  EXPECT_OK(get_reader().run(remove_as_user("other")));
}

TEST_P(CallerPermissionTest, WaitingRemovalIsCheckedAgainstTheNewOwner) {
  add_owned_file("/file", kUserId);
  expect_refusal_behind_chown(remove_as_user("file"));
}

TEST_P(CallerPermissionTest, WaitingRemovalIsSquashedAgainstTheNewOwner) {
  add_owned_file("/file", kUserId);
  expect_refusal_behind_chown(
      start_restricted_client({.squashes_root = true}).remove_path("/file"));
}

TEST_P(CallerPermissionTest, EachChangeOfEntriesNeedsWritePermission) {
  add_directory("/directory", GetParam());
  add_directory("/directory/child", 2);
  add_file("/directory/file", 2);
  const InodeId parent_id = get_inode_id("/directory");
  proto::Caller caller;
  caller.set_uid(kUserId);
  caller.add_gids(kUserId);
  SimulatedClient& user = get_reader();
  const auto run_changes = [&] {
    const auto make_operation = [&](auto operation, const char* name) {
      operation.set_parent_id(parent_id);
      operation.set_name(name);
      *operation.mutable_caller() = caller;
      return operation;
    };
    auto create = make_operation(proto::CreateOperation(), "new");
    create.set_mode(S_IFREG | 0644);
    auto link = make_operation(proto::LinkOperation(), "link");
    link.set_inode_id(get_inode_id("/directory/file"));
    proto::RenameOperation rename;
    rename.set_source_parent_id(parent_id);
    rename.set_source_name("child");
    rename.set_destination_parent_id(parent_id);
    rename.set_destination_name("renamed");
    *rename.mutable_caller() = caller;
    const auto is_denied = [&user](auto change) {
      const auto result = user.run(std::move(change));
      EXPECT_TRUE(result || has_error(result, ErrorCode::kPermissionDenied));
      return !result;
    };
    Client& client = user.get_client();
    return std::vector{is_denied(client.create(create)), is_denied(client.link(link)),
                       is_denied(client.rename(rename)),
                       is_denied(client.remove(make_operation(proto::RemoveOperation(), "file")))};
  };
  set_permissions("/directory", 0775, 0);
  EXPECT_EQ(run_changes(), std::vector(4, true));
  caller.add_gids(0);
  EXPECT_EQ(run_changes(), std::vector(4, false));
  check_shards();
}

TEST_P(CallerPermissionTest, WaitingRemovalTakesNoEffectAfterItsDirectoryIsProtected) {
  add_owned_file("/file", kUserId);
  SimulatedClient& holder = cluster->get_client(2);
  ASSERT_OK(read_file(holder, "/file"));
  proto::RemoveOperation operation;
  operation.set_parent_id(kRootInodeId);
  operation.set_name("file");
  operation.mutable_caller()->set_uid(kUserId);
  operation.mutable_caller()->add_gids(kUserId);
  proto::SetAttributesOperation protection = make_change("");
  protection.set_mode(0755);
  holder.get_process().pause();
  const auto removal = get_reader().start(get_reader().get_client().remove(operation));
  get_world().advance_time(200ms);
  const auto chmod = get_writer().start(get_writer().get_client().set_attributes(protection));
  get_world().advance_time(200ms);
  holder.get_process().resume();
  ASSERT_TRUE(get_world().run_until_complete(chmod));
  EXPECT_OK(chmod.get_result());
  const bool has_survived = get_writer().run(get_writer().stat_path("/file")).has_value();
  ASSERT_TRUE(get_world().run_until_complete(removal));
  EXPECT_EQ(has_error(removal.get_result(), ErrorCode::kPermissionDenied), has_survived);
  check_shards();
}

TEST_P(CallerPermissionTest, OnlyTheOwnerOrAPrivilegedCallerChangesAttributes) {
  add_owned_file("/file", kUserId + 1);
  proto::SetAttributesOperation operation = make_change("/file");
  operation.set_mode(0666);
  operation.mutable_caller()->set_uid(kUserId);
  EXPECT_ERROR(run_change(get_reader(), operation), kNotPermitted);
  proto::Caller::UserRange& range = *operation.mutable_caller()->add_overridden_owners();
  range.set_first_uid(kUserId);
  range.set_count(1);
  EXPECT_ERROR(run_change(get_reader(), operation), kNotPermitted);
  range.set_count(2);
  EXPECT_OK(run_change(get_reader(), operation));
}

TEST_P(CallerPermissionTest, ClearingOfSetIdBitsKeepsTheCurrentMode) {
  add_file("/file", GetParam());
  proto::SetAttributesOperation operation = make_change("/file");
  operation.set_clears_set_id_bits(true);
  for (const auto& [mode, expected_mode] : {std::pair{06750U, 0750U}, {06640U, 02640U}}) {
    set_permissions("/file", mode, 0);
    EXPECT_EQ(run_change(get_reader(), operation).value().attributes.mode(),
              S_IFREG | expected_mode);
  }
}

TEST_P(CallerPermissionTest, SquashedWorkerMakesNoSetGroupIdFileOfGroupZero) {
  add_directory("/team", GetParam());
  set_permissions("/team", 02755, kUserId);
  add_owned_file("/file", kUserId);
  SimulatedClient& client = start_restricted_client({.squashes_root = true});
  save_file(client, "/team/program", "content");
  EXPECT_EQ(client.run(client.stat_path("/team/program")).value().gid(), files::kSquashedId);
  proto::SetAttributesOperation operation = make_change("/file");
  operation.set_mode(02755);
  EXPECT_ERROR(run_change(client, operation), kNotPermitted);
}

TEST_P(CallerPermissionTest, SquashedWorkerMovesNoDirectoryOfRootToAnotherParent) {
  add_directory("/team", GetParam());
  set_permissions("/team", 0755, kUserId);
  add_directory("/team/of-root", GetParam());
  SimulatedClient& client = start_restricted_client({.squashes_root = true});
  EXPECT_OK(client.run(client.rename_path("/team/of-root", "/team/renamed")));
  EXPECT_ERROR(client.run(client.rename_path("/team/renamed", "/moved")),
               ErrorCode::kPermissionDenied);
  set_permissions("/team/renamed", 0777, 0);
  EXPECT_OK(client.run(client.rename_path("/team/renamed", "/moved")));
}

INSTANTIATE_TEST_SUITE_P(Shards, CallerPermissionTest, testing::Values(0, 2));

}  // namespace
}  // namespace capfs::sim
