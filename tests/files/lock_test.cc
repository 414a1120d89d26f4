#include "files/test_shard.h"
#include "protocol/limits.h"
#include "sim/world/random.h"

namespace capfs::files {
namespace {

using Lock = proto::FileLock;

class LockTableTest : public FileStateTest {
 protected:
  Request make_lock(Lock::Type type, uint64_t begin = 0, uint64_t end = kUnboundedEnd,
                    uint64_t wait_id = 0) const {
    Request request;
    request.mutable_lock()->set_inode_id(file_id);
    request.mutable_lock()->set_wait_id(wait_id);
    Lock& lock = *request.mutable_lock()->mutable_lock();
    lock.set_type(type);
    lock.set_begin(begin);
    lock.set_end(end);
    lock.set_process_id(7);
    return request;
  }
  Request make_waiting_lock(Lock::Type type) const { return make_lock(type, 0, kUnboundedEnd, 1); }
  Request make_flock(Lock::Type type, uint64_t wait_id = 0) const {
    Request request = make_lock(type, 0, kUnboundedEnd, wait_id);
    request.mutable_lock()->mutable_lock()->set_is_flock(true);
    return request;
  }
  static bool is_granted(TestSession& session, Request request) {
    return session.execute(std::move(request)).error_code() == 0;
  }

  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
};

TEST_F(LockTableTest, RandomRequestsMatchAModelOfEachByte) {
  constexpr uint64_t kByteCount = 12;
  const std::array sessions{&first, &second, &third};
  std::array<std::array<Lock::Type, kByteCount>, 3> model{};
  sim::Random random(1);
  for (int step = 0; step < 2000; ++step) {
    const auto draw = [&](uint64_t bound) { return random.generate_below(bound); };
    const size_t index = draw(3);
    const auto type = static_cast<Lock::Type>(draw(3));
    const uint64_t begin = draw(kByteCount);
    const uint64_t end = begin + 1 + draw(kByteCount - begin);
    bool has_conflict = false;
    for (size_t other = 0; other < model.size(); ++other) {
      for (uint64_t byte = begin; byte < end && other != index; ++byte) {
        const Lock::Type held = model[other][byte];
        has_conflict |=
            std::min(held, type) != Lock::NONE && std::max(held, type) == Lock::EXCLUSIVE;
      }
    }
    const proto::OperationReply reply = sessions[index]->execute(make_lock(type, begin, end));
    ASSERT_EQ(reply.error_code() != 0, has_conflict) << "step=" << step;
    if (!has_conflict) std::fill(&model[index][begin], model[index].data() + end, type);
    ASSERT_EQ(reply.owner_has_locks(), std::ranges::max(model[index]) != Lock::NONE);
  }
}

// The shard checks after each step that every waiter has a conflict.
TEST_F(LockTableTest, RandomWaitersRunAsSoonAsTheyCan) {
  const std::array sessions{&first, &second, &third};
  sim::Random random(1);
  for (uint64_t step = 1; step <= 500; ++step) {
    const uint64_t begin = random.generate_below(12);
    const auto type = static_cast<Lock::Type>(random.generate_below(3));
    TestSession& session = *sessions[random.generate_below(3)];
    session.submit(make_lock(type, begin, begin + 1 + random.generate_below(6), step));
    session.receive_events();
    ASSERT_OK(shard.get_state().get_tables().locks.check_invariants()) << "step=" << step;
  }
}

TEST_F(LockTableTest, ReportsMergedConflictAndHidesRemoteProcessId) {
  ASSERT_TRUE(is_granted(first, make_lock(Lock::EXCLUSIVE, 10, 20)));
  ASSERT_TRUE(is_granted(first, make_lock(Lock::EXCLUSIVE, 20, 30)));
  Request test = make_lock(Lock::SHARED, 25, 26);
  test.mutable_lock()->set_is_test(true);
  const Lock conflict = second.execute(test).conflicting_lock();
  EXPECT_EQ(conflict.begin(), 10);
  EXPECT_EQ(conflict.end(), 30);
  EXPECT_EQ(conflict.process_id(), 0);
  EXPECT_FALSE(first.execute(test).has_conflicting_lock());
  test.mutable_lock()->mutable_lock()->set_owner(2);
  EXPECT_EQ(first.execute(test).conflicting_lock().process_id(), 7);
  EXPECT_TRUE(is_granted(second, make_flock(Lock::EXCLUSIVE)));
}

TEST_F(LockTableTest, GrantsWaitersInOrderAtUnlockAndEviction) {
  ASSERT_TRUE(is_granted(first, make_lock(Lock::EXCLUSIVE)));
  const uint64_t second_request = second.submit(make_waiting_lock(Lock::EXCLUSIVE));
  const uint64_t third_request = third.submit(make_waiting_lock(Lock::SHARED));
  EXPECT_TRUE(second.is_waiting(second_request));
  ASSERT_TRUE(is_granted(first, make_lock(Lock::NONE)));
  EXPECT_EQ(second.get_status(second_request), 0);
  EXPECT_TRUE(third.is_waiting(third_request));
  shard.evict(second);
  EXPECT_EQ(third.get_status(third_request), 0);
}

// Each waiter downgrades the byte that the waiter before it needs.
TEST_F(LockTableTest, OneUnlockGrantsChainOfDowngradesInReverseOrder) {
  constexpr uint64_t kOwnerCount = 2000;
  shard.defer_checks();
  const auto make_owner_lock = [&](uint64_t owner, Lock::Type type, uint64_t length,
                                   uint64_t wait_id) {
    Request request = make_lock(type, owner, owner + length, wait_id);
    request.mutable_lock()->mutable_lock()->set_owner(owner);
    return request;
  };
  for (uint64_t owner = 0; owner <= kOwnerCount; ++owner) {
    ASSERT_TRUE(is_granted(first, make_owner_lock(owner, Lock::EXCLUSIVE, 1, 0)));
  }
  uint64_t sequence = 0;
  for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
    sequence = first.submit(make_owner_lock(owner, Lock::SHARED, 2, 1 + owner));
  }
  EXPECT_TRUE(first.receive_events().empty());
  first.submit(make_owner_lock(kOwnerCount, Lock::NONE, 1, 0));
  const Events events = first.receive_events();
  ASSERT_EQ(events.size(), 1 + kOwnerCount);
  for (uint64_t index = 0; index <= kOwnerCount; ++index) {
    ASSERT_EQ(events[index].reply().request_sequence(), sequence + 1 - index);
    ASSERT_EQ(events[index].reply().error_code(), 0);
    ASSERT_EQ(events[index].reply().owner_has_locks(), index > 0);
  }
  EXPECT_EQ(shard.get_state().get_tables().locks.get_held_locks(file_id).size(), kOwnerCount);
}

TEST_F(LockTableTest, CancelledWaiterIsNeverGranted) {
  ASSERT_TRUE(is_granted(first, make_lock(Lock::EXCLUSIVE)));
  const uint64_t waiting_request = second.submit(make_waiting_lock(Lock::EXCLUSIVE));
  Request cancellation;
  cancellation.mutable_cancel_lock_wait()->set_inode_id(file_id);
  cancellation.mutable_cancel_lock_wait()->set_wait_id(1);
  third.submit(cancellation);
  EXPECT_TRUE(second.is_waiting(waiting_request));
  second.submit(cancellation);
  EXPECT_EQ(second.get_status(waiting_request), static_cast<int>(ErrorCode::kInterrupted));
  ASSERT_TRUE(is_granted(first, make_lock(Lock::NONE)));
  EXPECT_TRUE(is_granted(third, make_lock(Lock::EXCLUSIVE)));
}

TEST_F(LockTableTest, OnlyTheAnswerOfARemainingHolderRefusesARequest) {
  ASSERT_TRUE(is_granted(first, make_flock(Lock::SHARED)));
  ASSERT_TRUE(is_granted(second, make_flock(Lock::SHARED)));
  ASSERT_TRUE(is_granted(third, make_flock(Lock::SHARED)));
  Request request = make_flock(Lock::EXCLUSIVE, 1);
  request.mutable_lock()->set_queries_holder(true);
  const uint64_t sequence = third.submit(request);
  Request answer;
  answer.mutable_answer_lock_query()->set_inode_id(file_id);
  answer.mutable_answer_lock_query()->set_session_id(third.get_id());
  answer.mutable_answer_lock_query()->set_wait_id(1);

  second.submit(answer);
  ASSERT_TRUE(is_granted(first, make_flock(Lock::NONE)));
  first.submit(answer);
  EXPECT_TRUE(third.is_waiting(sequence));
  EXPECT_FALSE(shard.get_state().get_tables().locks.is_blocking_others(second.get_id()));
  second.submit(answer);
  EXPECT_EQ(third.get_status(sequence), static_cast<int>(ErrorCode::kWouldBlock));
  // The refused owner has kept its shared lock.
  EXPECT_FALSE(is_granted(second, make_flock(Lock::EXCLUSIVE)));
}

TEST_F(LockTableTest, TwoFlockConversionsDoNotDeadlock) {
  ASSERT_TRUE(is_granted(first, make_flock(Lock::SHARED)));
  ASSERT_TRUE(is_granted(second, make_flock(Lock::SHARED)));
  const uint64_t first_request = first.submit(make_flock(Lock::EXCLUSIVE, 1));
  EXPECT_TRUE(is_granted(second, make_flock(Lock::EXCLUSIVE, 1)));
  EXPECT_TRUE(is_granted(second, make_flock(Lock::NONE)));
  EXPECT_EQ(first.get_status(first_request), 0);
}

TEST_F(LockTableTest, RefusesInvalidLocksAndLocksBeyondTheLimit) {
  EXPECT_EQ(first.get_error(make_lock(Lock::SHARED, 5, 5)), ErrorCode::kInvalidArgument);
  shard.defer_checks();
  for (InodeId index = 0; index < kMaxSessionLocks; ++index) {
    Request request = make_lock(Lock::SHARED, 0, 10);
    request.mutable_lock()->set_inode_id(file_id + index);
    ASSERT_TRUE(is_granted(first, request));
  }
  EXPECT_EQ(first.get_error(make_lock(Lock::SHARED, 20, 30)), ErrorCode::kNoLocks);
  EXPECT_EQ(first.get_error(make_lock(Lock::NONE, 4, 5)), ErrorCode::kNoLocks);
  EXPECT_TRUE(is_granted(second, make_lock(Lock::SHARED, 20, 30)));
  EXPECT_TRUE(is_granted(first, make_lock(Lock::NONE)));
  EXPECT_TRUE(is_granted(first, make_lock(Lock::SHARED, 20, 30)));
}

}  // namespace
}  // namespace capfs::files
