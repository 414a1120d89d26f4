#include "fuse/nodes/page_cache.h"

#include <gmock/gmock.h>

#include "nodes/model_kernel.h"
#include "sim/world/world.h"

namespace capfs::fuse {
namespace {

class MockDaemon : public ModelDaemon {
 public:
  MOCK_METHOD(Task<PageReply>, read_page, (uint64_t), (override));
  MOCK_METHOD(Task<uint64_t>, get_attributes, (uint32_t, bool), (override));
  MOCK_METHOD(Task<std::optional<uint64_t>>, set_attributes, (uint32_t, bool), (override));
  MOCK_METHOD(Task<bool>, append_bytes, (AppendRequest), (override));
  MOCK_METHOD(Task<bool>, admit_read, (uint32_t, std::optional<uint64_t>), (override));
};

class RecordingKernel final : public ModelKernel {
 public:
  using ModelKernel::ModelKernel;

  InvalidationThread invalidate_pages(NodeId node_id, PageRange range,
                                      Callback on_return) override {
    if (node_id == locked_node_id) return nullptr;
    invalidated_ranges.add(range.begin, range.end);
    return ModelKernel::invalidate_pages(node_id, range, std::move(on_return));
  }

  RangeSet invalidated_ranges;
  std::optional<NodeId> locked_node_id;  // Its calls never return.
};

// A call that covers a later READ is abandoned, and can remove its pages after a job has pinned
// them.
TEST(PageCacheTest, EvictionFromWritableNodeCoversOnlyOldAnsweredPages) {
  sim::World world(/*seed=*/1);
  sim::SimulatedProcess& process = world.get_host("worker").start_process();
  testing::StrictMock<MockDaemon> daemon;
  RecordingKernel kernel(process.get_loop(), daemon, {});
  Metrics metrics;
  PageCache pages(process.get_loop(), kernel, metrics,
                  {.budget_bytes = 64 * kMiB, .on_pages_removed = [](Node&) {}});
  const auto node = std::make_shared<Node>();
  node->lookup_count = 1;
  node->handles.read_write_count = 1;
  for (uint64_t index = 0; index < 32; ++index) {
    pages.record_page_reply(*node, index, {index * kMiB, (index + 1) * kMiB});
  }

  const auto admission = process.start_task(pages.wait_for_page_admission(node));
  EXPECT_TRUE(world.run_until_complete(admission, 60s));

  EXPECT_TRUE(kernel.invalidated_ranges.contains(0, 8 * kMiB));
  EXPECT_FALSE(kernel.invalidated_ranges.overlaps(24 * kMiB, kUnboundedEnd));
  world.crash_all_processes();
}

TEST(PageCacheTest, LockedPageDoesNotBlockThePageReadsOfOtherNodesAtTheBudget) {
  sim::World world(/*seed=*/1);
  sim::SimulatedProcess& process = world.get_host("worker").start_process();
  testing::StrictMock<MockDaemon> daemon;
  RecordingKernel kernel(process.get_loop(), daemon, {});
  Metrics metrics;
  PageCache pages(process.get_loop(), kernel, metrics,
                  {.budget_bytes = 64 * kMiB, .on_pages_removed = [](Node&) {}});
  std::vector<NodePointer> nodes;
  for (NodeId node_id = 2; node_id < 4; ++node_id) {
    const NodePointer node = nodes.emplace_back(std::make_shared<Node>());
    node->id = node_id;
    node->lookup_count = 1;
    pages.record_page_reply(*node, node_id, {0, 32 * kMiB});
  }
  kernel.locked_node_id = nodes.front()->id;

  const auto admission = process.start_task(pages.wait_for_page_admission(nodes.back()));
  EXPECT_TRUE(world.run_until_complete(admission, 60s));

  EXPECT_TRUE(nodes.front()->has_pages());
  EXPECT_FALSE(nodes.back()->has_pages());
  world.crash_all_processes();
}

TEST(SplitOffsetsTest, PartsHaveEqualCachedBytes) {
  RangeSet ranges;
  ranges.add(0, 15 * kMiB);
  EXPECT_TRUE(find_split_offsets(ranges, 4).empty());
  ranges.add(100 * kGiB, 100 * kGiB + 25 * kMiB);
  EXPECT_TRUE(find_split_offsets(ranges, 1).empty());
  EXPECT_EQ(find_split_offsets(ranges, 4),
            (std::vector<uint64_t>{10 * kMiB, 100 * kGiB + 5 * kMiB, 100 * kGiB + 15 * kMiB}));
  EXPECT_EQ(find_split_offsets(ranges, 16).size(), 4);
  for (const uint64_t offset : find_split_offsets(ranges, 3)) EXPECT_EQ(offset % 4096, 0);
}

}  // namespace
}  // namespace capfs::fuse
