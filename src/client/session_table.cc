#include "client/session_table.h"

#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/checksum.h"
#include "base/shard_placement.h"
#include "client/client_records.h"
#include "client/session_record.h"

namespace capfs {
namespace {

constexpr Duration kRetryDelay = 1s;

uint64_t make_mount_id(const std::string& instance_id) {
  if (instance_id.empty()) return 0;
  return boost::endian::load_little_u64(
      reinterpret_cast<const unsigned char*>(compute_sha256(instance_id).data()));
}

}  // namespace

SessionTable::SessionTable(EventLoop& loop, RpcEndpoint& endpoint, Disk& disk, Metrics& metrics,
                           const ClusterConfig& config, const ClientOptions& options,
                           SessionListener& listener)
    : loop_(loop),
      endpoint_(endpoint),
      disk_(disk),
      metrics_(metrics),
      config_(config),
      options_(options),
      listener_(listener),
      inherits_uses_(options.records != nullptr && options.records->session_change_count > 0 &&
                     options.records->use_count <= options.records->uses.size()),
      record_(read_session_record(disk, config.cluster_id, options.instance_id, options.records)),
      renewal_schedule_(loop) {
  endpoint.register_message_handler<proto::SessionEvents>(
      {Role::kServer}, [this](const RequestContext&, const proto::SessionEvents& events) {
        const auto position = sessions_.find(events.shard_id());
        if (position != sessions_.end()) position->second->handle_events(events);
      });
  endpoint.register_message_handler<proto::ElectionNotice>(
      {Role::kServer},
      [this, &endpoint](const RequestContext& sender, const proto::ElectionNotice& notice) {
        const std::optional<Address> address = endpoint.find_sender_address(sender);
        if (!address) return;
        for (const auto& [shard_id, session] : sessions_) {
          if (shard_id != notice.shard_id()) {
            session->suspend_paced_requests(*address, notice.suspension_ms() * 1ms);
          } else if (notice.is_sender_leading()) {
            session->handle_new_leader(*address);
          }
        }
      });
  endpoint.add_disconnect_handler([this](const Address& address) {
    for (const auto& [shard_id, session] : sessions_) session->handle_disconnect(address);
  });
}

void SessionTable::start_sessions() {
  get_session(kRootShardId);
  for (int shard_id = 0; shard_id < record_.sessions_size(); ++shard_id) {
    if (record_.sessions(shard_id).session_id() != 0) get_session(shard_id);
  }
  // Otherwise each step of the first path walk waits for the handshakes of all starting clients.
  for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
    const std::vector<Address> addresses = list_replica_addresses(config_, shard_id);
    if (!addresses.empty()) endpoint_.prepare_connection(addresses.front());
  }
}

Session& SessionTable::get_session(ShardId shard_id) {
  CAPFS_CHECK(shard_id < kMaxShardCount, "shard_id={}", shard_id);
  std::unique_ptr<Session>& session = sessions_[shard_id];
  if (!session) {
    while (std::cmp_less_equal(record_.sessions_size(), shard_id)) record_.add_sessions();
    retain_session(record_, shard_id);
    auto closes = make_close_requests(record_, shard_id, options_.synced_files);
    if (!closes.empty()) closes.front().set_has_reported_uses(inherits_uses_);
    auto& incarnation = options_.records != nullptr ? options_.records->incarnations.at(shard_id)
                                                    : incarnations_[shard_id];
    session = std::make_unique<Session>(loop_, endpoint_, metrics_, config_, shard_id,
                                        options_.client_name, make_mount_id(options_.instance_id),
                                        listener_, renewal_schedule_, incarnation, closes);
    if (!closes.empty()) tasks_.spawn(forget_predecessors(session.get()));
  }
  return *session;
}

void SessionTable::record_session(ShardId shard_id, const proto::SessionHandle& handle) {
  *record_.mutable_sessions(static_cast<int>(shard_id)) = handle;
  store_record();
}

Task<> SessionTable::forget_predecessors(Session* session) {
  while (!co_await session->wait_for_predecessor()) co_await sleep_for(loop_, kRetryDelay);
  erase_unclosed_sessions(record_, session->get_shard());
  store_record();
}

void SessionTable::store_record() {
  if (options_.records != nullptr) copy_session_record(record_, *options_.records);
  is_record_stale_ = true;
  if (!std::exchange(is_writing_record_, true)) tasks_.spawn(write_record());
}

Task<> SessionTable::write_record() {
  while (std::exchange(is_record_stale_, false)) {
    const Result<void> result = co_await run_offloaded(
        loop_, WorkKind::kDisk,
        [disk = &disk_, record = record_] { return write_session_record(*disk, record); });
    if (std::exchange(record_result_, result) && !result) {
      spdlog::warn("cannot record the open sessions: {}", result.error().format());
    }
    if (result) continue;
    is_record_stale_ = true;
    co_await sleep_for(loop_, kRetryDelay);
  }
  is_writing_record_ = false;
}

Task<Result<std::set<InodeId>>> SessionTable::list_earlier_losses() {
  std::set<InodeId> lost_ids;
  // A session is never erased, so the iterator survives the waits.
  for (const auto& [shard_id, session] : sessions_) {
    CAPFS_CO_ASSIGN_OR_RETURN(const std::vector<InodeId> inode_ids,
                              co_await session->list_earlier_losses());
    lost_ids.insert(inode_ids.begin(), inode_ids.end());
  }
  co_return lost_ids;
}

Task<Result<void>> SessionTable::wait_for_posted_requests() {
  for (const auto& [shard_id, session] : sessions_) {
    CAPFS_CO_RETURN_IF_ERROR(co_await session->wait_for_posted_requests());
  }
  co_return {};
}

Task<> SessionTable::wait_for_close_reports() {
  for (const auto& [shard_id, session] : sessions_) {
    // The end of the session records the loss.
    if (session->has_unaccepted_close_report())
      std::ignore = co_await session->wait_for_posted_requests();
  }
}

Result<void> SessionTable::check_inheritable() const {
  for (const auto& [shard_id, session] : sessions_) {
    if (!session->has_lease()) {
      return make_error(ErrorCode::kUnavailable, "shard_id={} has granted no lease", shard_id);
    }
  }
  if (options_.records != nullptr || !is_writing_record_) return {};
  CAPFS_RETURN_IF_ERROR(record_result_);
  return make_error(ErrorCode::kBusy, "the record of the sessions is being written");
}

void SessionTable::abandon_sessions(std::string_view reason) {
  for (const auto& [shard_id, session] : sessions_) session->abandon_session(reason);
}

Task<> SessionTable::close_sessions() {
  std::vector<Task<>> closings;
  closings.reserve(sessions_.size());
  for (const auto& [shard_id, session] : sessions_) closings.push_back(session->close());
  return wait_for_all(loop_, std::move(closings));
}

}  // namespace capfs
