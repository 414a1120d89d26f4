#include "metadata/backup/member_selection.h"

#include <gtest/gtest.h>

#include "metadata/cluster_map/map_restore.h"

namespace capfs {
namespace {

// Restores a copyset whose listed member is data-0. Only data-1 reports chunks of it.
proto::CopysetMember restore_sole_member(bool lists_move, bool has_source_answered) {
  proto::ClusterMap map;
  map.set_format_version(kClusterMapFormatVersion);
  proto::ClusterMap saved_map = map;
  for (const char* name : {"data-0", "data-1"}) saved_map.add_servers()->set_name(name);
  for (const char* name : {"data-1", "data-0"}) map.add_servers()->set_name(name);
  proto::Copyset& copyset = *saved_map.add_copysets();
  copyset.add_members()->set_server_index(0);
  if (lists_move) {
    proto::CopysetMember& incoming = *copyset.add_members();
    incoming.set_server_index(1);
    incoming.set_source_server_index(0);
  }
  const std::vector<DataServerInventory> inventories{
      {.server = {.name = "data-0"}, .has_answered = has_source_answered},
      {.server = {.name = "data-1"}, .has_answered = true, .copyset_bytes = {1}}};
  proto::RestoreClusterMapRequest request;
  *request.mutable_map() = select_restored_members(saved_map, inventories).value();
  return plan_restored_map(map, request).value().copysets(0).members(0);
}

TEST(MemberSelectionTest, DisplacedSilentMemberBecomesTheReplacedServer) {
  for (const bool lists_move : {false, true}) {
    const auto member = restore_sole_member(lists_move, /*has_source_answered=*/false);
    EXPECT_EQ(member.server_index(), 0);
    EXPECT_EQ(member.replaced_server_index(), 1);
  }
}

TEST(MemberSelectionTest, MemberThatReportsNoChunkIsDropped) {
  const auto member = restore_sole_member(/*lists_move=*/false, /*has_source_answered=*/true);
  EXPECT_EQ(member.server_index(), 0);
  EXPECT_FALSE(member.has_replaced_server_index());
}

// Selects the member of a copyset in which data-1 has replaced data-0 and reports chunks.
proto::CopysetMember select_member_during_repair(const DataServerInventory& replaced_inventory) {
  proto::ClusterMap saved_map;
  for (const char* name : {"data-0", "data-1"}) saved_map.add_servers()->set_name(name);
  proto::CopysetMember& successor = *saved_map.add_copysets()->add_members();
  successor.set_server_index(1);
  successor.set_replaced_server_index(0);
  const std::vector<DataServerInventory> inventories{
      replaced_inventory,
      {.server = {.name = "data-1"}, .has_answered = true, .copyset_bytes = {1}}};
  return select_restored_members(saved_map, inventories).value().copysets(0).members(0);
}

TEST(MemberSelectionTest, SilentReplacedServerIsRetained) {
  const auto member = select_member_during_repair({.server = {.name = "data-0"}});
  EXPECT_EQ(member.server_index(), 1);
  EXPECT_TRUE(member.has_replaced_server_index());
  EXPECT_EQ(member.replaced_server_index(), 0);
}

TEST(MemberSelectionTest, AnsweringReplacedServerIsRetainedOnlyWithChunks) {
  for (const uint64_t byte_count : {0U, 2U}) {
    const auto member = select_member_during_repair(
        {.server = {.name = "data-0"}, .has_answered = true, .copyset_bytes = {byte_count}});
    EXPECT_EQ(member.server_index(), 1);
    EXPECT_EQ(member.has_replaced_server_index(), byte_count != 0);
  }
}

TEST(MemberSelectionTest, FormerSparesThatMayHaveChunksAreRestored) {
  proto::RestoreClusterMapRequest request;
  proto::ClusterMap saved_map;
  saved_map.set_format_version(kClusterMapFormatVersion);
  for (const char* name : {"data-0", "data-1", "data-2", "data-3"})
    saved_map.add_servers()->set_name(name);
  const proto::ClusterMap map = saved_map;
  proto::CopysetMember& successor = *saved_map.add_copysets()->add_members();
  for (const ServerIndex index : {1, 2, 3}) successor.add_former_spare_indexes(index);
  const std::vector<DataServerInventory> inventories{
      {.server = {.name = "data-0"}, .has_answered = true, .copyset_bytes = {1}},
      {.server = {.name = "data-1"}},
      {.server = {.name = "data-2"}, .has_answered = true},
      {.server = {.name = "data-3"}, .has_answered = true, .copyset_bytes = {1}}};
  *request.mutable_map() = select_restored_members(saved_map, inventories).value();
  const auto member = plan_restored_map(map, request).value().copysets(0).members(0);
  EXPECT_FALSE(member.has_replaced_server_index());
  EXPECT_EQ(list_predecessors(member), (std::vector<ServerIndex>{1, 3}));
}

TEST(MemberSelectionTest, RestoreThatWouldDropAReplacedServerIsRefused) {
  proto::ClusterMap saved_map;
  for (const char* name : {"data-0", "data-1", "data-2"}) saved_map.add_servers()->set_name(name);
  proto::CopysetMember& successor = *saved_map.add_copysets()->add_members();
  successor.set_server_index(1);
  successor.set_replaced_server_index(0);
  std::vector<DataServerInventory> inventories{
      {.server = {.name = "data-0"}},
      {.server = {.name = "data-1"}},
      {.server = {.name = "data-2"}, .has_answered = true, .copyset_bytes = {1}}};
  const Result<proto::ClusterMap> refusal = select_restored_members(saved_map, inventories);
  ASSERT_FALSE(refusal.has_value());
  EXPECT_NE(refusal.error().message.find("start data-0, data-1 "), std::string::npos);

  inventories[1].has_answered = true;
  const Result<proto::ClusterMap> map = select_restored_members(saved_map, inventories);
  ASSERT_TRUE(map.has_value());
  EXPECT_TRUE(map->copysets(0).members(0).has_replaced_server_index());
}

}  // namespace
}  // namespace capfs
