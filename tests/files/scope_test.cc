#include "files/test_shard.h"
#include "metadata/files/leader/unlogged_holders.h"

namespace capfs::files {
namespace {

constexpr uint64_t kTerm = 7;

class ScopeTest : public FileStateTest {
 protected:
  void use_listing_scopes() {
    proto::FileCommand header;
    header.set_has_listing_scopes(true);
    shard.set_command_header(header);
  }
  // Leaves "/file" without a holder, and gives `second` a scope on the root.
  void create_file() {
    file_id = first.get_inode_id(make_create(kRoot, "file"));
    first.submit(make_unpin(file_id));
    first.submit(make_unpin(kRoot));
    shard.step_wall_clock(60s);
    EXPECT_EQ(second.get_error(make_lookup(kRoot, "absent")), ErrorCode::kNotFound);
  }
  static Request make_declaration(InodeId inode_id) {
    Request request;
    request.add_declared_inode_ids(inode_id);
    request.set_declared_grant_serial(make_grant_serial(kTerm, 1));
    return request;
  }

  InodeId file_id = 0;
};

TEST_F(ScopeTest, ChangeByTheOnlySessionWithTheScopeNeedsNoFurtherStep) {
  use_listing_scopes();
  create_file();
  EXPECT_FALSE(second.is_waiting(second.submit(make_chmod(file_id, 0600))));
  EXPECT_EQ(shard.get_bits(second, file_id), kUnloggedBits);
}

TEST_F(ScopeTest, DeclarationNeedsTheScope) {
  use_listing_scopes();
  create_file();
  third.submit(make_declaration(file_id));
  EXPECT_EQ(shard.get_bits(third, file_id), std::nullopt);
  second.submit(make_declaration(file_id + 1));
  EXPECT_EQ(shard.get_bits(second, file_id + 1), std::nullopt);
  second.submit(make_declaration(file_id));
  EXPECT_EQ(shard.get_bits(second, file_id), kUnloggedBits);
}

TEST_F(ScopeTest, ScopeEndsWithTheFilesName) {
  use_listing_scopes();
  const InodeId directory_id = first.get_inode_id(make_create(kRoot, "directory", kDirectoryMode));
  file_id = first.get_inode_id(make_create(kRoot, "file"));
  first.execute(make_link(directory_id, "link", file_id));
  EXPECT_EQ(shard.get_inode(file_id)->scope_id(), directory_id);
  first.execute(make_remove(directory_id, "link"));
  EXPECT_EQ(shard.get_inode(file_id)->scope_id(), 0);
}

TEST_F(ScopeTest, SuccessorInheritsThePinOfAnUndeclaredGrant) {
  use_listing_scopes();
  create_file();
  Request request;
  *request.mutable_inherit()->mutable_predecessor() = second.get_handle();
  request.mutable_inherit()->mutable_predecessor()->set_key(
      shard.get_state().get_tables().sessions.find(second.get_id())->identity.key());
  request.mutable_inherit()->add_items()->set_inode_id(file_id);
  EXPECT_EQ(third.execute(request).error_code(), 0);
  EXPECT_EQ(shard.get_bits(third, file_id), 0);
}

TEST_F(ScopeTest, LeaderRetainsAGrantUntilItsSerialIsDeclared) {
  use_listing_scopes();
  create_file();
  UnloggedHolders holders(shard.get_state(), kTerm);
  const auto grant_file = [&] {
    return holders.grant_file(second.get_id(), kRoot, shard.get_inode(file_id).value())
        .value()
        .serial;
  };
  const auto declare_serial = [&](uint64_t serial) {
    CommandEffects effects;
    effects.declared_serials.emplace_back(second.get_id(), serial);
    holders.handle_effects(effects);
  };
  const uint64_t first_serial = grant_file();
  const uint64_t last_serial = grant_file();
  for (const uint64_t serial : {make_grant_serial(kTerm - 1, 9), first_serial}) {
    declare_serial(serial);
    EXPECT_EQ(holders.list_holders(file_id), std::vector{second.get_id()});
  }
  declare_serial(last_serial);
  EXPECT_TRUE(holders.list_holders(file_id).empty());
}

TEST_F(ScopeTest, ScopeOfAnOldLogOutlastsTheListing) {
  proto::FileCommand header;
  header.set_format_version(5);
  header.set_has_unlogged_grants(true);
  shard.set_command_header(header);
  create_file();
  second.submit(make_downgrade(kRoot, 0));

  use_listing_scopes();
  const uint64_t change = first.submit(make_chmod(file_id, 0600));
  for (const auto& step : UnloggedHolders(shard.get_state(), kTerm).log_awaited_holders()) {
    shard.apply_step(step);
  }
  EXPECT_TRUE(first.is_waiting(change));
  EXPECT_EQ(second.acknowledge_revokes(), 1);
  EXPECT_EQ(first.get_status(change), 0);
}

TEST_F(ScopeTest, OldLogWithoutUnloggedGrantsHasNoScopes) {
  proto::FileCommand header;
  header.set_format_version(5);
  shard.set_command_header(header);
  create_file();
  EXPECT_EQ(shard.get_inode(file_id)->scope_id(), 0);

  use_listing_scopes();
  shard.step_wall_clock(1s);
  EXPECT_EQ(third.get_inode_id(make_lookup(kRoot, "file")), file_id);
  EXPECT_EQ(shard.get_inode(file_id)->scope_id(), kRoot);
}

}  // namespace
}  // namespace capfs::files
