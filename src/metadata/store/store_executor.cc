#include "metadata/store/store_executor.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"

namespace capfs {
namespace {

// A worker returns this much of a scan at once: a few blocks of a table.
constexpr size_t kScanPageBytes = 16 * kKiB;
// Half the timeout of the callers, so that a slow disk serves no query that has timed out.
constexpr Duration kMaxQueryQueueDuration = 1s;
constexpr size_t kMaxQueuedQueryCount = 1024;

// Ends a job or a query, which has no way to handle a failed access.
struct Unwinding : std::exception {};

struct ScanPage {
  std::vector<std::pair<std::string, std::string>> records;
  bool is_last = true;
};

Result<ScanPage> read_scan_page(StoreReader& reader, std::string_view begin, std::string_view end) {
  ScanPage page;
  size_t byte_count = 0;
  CAPFS_RETURN_IF_ERROR(
      reader.scan(begin, end, IoMode::kBlocking, [&](std::string_view key, std::string_view value) {
        page.records.emplace_back(key, value);
        byte_count += key.size() + value.size();
        page.is_last = byte_count < kScanPageBytes;
        return page.is_last;
      }));
  return page;
}

void assign_successor(std::string& successor, std::string_view key) {
  successor.assign(key).push_back('\0');
}

StoreExecutor::KeyRange make_single_key_range(std::string_view key) {
  StoreExecutor::KeyRange range{.begin_key = std::string(key)};
  assign_successor(range.end_key, key);
  return range;
}

template <typename T>
const Error* find_error(const Result<T>& result) {
  return result ? nullptr : &result.error();
}

// What a SnapshotQuery reads, on its worker thread.
class SnapshotView final : private KeyValueStore {
 public:
  explicit SnapshotView(std::unique_ptr<StoreReader> snapshot) : snapshot_(std::move(snapshot)) {}

  Result<void> run_query(SnapshotQuery& query) {
    try {
      query(*this);
      return {};
    } catch (const Unwinding&) {
      return failure_;
    }
  }

 private:
  std::optional<std::string> get(std::string_view key) override {
    auto value = snapshot_->get(key, IoMode::kBlocking);
    check_access(find_error(value));
    return *std::move(value);
  }
  void put(std::string_view key, std::string_view /*value*/) override { erase(key); }
  void erase(std::string_view key) override {
    CAPFS_CHECK(false, "a key of size={} was changed in a snapshot", key.size());
  }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    check_access(find_error(snapshot_->scan(begin, end, IoMode::kBlocking, visitor)));
  }

  void check_access(const Error* error) {
    if (error == nullptr) return;
    failure_ = tl::unexpected(*error);
    throw Unwinding();
  }

  std::unique_ptr<StoreReader> snapshot_;
  Result<void> failure_;
};

}  // namespace

StoreExecutor::StoreExecutor(EventLoop& loop, Metrics& metrics, const Metrics::Labels& labels,
                             Callback handle_interruption)
    : loop_(loop),
      handle_interruption_(std::move(handle_interruption)),
      wait_count_(metrics.add_counter("capfs_replica_store_waits_total",
                                      "Store accesses that waited for the disk", labels)),
      wait_seconds_(metrics.add_counter("capfs_replica_store_wait_seconds_total",
                                        "Time for which the shard waited for its store", labels)),
      blocking_access_count_(metrics.add_counter(
          "capfs_replica_blocking_store_accesses_total",
          "Store accesses that could have blocked the event loop; expected to be 0", labels)),
      failure_(Error{ErrorCode::kUnavailable, "the store is not open"}),
      job_lock_(loop, 1),
      query_lock_(loop, 1),
      worker_finished_(loop) {}

// ---- Jobs ----

Task<Result<void>> StoreExecutor::run_job(Callback job) {
  const Semaphore::Permit lock = co_await acquire_store();
  co_return co_await run_on_fiber(std::move(job));
}

Task<> StoreExecutor::run_after_jobs(Callback callback) {
  const Semaphore::Permit lock = co_await job_lock_.acquire();
  callback();
}

Task<Result<void>> StoreExecutor::replace_store(std::unique_ptr<CheckpointStore> store,
                                                Callback job) {
  const Semaphore::Permit lock = co_await acquire_store();
  loop_.offload(
      WorkKind::kDisk,
      [previous = std::exchange(store_, std::move(store))]() mutable { previous.reset(); }, [] {});
  ++store_generation_;
  failure_.reset();
  co_return co_await run_on_fiber(std::move(job));
}

Task<Result<void>> StoreExecutor::query_snapshot(SnapshotQuery query) {
  const TimePoint deadline = loop_.get_time() + kMaxQueryQueueDuration;
  const uint64_t generation = store_generation_;
  const Semaphore::Permit lock = query_lock_.get_waiter_count() < kMaxQueuedQueryCount
                                     ? co_await query_lock_.acquire()
                                     : Semaphore::Permit();
  if (!lock || loop_.get_time() > deadline) {
    co_return make_error(ErrorCode::kOverloaded, "the store is behind, with queued_query_count={}",
                         query_lock_.get_waiter_count());
  }
  std::unique_ptr<StoreReader> snapshot;
  CAPFS_CO_RETURN_IF_ERROR(co_await run_job([&] {
    if (generation == store_generation_) snapshot = store_->create_snapshot();
  }));
  if (!snapshot) {
    co_return make_error(ErrorCode::kUnavailable, "the store of generation={} was replaced",
                         generation);
  }
  query_start_time_ = loop_.get_time();
  const absl::Cleanup end_query = [this] { query_start_time_.reset(); };
  co_return co_await run_offloaded(
      loop_, WorkKind::kDisk, [snapshot = std::move(snapshot), query = std::move(query)]() mutable {
        return SnapshotView(std::move(snapshot)).run_query(query);
      });
}

void StoreExecutor::fail_jobs(Error error) {
  if (!failure_) failure_ = std::move(error);
}

Task<> StoreExecutor::close_store() {
  const Semaphore::Permit lock = co_await acquire_store();
  co_await run_offloaded(loop_, WorkKind::kDisk,
                         [store = std::move(store_)]() mutable { store.reset(); });
}

Duration StoreExecutor::get_wait_duration() const {
  const TimePoint now = loop_.get_time();
  return std::max(get_access_wait_duration(), now - query_start_time_.value_or(now));
}

Duration StoreExecutor::get_access_wait_duration() const {
  return wait_start_time_ ? loop_.get_time() - *wait_start_time_ : 0s;
}

Task<Semaphore::Permit> StoreExecutor::acquire_store() {
  Semaphore::Permit lock = co_await job_lock_.acquire();
  // The access of a cancelled job may still be running.
  while (is_worker_running_) co_await worker_finished_.wait();
  co_return lock;
}

Task<Result<void>> StoreExecutor::run_on_fiber(Callback job) {
  if (failure_) co_return tl::unexpected(*failure_);
  const absl::Cleanup cancel_suspended_job = [this] {
    if (!fiber_.has_function()) return;
    is_cancelling_ = true;
    fiber_.resume();
  };
  fiber_.start([this, &job] {
    try {
      job();
    } catch (const Unwinding&) {
      is_cancelling_ = false;
    }
  });
  while (fiber_.has_function()) {
    while (is_worker_running_) co_await worker_finished_.wait();
    fiber_.resume();
  }
  wait_start_time_.reset();
  if (failure_) co_return tl::unexpected(*failure_);
  co_return {};
}

// ---- Accesses ----

CheckpointStore& StoreExecutor::begin_access() {
  if (!fiber_.is_running()) {
    CAPFS_CHECK(!failure_ && !fiber_.has_function() && !is_worker_running_,
                "a busy or failed store was accessed outside a job");
    blocking_access_count_.Increment();
  }
  return *store_;
}

template <typename Access>
auto StoreExecutor::run_blocking_access(KeyRange range, Access access) {
  if (!fiber_.is_running()) return access(*store_);
  const auto result = std::make_shared<decltype(access(*store_))>();
  const TimePoint start_time = loop_.get_time();
  if (!wait_start_time_) wait_start_time_ = start_time;
  awaited_range_ = std::move(range);
  is_worker_running_ = true;
  loop_.offload(
      WorkKind::kDisk,
      [result, store = store_, access = std::move(access)] { *result = access(*store); },
      [this, result, start_time] {
        wait_count_.Increment();
        wait_seconds_.Increment((loop_.get_time() - start_time) / std::chrono::duration<double>(1));
        if (!has_error(*result, ErrorCode::kWouldBlock)) wait_start_time_.reset();
        is_worker_running_ = false;
        worker_finished_.notify_all();
      });
  handle_interruption_();
  fiber_.suspend();
  if (is_cancelling_ || failure_) throw Unwinding();
  return std::move(*result);
}

void StoreExecutor::check_access(const Error* error) {
  if (error == nullptr) return;
  CAPFS_CHECK(fiber_.is_running(), "an access outside a job failed: {}", error->message);
  fail_jobs(*error);
  handle_interruption_();
  throw Unwinding();
}

std::optional<std::string> StoreExecutor::get(std::string_view key) {
  auto value = begin_access().get(key, IoMode::kNonBlocking);
  if (has_error(value, ErrorCode::kWouldBlock)) {
    value = run_blocking_access(make_single_key_range(key),
                                [key = std::string(key)](CheckpointStore& store) {
                                  return store.get(key, IoMode::kBlocking);
                                });
  }
  check_access(find_error(value));
  return *std::move(value);
}

void StoreExecutor::write(std::string_view key, std::optional<std::string_view> value) {
  Result<void> result = begin_access().write(key, value, IoMode::kNonBlocking);
  while (has_error(result, ErrorCode::kWouldBlock)) {
    result = run_blocking_access(
        make_single_key_range(key),
        [key = std::string(key), value = std::optional<std::string>(value)](
            CheckpointStore& store) { return store.write(key, value, IoMode::kBlocking); });
  }
  check_access(find_error(result));
}

void StoreExecutor::scan(std::string_view begin, std::string_view end, const Visitor& visitor) {
  std::string next_key(begin);
  const Visitor visit_record = [&](std::string_view key, std::string_view value) {
    assign_successor(next_key, key);
    return visitor(key, value);
  };
  while (true) {
    const Result<void> result =
        begin_access().scan(std::string(next_key), end, IoMode::kNonBlocking, visit_record);
    if (!has_error(result, ErrorCode::kWouldBlock)) {
      check_access(find_error(result));
      return;
    }
    const Result<ScanPage> page = run_blocking_access(
        {next_key, std::string(end)}, [next_key, end = std::string(end)](CheckpointStore& store) {
          return read_scan_page(store, next_key, end);
        });
    check_access(find_error(page));
    for (const auto& [key, value] : page->records) {
      if (!visit_record(key, value)) return;
    }
    if (page->is_last) return;
  }
}

CheckpointStore::CheckpointWriter StoreExecutor::begin_checkpoint() {
  auto writer = begin_access().begin_checkpoint(IoMode::kNonBlocking);
  if (has_error(writer, ErrorCode::kWouldBlock)) {
    writer = run_blocking_access(
        {}, [](CheckpointStore& store) { return store.begin_checkpoint(IoMode::kBlocking); });
  }
  check_access(find_error(writer));
  return std::move(*writer);
}

}  // namespace capfs
