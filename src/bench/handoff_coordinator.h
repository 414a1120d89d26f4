#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/handoff.pb.h"
#include "cli/rpc_caller.h"

namespace capfs {

inline constexpr uint32_t kHandoffFormatVersion = 1;
// After this long without a message, the writer and a reader consider each other dead.
inline constexpr Duration kHandoffSilenceTimeout = 15s;

struct ReadSample {
  std::string reader_name;
  proto::HandoffOutcome outcome;
  // When the outcome arrived, on the writer's std::chrono::steady_clock.
  TimePoint end_time;
};

// The writer's side of handoff.proto. Because only the writer reads a clock, the machines need no
// synchronized clocks, and a measured time exceeds the true one by the delay of one message.
// Call the methods from one thread.
class HandoffCoordinator {
 public:
  // Admits up to `reader_count` readers. `address` may have the port 0.
  static Result<std::unique_ptr<HandoffCoordinator>> create(const ClusterAccess& access,
                                                            const Address& address,
                                                            size_t reader_count);
  HandoffCoordinator(std::unique_ptr<RpcCaller> caller, size_t reader_count);
  // Tells the readers to exit.
  ~HandoffCoordinator();

  const Address& get_address() const { return address_; }
  size_t count_joined_readers();

  // Has every reader execute `read`, and returns one sample for each. A reader that is silent, or
  // that exceeds `timeout`, fails this and all later reads. Fails only after an interruption.
  Result<std::vector<ReadSample>> run_read(const proto::HandoffRead& read, Duration timeout);

 private:
  struct Reader {
    std::string name;
    proto::PeerAddress link_test_address;
    TimePoint last_message_time;
    std::optional<ReadSample> sample;  // Of `read_`.
    std::string loss_cause;            // Not empty once the reader is given up.
    bool has_left = false;
  };

  Task<Result<Reply<proto::PollHandoffResponse>>> handle_poll(proto::PollHandoffRequest request);
  void add_link_sources(uint64_t reader_id, proto::LinkTest& test) const;
  void fail_lost_readers(TimePoint deadline);
  // Returns nullopt if a reader has not reported after a short wait.
  Task<std::optional<std::vector<ReadSample>>> collect_samples(TimePoint deadline);
  Task<> dismiss_readers();

  // The members below `caller_` are used on its loop.
  std::unique_ptr<RpcCaller> caller_;
  Address address_;
  size_t reader_count_;
  std::map<uint64_t, Reader> readers_;
  size_t sample_count_ = 0;
  proto::HandoffRead read_;
  bool is_finished_ = false;
  Condition next_read_condition_;
  Condition report_condition_;
};

}  // namespace capfs
