#include "fuse/entries/pending_unlinks.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace capfs::fuse {
namespace {

constexpr NodeId kFileId = 2;
constexpr NodeId kFirstParentId = 3;
constexpr NodeId kSecondParentId = 4;

// A barrier passes when the test sets its value.
class BarrierKernel final : public DentryKernel {
 public:
  explicit BarrierKernel(EventLoop& loop) : loop_(loop) {}

  bool can_walk() const override { return false; }
  bool is_aborted() const override { return false; }
  Promise<DentryPin> start_walk(Walk /*walk*/) override { return Promise<DentryPin>(loop_); }
  bool is_created_by_only_lookup(NodeId /*node_id*/) const override { return false; }
  bool has_name(const DentryPin& /*pin*/, const std::string& /*name*/) const override {
    return true;
  }
  void invalidate_attributes(NodeId /*directory_id*/) override {}
  Promise<> start_lock_barrier(NodeId directory_id) override {
    return barriers_.try_emplace(directory_id, loop_).first->second;
  }

 private:
  EventLoop& loop_;
  std::map<NodeId, Promise<>> barriers_;
};

TEST(PendingUnlinksTest, UnlinkInAnotherDirectoryDoesNotEndAnEarlierOne) {
  sim::World world(/*seed=*/1);
  sim::SimulatedProcess& process = world.get_host("client").start_process();
  BarrierKernel kernel(process.get_loop());
  PendingUnlinks unlinks(kernel);
  const auto is_pending_after_barrier = [&](NodeId directory_id) {
    unlinks.check_node(kFileId);
    kernel.start_lock_barrier(directory_id).set_value();
    world.advance_time(1ms);
    return unlinks.check_node(kFileId);
  };
  unlinks.begin_unlink(kFileId, kFirstParentId);
  unlinks.begin_unlink(kFileId, kSecondParentId);
  EXPECT_TRUE(is_pending_after_barrier(kSecondParentId));
  EXPECT_FALSE(is_pending_after_barrier(kFirstParentId));
}

}  // namespace
}  // namespace capfs::fuse
