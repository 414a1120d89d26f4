#pragma once

#include "base/async.h"
#include "base/metrics.h"
#include "metadata/store/checkpoint_store.h"
#include "metadata/store/fiber.h"

namespace capfs {

// Runs the synchronous code that uses a store, one job at a time and in order, without blocking the
// event loop that owns it. A job runs on a fiber. An access that needs the disk suspends the job
// and is repeated on a worker thread; see journal/store-off-the-loop.md.
//
// A storage error unwinds the job with an exception, so it must not access the store from a
// coroutine or a destructor. Later jobs then fail, until replace_store().
class StoreExecutor final : public KeyValueStore {
 public:
  struct KeyRange {
    std::string begin_key;
    std::string end_key;  // Exclusive.
  };

  // `handle_interruption` runs before a job is suspended or fails. It must not access the store.
  StoreExecutor(EventLoop& loop, Metrics& metrics, const Metrics::Labels& labels,
                Callback handle_interruption);

  // The tasks of these four must be destroyed before the executor. That unwinds a suspended job.
  // A job completes without a suspension if the executor is idle and no access needs the disk.
  Task<Result<void>> run_job(Callback job);
  // Runs `callback`, which does not access the store, after the earlier jobs, even if they failed.
  Task<> run_after_jobs(Callback callback);
  // After the earlier jobs, runs `job` as the first one of `store`.
  Task<Result<void>> replace_store(std::unique_ptr<CheckpointStore> store, Callback job);
  // Runs `query` on a worker thread, concurrently with jobs, on the content between two of them.
  // Fails with kOverloaded if earlier queries take too long. A read error fails only this query.
  // Fails with kUnavailable if the store is replaced first, because the new one may be older.
  Task<Result<void>> query_snapshot(SnapshotQuery query);

  // Has the effect of a storage error.
  void fail_jobs(Error error);
  // After a failure, frees the memory and the files of the store.
  Task<> close_store();
  bool is_idle() const { return !failure_ && job_lock_.get_used_count() == 0; }
  const std::optional<Error>& get_failure() const { return failure_; }
  // The time for which the current access or query has waited for the disk, whichever is longer.
  Duration get_wait_duration() const;
  // The same without queries, which delay no job.
  Duration get_access_wait_duration() const;
  // The keys of the latest access that waited for the disk.
  const KeyRange& get_awaited_range() const { return awaited_range_; }

  // Outside a job, these block, require an idle executor and abort on an error. That is for tests.
  std::optional<std::string> get(std::string_view key) override;
  void put(std::string_view key, std::string_view value) override { write(key, value); }
  void erase(std::string_view key) override { write(key, std::nullopt); }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) override;
  CheckpointStore::CheckpointWriter begin_checkpoint();
  bool is_immutable_file(std::string_view name) const { return store_->is_immutable_file(name); }
  CheckpointStore::CheckpointVerifier get_checkpoint_verifier() const {
    return store_->get_checkpoint_verifier();
  }

 private:
  Task<Semaphore::Permit> acquire_store();
  Task<Result<void>> run_on_fiber(Callback job);
  void write(std::string_view key, std::optional<std::string_view> value);
  CheckpointStore& begin_access();
  // `access` takes the store, returns a Result, and owns what else it uses.
  template <typename Access>
  auto run_blocking_access(KeyRange range, Access access);
  void check_access(const Error* error);

  EventLoop& loop_;
  Callback handle_interruption_;
  Counter& wait_count_;
  Counter& wait_seconds_;
  Counter& blocking_access_count_;
  // Shared with the worker, which outlives a job that is cancelled.
  std::shared_ptr<CheckpointStore> store_;
  uint64_t store_generation_ = 0;
  std::optional<Error> failure_;
  Semaphore job_lock_;
  // With one query at a time, a stalled store occupies at most two threads of the shared pool.
  Semaphore query_lock_;
  bool is_worker_running_ = false;
  Condition worker_finished_;
  std::optional<TimePoint> wait_start_time_;
  KeyRange awaited_range_;
  std::optional<TimePoint> query_start_time_;
  bool is_cancelling_ = false;
  Fiber fiber_;
};

}  // namespace capfs
