#include "sim/workload/recorder.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

namespace capfs::sim {

Operation& Recorder::start_operation(size_t client_index, Operation operation) {
  operation.client_index = client_index;
  operation.start = history_.advance_tick();
  operation.start_time = world_->get_time();
  Operation& stored = history_.operations.emplace_back(std::move(operation));
  running_operations_.emplace(stored.start, &stored);
  return stored;
}

void Recorder::finish_operation(Operation& operation) {
  operation.end = history_.advance_tick();
  operation.end_time = world_->get_time();
  running_operations_.erase(operation.start);
  if (!operation.is_interrupted) ++finished_count_;
  if (spdlog::should_log(spdlog::level::debug)) spdlog::debug("{}", operation.format());
}

void Recorder::add_observation(const Operation& operation, Operation observation) {
  observation.client_index = operation.client_index;
  observation.start = operation.start;
  observation.start_time = operation.start_time;
  observation.end = history_.advance_tick();
  observation.end_time = world_->get_time();
  history_.operations.push_back(std::move(observation));
}

void Recorder::record_create(const Operation& operation, const proto::Attributes& inode) {
  Timeline<InodeState>& timeline = history_.inodes[operation.inode_id].state;
  if (timeline.get_latest().mode != 0) return;
  count_probe("batched creates");
  history_.unlogged_creates[operation.inode_id] = &operation;
  timeline.set_value(history_.advance_tick(), {.mode = inode.mode(), .link_count = 1});
  history_.set_entry(operation.entry, operation.inode_id);
  history_.inodes[operation.inode_id].has_write_intent.set_value(history_.last_tick, true);
  history_.inodes[operation.entry.parent_id].directory_modification_time.set_value(
      history_.last_tick, get_modification_time(inode));
}

void Recorder::record_mode_change(const Operation& operation) {
  Timeline<InodeState>& timeline = history_.inodes[operation.inode_id].state;
  if (timeline.has_value_during(operation.start, kNever, [&](const InodeState& state) {
        return (state.mode & ALLPERMS) == operation.state.mode;
      })) {
    return;
  }
  count_probe("buffered mode changes");
  history_.unlogged_mode_changes[operation.inode_id] = &operation;
  InodeState state = timeline.get_latest();
  state.mode = (state.mode & S_IFMT) | operation.state.mode;
  timeline.set_value(history_.advance_tick(), state);
}

void Recorder::interrupt_operations(size_t client_index) {
  for (const auto& [start, operation] : std::map(running_operations_)) {
    if (operation->client_index != client_index) continue;
    operation->is_interrupted = true;
    finish_operation(*operation);
  }
}

const Operation* Recorder::find_running_operation() const {
  return running_operations_.empty() ? nullptr : running_operations_.begin()->second;
}

FaultRecord& Recorder::start_fault(FaultEffect effect, std::optional<size_t> client_index) {
  return history_.faults.emplace_back(effect, client_index, history_.advance_tick());
}

void Recorder::count_probe(std::string_view name, uint64_t count) {
  const auto position = probes_.find(name);
  if (position == probes_.end()) {
    probes_.emplace(name, count);
  } else {
    position->second += count;
  }
}

void Recorder::report_violation(const Result<void>& result) {
  if (result || !verdict_) return;
  spdlog::critical("{}", result.error().message);
  verdict_ = result;
}

}  // namespace capfs::sim
