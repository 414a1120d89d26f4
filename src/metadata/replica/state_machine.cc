#include "metadata/replica/state_machine.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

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

Result<void> StateMachine::restore(RestoredState state) {
  std::swap(store_, state.store);
  if (state.store) {
    context_.get_loop().offload(
        WorkKind::kDisk, [store = std::move(state.store)]() mutable { store.reset(); }, [] {});
  }
  newest_snapshot_ = state.manifest.value_or(raft::SnapshotManifest());
  if (services_.empty()) {
    for (const ServiceFactory& factory : service_factories_) {
      services_.emplace(factory.service_id, factory.create_service(context_));
    }
    initial_states_ = save_service_states();
  }

  const ServiceStates& states = state.manifest ? state.service_states : initial_states_;
  if (states.size() != services_.size()) {
    return make_error(ErrorCode::kNotSupported, "snapshot_index={} has {} services, expected {}",
                      newest_snapshot_.position().index(), states.size(), services_.size());
  }
  for (const auto& [service_id, service] : services_) {
    const auto entry = states.find(service_id);
    if (entry == states.end()) {
      return make_error(ErrorCode::kNotSupported, "snapshot_index={} lacks service_id={}",
                        newest_snapshot_.position().index(), static_cast<int>(service_id));
    }
    CAPFS_RETURN_IF_ERROR(service->load_state(entry->second));
  }
  return {};
}

Result<void> StateMachine::apply(const raft::Entry& entry) {
  CommandHeader header{};
  if (entry.data.size() >= sizeof(header)) std::memcpy(&header, entry.data.data(), sizeof(header));
  const auto service = services_.find(header.service_id);
  if (service == services_.end()) {
    return make_error(ErrorCode::kNotSupported, "log_index={} size={} has unknown service_id={}",
                      entry.index, entry.data.size(), static_cast<int>(header.service_id));
  }
  service->second->apply({.index = entry.index,
                          .wall_time_ns = header.wall_time_ns,
                          .bytes = entry.data.get_view().substr(sizeof(header))});
  return {};
}

SnapshotContent StateMachine::capture_snapshot(raft::SnapshotManifest manifest) {
  SnapshotContent content{.manifest = std::move(manifest), .service_states = save_service_states()};
  content.write_checkpoint = store_->begin_checkpoint();
  for (const proto::RaftSnapshotFile& file : newest_snapshot_.files()) {
    if (store_->is_immutable_file(file.name())) content.unchanged_files.emplace(file.name(), file);
  }
  return content;
}

void StateMachine::record_snapshot(const raft::SnapshotManifest& manifest) {
  if (manifest.position().index() > newest_snapshot_.position().index()) {
    newest_snapshot_ = manifest;
  }
}

void StateMachine::start_leading() {
  for (const auto& [service_id, service] : services_) service->start_leading();
}

void StateMachine::stop_leading() {
  for (const auto& [service_id, service] : services_) service->stop_leading();
}

ServiceStates StateMachine::save_service_states() const {
  ServiceStates states;
  for (const auto& [service_id, service] : services_) states[service_id] = service->save_state();
  return states;
}

}  // namespace capfs
