// Drives the metadata shards of a running cluster through real sessions, without the client's
// caches and without data servers: the chunks that its extents name do not exist. The load is
// closed-loop, and the sessions of one thread share a connection. Use a cluster that is discarded
// afterwards.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <atomic>
#include <deque>
#include <random>

#include "base/check.h"
#include "bench/load/popularity.h"
#include "cli/process_runtime.h"
#include "client/session.h"
#include "files/requests.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr std::string_view kUsage = R"(usage: shard_benchmark CLUSTER_FILE THREADS SESSIONS STEP...
SESSIONS is per shard. The steps run in order, and the first must be create.
  create=FILES           creates files of 2 MB on average: 64 KiB, and one in 1,000 of 1,846 MiB
  hold=CAPABILITIES      looks up that many files, with their siblings
  depth=COUNT            sets the operations that each session has in progress
  pause=MILLISECONDS     sets the mean time between two of those operations
  opens=SECONDS          three failed lookups and one lookup, by Zipf's law
  creates=SECONDS        create, commit and release, in all directories
  hot-creates=SECONDS    the same in one directory of each shard
  hot-opens=SECONDS      lookups of one file of each shard
  hot-writes=SECONDS     lookup, acquire and commit of that file
)";

constexpr uint64_t kFilesPerDirectory = 100;
constexpr uint64_t kLargeFileInterval = 1000;
constexpr uint64_t kLargeFileChunkCount = 1846;
constexpr uint32_t kSmallFileSize = 64 * kKiB;
constexpr CopysetId kCopysetCount = 256;

std::string make_file_name(uint64_t index) { return fmt::format("object-{:02}.o", index); }

// A session that caches nothing, and so acknowledges each revoke at once.
class BareSession final : private SessionListener {
 public:
  BareSession(EventLoop& loop, RpcEndpoint& endpoint, ProcessRuntime& runtime, ShardId shard_id)
      : shard_id(shard_id),
        renewal_schedule(loop),
        session(loop, endpoint, runtime.get_metrics(), runtime.get_config(), shard_id, "benchmark",
                /*mount_id=*/0, *this, renewal_schedule, incarnation, {}) {}

  Task<proto::OperationReply> execute(Request request) {
    Result<proto::OperationReply> reply = co_await session.execute_request(std::move(request));
    CAPFS_CHECK(reply, "an operation failed: {}", reply.error().format());
    co_return *std::move(reply);
  }

  const ShardId shard_id;
  SessionId session_id = 0;
  RenewalSchedule renewal_schedule;
  std::atomic<uint64_t> incarnation = 0;
  Session session;

 private:
  void handle_revoke(uint64_t event_sequence, const proto::Revoke& revoke) override {
    proto::SessionEvent event;
    event.set_sequence(event_sequence);
    *event.mutable_revoke() = revoke;
    session.post(make_acknowledgement(event));
  }
  void handle_session_open(ShardId, const proto::SessionHandle& handle) override {
    session_id = handle.session_id();
  }
  void handle_report(const proto::InodeReport&, TimePoint) override {}
  void handle_lock_query(ShardId, const proto::LockQuery&) override {}
  void handle_attribute_query(uint64_t, const proto::AttributeQuery&) override {}
  std::vector<InodeId> find_progressing_revokes(ShardId) override { return {}; }
  uint64_t get_map_version() const override { return 0; }
  void request_cluster_map() override {}
  void add_link_hints(Request&) override {}
  void handle_session_end(ShardId) override {}
  void handle_lease_extension(ShardId, TimePoint) override {}
  void request_topology() override {}
  Task<> invalidate_shard(ShardId) override { co_return; }
};

// The sessions of one thread.
struct Worker {
  explicit Worker(NetworkLoop& network) : loop(*network.loop), endpoint(loop, *network.transport) {}

  SystemEventLoop& loop;
  RpcEndpoint endpoint;
  std::deque<BareSession> sessions;
  std::map<std::pair<ShardId, SessionId>, Session*> sessions_by_id;
  std::mt19937_64 random{std::random_device()()};
  std::vector<Duration> latencies;
};

struct Shard {
  InodeId top_directory_id = 0;
  std::vector<InodeId> directory_ids;
  std::atomic<uint64_t> started_count = 0;
};

class Benchmark {
 public:
  Benchmark(ProcessRuntime& runtime, size_t thread_count, size_t session_count)
      : runtime_(runtime), shards_(runtime.get_config().shard_count) {
    for (size_t index = 0; index < thread_count; ++index) {
      Worker& worker = workers_.emplace_back(*runtime.add_loop("benchmark").value());
      worker.endpoint.register_message_handler<proto::SessionEvents>(
          {Role::kServer}, [&worker](const RequestContext&, const proto::SessionEvents& events) {
            if (Session* session = find_session(worker, events)) session->handle_events(events);
          });
    }
    for (size_t index = 0; index < session_count; ++index) {
      Worker& worker = workers_[index % thread_count];
      for (ShardId shard_id = 0; shard_id < shards_.size(); ++shard_id) {
        worker.sessions.emplace_back(worker.loop, worker.endpoint, runtime, shard_id);
      }
    }
    runtime.start_loops();
  }
  ~Benchmark() { runtime_.stop_loops(); }

  // Returns false for an unknown step.
  bool run_step(std::string_view name, uint64_t value) {
    const std::map<std::string_view, Operation> timed_operations{
        {"opens", &Benchmark::open_popular_file},
        {"creates", &Benchmark::create_in_any_directory},
        {"hot-creates", &Benchmark::create_in_hot_directory},
        {"hot-opens", &Benchmark::open_hot_file},
        {"hot-writes", &Benchmark::write_hot_file}};
    const uint64_t directory_count = value / kFilesPerDirectory / shards_.size();
    if (name == "create" && directory_count > 0) {
      run_task_and_wait(workers_.front().loop, create_top_directories(directory_count));
      run_operations(name, &Benchmark::fill_directory, directory_count, 24h);
    } else if (shards_.front().directory_ids.empty()) {
      return false;
    } else if (name == "hold") {
      run_operations(name, &Benchmark::hold_directory, directory_count, 24h);
    } else if (name == "depth") {
      depth_ = value;
    } else if (name == "pause") {
      mean_pause_ = std::chrono::milliseconds(value);
    } else if (timed_operations.contains(name)) {
      run_operations(name, timed_operations.at(name), UINT64_MAX, std::chrono::seconds(value));
    } else {
      return false;
    }
    return true;
  }

 private:
  // `index` counts the operations of the session's shard.
  using Operation = Task<> (Benchmark::*)(Worker* worker, BareSession* client, uint64_t index);

  static Session* find_session(Worker& worker, const proto::SessionEvents& events) {
    const std::pair key(events.shard_id(), events.session_id());
    if (!worker.sessions_by_id.contains(key)) {
      for (BareSession& client : worker.sessions) {
        worker.sessions_by_id[{client.shard_id, client.session_id}] = &client.session;
      }
    }
    return worker.sessions_by_id[key];
  }

  void run_operations(std::string_view name, Operation operation, uint64_t count_per_shard,
                      Duration duration) {
    for (Shard& shard : shards_) shard.started_count = 0;
    const TimePoint start_time = workers_.front().loop.get_time();
    std::vector<std::jthread> threads;
    threads.reserve(workers_.size());
    for (Worker& worker : workers_) {
      threads.emplace_back([&] {
        std::vector<Task<>> tasks;
        tasks.reserve(worker.sessions.size() * depth_);
        for (size_t index = 0; index < worker.sessions.size() * depth_; ++index) {
          tasks.push_back(repeat_operation(&worker, &worker.sessions[index / depth_], operation,
                                           count_per_shard, start_time + duration));
        }
        run_task_and_wait(worker.loop, wait_for_all(worker.loop, std::move(tasks)));
      });
    }
    threads.clear();
    print_result(name, workers_.front().loop.get_time() - start_time);
  }

  Task<> repeat_operation(Worker* worker, BareSession* client, Operation operation, uint64_t count,
                          TimePoint deadline) {
    while (worker->loop.get_time() < deadline) {
      const uint64_t index = shards_[client->shard_id].started_count++;
      if (index >= count) break;
      if (mean_pause_ > 0s) {
        co_await sleep_for(worker->loop, Duration(worker->random() % (2 * mean_pause_.count())));
      }
      const TimePoint start_time = worker->loop.get_time();
      co_await (this->*operation)(worker, client, index);
      worker->latencies.push_back(worker->loop.get_time() - start_time);
    }
  }

  void print_result(std::string_view name, Duration duration) {
    std::vector<Duration> latencies;
    for (Worker& worker : workers_) {
      std::ranges::copy(std::exchange(worker.latencies, {}), std::back_inserter(latencies));
    }
    if (latencies.empty()) return;
    std::ranges::sort(latencies);
    const auto get_ms = [&](size_t percent) {
      return latencies[(latencies.size() - 1) * percent / 100] / 1.0ms;
    };
    fmt::print(
        "{}: count={} seconds={:.1f} per_second={:.0f} median_ms={:.2f} p99_ms={:.2f} "
        "max_ms={:.0f} lease_lapses={}\n",
        name, latencies.size(), duration / 1.0s, latencies.size() / (duration / 1.0s), get_ms(50),
        get_ms(99), get_ms(100),
        runtime_.get_metrics().get_value("capfs_client_lease_lapses_total"));
    std::ignore = std::fflush(stdout);
  }

  Task<> create_top_directories(uint64_t directory_count) {
    Worker& worker = workers_.front();
    for (ShardId shard_id = 0; shard_id < shards_.size(); ++shard_id) {
      Request request = make_create(kRootInodeId, std::to_string(worker.random()), kDirectoryMode);
      request.mutable_create()->set_shard_id(shard_id);
      shards_[shard_id].top_directory_id =
          (co_await worker.sessions.front().execute(std::move(request))).inode_id();
      shards_[shard_id].directory_ids.resize(directory_count);
    }
  }

  static Task<> commit_chunks(Worker* worker, BareSession* client, InodeId inode_id,
                              uint64_t chunk_count) {
    std::vector<ChunkSequences::Hold> holds;
    std::vector<proto::Extent> extents;
    for (uint64_t index = 0; index < chunk_count; ++index) {
      proto::Extent& extent = extents.emplace_back(make_chunk_extent(
          index * kSegmentSize, chunk_count == 1 ? kSmallFileSize : kSegmentSize,
          client->session.allocate_chunk_id(holds), worker->random() % kCopysetCount));
      // A constant digest would compress.
      std::ranges::generate(*extent.mutable_chunk()->mutable_digest(), std::ref(worker->random));
    }
    co_await client->execute(make_commit(inode_id, extents));
    client->session.post(make_unpin(inode_id));
  }

  static Task<> create_file(Worker* worker, BareSession* client, InodeId parent_id,
                            std::string name, uint64_t chunk_count) {
    const auto reply = co_await client->execute(make_create(parent_id, name));
    co_await commit_chunks(worker, client, reply.inode_id(), chunk_count);
  }

  Task<> fill_directory(Worker* worker, BareSession* client, uint64_t index) {
    Shard& shard = shards_[client->shard_id];
    const auto reply = co_await client->execute(
        make_create(shard.top_directory_id, std::to_string(index), kDirectoryMode));
    shard.directory_ids[index] = reply.inode_id();
    for (uint64_t file_index = 0; file_index < kFilesPerDirectory; ++file_index) {
      const bool is_large = ((index * kFilesPerDirectory) + file_index) % kLargeFileInterval == 99;
      co_await create_file(worker, client, reply.inode_id(), make_file_name(file_index),
                           is_large ? kLargeFileChunkCount : 1);
    }
    client->session.post(make_unpin(reply.inode_id()));
  }

  InodeId get_directory_id(const BareSession& client, uint64_t index) const {
    const std::vector<InodeId>& directory_ids = shards_[client.shard_id].directory_ids;
    return directory_ids[index % directory_ids.size()];
  }

  Task<> hold_directory(Worker* /*worker*/, BareSession* client, uint64_t index) {
    Request request = make_lookup(get_directory_id(*client, index), make_file_name(0));
    request.mutable_lookup()->mutable_siblings()->set_max_count(kFilesPerDirectory);
    co_await client->execute(std::move(request));
  }

  Task<> open_popular_file(Worker* worker, BareSession* client, uint64_t /*index*/) {
    const size_t directory_count = shards_[client->shard_id].directory_ids.size();
    const uint64_t rank = draw_popular_index(worker->random, directory_count * kFilesPerDirectory);
    const InodeId parent_id = get_directory_id(*client, rank);
    const auto reply =
        co_await client->execute(make_lookup(parent_id, make_file_name(rank / directory_count)));
    CAPFS_CHECK(reply.inode_id() > parent_id, "a lookup found inode_id={}", reply.inode_id());
    for (int count = 0; count < 3; ++count) {
      Request request = make_lookup(parent_id, fmt::format("absent-{}", worker->random()));
      request.mutable_lookup()->set_has_list_bit(reply.inodes().empty() ||
                                                 has_bits(reply.inodes(0).bits(), kList));
      const auto failure = co_await client->session.execute_request(std::move(request));
      CAPFS_CHECK(has_error(failure, ErrorCode::kNotFound), "a lookup did not fail with kNotFound");
    }
  }

  Task<> create_in_any_directory(Worker* worker, BareSession* client, uint64_t index) {
    return create_file(worker, client, get_directory_id(*client, index),
                       std::to_string(worker->random()), 1);
  }

  Task<> create_in_hot_directory(Worker* worker, BareSession* client, uint64_t /*index*/) {
    return create_in_any_directory(worker, client, 0);
  }

  Task<> open_hot_file(Worker* /*worker*/, BareSession* client, uint64_t /*index*/) {
    co_await client->execute(make_lookup(get_directory_id(*client, 0), make_file_name(0)));
  }

  Task<> write_hot_file(Worker* /*worker*/, BareSession* client, uint64_t index) {
    const auto file =
        co_await client->execute(make_lookup(get_directory_id(*client, 0), make_file_name(0)));
    // The commit is posted before the acknowledgement of a revoke that follows the grant.
    Request commit = make_commit(file.inode_id(), {make_inline_extent(0, std::to_string(index))});
    std::optional<Task<Result<proto::OperationReply>>> commit_reply;
    const auto grant = co_await client->session.execute_request(
        make_acquire(file.inode_id(), kExclusiveBits),
        [&](const auto&) { commit_reply = client->session.submit(commit); });
    CAPFS_CHECK(grant, "an acquire failed: {}", grant.error().format());
    const auto reply = co_await std::move(commit_reply).value();
    CAPFS_CHECK(reply, "a commit failed: {}", reply.error().format());
  }

  ProcessRuntime& runtime_;
  std::deque<Shard> shards_;
  std::deque<Worker> workers_;
  size_t depth_ = 1;
  Duration mean_pause_{};
};

int run_benchmark(const std::vector<std::string>& arguments) {
  const auto print_usage = [] {
    fmt::print(stderr, "{}", kUsage);
    return 2;
  };
  size_t thread_count = 0;
  size_t session_count = 0;
  if (arguments.size() < 4 || !absl::SimpleAtoi(arguments[1], &thread_count) ||
      !absl::SimpleAtoi(arguments[2], &session_count) || thread_count == 0 ||
      session_count < thread_count) {
    return print_usage();
  }
  initialize_process();
  const auto runtime = ProcessRuntime::create({arguments[0]}, Role::kWorker, kWorkerName);
  CAPFS_CHECK(runtime, "{}", runtime.error().format());
  Benchmark benchmark(**runtime, thread_count, session_count);
  for (const std::string& step : std::span(arguments).subspan(3)) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(step, '=');
    uint64_t value = 0;
    if (!absl::SimpleAtoi(parts.second, &value) || !benchmark.run_step(parts.first, value)) {
      return print_usage();
    }
  }
  return 0;
}

}  // namespace
}  // namespace capfs::files

int main(int argc, char** argv) { return capfs::files::run_benchmark({argv + 1, argv + argc}); }
