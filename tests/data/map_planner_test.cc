#include "metadata/cluster_map/map_planner.h"

#include <set>

#include "metadata/cluster_map/copyset_mover.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

using State = ServerVerdict::State;

// A map in which every server is up and reconciled. Server K is in failure domain K modulo
// `domain_count`.
struct PlannedMap {
  PlannedMap(size_t server_count, size_t domain_count) {
    for (size_t index = 0; index < server_count; ++index) {
      config.data_servers.push_back({fmt::format("data-{}", index),
                                     {"host", static_cast<uint16_t>(index)},
                                     fmt::format("rack-{}", index % domain_count)});
    }
    apply_plan();
    verdicts.resize(server_count, {.state = State::kUp, .boot_id = 1});
    apply_plan();
    for (int copyset_id = 0; copyset_id < map.copysets_size(); ++copyset_id) {
      for (const auto& member : map.copysets(copyset_id).members()) {
        verdicts[member.server_index()].complete_epochs[copyset_id] = member.join_epoch();
      }
    }
  }

  void apply_plan() {
    map = plan_cluster_map(map, config, 1, verdicts, 1, {}, allows_shared_domains).value_or(map);
    EXPECT_OK(validate_cluster_map(map, config.cluster_id));
  }

  int count_copysets(ServerIndex server_index) const {
    return static_cast<int>(std::ranges::count_if(map.copysets(), [&](const auto& copyset) {
      return find_member(copyset, server_index) != nullptr;
    }));
  }

  void expect_distinct_domains() const {
    for (const proto::Copyset& copyset : map.copysets()) {
      std::set<std::string> domains;
      for (const auto& member : copyset.members()) {
        domains.insert(map.servers(member.server_index()).failure_domain());
      }
      EXPECT_EQ(domains.size(), 3);
    }
  }

  ClusterConfig config{.cluster_id = "test"};
  proto::ClusterMap map;
  std::vector<ServerVerdict> verdicts;
  bool allows_shared_domains = false;
};

TEST(MapPlannerTest, CopysetsSpanFailureDomainsAndAreBalanced) {
  for (const auto& [server_count, domain_count] :
       {std::pair{3, 3}, {4, 4}, {6, 3}, {7, 7}, {8, 4}, {9, 3}, {10, 5}, {20, 20}, {120, 8}}) {
    SCOPED_TRACE(server_count);
    const PlannedMap planned(server_count, domain_count);
    planned.expect_distinct_domains();
    std::set<int> counts;
    for (int index = 0; index < server_count; ++index) counts.insert(planned.count_copysets(index));
    EXPECT_GE(*counts.begin(), server_count < 7 ? 1 : 5);

    EXPECT_LE(*counts.rbegin(), *counts.begin() + 1);
  }
}

TEST(MapPlannerTest, UnchangedVerdictsAndReorderedConfigChangeNothing) {
  PlannedMap planned(6, 3);
  std::ranges::reverse(planned.config.data_servers);
  EXPECT_FALSE(plan_cluster_map(planned.map, planned.config, 1, planned.verdicts));
}

TEST(MapPlannerTest, AddedServersGetCopysetsWhileFullOnesCannotMove) {
  PlannedMap planned(3, 3);
  for (ServerVerdict& verdict : planned.verdicts) {
    verdict.is_full = true;
    verdict.complete_epochs.clear();
  }
  for (const uint16_t index : {3, 4, 5}) {
    const std::string name = fmt::format("data-{}", index);
    planned.config.data_servers.push_back({name, {"host", index}, name});
  }
  ++planned.config.rebalance_generation;
  planned.apply_plan();
  planned.verdicts.resize(6, {.state = State::kUp, .boot_id = 1});
  planned.apply_plan();
  EXPECT_GT(planned.count_copysets(3), 0);
}

TEST(MapPlannerTest, SmallChangesOfFreeSpaceKeepTheMap) {
  PlannedMap planned(6, 3);
  for (ServerVerdict& verdict : planned.verdicts) verdict.available_bytes = kGiB;
  int change_count = 0;
  for (uint64_t mebibytes = 1024; mebibytes > 0; --mebibytes) {
    const uint64_t version = planned.map.version();
    for (const uint64_t jitter : {0, 4, 0}) {
      planned.verdicts[0].available_bytes = (mebibytes + jitter) * kMiB;
      planned.apply_plan();
    }
    if (mebibytes > 100) change_count += static_cast<int>(planned.map.version() - version);
  }
  EXPECT_LE(change_count, 20);
  EXPECT_EQ(planned.map.servers(0).skipped_write_percent(), 100);
  EXPECT_EQ(planned.map.servers(1).skipped_write_percent(), 0);
}

TEST(MapPlannerTest, FullServerThatIsAloneInItsDomainCausesOneOverflowCopyset) {
  PlannedMap planned(5, 3);
  const int copyset_count = planned.map.copysets_size();
  planned.verdicts[2].is_full = true;
  planned.apply_plan();
  EXPECT_EQ(planned.map.copysets_size(), copyset_count);
  planned.allows_shared_domains = true;
  planned.apply_plan();
  planned.apply_plan();
  ASSERT_EQ(planned.map.copysets_size(), copyset_count + 1);
  EXPECT_FALSE(has_full_member(planned.map, planned.map.copysets(copyset_count)));
}

TEST(MapPlannerTest, LastServersWithRoomGetACopyset) {
  PlannedMap planned(20, 20);
  for (size_t index = 3; index < 20; ++index) planned.verdicts[index * 7 % 20].is_full = true;
  const int copyset_count = planned.map.copysets_size();
  planned.apply_plan();
  ASSERT_EQ(planned.map.copysets_size(), copyset_count + 1);
  EXPECT_EQ(get_member_set(planned.map.copysets(copyset_count)), (ServerSet{0, 7, 14}));
}

TEST(MapPlannerTest, OverflowCopysetIsNeverInOneDomain) {
  PlannedMap planned(6, 2);
  const int copyset_count = planned.map.copysets_size();
  planned.allows_shared_domains = true;
  for (const int index : {1, 3, 5}) planned.verdicts[index].is_full = true;
  planned.apply_plan();
  EXPECT_EQ(planned.map.copysets_size(), copyset_count);
}

TEST(MapPlannerTest, RestartStartsANewEpoch) {
  PlannedMap planned(3, 3);
  const uint64_t epoch = planned.map.copysets(0).epoch();
  planned.verdicts[1].boot_id = 2;
  planned.apply_plan();
  EXPECT_EQ(find_member(planned.map.copysets(0), 1)->join_epoch(), epoch + 1);
}

TEST(MapPlannerTest, ReplacementNeverPutsTwoMembersInOneDomain) {
  PlannedMap planned(5, 3);
  planned.verdicts[0] = planned.verdicts[2] = {.state = State::kDown, .is_replaceable = true};
  planned.apply_plan();
  planned.expect_distinct_domains();
  EXPECT_EQ(planned.count_copysets(0), 0);
  // Server 2 is the only one in its domain.
  EXPECT_EQ(planned.count_copysets(2), planned.map.copysets_size());
}

TEST(MapPlannerTest, ReturningServerRegainsTheCopysetsThatAreNotBackfilledYet) {
  PlannedMap planned(4, 4);
  ASSERT_NE(find_member(planned.map.copysets(0), 0), nullptr);
  planned.verdicts[0] = {.state = State::kDown, .is_replaceable = true};
  planned.apply_plan();
  ASSERT_EQ(planned.count_copysets(0), 0);
  for (ServerVerdict& verdict : planned.verdicts) verdict.complete_epochs.emplace(0, 9);
  planned.verdicts[0] = {.state = State::kUp, .boot_id = 2};
  planned.apply_plan();
  EXPECT_EQ(planned.count_copysets(0), 2);
  EXPECT_EQ(find_member(planned.map.copysets(0), 0), nullptr);
}

TEST(MapPlannerTest, ReportFromAnEarlierMembershipDoesNotKeepASpare) {
  PlannedMap planned(4, 4);
  for (ServerVerdict& verdict : planned.verdicts) verdict.complete_epochs.emplace(0, 1);
  planned.verdicts[0] = {.state = State::kDown, .is_replaceable = true};
  planned.apply_plan();
  ASSERT_EQ(planned.count_copysets(0), 0);
  planned.verdicts[0] = {.state = State::kUp, .boot_id = 2};
  planned.apply_plan();
  EXPECT_EQ(planned.count_copysets(0), 3);
}

TEST(MapPlannerTest, ServerThatReturnsBeforeAnyMemberIsCompleteRegainsItsPositionLaterAndKeepsIt) {
  PlannedMap planned(4, 4);
  planned.verdicts[0] = {.state = State::kDown, .is_replaceable = true};
  planned.apply_plan();
  const std::vector<ServerVerdict> complete_verdicts = planned.verdicts;
  for (ServerVerdict& verdict : planned.verdicts) verdict.complete_epochs.clear();
  planned.verdicts[0] = {.state = State::kUp, .boot_id = 2};
  planned.apply_plan();
  ASSERT_EQ(find_member(planned.map.copysets(0), 0), nullptr);
  const ServerIndex spare = planned.map.copysets(0).members(0).server_index();

  for (const size_t index : {1, 2, 3}) planned.verdicts[index] = complete_verdicts[index];
  planned.apply_plan();
  ++planned.verdicts[spare].boot_id;
  planned.apply_plan();
  const proto::CopysetMember* member = find_member(planned.map.copysets(0), 0);
  ASSERT_NE(member, nullptr);
  EXPECT_EQ(list_predecessors(*member), std::vector{spare});
}

TEST(MapPlannerTest, EachUnfilledSpareIsASourceUntilItIsAbandonedOrHasACompleteSuccessor) {
  PlannedMap planned(7, 7);
  const auto get_member = [&] { return planned.map.copysets(0).members(0); };
  const auto get_predecessors = [&] {
    const std::vector<ServerIndex> indexes = list_predecessors(get_member());
    return ServerSet(indexes.begin(), indexes.end());
  };
  ServerSet expected_indexes;
  while (expected_indexes.size() < 3) {
    ASSERT_TRUE(expected_indexes.insert(get_member().server_index()).second);
    planned.verdicts[get_member().server_index()] = {.state = State::kDown, .is_replaceable = true};
    planned.apply_plan();
    EXPECT_EQ(get_predecessors(), expected_indexes);
  }
  ASSERT_FALSE(get_member().former_spare_indexes().empty());
  const ServerIndex abandoned_index = get_member().former_spare_indexes(0);
  planned.verdicts[abandoned_index].is_abandoned = true;
  planned.apply_plan();
  expected_indexes.erase(abandoned_index);
  EXPECT_EQ(get_predecessors(), expected_indexes);

  planned.verdicts[get_member().server_index()].complete_epochs[0] = get_member().join_epoch();
  planned.apply_plan();
  EXPECT_EQ(get_predecessors(), ServerSet());
}

TEST(MapPlannerTest, AddedServersGetAnOverflowCopysetOnceTheyAreUpAlthoughAMemberIsDown) {
  PlannedMap planned(3, 3);
  for (ServerVerdict& verdict : planned.verdicts) verdict.is_full = true;
  planned.verdicts[0] = {.state = State::kDown};
  for (const uint16_t index : {3, 4, 5, 6}) {
    const std::string name = fmt::format("data-{}", index);
    planned.config.data_servers.push_back({name, {"host", index}, name});
  }
  ++planned.config.rebalance_generation;
  const int copyset_count = planned.map.copysets_size();
  planned.apply_plan();
  planned.verdicts.push_back({.state = State::kDown});  // data-3 never starts.
  planned.verdicts.resize(7, {.state = State::kUp, .boot_id = 1});
  planned.apply_plan();
  ASSERT_EQ(planned.map.copysets_size(), copyset_count + 1);
  EXPECT_EQ(get_member_set(planned.map.copysets(copyset_count)), (ServerSet{4, 5, 6}));
}

TEST(MapPlannerTest, PossibleLastCopyIsReplacedOnlyOnceItIsAbandoned) {
  PlannedMap planned(4, 4);
  for (ServerVerdict& verdict : planned.verdicts) verdict.complete_epochs.clear();
  planned.verdicts[0] = {.state = State::kDown, .is_replaceable = true};
  planned.apply_plan();
  EXPECT_EQ(planned.count_copysets(0), 3);
  planned.verdicts[0].is_abandoned = true;
  planned.apply_plan();
  EXPECT_EQ(planned.count_copysets(0), 0);
}

TEST(MapPlannerTest, NewCopysetWaitsForAServerInEachDomain) {
  for (const ServerVerdict& unavailable :
       {ServerVerdict{.state = State::kUp, .boot_id = 1, .is_full = true},
        ServerVerdict{.state = State::kDown}}) {
    PlannedMap planned(3, 3);
    planned.verdicts[2] = unavailable;
    planned.config.data_servers.push_back({"data-3", {"host", 3}, "rack-0"});
    planned.apply_plan();
    planned.verdicts.push_back({.state = State::kUp, .boot_id = 1});
    planned.apply_plan();
    EXPECT_EQ(planned.count_copysets(3), 0);
    planned.verdicts[2] = {.state = State::kUp, .boot_id = 1};
    planned.apply_plan();
    EXPECT_EQ(planned.count_copysets(3), 1);
    planned.expect_distinct_domains();
  }
}

TEST(MapPlannerTest, SpareHasRoomAndIsReplacedOnceItIsFull) {
  PlannedMap planned(6, 6);
  std::vector<ServerIndex> outsiders;
  for (ServerIndex index = 0; index < 6; ++index) {
    planned.verdicts[index].available_bytes = kGiB;
    if (find_member(planned.map.copysets(0), index) == nullptr) {
      outsiders.push_back(index);
      planned.verdicts[index].available_bytes = kMiB;
    } else {
      planned.verdicts[index].copyset_bytes[0] = 100 * kMiB;
    }
  }
  planned.verdicts[planned.map.copysets(0).members(0).server_index()] = {.state = State::kDown,
                                                                         .is_replaceable = true};
  for (const ServerIndex spare : outsiders) {
    planned.verdicts[spare].available_bytes = kGiB;
    planned.apply_plan();
    EXPECT_EQ(planned.map.copysets(0).members(0).server_index(), spare);
    planned.verdicts[spare].is_full = true;
  }
}

TEST(MapPlannerTest, MoveToAFullDestinationIsCancelledOnceTheOtherMembersAreComplete) {
  PlannedMap planned(5, 5);
  for (ServerVerdict& verdict : planned.verdicts) verdict.available_bytes = kGiB;
  const ServerSet members = get_member_set(planned.map.copysets(0));
  const auto reconcile_members = [&] {
    for (const ServerIndex index : members) {
      planned.verdicts[index].complete_epochs[0] = planned.map.copysets(0).epoch();
    }
  };
  reconcile_members();
  planned.config.data_servers[*members.begin()].state = ServerState::kDraining;
  planned.apply_plan();
  const proto::CopysetMember* incoming = find_incoming_member(planned.map.copysets(0));
  ASSERT_NE(incoming, nullptr);
  const ServerIndex destination = incoming->server_index();

  planned.verdicts[destination].is_full = true;
  planned.apply_plan();
  EXPECT_NE(find_member(planned.map.copysets(0), destination), nullptr);

  reconcile_members();
  planned.apply_plan();
  EXPECT_EQ(find_member(planned.map.copysets(0), destination), nullptr);
  EXPECT_NE(find_incoming_member(planned.map.copysets(0)), nullptr);
}

TEST(MapPlannerTest, InvalidMapsAreRefused) {
  proto::ClusterMap map = PlannedMap(3, 3).map;
  EXPECT_ERROR(validate_cluster_map(map, "other"), ErrorCode::kInvalidArgument);
  for (const ServerIndex server_index : {1, 3}) {
    map.mutable_copysets(0)->mutable_members(0)->set_server_index(server_index);
    EXPECT_ERROR(validate_cluster_map(map, "test"), ErrorCode::kCorrupt);
  }
  map.mutable_copysets(0)->mutable_members(0)->set_server_index(0);
  map.set_format_version(1);
  EXPECT_OK(validate_cluster_map(map, "test"));
  map.mutable_copysets(0)->mutable_members(0)->add_former_spare_indexes(3);
  EXPECT_ERROR(validate_cluster_map(map, "test"), ErrorCode::kCorrupt);
  map.set_format_version(kClusterMapFormatVersion + 1);
  EXPECT_ERROR(validate_cluster_map(map, "test"), ErrorCode::kNotSupported);
}

// Each move finishes in one round. Meanwhile the chunks shift to the copysets of another server.
// Returns whether the rebalancing ends within `round_count` rounds.
bool rebalance_changing_sizes(PlannedMap& planned, MoveCounter& counter, int round_count) {
  const uint64_t generation = ++planned.config.rebalance_generation;
  for (int round = 0; round < round_count; ++round) {
    for (ServerVerdict& verdict : planned.verdicts) {
      verdict.total_bytes = verdict.available_bytes = kGiB;
      for (int copyset_id = 0; copyset_id < planned.map.copysets_size(); ++copyset_id) {
        const proto::Copyset& copyset = planned.map.copysets(copyset_id);
        const bool is_large = find_member(copyset, round % planned.verdicts.size()) != nullptr;
        verdict.copyset_bytes[copyset_id] = is_large ? kMiB : kKiB;
        verdict.complete_epochs[copyset_id] = copyset.epoch();
      }
    }
    const proto::ClusterMap previous = planned.map;
    planned.map = plan_cluster_map(previous, planned.config, 1, planned.verdicts, 1,
                                   counter.get_move_limited_ids(generation))
                      .value_or(previous);
    counter.record_moves(previous, planned.map);
    if (planned.map.balanced_generation() == generation) return true;
  }
  return false;
}

TEST(MapPlannerTest, EachRebalancingEndsAlthoughTheSizesKeepChanging) {
  PlannedMap planned(6, 6);
  MoveCounter counter;
  for (int index = 0; index < 2; ++index) {
    const uint64_t initial_version = planned.map.version();
    EXPECT_TRUE(rebalance_changing_sizes(planned, counter, 1000));
    EXPECT_GT(planned.map.version(), initial_version + 2);
  }
}

}  // namespace
}  // namespace capfs
