#include "bench/load/load_run.h"

#include <deque>

#include "bench/load/file_transfer.h"
#include "bench/load/load_result.h"

namespace capfs {
namespace {

// Without LoadStep::max_concurrency, an operation that would exceed this fails.
constexpr uint64_t kMaxRunningOperations = 65536;
constexpr size_t kRetainedFileCount = 8;

struct ClientCounter {
  std::string total_name;
  std::string metric_name;
  Metrics::Labels labels{};
};

std::vector<ClientCounter> list_client_counters() {
  return {{"cold_opens", "capfs_client_cold_opens_total"},
          {"cold_failed_lookups", "capfs_client_cold_failed_lookups_total"},
          {"server_bytes", "capfs_client_fetched_bytes_total", {{"source", "server"}}},
          {"peer_bytes", "capfs_client_fetched_bytes_total", {{"source", "peer"}}},
          {"lease_lapses", "capfs_client_lease_lapses_total"},
          {"lost_sessions", "capfs_client_lost_sessions_total"}};
}

Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

class LoadRun {
 public:
  LoadRun(EventLoop& loop, LoadTarget& target, LoadClientState& state, proto::LoadStep step)
      : loop_(loop),
        target_(target),
        state_(state),
        data_set_(state.data_set),
        step_(std::move(step)),
        slot_count_(step_.max_concurrency() > 0 ? step_.max_concurrency() : kMaxRunningOperations),
        slots_(loop, slot_count_) {}

  Task<proto::LoadResult> run_streams() {
    ++state_.run_count;
    start_time_ = loop_.get_time();
    end_time_ = start_time_ + Duration(step_.duration_ns());
    const proto::LoadRates& rates = step_.rates();
    const double burst_rate = step_.burst().open_count();
    std::vector<Task<>> streams;
    streams.push_back(run_arrivals(rates.open_count(), burst_rate, &LoadRun::open_small_file));
    streams.push_back(run_arrivals(kFailedLookupsPerOpen * rates.open_count(),
                                   kFailedLookupsPerOpen * burst_rate,
                                   &LoadRun::look_up_absent_name));
    streams.push_back(
        run_arrivals(rates.create_count(), rates.create_count(), &LoadRun::replace_shared_file));
    streams.push_back(run_transfers(rates.read_bytes(), &LoadRun::read_artifact));
    streams.push_back(run_transfers(rates.written_bytes(), &LoadRun::write_artifact));
    streams.push_back(sleep_for(loop_, end_time_ - start_time_));
    co_await wait_for_all(loop_, std::move(streams));
    co_await slots_.acquire(slot_count_);

    const std::chrono::duration<double> duration = loop_.get_time() - start_time_;
    co_await collect_client_counters(&target_, &state_, &result_);
    for (const auto& [name, total] : result_.totals()) {
      (*result_.mutable_rates())[name] = total / duration.count();
    }
    co_return std::move(result_);
  }

 private:
  struct Stream {
    std::mt19937_64 random;
    double rate = 0;
    TimePoint due_time;
  };
  // Uses the stream's generator only before its first suspension.
  using Operation = Task<Result<void>> (LoadRun::*)(Stream*);

  Stream create_stream(double total_rate) {
    std::seed_seq seeds{static_cast<uint32_t>(step_.data_set().seed()), state_.client_index,
                        state_.run_count, ++stream_count_};
    return {std::mt19937_64(seeds), total_rate / step_.client_count(), start_time_};
  }

  // Returns false at the end of the step.
  Task<bool> wait_until_due(const Stream* stream) {
    if (stream->due_time >= end_time_) co_return false;
    const Duration delay = stream->due_time - loop_.get_time();
    co_await (delay > 0s ? sleep_for(loop_, delay) : yield_to_loop(loop_));
    co_return true;
  }

  Task<> run_arrivals(double total_rate, double total_burst_rate, Operation operation) {
    Stream stream = create_stream(total_rate);
    for (const auto& [rate, end_ns] : {std::pair(total_rate, step_.burst().start_ns()),
                                       std::pair(total_burst_rate, step_.burst().end_ns()),
                                       std::pair(total_rate, step_.duration_ns())}) {
      stream.rate = rate / step_.client_count();
      co_await run_poisson_process(&stream, start_time_ + Duration(end_ns), operation);
    }
  }

  Task<> run_poisson_process(Stream* stream, TimePoint end_time, Operation operation) {
    while (stream->rate > 0 && stream->due_time < end_time) {
      stream->due_time +=
          convert_seconds(std::exponential_distribution(stream->rate)(stream->random));
      if (stream->due_time >= end_time || !co_await wait_until_due(stream)) break;
      if (Semaphore::Permit permit = slots_.try_acquire()) {
        operations_.spawn(run_operation(stream, operation, std::move(permit)));
      } else if (step_.max_concurrency() > 0) {
        add_total("skipped_operations", 1);
      } else {
        record_failure(result_, {ErrorCode::kOverloaded, "too many operations are running"});
      }
    }
    stream->due_time = end_time;
  }

  Task<> run_operation(Stream* stream, Operation operation, Semaphore::Permit /*permit*/) {
    const Result<void> outcome = co_await (this->*operation)(stream);
    if (!outcome) record_failure(result_, outcome.error());
  }

  // Stops at the first failure.
  Task<> run_transfers(double total_rate, Operation operation) {
    Stream stream = create_stream(total_rate);
    if (stream.rate <= 0) co_return;
    stream.due_time +=
        convert_seconds(std::uniform_real_distribution(0.0, kMiB / stream.rate)(stream.random));
    while (loop_.get_time() < end_time_ && co_await wait_until_due(&stream)) {
      const Result<void> outcome = co_await (this->*operation)(&stream);
      if (!outcome) co_return record_failure(result_, outcome.error());
    }
  }

  Task<bool> finish_block(Stream* stream, std::string operation, uint64_t size) {
    record_completion(operation, stream->due_time);
    add_total(operation == "read" ? "read_bytes" : "written_bytes", size);
    stream->due_time += convert_seconds(static_cast<double>(size) / stream->rate);
    co_return loop_.get_time() < end_time_&& co_await wait_until_due(stream);
  }

  Task<Result<void>> open_small_file(Stream* stream) {
    const TimePoint due_time = stream->due_time;
    const LoadFile file = data_set_.get_small_file(
        step_.is_cold() ? state_.unread_files.draw_index(stream->random)
                        : draw_popular_index(stream->random, step_.data_set().file_count()));
    CAPFS_CO_ASSIGN_OR_RETURN(const FileHandle handle,
                              co_await target_.open_file(file.path, /*is_writable=*/false));
    proto::LoadResult::Interval& interval = record_lookup("open", due_time);
    interval.set_open_count(interval.open_count() + 1);
    if (step_.has_burst()) {
      record_latency(*get_interval_at(due_time).mutable_open_latencies(),
                     loop_.get_time() - due_time);
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await verify_open_file(&target_, handle, file));
    add_total("read_bytes", file.size);
    co_return Result<void>();
  }

  Task<Result<void>> look_up_absent_name(Stream* stream) {
    const TimePoint due_time = stream->due_time;
    // Unique names are spread like the files of a cold load, which are evenly in all directories.
    const uint32_t file_count = step_.data_set().file_count();
    const uint64_t number = stream->random();
    const std::string path =
        step_.is_cold()
            ? fmt::format("{}.{}", data_set_.get_small_file(number % file_count).path, number)
            : fmt::format(
                  "{}.{}",
                  data_set_.get_small_file(draw_popular_index(stream->random, file_count)).path,
                  number % kFailedLookupsPerOpen);
    CAPFS_CO_RETURN_IF_ERROR(co_await verify_absence(&target_, path));
    record_lookup("failed_lookup", due_time);
    co_return Result<void>();
  }

  Task<Result<void>> replace_shared_file(Stream* stream) {
    const TimePoint due_time = stream->due_time;
    const uint64_t size = data_set_.get_small_file(stream->random()).size;
    CAPFS_CO_ASSIGN_OR_RETURN(LoadFile file, co_await publish_file(stream, size, {}));
    record_completion("create", due_time);
    add_total("written_bytes", size);
    published_files_.push_back(std::move(file));
    if (published_files_.size() <= kRetainedFileCount) co_return Result<void>();

    file = std::move(published_files_.front());
    published_files_.pop_front();
    CAPFS_CO_RETURN_IF_ERROR(co_await verify_file(&target_, file));
    add_total("read_bytes", file.size);
    const TimePoint removal_time = loop_.get_time();
    CAPFS_CO_RETURN_IF_ERROR(co_await target_.remove_path(file.path, /*is_directory=*/false));
    record_completion("remove", removal_time);
    co_return Result<void>();
  }

  Task<Result<void>> read_artifact(Stream* stream) {
    return verify_file(&target_,
                       data_set_.get_artifact(state_.unread_artifacts.draw_index(stream->random)),
                       [this, stream](uint64_t size) {
                         proto::LoadResult::Interval& interval = get_current_interval();
                         interval.set_read_bytes(interval.read_bytes() + size);
                         return finish_block(stream, "read", size);
                       });
  }

  Task<Result<void>> write_artifact(Stream* stream) {
    const uint64_t size =
        data_set_.get_artifact_size(std::uniform_real_distribution<>()(stream->random));
    CAPFS_CO_RETURN_IF_ERROR(co_await publish_file(
        stream, size,
        [this, stream](uint64_t block_size) { return finish_block(stream, "write", block_size); }));
    co_return Result<void>();
  }

  // The content is new in every run.
  Task<Result<LoadFile>> publish_file(Stream* stream, uint64_t size, BlockHandler handle_block) {
    const std::string directory_path = data_set_.get_shared_directory_path(
        draw_popular_index(stream->random, DataSet::kSharedDirectoryCount));
    LoadFile file{.content_seed = loop_.generate_random(), .size = size};
    file.path = fmt::format("{}/partial-{}", directory_path, file.content_seed);
    CAPFS_CO_ASSIGN_OR_RETURN(file.size,
                              co_await save_file(&target_, file, std::move(handle_block)));
    const std::string partial_path =
        std::exchange(file.path, directory_path + "/" + DataSet::format_published_name(file));
    CAPFS_CO_RETURN_IF_ERROR(co_await target_.rename_path(partial_path, file.path));
    co_return file;
  }

  void add_total(const std::string& name, double value) {
    (*result_.mutable_totals())[name] += value;
  }

  proto::LoadResult::Interval& get_interval_at(TimePoint time) {
    return get_interval(result_, static_cast<int>((time - start_time_) / 1s));
  }
  proto::LoadResult::Interval& get_current_interval() { return get_interval_at(loop_.get_time()); }

  Duration record_completion(const std::string& operation, TimePoint due_time) {
    const Duration latency = std::max(loop_.get_time() - due_time, Duration());
    record_latency((*result_.mutable_latencies())[operation], latency);
    add_total(operation + "s", 1);
    return latency;
  }

  proto::LoadResult::Interval& record_lookup(const std::string& operation, TimePoint due_time) {
    const uint64_t latency_ns = record_completion(operation, due_time).count();
    proto::LoadResult::Interval& interval = get_current_interval();
    interval.set_max_latency_ns(std::max(interval.max_latency_ns(), latency_ns));
    return interval;
  }

  EventLoop& loop_;
  LoadTarget& target_;
  LoadClientState& state_;
  const DataSet& data_set_;
  const proto::LoadStep step_;
  TimePoint start_time_;
  TimePoint end_time_;
  uint32_t stream_count_ = 0;
  std::deque<LoadFile> published_files_;
  proto::LoadResult result_;
  const uint64_t slot_count_;
  Semaphore slots_;
  TaskScope operations_;
};

}  // namespace

void add_burst(proto::LoadStep& step, double open_rate, Duration burst_duration) {
  proto::LoadBurst& burst = *step.mutable_burst();
  burst.set_open_count(open_rate);
  burst.set_start_ns(step.duration_ns());
  burst.set_end_ns(burst.start_ns() + burst_duration.count());
  step.set_duration_ns(burst.end_ns() + step.duration_ns());
}

LoadClientState::LoadClientState(const proto::LoadStep& step, uint32_t index)
    : data_set(step.data_set()),
      client_index(index),
      unread_files(step.data_set().file_count()),
      unread_artifacts(step.data_set().artifact_count()) {
  const uint32_t client_count = step.client_count();
  if (client_count == 1) return;
  const proto::LoadDataSet& description = step.data_set();
  for (uint32_t directory_index = index; directory_index < description.directory_count();
       directory_index += client_count) {
    for (uint64_t file_index = directory_index; file_index < description.file_count();
         file_index += description.directory_count()) {
      unread_files.exclude_index(file_index);
    }
  }
  for (uint32_t artifact_index = client_count - 1 - index;
       artifact_index < description.artifact_count(); artifact_index += client_count) {
    unread_artifacts.exclude_index(artifact_index);
  }
}

Task<> collect_client_counters(LoadTarget* target, LoadClientState* state,
                               proto::LoadResult* result) {
  for (const ClientCounter& counter : list_client_counters()) {
    const Result<double> value = co_await target->read_metric(counter.metric_name, counter.labels);
    if (!value) co_return record_failure(*result, value.error());
    (*result->mutable_totals())[counter.total_name] +=
        *value - std::exchange(state->counter_values[counter.total_name], *value);
  }
}

Task<proto::LoadResult> run_load(EventLoop* loop, LoadTarget* target, LoadClientState* state,
                                 proto::LoadStep step) {
  LoadRun run(*loop, *target, *state, std::move(step));
  co_return co_await run.run_streams();
}

}  // namespace capfs
