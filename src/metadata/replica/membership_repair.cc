#include "metadata/replica/membership_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/replica/probe.h"
#include "raft/membership.h"

namespace capfs {
namespace {

constexpr Duration kRepairInterval = 100ms;

// The members on one server, as the leader sees them.
struct ServerMembers {
  ServerMembers(const raft::Status& status, uint32_t server_index) {
    for (const raft::FollowerStatus& follower : status.followers) {
      if (follower.member.server_index != server_index) continue;
      (follower.member.is_voter ? voter : learner) = follower;
    }
  }

  bool is_voter_active() const { return voter && voter->is_active; }
  bool is_learner_active() const { return learner && learner->is_active; }
  bool has_member(raft::ReplicaId replica_id) const {
    return (voter && voter->member.replica_id == replica_id) ||
           (learner && learner->member.replica_id == replica_id);
  }

  std::optional<raft::FollowerStatus> voter;
  std::optional<raft::FollowerStatus> learner;
};

// The node refuses a change while another is uncommitted; the next round repeats it.
class MembershipRepair {
 public:
  MembershipRepair(const ReplicaComponents& components, NodeDriver& driver, uint64_t incarnation)
      : components_(components), driver_(driver), incarnation_(incarnation) {}

  void advance_learners() {
    const raft::Status status = driver_.get_node().get_status();
    for (const uint32_t index : components_.options.get_placement().server_indices) {
      const ServerMembers members(status, index);
      if (!members.learner) continue;
      const raft::Member& learner = members.learner->member;
      if (index == components_.options.server_index ||
          (members.is_voter_active() && !members.is_learner_active())) {
        remove_member(learner);
      } else if (members.learner->is_caught_up && members.voter) {
        remove_member(members.voter->member);
      } else if (members.learner->is_caught_up) {
        log_change("promoted", learner, driver_.modify_node().promote_learner(learner.replica_id));
      }
    }
  }

  // A voter leaves only while every assigned server has a caught-up one, so redundancy never drops.
  // A silent one also leaves if it blocks the promotion of a caught-up learner.
  void remove_unassigned_members() {
    const ShardPlacement placement = components_.options.get_placement();
    const raft::Status status = driver_.get_node().get_status();
    const uint32_t own_index = components_.options.server_index;
    const bool is_complete = std::ranges::all_of(placement.server_indices, [&](uint32_t index) {
      const ServerMembers members(status, index);
      return index == own_index || (members.voter && members.voter->is_caught_up);
    });
    const bool is_promotion_waiting =
        raft::requires_all_voters(raft::count_voters(status.membership) + 1) &&
        std::ranges::any_of(status.followers, [](const raft::FollowerStatus& follower) {
          return !follower.member.is_voter && follower.is_caught_up;
        });
    for (const raft::FollowerStatus& follower : status.followers) {
      const raft::Member& member = follower.member;
      const bool blocks_promotion = is_promotion_waiting && !follower.is_active;
      if (!placement.is_assigned(member.server_index) &&
          (is_complete || !member.is_voter || blocks_promotion)) {
        return remove_member(member);
      }
    }
    if (!is_complete || placement.is_assigned(own_index)) return;
    // A leader cannot remove itself.
    if (const auto successor = ServerMembers(status, placement.server_indices.front()).voter) {
      std::ignore = driver_.modify_node().transfer_leadership(successor->member.replica_id);
    }
  }

  Task<> admit_new_identities() {
    std::vector<uint32_t> silent_servers;
    const raft::Status status = driver_.get_node().get_status();
    for (const uint32_t index : components_.options.get_placement().server_indices) {
      const ServerMembers members(status, index);
      if (index != components_.options.server_index && !members.is_voter_active() &&
          !members.is_learner_active()) {
        silent_servers.push_back(index);
      }
    }
    for (const auto& response : co_await probe_servers(components_, std::move(silent_servers))) {
      if (driver_.is_leading() && response.group().incarnation() == incarnation_) {
        admit_identity({response.replica_id(), response.server_index()});
      }
    }
  }

 private:
  void admit_identity(const raft::Member& member) {
    const ServerMembers members(driver_.get_node().get_status(), member.server_index);
    if (members.has_member(member.replica_id) ||
        !components_.options.get_placement().is_assigned(member.server_index))
      return;
    if (members.learner) {
      remove_member(members.learner->member);
    } else {
      log_change("added the learner", member,
                 driver_.modify_node().add_learner(member.replica_id, member.server_index));
    }
  }

  void remove_member(const raft::Member& member) {
    log_change("removed", member, driver_.modify_node().remove_member(member.replica_id));
  }

  void log_change(std::string_view change, const raft::Member& member,
                  const Result<raft::LogPosition>& position) const {
    if (!position) return;
    spdlog::info("shard {}: {} replica_id={:x} of server_index={} at log_index={}",
                 components_.options.shard_id, change, member.replica_id, member.server_index,
                 position->index);
  }

  ReplicaComponents components_;
  NodeDriver& driver_;
  uint64_t incarnation_;
};

}  // namespace

Task<> repair_membership(ReplicaComponents components, NodeDriver* driver, uint64_t incarnation) {
  MembershipRepair repair(components, *driver, incarnation);
  // A probe of a dead server takes its whole timeout, and must not delay the other steps.
  TaskScope admission;
  while (true) {
    co_await sleep_for(components.loop, kRepairInterval);
    if (!driver->is_leading()) continue;
    repair.advance_learners();
    repair.remove_unassigned_members();
    if (admission.get_task_count() == 0) admission.spawn(repair.admit_new_identities());
  }
}

}  // namespace capfs
