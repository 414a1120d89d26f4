#include <gmock/gmock.h>
#include <sys/stat.h>

#include "client/client_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

using NamespaceTest = ClientFixture;
using testing::ElementsAre;

TEST_F(NamespaceTest, WarmOpensAndMissesSendNoMessage) {
  ASSERT_OK(get_writer().run(get_writer().create_path("/include", S_IFDIR | 0755)));
  save_file(get_writer(), "/include/header", "content");
  get_world().advance_time(2 * kContendedDirectoryPeriod);
  std::vector<double> request_counts;
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_TRUE(has_content(read_file(get_reader(), "/include/header"), "content"));
    EXPECT_ERROR(read_file(get_reader(), "/include/absent"), ErrorCode::kNotFound);
    request_counts.push_back(get_reader().get_metric("capfs_client_metadata_requests_total"));
  }
  EXPECT_THAT(request_counts, ElementsAre(3, 3));
}

TEST_F(NamespaceTest, CachedNamesAndListingsFollowOtherClientsChanges) {
  SimulatedClient& writer = get_writer();
  SimulatedClient& reader = get_reader();
  save_file(writer, "/a", "first");
  const auto list_root = [&](SimulatedClient& client) {
    std::vector<std::string> names = client.run(client.list_directory("/")).value();
    // The next change must revoke a cached listing.
    get_world().advance_time(2 * kContendedDirectoryPeriod);
    EXPECT_EQ(client.run(client.list_directory("/")), names);
    return names;
  };
  EXPECT_THAT(list_root(reader), ElementsAre("a"));
  EXPECT_TRUE(has_content(read_file(reader, "/a"), "first"));
  EXPECT_ERROR(read_file(reader, "/b"), ErrorCode::kNotFound);

  save_file(writer, "/b", "second");
  EXPECT_TRUE(has_content(read_file(reader, "/b"), "second"));
  EXPECT_THAT(list_root(reader), ElementsAre("a", "b"));
  ASSERT_OK(writer.run(writer.rename_path("/b", "/a")));
  EXPECT_TRUE(has_content(read_file(reader, "/a"), "second"));
  EXPECT_ERROR(read_file(reader, "/b"), ErrorCode::kNotFound);
  EXPECT_THAT(list_root(reader), ElementsAre("a"));
  save_file(reader, "/c", "third");
  ASSERT_OK(reader.run(reader.remove_path("/a")));
  EXPECT_THAT(list_root(reader), ElementsAre("c"));
  EXPECT_THAT(list_root(writer), ElementsAre("c"));
}

TEST_F(NamespaceTest, NameWithUnansweredRemovalIsNotServedFromCache) {
  save_file(get_writer(), "/name", "old");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/name"), "old"));
  const std::string leader = cluster->find_leader_host()->get_name();
  ASSERT_OK(get_writer().run(get_writer().create_path("/contended", S_IFDIR | 0755)));
  cluster->get_network().hold_frames(leader, "client-1");
  const auto removal = get_reader().start(get_reader().remove_path("/name"));
  get_world().advance_time(100ms);
  save_file(get_writer(), "/name", "new");

  const auto read = get_reader().start(get_reader().read_file("/name"));
  get_world().advance_time(100ms);
  cluster->get_network().release_frames(leader, "client-1");
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), "new"));
}

TEST_F(NamespaceTest, ListingWithUnansweredRemovalIsNotServedFromCache) {
  SimulatedClient& reader = get_reader();
  save_file(reader, "/name", "content");
  EXPECT_THAT(reader.run(reader.list_directory("/")).value(), ElementsAre("name"));
  const std::string leader = cluster->find_leader_host()->get_name();
  cluster->get_network().hold_frames(leader, "client-1");
  const auto removal = reader.start(reader.remove_path("/name"));
  get_world().advance_time(100ms);
  EXPECT_ERROR(read_file(get_writer(), "/name"), ErrorCode::kNotFound);

  const auto listing = reader.start(reader.list_directory("/"));
  get_world().advance_time(100ms);
  cluster->get_network().release_frames(leader, "client-1");
  ASSERT_TRUE(get_world().run_until_complete(listing));
  EXPECT_THAT(listing.get_result().value(), ElementsAre());
}

TEST_F(NamespaceTest, FlushDoesNotOverwriteLaterModificationTime) {
  SimulatedClient& writer = get_writer();
  const FileHandle handle = open_file(writer, "/file", true);
  write_range(writer, handle, 0, "content");
  proto::SetAttributesOperation operation;
  operation.set_inode_id(*writer.run(writer.resolve_path("/file")));
  operation.mutable_modification_time()->set_seconds(1234);
  ASSERT_OK(writer.run(writer.get_client().set_attributes(operation)));
  ASSERT_OK(sync_file(writer, handle));
  EXPECT_EQ(get_reader().run(get_reader().stat_path("/file"))->modification_time().seconds(), 1234);
}

TEST_F(NamespaceTest, ListingOfSeveralPagesAndBoundedInodeTable) {
  constexpr size_t kEntryCount = kMaxDirectoryPageEntries + 100;
  start_cluster({.client_options = {.max_cached_inodes = 50}});
  std::vector<std::string> names;
  for (size_t index = 0; index < kEntryCount; ++index) {
    names.push_back(fmt::format("{:05}", index));
    save_file(get_writer(), "/" + names.back(), names.back());
  }
  get_world().advance_time(2s);
  EXPECT_GE(get_writer().get_metric("capfs_client_released_inodes_total"), kEntryCount - 50);
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(get_reader().run(get_reader().list_directory("/")), names);
  }
  EXPECT_EQ(get_reader().get_metric("capfs_client_metadata_queries_total"), 2);
  EXPECT_TRUE(has_content(read_file(get_writer(), "/00000"), "00000"));
}

TEST_F(NamespaceTest, ListingContinuesAfterARevokeHasCrossedTheRelease) {
  start_cluster({.client_options = {.max_cached_inodes = 1}});
  SimulatedClient& reader = get_reader();
  ASSERT_OK(get_writer().run(get_writer().create_path("/directory", S_IFDIR | 0755)));
  save_file(get_writer(), "/directory/a", "");
  get_world().advance_time(2s);
  const InodeId directory_id = reader.run(reader.resolve_path("/directory")).value();
  ASSERT_OK(reader.run(reader.get_client().read_directory(directory_id, "")));
  ASSERT_OK(reader.run(reader.get_client().get_attributes(kRootInodeId)));

  for (const std::string& host : cluster->list_metadata_hosts()) {
    cluster->get_network().hold_frames("client-1", host);
  }
  get_world().advance_time(600ms);
  ASSERT_GE(reader.get_metric("capfs_client_released_inodes_total"), 1);
  const auto create = get_writer().start(get_writer().create_path("/directory/b", S_IFREG | 0644));
  get_world().advance_time(100ms);
  ASSERT_EQ(reader.get_metric("capfs_client_revokes_total"), 1);
  for (const std::string& host : cluster->list_metadata_hosts()) {
    cluster->get_network().release_frames("client-1", host);
  }
  ASSERT_TRUE(get_world().run_until_complete(create, 10s));
  const auto page = reader.start(reader.get_client().read_directory(directory_id, "a"));
  ASSERT_TRUE(get_world().run_until_complete(page, 10s));
  ASSERT_OK(page.get_result());
  EXPECT_EQ(page.get_result()->entries.size(), 1);
}

TEST_F(NamespaceTest, DeposedLeaderDoesNotHideACreateThatAnotherClientHasSeen) {
  SimulatedClient& writer = get_writer();
  SimulatedClient& reader = get_reader();
  EXPECT_ERROR(read_file(writer, "/absent"), ErrorCode::kNotFound);
  EXPECT_ERROR(read_file(reader, "/absent"), ErrorCode::kNotFound);
  // The create is accepted, and waits for the reader's acknowledgement.
  reader.get_process().pause();
  const auto create = writer.start(writer.create_path("/new", S_IFIFO | 0644));
  get_world().advance_time(100ms);
  SimulatedHost& old_leader = *cluster->find_leader_host();
  old_leader.pause_processes();
  std::vector<std::string> other_hosts = cluster->list_metadata_hosts();
  std::erase(other_hosts, old_leader.get_name());
  other_hosts.emplace_back("client-1");
  cluster->get_network().partition_hosts({old_leader.get_name(), "client-0"}, other_hosts);
  writer.get_process().pause();
  reader.get_process().resume();
  get_world().advance_time(3s);
  ASSERT_OK(reader.run(reader.resolve_path("/new")));

  writer.get_process().resume();
  const auto lookup = writer.start(writer.resolve_path("/new"));
  get_world().advance_time(5ms);
  old_leader.resume_processes();
  get_world().advance_time(100ms);
  cluster->get_network().heal_partitions();
  ASSERT_TRUE(get_world().run_until_complete(lookup, 10s));
  EXPECT_OK(lookup.get_result());
}

}  // namespace
}  // namespace capfs::sim
