#pragma once

#include <functional>
#include <map>
#include <memory>

#include "bench/load/load.pb.h"
#include "cli/rpc_caller.h"

namespace capfs {

inline constexpr uint32_t kLoadFormatVersion = 1;
// The coordinator answers a poll within the first duration. Either side gives up the other after
// the second.
inline constexpr Duration kLoadPollInterval = 4s;
inline constexpr Duration kLoadSilenceTimeout = 30s;

// Sends the steps of a load to the workers that have joined, and merges their results. The methods
// block, and fail after SIGINT or SIGTERM. The destructor dismisses the workers.
class LoadCoordinator {
 public:
  // Port 0 selects a free one.
  static Result<std::unique_ptr<LoadCoordinator>> create(const ClusterAccess& access,
                                                         const Address& address);
  explicit LoadCoordinator(std::unique_ptr<RpcCaller> caller);
  ~LoadCoordinator();

  const Address& get_address() const { return address_; }
  uint32_t count_joined_clients();
  // No worker can join after the first call. Fills in LoadStep::client_count. The result lacks the
  // clients of a worker that is silent, or that exceeds `timeout`; such a worker takes no further
  // part.
  Result<proto::LoadResult> run_step(proto::LoadStep step, Duration timeout);

 private:
  struct Worker {
    uint32_t client_count = 0;
    uint32_t first_client_index = 0;
    uint32_t finished_step_number = 0;
    TimePoint last_poll_time;
    bool is_dismissed = false;
  };

  Task<Result<Reply<proto::PollLoadResponse>>> handle_poll(proto::PollLoadRequest request);
  // Dismisses the workers that are silent or past `deadline`.
  bool has_running_worker(TimePoint deadline);
  Task<> dismiss_workers();

  std::unique_ptr<RpcCaller> caller_;
  Address address_;
  // The rest belongs to the loop of `caller_`.
  std::map<std::string, Worker> workers_;
  uint32_t client_count_ = 0;
  uint32_t step_number_ = 0;
  proto::LoadStep step_;
  proto::LoadResult result_;
  bool is_finished_ = false;
  Condition step_started_;
};

}  // namespace capfs
