// Measures the file state machine of one shard on RocksDB, without Raft or a network. Times are CPU
// times of the applying thread.
// Usage: state_benchmark DIRECTORY FILE_COUNT SESSION_COUNT LOOKUP_COUNT

#include <jemalloc/jemalloc.h>

#include <cmath>
#include <filesystem>
#include <random>

#include "base/check.h"
#include "base/posix_disk.h"
#include "base/system_event_loop.h"
#include "files/requests.h"
#include "metadata/files/state_machine/file_state.h"
#include "metadata/store/store_executor.h"
#include "metadata/store/store_factories.h"

namespace capfs::files {
namespace {

constexpr int kStepsPerCommand = 100;
constexpr uint64_t kFilesPerDirectory = 100;
constexpr uint32_t kFileSize = 64 * kKiB;

template <typename Work>
double measure_cpu_seconds(const Work& work) {
  const auto read_seconds = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
  };
  const double start_seconds = read_seconds();
  work();
  return read_seconds() - start_seconds;
}

size_t get_heap_bytes() {
  uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  size_t heap_bytes = 0;
  size_t size = sizeof(heap_bytes);
  mallctl("stats.allocated", &heap_bytes, &size, nullptr, 0);
  return heap_bytes;
}

// Collects steps into commands and applies them.
class CommandDriver {
 public:
  explicit CommandDriver(FileState& state) : state_(state) {}

  void open_session() {
    command_.add_steps()->mutable_open_session()->set_key(request_sequences_.size());
    request_sequences_.push_back(0);
    apply_command();
  }

  void end_session(SessionId session_id) {
    command_.add_steps()->mutable_end_session()->set_session_id(session_id);
    apply_command();
  }

  void submit(SessionId session_id, Request request) {
    request.set_sequence(++request_sequences_.at(session_id - 1));
    request.set_acknowledged_event_sequence(INT64_MAX);
    proto::FileCommand::Request& logged = *command_.add_steps()->mutable_request();
    logged.set_session_id(session_id);
    *logged.mutable_request() = std::move(request);
    if (command_.steps_size() == kStepsPerCommand) apply_command();
  }

  void apply_command() {
    command_.set_format_version(kFormatVersion);
    const std::string bytes = std::exchange(command_, {}).SerializeAsString();
    wall_time_ns_ += Duration(1ms).count();
    cpu_seconds_ += measure_cpu_seconds([&] { state_.apply(bytes, wall_time_ns_).value(); });
  }

  void finish_phase(std::string_view name, uint64_t operation_count) {
    apply_command();
    fmt::print("{}: count={} cpu_us_each={:.2f}\n", name, operation_count,
               std::exchange(cpu_seconds_, 0) * 1e6 / static_cast<double>(operation_count));
  }

 private:
  FileState& state_;
  proto::FileCommand command_;
  std::vector<uint64_t> request_sequences_;
  int64_t wall_time_ns_ = Duration(1'700'000'000s).count();
  double cpu_seconds_ = 0;
};

// Inode IDs are consecutive, and each directory precedes its files.
InodeId get_directory_id(uint64_t file_index) {
  return kRootInodeId + 1 + (file_index / kFilesPerDirectory * (kFilesPerDirectory + 1));
}

std::string make_file_name(uint64_t file_index) { return fmt::format("object-{}.o", file_index); }

void create_files(CommandDriver& driver, uint64_t file_count) {
  constexpr SessionId kWriterId = 1;
  for (uint64_t index = 0; index < file_count; ++index) {
    if (index % kFilesPerDirectory == 0) {
      driver.submit(kWriterId, make_create(kRootInodeId, std::to_string(index), kDirectoryMode));
    }
    const InodeId inode_id = get_directory_id(index) + 1 + (index % kFilesPerDirectory);
    const proto::Extent extent = make_chunk_extent(0, kFileSize, make_chunk_id(kWriterId, index));
    driver.submit(kWriterId, make_create(get_directory_id(index), make_file_name(index)));
    driver.submit(kWriterId, make_commit(inode_id, {extent}));
    driver.submit(kWriterId, make_unpin(inode_id));
  }
  driver.finish_phase("create, commit and release", file_count);
}

void measure_snapshot(FileState& state, KeyValueStore& store) {
  const size_t holder_count = state.get_tables().capabilities.get_holder_count();
  std::string bytes;
  absl::AnyInvocable<std::string()> write_state;
  const double capture_seconds = measure_cpu_seconds([&] { write_state = state.capture(); });
  const double save_seconds = measure_cpu_seconds([&] { bytes = write_state(); });
  const size_t initial_heap_bytes = get_heap_bytes();
  FileState copy(store, kRootShardId);
  const double load_seconds =
      measure_cpu_seconds([&] { CAPFS_CHECK(copy.load(bytes), "the saved state does not load"); });
  fmt::print(
      "snapshot: holder_count={} capture_ms={:.1f} save_ms={:.0f} load_ms={:.0f} "
      "saved_bytes_each={:.1f} "
      "heap_bytes_each={}\n",
      holder_count, capture_seconds * 1e3, save_seconds * 1e3, load_seconds * 1e3,
      static_cast<double>(bytes.size()) / static_cast<double>(holder_count),
      (get_heap_bytes() - initial_heap_bytes) / holder_count);
}

void measure_state(KeyValueStore& store, uint64_t file_count, uint64_t session_count,
                   uint64_t lookup_count) {
  FileState state(store, kRootShardId);
  CommandDriver driver(state);
  for (uint64_t index = 0; index < session_count; ++index) driver.open_session();
  create_files(driver, file_count);

  std::mt19937_64 random(file_count);
  const auto look_up = [&](std::string_view name_suffix) {
    // Zipf with exponent 1. The multiplication scatters the popular files over the directories.
    const auto rank = static_cast<uint64_t>(
        std::pow(static_cast<double>(file_count), std::uniform_real_distribution()(random)));
    const uint64_t index = rank * 2654435761 % file_count;
    driver.submit(1 + (random() % session_count),
                  make_lookup(get_directory_id(index), make_file_name(index).append(name_suffix)));
  };
  for (uint64_t count = 0; count < lookup_count; ++count) look_up("");
  driver.finish_phase("lookup", lookup_count);
  for (uint64_t count = 0; count < lookup_count / 4; ++count) look_up(".absent");
  driver.finish_phase("failed lookup", lookup_count / 4);

  measure_snapshot(state, store);
  const size_t holder_count = state.get_tables().capabilities.get_holder_count();
  for (SessionId session_id = 1; session_id <= session_count; ++session_id) {
    driver.end_session(session_id);
  }
  driver.finish_phase("evicted holder", holder_count);
}

Task<> install_store(StoreExecutor* executor, std::unique_ptr<CheckpointStore> store) {
  const Result<void> result = co_await executor->replace_store(std::move(store), [] {});
  CAPFS_CHECK(result, "{}", result.error().message);
}

int run_benchmark(const std::vector<std::string>& arguments) {
  if (arguments.size() != 4 || std::filesystem::exists(arguments[0])) {
    fmt::print(stderr,
               "usage: state_benchmark DIRECTORY FILE_COUNT SESSION_COUNT LOOKUP_COUNT\n"
               "DIRECTORY must not exist, and is removed afterwards.\n");
    return 2;
  }
  const auto disk = PosixDisk::open(arguments[0]).value();
  SystemEventLoop loop;
  Metrics metrics;
  StoreExecutor store(loop, metrics, {}, [] {});
  // An idle executor does not suspend.
  TaskScope().spawn(install_store(
      &store,
      create_rocksdb_store_factory(arguments[0])(*disk, {.working_directory = "store"}).value()));
  measure_state(store, std::stoul(arguments[1]), std::stoul(arguments[2]),
                std::stoul(arguments[3]));
  std::filesystem::remove_all(arguments[0]);
  return 0;
}

}  // namespace
}  // namespace capfs::files

int main(int argc, char** argv) { return capfs::files::run_benchmark({argv + 1, argv + argc}); }
