#include "check/recorder.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <thread>

#include "base/config_file.h"
#include "base/text.h"
#include "check/connection.h"
#include "check/history.h"
#include "check/names.h"

namespace capfs::check {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxConnectionCount = 16384;
constexpr int kPollIntervalMilliseconds = 50;
constexpr Duration kProgressInterval = 10s;
// The time for which workers can still learn that the run has finished.
constexpr Duration kShutdownTimeout = 2s;
// Bounds the space that the run keeps, and the time for the final reads.
constexpr size_t kInitialWriteOnceQuota = 16;
constexpr Duration kWriteOnceInterval = 500ms;
constexpr Duration kImageInterval = 2s;

// The state of one run. Thread-safe.
class Recording {
 public:
  Recording(const RecorderOptions& options, std::unique_ptr<HistoryWriter> writer)
      : options_(options), writer_(std::move(writer)) {}

  // `join_index` is the state of the record's connection. After an error the caller disconnects.
  Result<Receipt> handle_record(proto::CheckRecord record, std::optional<uint32_t>& join_index) {
    const std::scoped_lock lock(mutex_);
    Receipt receipt;
    receipt.set_phase(phase_);
    receipt.set_run_id(run_id_);
    if (phase_ == Receipt::FINISHED) return receipt;
    CAPFS_RETURN_IF_ERROR(validate_record(record, operation_count_));
    if (record.has_join()) {
      CAPFS_ASSIGN_OR_RETURN(join_index, add_join(record));
    } else if (!join_index) {
      return make_error(ErrorCode::kInvalidArgument, "the first record is not a join");
    } else if (record.has_invocation()) {
      record.set_join_index(*join_index);
      add_invocation(record);
      receipt.set_operation_id(operation_count_);
    } else if (record.has_completion()) {
      append_record(record);
      complete_call(record.completion().operation_id(), *join_index);
    } else if (record.has_session_loss()) {
      record.set_join_index(*join_index);
      append_record(record);
    } else if (record.has_image_poll()) {
      answer_image_poll(record.image_poll(), receipt);
    } else {
      receipt.set_sample_name(select_sample_name(*join_index));
      const size_t quota = kInitialWriteOnceQuota + (get_phase_age() / kWriteOnceInterval);
      receipt.set_has_write_once_quota(write_once_names_.size() < quota);
    }
    return receipt;
  }

  // Starts the next phase when it is due. Returns true once the history file is complete.
  Result<bool> advance_phase() {
    const std::scoped_lock lock(mutex_);
    if (join_indexes_.empty()) {
      if (get_phase_age() < options_.timeout) return false;
      return make_error(ErrorCode::kTimeout, "no worker connected within timeout={}",
                        format_duration(options_.timeout));
    }
    if (phase_ == Receipt::WORKLOAD && get_phase_age() >= options_.duration) {
      start_phase(Receipt::FINAL_READS);
    } else if (phase_ == Receipt::FINAL_READS &&
               (are_final_reads_complete() || get_phase_age() >= options_.timeout)) {
      start_phase(Receipt::FINISHED);
      CAPFS_RETURN_IF_ERROR(writer_->close());
      return true;
    }
    if (Clock::now() - progress_time_ >= kProgressInterval) {
      progress_time_ = Clock::now();
      spdlog::info("time={}s phase={} operation_count={} worker_start_count={}",
                   last_time_ / kSecond, Receipt::Phase_Name(phase_), operation_count_,
                   join_indexes_.size());
      CAPFS_RETURN_IF_ERROR(writer_->flush());
    }
    return false;
  }

 private:
  struct JoinState {
    std::set<uint32_t> pending_operation_ids;
    bool has_final_read = false;
  };

  bool are_final_reads_complete() const {
    return unread_names_.empty() && std::ranges::all_of(last_join_indexes_, [&](const auto& entry) {
             const JoinState& join = joins_[entry.second];
             return join.has_final_read && join.pending_operation_ids.empty();
           });
  }

  void complete_call(uint32_t operation_id, uint32_t join_index) {
    joins_[join_index].pending_operation_ids.erase(operation_id);
    if (const auto entry = final_read_names_.extract(operation_id)) {
      unread_names_.erase(entry.mapped());
      joins_[join_index].has_final_read = true;
    }
  }

  Duration get_phase_age() const { return Clock::now() - phase_start_time_; }

  void append_record(proto::CheckRecord record) {
    const Time time = std::max<Time>(last_time_ + 1, (Clock::now() - start_time_) / 1us);
    record.set_delay_microseconds(time - std::exchange(last_time_, time));
    writer_->append_record(std::move(record));
  }

  void start_phase(Receipt::Phase phase) {
    phase_ = phase;
    phase_start_time_ = Clock::now();
    proto::CheckRecord record;
    record.set_phase(phase);
    append_record(record);
  }

  Result<uint32_t> add_join(const proto::CheckRecord& record) {
    const proto::CheckJoin& join = record.join();
    if (join.format_version() != kFormatVersion) {
      return make_error(ErrorCode::kNotSupported, "format_version={} is not {}",
                        join.format_version(), kFormatVersion);
    }
    CAPFS_RETURN_IF_ERROR(check_identifier(join.worker_name()));
    if (join_indexes_.empty()) {
      start_time_ = phase_start_time_ = Clock::now();
      spdlog::info("time 0 of the history; run_id={:016x}", run_id_);
    }
    const auto [entry, is_new] =
        join_indexes_.try_emplace({join.worker_name(), join.incarnation()}, join_indexes_.size());
    if (is_new) {
      append_record(record);
      joins_.emplace_back();
      last_join_indexes_[join.worker_name()] = entry->second;
    }
    return entry->second;
  }

  void add_invocation(const proto::CheckRecord& record) {
    const Invocation& invocation = record.invocation();
    append_record(record);
    joins_[record.join_index()].pending_operation_ids.insert(++operation_count_);
    const uint64_t name = invocation.name();
    if (invocation.kind() == Invocation::FINAL_READ) final_read_names_[operation_count_] = name;
    if (invocation.kind() == Invocation::CREATE || invocation.kind() == Invocation::RENAME ||
        invocation.kind() == Invocation::LINK) {
      if (get_name_class(name) != NameClass::kTemporary) unread_names_.insert(name);
      if (get_name_class(name) == NameClass::kWriteOnce) write_once_names_.push_back(name);
    }
  }

  void answer_image_poll(const proto::CheckImagePoll& poll, Receipt& receipt) {
    if (poll.written_name() != 0) {
      ++image_count_;
      last_image_name_ = poll.written_name();
    } else if (Clock::now() >= next_image_time_) {
      next_image_time_ = Clock::now() + kImageInterval;
      receipt.set_is_image_writer(true);
    }
    receipt.set_image_count(image_count_);
    receipt.set_last_image_name(last_image_name_);
  }

  uint64_t select_sample_name(uint32_t join_index) {
    if (phase_ == Receipt::WORKLOAD) {
      return write_once_names_.empty() ? 0
                                       : write_once_names_[random_() % write_once_names_.size()];
    }
    if (unread_names_.empty()) {
      return joins_[join_index].has_final_read ? 0 : make_name(NameClass::kContended, 0);
    }
    const auto next = unread_names_.upper_bound(last_sample_name_);
    last_sample_name_ = next == unread_names_.end() ? *unread_names_.begin() : *next;
    return last_sample_name_;
  }

  const RecorderOptions options_;
  std::mutex mutex_;
  std::unique_ptr<HistoryWriter> writer_;
  std::mt19937_64 random_{std::random_device()()};
  const uint64_t run_id_ = random_();
  Receipt::Phase phase_ = Receipt::WORKLOAD;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point phase_start_time_ = start_time_;
  Clock::time_point progress_time_ = start_time_;
  Time last_time_ = 0;
  uint32_t operation_count_ = 0;
  std::map<std::pair<std::string, uint64_t>, uint32_t> join_indexes_;
  std::vector<JoinState> joins_;
  std::map<std::string, uint32_t> last_join_indexes_;  // By worker name.
  std::vector<uint64_t> write_once_names_;
  std::set<uint64_t> unread_names_;
  std::map<uint32_t, uint64_t> final_read_names_;  // By operation ID, until the completion.
  uint64_t last_sample_name_ = 0;
  Clock::time_point next_image_time_;
  uint32_t image_count_ = 0;
  uint64_t last_image_name_ = 0;
};

// Serves one connection on its own thread, until destruction.
class ConnectionHandler {
 public:
  ConnectionHandler(FileDescriptor socket, Recording& recording)
      : connection_(std::move(socket)), thread_([this, &recording] { serve_records(recording); }) {}
  ~ConnectionHandler() { connection_.shut_down(); }

  bool is_closed() const { return is_closed_; }

 private:
  void serve_records(Recording& recording) {
    std::optional<uint32_t> join_index;
    for (proto::CheckRecord record; connection_.receive_message(record);) {
      const Result<Receipt> receipt = recording.handle_record(record, join_index);
      if (!receipt) spdlog::warn("closing a connection: {}", receipt.error().message);
      if (!receipt || !connection_.send_message(*receipt)) break;
    }
    is_closed_ = true;
  }

  Connection connection_;
  std::atomic<bool> is_closed_ = false;
  std::jthread thread_;
};

}  // namespace

Result<void> run_recorder(const FileDescriptor& listener, const RecorderOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(auto writer, HistoryWriter::create(options.history_file));
  Recording recording(options, std::move(writer));
  std::list<ConnectionHandler> handlers;
  const auto update_connections = [&] {
    handlers.remove_if([](const ConnectionHandler& handler) { return handler.is_closed(); });
    pollfd request = {.fd = listener.get(), .events = POLLIN};
    if (::poll(&request, 1, kPollIntervalMilliseconds) <= 0) return;
    FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (socket.is_open() && handlers.size() < kMaxConnectionCount) {
      handlers.emplace_back(std::move(socket), recording);
    }
  };
  for (bool is_finished = false; !is_finished;) {
    update_connections();
    CAPFS_ASSIGN_OR_RETURN(is_finished, recording.advance_phase());
  }
  const Clock::time_point deadline = Clock::now() + kShutdownTimeout;
  while (!handlers.empty() && Clock::now() < deadline) update_connections();
  return {};
}

}  // namespace capfs::check
