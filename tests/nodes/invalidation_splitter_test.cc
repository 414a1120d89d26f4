#include "fuse/watchdog/invalidation_splitter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

namespace capfs::fuse {
namespace {

// Like the kernel, it removes the pages of a range in ascending order, and sleeps at a locked one.
class InvalidationSplitterTest : public testing::Test {
 protected:
  void add_pages(uint64_t first_index, uint64_t count) {
    for (uint64_t index = first_index; index < first_index + count; ++index) {
      cached_offsets_.insert(index * getpagesize());
    }
  }

  void lock_page(uint64_t index) { locked_offsets_.insert(index * getpagesize()); }

  void invalidate_range(PageRange range) {
    std::unique_lock lock(mutex_);
    for (auto page = cached_offsets_.lower_bound(range.begin);
         page != cached_offsets_.end() && *page < range.end;
         page = cached_offsets_.lower_bound(range.begin)) {
      const uint64_t offset = *page;
      unlocked_.wait(lock, [&] { return !locked_offsets_.contains(offset); });
      cached_offsets_.erase(offset);
    }
    changed_.notify_all();
  }

  void expect_only_locked_pages_to_remain() {
    std::atomic<bool> has_returned = false;
    std::thread caller([&] {
      splitter_.invalidate_pages(/*node_id=*/2, {});
      has_returned = true;
    });
    std::unique_lock lock(mutex_);
    EXPECT_TRUE(changed_.wait_for(
        lock, 60s, [this] { return cached_offsets_ == locked_offsets_ && has_run_queued_calls_; }));
    EXPECT_FALSE(has_returned);
    locked_offsets_.clear();
    lock.unlock();
    unlocked_.notify_all();
    caller.join();
    while (!splitter_.is_idle()) std::this_thread::sleep_for(1ms);
    EXPECT_TRUE(cached_offsets_.empty());
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::condition_variable unlocked_;
  std::set<uint64_t> cached_offsets_;
  std::set<uint64_t> locked_offsets_;
  bool has_run_queued_calls_ = false;
  InvalidationSplitter splitter_{[this](NodeId, PageRange range) { invalidate_range(range); },
                                 [this] {
                                   const std::lock_guard lock(mutex_);
                                   has_run_queued_calls_ = true;
                                   changed_.notify_all();
                                 },
                                 /*reserved_thread_count=*/2};
};

TEST_F(InvalidationSplitterTest, RemovesThePagesBehindALockedPage) {
  add_pages(0, 3000);
  lock_page(700);
  expect_only_locked_pages_to_remain();
}

TEST_F(InvalidationSplitterTest, RemovesThePagesBetweenManyLockedPagesOfASparseFile) {
  for (const uint64_t first_index : {uint64_t{0}, uint64_t{1} << 20, uint64_t{1} << 36}) {
    add_pages(first_index, 2000);
    for (uint64_t index = 0; index < 2000; index += 250) lock_page(first_index + index);
    for (uint64_t index = 500; index < 532; ++index) lock_page(first_index + index);
  }
  expect_only_locked_pages_to_remain();
}

}  // namespace
}  // namespace capfs::fuse
