#include <gmock/gmock.h>

#include "client/access_fixture.h"
#include "metadata/access/root_squash.h"
#include "metadata/access/subtree_checker.h"
#include "protocol/chunk.h"
#include "protocol/data.pb.h"
#include "protocol/peer.pb.h"
#include "protocol/range_set.h"
#include "protocol/shard.pb.h"
#include "protocol/transaction.pb.h"

namespace capfs::sim {
namespace {

constexpr ErrorCode kDenied = ErrorCode::kPermissionDenied;
constexpr ErrorCode kStale = ErrorCode::kStaleInode;

proto::SetAttributesOperation make_change(InodeId inode_id, std::optional<uint32_t> mode,
                                          std::optional<uint32_t> uid = std::nullopt) {
  proto::SetAttributesOperation operation;
  operation.set_inode_id(inode_id);
  if (mode) operation.set_mode(*mode);
  if (uid) operation.set_uid(*uid);
  return operation;
}

// The subtree /1/team and its directories are on different shards. Each file on shard 3 has its
// entry on another one.
class SubtreeTest : public AccessFixture {
 protected:
  void SetUp() override {
    AccessFixture::SetUp();
    add_directory("/1/team", 2);
    add_directory("/1/team/jobs", 0);
    add_directory("/1/team-other", 2);
    add_file("/1/team/inside", 3);
    add_file("/1/team-other/secret", 3);
    save_file(get_writer(), "/1/team-other/local", "local");
    start_restricted_client({.subtree = "/1/team"});
  }
  SimulatedClient& get_member() { return get_reader(); }
  Client& get_client() { return get_member().get_client(); }
  template <typename T>
  T run(Task<T> task) {
    return get_member().run(std::move(task));
  }
  void wait_for_cache_expiry() { get_world().advance_time(files::kSubtreeCacheDuration + 1ms); }
};

TEST_F(SubtreeTest, EveryOperationWorksInsideAcrossShards) {
  SimulatedClient& member = get_member();
  EXPECT_TRUE(has_content(read_file(member, "/inside"), "/1/team/inside"));
  const std::string content = generate_bytes(3 * kMiB);
  for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
    const std::string directory = fmt::format("/jobs/{}", shard_id);
    ASSERT_OK(run(make_directory(member, "/1/team" + directory, shard_id)));
    save_file(member, directory + "/new", content);
    ASSERT_OK(run(link_path(member, "/1/team" + directory + "/new", "/1/team/link")));
    ASSERT_OK(run(member.rename_path(directory + "/new", "/jobs/published")));
    ASSERT_OK(run(member.rename_path(directory, "/moved")));
    EXPECT_OK(run(member.list_directory("/moved")));
    EXPECT_TRUE(has_content(read_file(get_writer(), "/1/team/link"), content));
    EXPECT_OK(run(member.truncate_path("/jobs/published", 5)));
    EXPECT_OK(run(member.remove_path("/link")));
    EXPECT_OK(run(member.remove_path("/moved", /*is_directory=*/true)));
  }
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_shard_unauthorized_requests_total"), 0);
  check_shards();
}

TEST_F(SubtreeTest, DirectoriesOutsideAreRefusedByInodeNumber) {
  for (const std::string path : {"", "/1", "/1/team-other", "/3"}) {
    const InodeId inode_id = get_inode_id(path);
    EXPECT_ERROR(run(get_client().look_up(inode_id, "secret")), kDenied);
    EXPECT_ERROR(run(get_client().get_attributes(inode_id)), kDenied);
    EXPECT_ERROR(run(get_client().read_directory(inode_id, "")), kDenied);
    EXPECT_ERROR(run(get_client().set_attributes(make_change(inode_id, 0777))), kDenied);
    EXPECT_ERROR(run(make_directory(get_member(), path + "/new", 1)), kDenied);
  }
  proto::RemoveOperation removal;
  removal.set_parent_id(get_inode_id("/1/team-other"));
  removal.set_name("secret");
  EXPECT_ERROR(run(get_client().remove(removal)), kDenied);
}

TEST_F(SubtreeTest, FilesOutsideAreRefusedByInodeNumber) {
  for (const std::string path : {"/1/team-other/secret", "/1/team-other/local"}) {
    const InodeId inode_id = get_inode_id(path);
    EXPECT_ERROR(run(get_client().get_attributes(inode_id)), kStale);
    EXPECT_ERROR(run(get_client().open(inode_id, /*is_writable=*/false)), kStale);
    EXPECT_ERROR(run(get_client().truncate(inode_id, 0)), kStale);
    EXPECT_ERROR(run(get_client().set_attributes(make_change(inode_id, 0777))), kStale);
    EXPECT_ERROR(run(link_path(get_member(), path, "/1/team/stolen")), kStale);
  }
}

TEST_F(SubtreeTest, RefusedLockRequestDoesNotHideTheLossOfAHeldLock) {
  save_file(get_writer(), "/1/team/jobs/file", "content");
  LockRequest request{.handle = open_file(get_member(), "/jobs/file", /*is_writable=*/false)};
  request.lock.set_type(proto::FileLock::EXCLUSIVE);
  request.lock.set_end(kUnboundedEnd);
  // The next session has no pin, so the shard authorizes each request by the file's path.
  get_client().abandon_sessions("test");
  ASSERT_OK(run(get_client().set_lock(request)));
  ASSERT_OK(get_writer().run(get_writer().rename_path("/1/team/jobs", "/1/team-other/jobs")));
  wait_for_cache_expiry();
  ASSERT_FALSE(run(get_client().set_lock(request)));

  get_client().abandon_sessions("test");
  EXPECT_ERROR(get_client().check_locks(request.handle), ErrorCode::kLostLock);
}

TEST_F(SubtreeTest, RenamesAndLinksCannotCrossTheBoundary) {
  SimulatedClient& member = get_member();
  ASSERT_OK(read_file(member, "/inside"));
  EXPECT_ERROR(run(rename_path(member, "/1/team/inside", "/1/team-other/new")), kDenied);
  EXPECT_ERROR(run(rename_path(member, "/1/team/jobs", "/2/new")), kDenied);
  EXPECT_ERROR(run(rename_path(member, "/1/team-other/secret", "/1/team/new")), kDenied);
  EXPECT_ERROR(run(rename_path(member, "/1/team", "/1/team/jobs/new")), kDenied);
  EXPECT_ERROR(run(link_path(member, "/1/team/inside", "/1/team-other/new")), kDenied);
  EXPECT_THAT(get_writer().run(get_writer().list_directory("/1/team")).value(),
              testing::ElementsAre("inside", "jobs"));
}

TEST_F(SubtreeTest, DirectoryThatIsMovedOutIsRefusedAndOneThatIsMovedInIsAllowed) {
  const InodeId jobs_id = get_inode_id("/1/team/jobs");
  save_file(get_member(), "/jobs/file", "content");
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/team/jobs", "/2/jobs")));
  save_file(get_writer(), "/2/jobs/later", "secret");
  wait_for_cache_expiry();
  EXPECT_ERROR(run(get_client().look_up(jobs_id, "later")), kDenied);
  EXPECT_ERROR(run(get_client().read_directory(jobs_id, "later")), kDenied);
  // The client still has a pin on the file, and presents its old link.
  EXPECT_ERROR(run(link_path(get_member(), "/2/jobs/file", "/1/team/kept")), kDenied);

  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/2/jobs", "/1/team/back")));
  EXPECT_TRUE(has_content(read_file(get_member(), "/back/later"), "secret"));
}

TEST_F(SubtreeTest, OpenFileThatIsMovedOutIsRefusedUntilItReturns) {
  const FileHandle handle = open_file(get_member(), "/inside", false);
  for (const char* outside_path : {"/1/outside", "/2/outside"}) {
    ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/team/inside", outside_path)));
    save_file(get_writer(), "/1/team/inside", "another file");
    EXPECT_ERROR(run(get_member().read_range(handle, 0, 99)), kStale);
    EXPECT_ERROR(run(link_path(get_member(), outside_path, "/1/team/kept")), kStale);
    ASSERT_OK(get_writer().run(rename_path(get_writer(), outside_path, "/1/team/inside")));
    EXPECT_TRUE(has_content(run(get_member().read_range(handle, 0, 99)), "/1/team/inside"));
  }
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/team/inside", "/2/outside")));
  get_client().abandon_sessions("test");
  EXPECT_ERROR(run(get_member().read_range(handle, 0, 99)), kStale);
}

TEST_F(SubtreeTest, OpenFileSurvivesAMoveInsideAndTheRemovalOfItsDirectory) {
  const FileHandle handle = open_file(get_member(), "/inside", false);
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/team/inside", "/1/team/jobs/moved")));
  EXPECT_TRUE(has_content(run(get_member().read_range(handle, 0, 99)), "/1/team/inside"));
  ASSERT_OK(get_writer().run(get_writer().remove_path("/1/team/jobs/moved")));
  ASSERT_OK(get_writer().run(get_writer().remove_path("/1/team/jobs", /*is_directory=*/true)));
  wait_for_cache_expiry();
  EXPECT_TRUE(has_content(run(get_member().read_range(handle, 0, 99)), "/1/team/inside"));
}

TEST_F(SubtreeTest, OpenFileSurvivesWhileAnotherLinkIsInside) {
  const FileHandle handle = open_file(get_member(), "/inside", false);
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/1/team/inside", "/2/outside")));
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/2/outside", "/1/team/linked")));
  EXPECT_TRUE(has_content(run(get_member().read_range(handle, 0, 99)), "/1/team/inside"));
  ASSERT_OK(get_writer().run(rename_path(get_writer(), "/2/outside", "/1/outside")));
  EXPECT_TRUE(has_content(run(get_member().read_range(handle, 0, 99)), "/1/team/inside"));
}

TEST_F(SubtreeTest, OpenFileThatIsMovedOutIsRefusedAfterLinksOutside) {
  SimulatedClient& writer = get_writer();
  // The file is on shard 2, so only the operations below /2 need no transaction.
  for (const std::string directory : {"/2", "/3"}) {
    save_file(writer, "/1/team/file", "public");
    const FileHandle handle = open_file(get_member(), "/file", false);
    const auto read_content = [&] { return run(get_member().read_range(handle, 0, 99)); };
    add_directory(directory + "/other", get_shard_id(get_inode_id(directory)));
    ASSERT_OK(writer.run(rename_path(writer, "/1/team/file", directory + "/file")));
    ASSERT_OK(writer.run(link_path(writer, directory + "/file", directory + "/link")));
    EXPECT_ERROR(read_content(), kStale);
    ASSERT_OK(writer.run(rename_path(writer, directory + "/link", directory + "/other/link")));
    EXPECT_ERROR(read_content(), kStale);
    ASSERT_OK(writer.run(writer.remove_path(directory + "/other/link")));
    EXPECT_ERROR(read_content(), kStale);

    ASSERT_OK(writer.run(link_path(writer, directory + "/file", directory + "/link")));
    ASSERT_OK(writer.run(rename_path(writer, directory + "/link", "/1/team/link")));
    EXPECT_TRUE(has_content(read_content(), "public"));
    ASSERT_OK(writer.run(writer.remove_path("/1/team/link")));
    ASSERT_OK(writer.run(rename_path(writer, directory + "/file", directory + "/other/file")));
    EXPECT_ERROR(read_content(), kStale);
  }
  check_shards();
}

TEST_F(SubtreeTest, OpenFileThatLeavesWithItsDirectoryIsRefusedAlsoAfterItsRemoval) {
  SimulatedClient& writer = get_writer();
  save_file(writer, "/1/team/jobs/file", "public");
  const FileHandle handle = open_file(get_member(), "/jobs/file", false);
  ASSERT_OK(writer.run(rename_path(writer, "/1/team/jobs", "/2/jobs")));
  wait_for_cache_expiry();
  save_file(writer, "/2/jobs/file", "secret");
  EXPECT_FALSE(run(get_member().read_range(handle, 0, 99)));
  ASSERT_OK(writer.run(writer.remove_path("/2/jobs/file")));
  ASSERT_OK(writer.run(writer.remove_path("/2/jobs", /*is_directory=*/true)));
  EXPECT_ERROR(run(get_member().read_range(handle, 0, 99)), kStale);
}

TEST_F(SubtreeTest, OpenFileIsRefusedOnceItsLastLinkInsideIsRemoved) {
  SimulatedClient& writer = get_writer();
  const FileHandle handle = open_file(get_member(), "/inside", false);
  for (const char* path : {"/1/team/second", "/2/outside"}) {
    ASSERT_OK(writer.run(link_path(writer, "/1/team/inside", path)));
  }
  ASSERT_OK(writer.run(writer.remove_path("/1/team/inside")));
  EXPECT_TRUE(has_content(run(get_member().read_range(handle, 0, 99)), "/1/team/inside"));
  ASSERT_OK(writer.run(writer.remove_path("/1/team/second")));
  EXPECT_ERROR(run(get_member().read_range(handle, 0, 99)), kStale);
  check_shards();
}

TEST_F(SubtreeTest, OpenFileSurvivesTheEndOfTheSession) {
  const FileHandle handle = open_file(get_member(), "/inside", false);
  get_client().abandon_sessions("test");
  EXPECT_TRUE(has_content(run(get_member().read_range(handle, 0, 99)), "/1/team/inside"));
}

TEST_F(SubtreeTest, FileIsLinkedAgainAfterItsOtherNamesWereRemoved) {
  ASSERT_OK(read_file(get_member(), "/inside"));
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(run(link_path(get_member(), "/1/team/inside", fmt::format("/1/team/{}", index))));
    ASSERT_OK(run(get_member().remove_path(fmt::format("/{}", index))));
  }
}

TEST_F(SubtreeTest, DirectoryWithLostWriteIsNotRenamedAfterTheFileWasReleased) {
  const FileHandle handle = open_file(get_member(), "/jobs/output", true);
  write_range(get_member(), handle, 0, "lost");
  get_client().abandon_sessions("test");
  get_client().close(handle);
  get_world().advance_time(10s);
  EXPECT_ERROR(run(get_member().rename_path("/jobs", "/published")), ErrorCode::kLostWrite);
}

TEST_F(SubtreeTest, HardLinkInsideGivesAccess) {
  ASSERT_OK(get_writer().run(link_path(get_writer(), "/1/team-other/secret", "/1/team/shared")));
  EXPECT_TRUE(has_content(read_file(get_member(), "/shared"), "/1/team-other/secret"));
}

TEST_F(SubtreeTest, OperationsWaitForTheShardsOfTheAncestors) {
  for (int index = 0; index < 3; ++index) {
    cluster->find_leader_host(1)->crash_processes();
    save_file(get_member(), fmt::format("/jobs/{}", index), "content");
    for (size_t server = 0; server < 3; ++server) {
      if (cluster->find_replica(server) == nullptr) cluster->start_metadata_server(server);
    }
    get_world().advance_time(10s);
  }
  EXPECT_EQ(get_member().get_metric("capfs_client_lost_sessions_total"), 0);
}

TEST_F(SubtreeTest, OnlyPathsInsideCanBeMounted) {
  RawCaller caller(*cluster, "caller", {.scope = {.subtree = "/1/team"}});
  const auto resolve_path = [&](const std::string& path) {
    proto::ResolveDirectoryRequest request;
    request.set_path(path);
    return caller.call_shard<proto::ResolveDirectoryResponse>(kRootShardId, request);
  };
  EXPECT_EQ(resolve_path("/1//team/jobs/").value().body.inode_id(), get_inode_id("/1/team/jobs"));
  for (const char* path : {"/", "/1", "/1/team-other"}) EXPECT_ERROR(resolve_path(path), kDenied);
  EXPECT_ERROR(resolve_path("/1/team/../team-other"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(resolve_path("/1/team/absent"), ErrorCode::kNotFound);
  EXPECT_ERROR(resolve_path("/1/team/inside"), ErrorCode::kNotDirectory);
}

using AuthorizationTest = AccessFixture;

TEST_F(AuthorizationTest, ReadOnlyCertificateReadsAndChangesNothing) {
  const std::string content = generate_bytes(2 * kMiB);
  save_file(get_writer(), "/1/file", content);
  SimulatedClient& client = start_restricted_client({.is_read_only = true});
  EXPECT_TRUE(has_content(read_file(client, "/1/file"), content));
  EXPECT_ERROR(client.run(client.save_file("/1/file", "changed")), kDenied);
  EXPECT_ERROR(client.run(client.save_file("/1/new", "new")), kDenied);
  EXPECT_ERROR(client.run(client.truncate_path("/1/file", 0)), kDenied);
  EXPECT_ERROR(client.run(client.remove_path("/1/file")), kDenied);
  EXPECT_ERROR(client.run(client.rename_path("/1/file", "/2/file")), kDenied);
  EXPECT_ERROR(client.run(link_path(client, "/1/file", "/2/file")), kDenied);
  EXPECT_ERROR(client.run(make_directory(client, "/1/directory", 2)), kDenied);
  EXPECT_ERROR(
      client.run(client.get_client().set_attributes(make_change(get_inode_id("/1/file"), 0))),
      kDenied);
  EXPECT_TRUE(has_content(read_file(get_writer(), "/1/file"), content));
}

TEST_F(AuthorizationTest, RootSquashProtectsTheFilesOfRoot) {
  add_file("/of-root", 2);
  save_file(get_writer(), "/1/of-root", "content");
  SimulatedClient& client = start_restricted_client({.squashes_root = true});
  const auto change_attributes = [&](const std::string& path, std::optional<uint32_t> mode,
                                     std::optional<uint32_t> uid = std::nullopt) {
    return client.run(
        client.get_client().set_attributes(make_change(get_inode_id(path), mode, uid)));
  };
  constexpr ErrorCode kNotPermitted = ErrorCode::kNotPermitted;
  EXPECT_TRUE(has_content(read_file(client, "/1/of-root"), "content"));
  EXPECT_ERROR(client.run(client.save_file("/1/of-root", "changed")), kDenied);
  EXPECT_ERROR(client.run(client.save_file("/1/new", "new")), kDenied);
  EXPECT_ERROR(client.run(client.remove_path("/1/of-root")), kDenied);
  EXPECT_ERROR(change_attributes("/1/of-root", 0666), kNotPermitted);
  EXPECT_ERROR(change_attributes("/1/of-root", std::nullopt, 1000), kNotPermitted);

  // The root directory is writable by all, and sticky.
  save_file(client, "/new", "new");
  const proto::Attributes created = get_writer().run(get_writer().stat_path("/new")).value();
  EXPECT_EQ(created.uid(), files::kSquashedId);
  EXPECT_EQ(created.gid(), files::kSquashedId);
  EXPECT_ERROR(change_attributes("/new", std::nullopt, 0), kNotPermitted);
  EXPECT_OK(change_attributes("/new", 0600, 1000));
  EXPECT_ERROR(client.run(client.remove_path("/of-root")), kNotPermitted);
  EXPECT_ERROR(client.run(client.rename_path("/new", "/of-root")), kNotPermitted);
  EXPECT_OK(client.run(client.remove_path("/new")));
}

TEST_F(AuthorizationTest, DataServerAcceptsOnlyChunksOfTheWritersOwnSession) {
  save_file(get_writer(), "/file", generate_bytes(kMiB));
  RawCaller owner(*cluster, "owner", {.name = "shared"});
  RawCaller sibling(*cluster, "sibling", {.name = "shared"});
  RawCaller stranger(*cluster, "stranger", {.name = "other"});
  RawCaller reader(*cluster, "reader", {.scope = {.is_read_only = true}});
  const ChunkSlice chunk = hash_chunk(Buffer::copy_from("content"));
  const auto write_chunk = [&](RawCaller& caller, SessionId session_id, uint64_t key) {
    proto::WriteChunkRequest request;
    request.mutable_chunk()->mutable_id()->set_shard_id(1);
    request.mutable_chunk()->mutable_id()->set_session_id(session_id);
    request.mutable_chunk()->set_digest(std::string(get_view(chunk.digest)));
    request.mutable_chunk()->set_size(chunk.chunk_size);
    request.set_block_hashes(chunk.block_hashes);
    request.set_session_key(key);
    proto::ScatterRangeRequest range;
    *range.mutable_chunk_id() = request.chunk().id();
    range.set_total_size(chunk.chunk_size);
    range.set_session_key(key);
    const auto range_reply =
        caller.call_server<proto::ScatterRangeResponse>(get_data_address(0), range, chunk.data);
    auto reply =
        caller.call_server<proto::WriteChunkResponse>(get_data_address(0), request, chunk.data);
    EXPECT_EQ(has_error(range_reply, kDenied), has_error(reply, kDenied));
    return reply;
  };
  const SessionId session_id = owner.open_session(1, /*key=*/11).session_id();
  sibling.open_session(1, /*key=*/22);
  EXPECT_OK(write_chunk(owner, session_id, 11));
  EXPECT_ERROR(write_chunk(sibling, session_id, 22), kDenied);
  EXPECT_ERROR(write_chunk(stranger, session_id, 11), kDenied);
  EXPECT_ERROR(write_chunk(owner, session_id + 100, 11), kDenied);
  EXPECT_ERROR(write_chunk(reader, reader.open_session(1, /*key=*/33).session_id(), 33), kDenied);
}

TEST_F(AuthorizationTest, SwarmHasMembersOfOneSubtreeOnly) {
  const auto join_swarm = [&](const std::string& host, const std::string& subtree) {
    RawCaller caller(*cluster, host, {.scope = {.subtree = subtree}});
    proto::JoinSwarmRequest request;
    request.mutable_address()->set_host(host);
    request.mutable_address()->set_port(1);
    request.set_lifetime_ms(60'000);
    return caller.call_server<proto::JoinSwarmResponse>(get_data_address(0), request)
        .value()
        .body.join_index();
  };
  EXPECT_EQ(join_swarm("first", "/a"), 0);
  EXPECT_EQ(join_swarm("second", "/b"), 0);
  EXPECT_EQ(join_swarm("third", ""), 0);
  EXPECT_EQ(join_swarm("fourth", "/a"), 1);
}

TEST_F(AuthorizationTest, WorkerCannotActAsServerAdministratorOrAnotherSession) {
  RawCaller owner(*cluster, "owner", {});
  RawCaller worker(*cluster, "worker", {});
  proto::CloseSessionRequest closing;
  *closing.mutable_session() = owner.open_session(1, /*key=*/11);
  EXPECT_ERROR(worker.call_shard<proto::CloseSessionResponse>(1, closing),
               ErrorCode::kSessionFenced);
  EXPECT_ERROR(worker.call_shard<proto::ReadRecordResponse>(1, proto::ReadRecordRequest()),
               kDenied);
  EXPECT_ERROR(worker.call_shard<proto::ListRecordsResponse>(1, proto::ListRecordsRequest()),
               kDenied);
  EXPECT_ERROR(worker.call_shard<proto::CheckSessionResponse>(1, proto::CheckSessionRequest()),
               kDenied);
  EXPECT_ERROR(worker.call_shard<proto::AddRevocationResponse>(0, proto::AddRevocationRequest()),
               kDenied);
  const Address address = get_data_address(0);
  EXPECT_ERROR(worker.call_server<proto::FetchChunkResponse>(address, proto::FetchChunkRequest()),
               kDenied);
  EXPECT_ERROR(
      worker.call_server<proto::ReplicateChunkResponse>(address, proto::ReplicateChunkRequest()),
      kDenied);
}

}  // namespace
}  // namespace capfs::sim
