// Seeded interleavings of the kernel's threads with the daemon's size and page state machines.

#include <gtest/gtest.h>

#include "nodes/model_mount.h"
#include "sim/world/world.h"

namespace capfs::fuse {
namespace {

using Counts = ModelMount::Counts;

uint64_t get_seed_count() {
  const char* count_text = std::getenv("CAPFS_MODEL_SEED_COUNT");
  return count_text == nullptr ? 100 : std::stoull(count_text);
}

Counts run_model(uint64_t seed, ModelMount::Options options) {
  sim::World world(seed);
  sim::SimulatedProcess& process = world.get_host("worker").start_process();
  ModelMount mount(process.get_loop(), options);
  const auto workload = process.start_task(mount.run_workload());
  EXPECT_TRUE(world.run_until_complete(workload, 600s)) << "deadlock with seed=" << seed;
  world.advance_time(5s);
  world.crash_all_processes();
  return mount.get_counts();
}

void expect_correct_reads(const Counts& counts) {
  EXPECT_EQ(counts.zero_read_count, 0U);
  EXPECT_EQ(counts.old_read_count, 0U);
  EXPECT_EQ(counts.false_end_count, 0U);
  EXPECT_EQ(counts.misplaced_append_count, 0U);
  EXPECT_EQ(counts.torn_append_count, 0U);
  EXPECT_GT(counts.data_read_count, 0U);
  EXPECT_GT(counts.size_change_count, 0U);
}

bool is_detected(ModelMount::Options options, uint64_t Counts::* violation_count) {
  // A late truncation zeroes a page in less than one seed in a hundred.
  constexpr uint64_t kMaxSeedCount = 5000;
  for (uint64_t seed = 0; seed < kMaxSeedCount; ++seed) {
    if (run_model(seed, options).*violation_count > 0) return true;
  }
  return false;
}

TEST(NodeModelTest, ReadsAreCorrectAndNoCallFails) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Counts counts = run_model(seed, {});
    expect_correct_reads(counts);
    EXPECT_EQ(counts.failure_count, 0U);
  }
}

TEST(NodeModelTest, PreemptedCopiesFindNoFalseEndOfFile) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    expect_correct_reads(run_model(seed, {.uses_copies = true}));
  }
}

TEST(NodeModelTest, TakeoversAndCrashesKeepReadsAndAppendsCorrect) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Counts counts = run_model(seed, {.uses_copies = seed % 4 == 0, .replaces_daemon = true});
    expect_correct_reads(counts);
    EXPECT_GT(counts.takeover_count, 0U);
    EXPECT_GT(counts.crash_count, 0U);
  }
}

TEST(NodeModelTest, DetectsASuccessorWithoutTheWriteHistory) {
  const ModelMount::Options options{.replaces_daemon = true, .drops_write_history = true};
  EXPECT_TRUE(is_detected(options, &Counts::misplaced_append_count));
  EXPECT_TRUE(is_detected(options, &Counts::torn_append_count));
}

TEST(NodeModelTest, LimitOnInvalidationThreadsFailsReadsInsteadOfDeadlocking) {
  uint64_t failure_count = 0;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Counts counts = run_model(seed, {.max_abandoned_call_count = 0});
    expect_correct_reads(counts);
    failure_count += counts.failure_count;
  }
  EXPECT_GT(failure_count, 0U);
}

TEST(NodeModelTest, DetectsEachMissingSafeguard) {
  EXPECT_TRUE(is_detected({{.skips_reader_barrier = true}}, &Counts::zero_read_count));
  EXPECT_TRUE(is_detected({{.skips_read_gate = true}}, &Counts::false_end_count));
  EXPECT_TRUE(is_detected({{.skips_attribute_invalidation = true}}, &Counts::zero_read_count));
  EXPECT_TRUE(is_detected({{.skips_page_invalidation = true}}, &Counts::old_read_count));
}

}  // namespace
}  // namespace capfs::fuse
