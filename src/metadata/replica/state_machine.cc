#include "metadata/replica/state_machine.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/async.h"

namespace capfs {
namespace {

struct CommandHeader {
  ServiceId service_id;
  boost::endian::little_int64_t wall_time_ns;
};
static_assert(sizeof(CommandHeader) == kCommandHeaderBytes);

}  // namespace

Buffer encode_command(ServiceId service_id, int64_t wall_time_ns, std::string_view command) {
  const CommandHeader header{service_id, wall_time_ns};
  Buffer data = Buffer::allocate(sizeof(header) + command.size());
  std::memcpy(data.get_mutable_data(), &header, sizeof(header));
  command.copy(data.get_mutable_data() + sizeof(header), command.size());
  return data;
}

StateMachine::StateMachine(ReplicaContext& context, std::vector<ServiceFactory> service_factories)
    : context_(context),
      service_factories_(std::move(service_factories)),
      executor_(context.get_loop(), context.get_metrics(),
                {{"shard", std::to_string(context.get_shard_id())}}, [this] {
                  if (applying_service_ != nullptr) applying_service_->handle_interrupted_command();
                }) {}

void StateMachine::create_services() {
  for (const ServiceFactory& factory : service_factories_) {
    services_.emplace(factory.service_id, factory.create_service(context_));
    initial_states_[factory.service_id] = services_[factory.service_id]->save_state();
  }
}

Task<Result<void>> StateMachine::restore(RestoredState state) {
  ServiceStates states = state.manifest ? std::move(state.service_states) : initial_states_;
  raft::SnapshotManifest manifest = state.manifest.value_or(raft::SnapshotManifest());
  if (!std::ranges::equal(states, services_, [](const auto& saved, const auto& service) {
        return saved.first == service.first;
      })) {
    co_return make_error(ErrorCode::kNotSupported,
                         "the {} services of snapshot_index={} differ from the {} of this replica",
                         states.size(), manifest.position().index(), services_.size());
  }
  std::vector<StateInstaller> installers = co_await run_offloaded(
      context_.get_loop(), WorkKind::kDisk, [this, states = std::move(states)]() mutable {
        std::vector<StateInstaller> results;
        for (auto& [service_id, bytes] : states) {
          results.push_back(services_.at(service_id)->parse_state(std::move(bytes)));
        }
        return results;
      });

  Result<void> result;
  const Result<void> job = co_await executor_.replace_store(std::move(state.store), [&] {
    newest_snapshot_ = std::move(manifest);
    for (StateInstaller& install : installers) {
      if (result) result = install();
    }
  });
  // Destroying the previous state may block.
  context_.get_loop().offload(
      WorkKind::kDisk, [installers = std::move(installers)]() mutable { installers.clear(); },
      [] {});
  CAPFS_CO_RETURN_IF_ERROR(job);
  co_return result;
}

Result<void> StateMachine::apply(const raft::Entry& entry) {
  CommandHeader header{};
  if (entry.data.size() >= sizeof(header)) std::memcpy(&header, entry.data.data(), sizeof(header));
  const auto service = services_.find(header.service_id);
  if (service == services_.end()) {
    return make_error(ErrorCode::kNotSupported, "log_index={} size={} has unknown service_id={}",
                      entry.index, entry.data.size(), static_cast<int>(header.service_id));
  }
  applying_service_ = service->second.get();
  const absl::Cleanup end_application = [this] { applying_service_ = nullptr; };
  service->second->apply({.index = entry.index,
                          .wall_time_ns = header.wall_time_ns,
                          .bytes = entry.data.get_view().substr(sizeof(header))});
  return {};
}

SnapshotContent StateMachine::capture_snapshot(raft::SnapshotManifest manifest) {
  SnapshotContent content{.manifest = std::move(manifest)};
  for (const auto& [service_id, service] : services_) {
    content.state_writers[service_id] = service->capture_state();
  }
  content.write_checkpoint = executor_.begin_checkpoint();
  content.verify_checkpoint = executor_.get_checkpoint_verifier();
  for (const proto::RaftSnapshotFile& file : newest_snapshot_.files()) {
    if (executor_.is_immutable_file(file.name()))
      content.unchanged_files.emplace(file.name(), file);
  }
  return content;
}

void StateMachine::record_snapshot(const raft::SnapshotManifest& manifest) {
  if (manifest.position().index() > newest_snapshot_.position().index()) {
    newest_snapshot_ = manifest;
  }
}

void StateMachine::handle_overdue_leader() {
  for (const auto& [service_id, service] : services_) service->handle_overdue_leader();
}

void StateMachine::start_leading() {
  for (const auto& [service_id, service] : services_) service->start_leading();
}

void StateMachine::stop_leading() {
  for (const auto& [service_id, service] : services_) service->stop_leading();
}

}  // namespace capfs
