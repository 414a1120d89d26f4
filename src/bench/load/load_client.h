#pragma once

#include <functional>
#include <optional>

#include "bench/load/load_run.h"

namespace capfs {

// One client's share of each step of a load. The arguments must outlive it.
class LoadClient {
 public:
  LoadClient(EventLoop& loop, LoadTarget& target) : loop_(loop), target_(target) {}

  // All steps must have the same data set and `client_index`. Calls must not overlap.
  Task<proto::LoadResult> run_step(proto::LoadStep step, uint32_t client_index);

 private:
  using IndexedAction = std::function<Task<Result<void>>(uint32_t index)>;

  // Runs `action` for `first_index` and then every `stride`-th index below `end_index`, several at
  // a time, and records the failures.
  Task<> run_for_indices(uint32_t first_index, uint32_t end_index, uint32_t stride,
                         IndexedAction action);
  Task<> run_action(Task<Result<void>> action, Semaphore::Permit permit);
  Task<Result<void>> create_directory_files(uint32_t directory_index);
  Task<Result<void>> create_file(LoadFile file);
  Task<Result<void>> empty_directory(std::string path);
  Task<Result<void>> remove_file(std::string directory_path, std::string name);

  EventLoop& loop_;
  LoadTarget& target_;
  std::optional<LoadClientState> state_;
  proto::LoadResult result_;
};

}  // namespace capfs
