#include "metadata/access/revocation_service.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "rpc/revocation_follower.h"

namespace capfs {
namespace {

constexpr size_t kWatchPageSize = 1024;
constexpr Duration kCommitTimeout = 5s;

Result<proto::Revocations> parse_revocations(std::string_view bytes) {
  proto::Revocations revocations;
  if (revocations.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return revocations;
  return make_error(ErrorCode::kCorrupt, "cannot parse revocations of size={}", bytes.size());
}

class RevocationService final : public ReplicatedService {
 public:
  explicit RevocationService(ReplicaContext& context)
      : context_(context), changed_(context.get_loop()) {
    RpcEndpoint& endpoint = context.get_endpoint();
    endpoint.register_call_handler<proto::GetRevocationsRequest, proto::Revocations>(
        {Role::kAdministrator}, [this](auto, auto request) { return get_entries(request); });
    if (context.get_shard_id() != kRootShardId) return;
    endpoint.register_call_handler<proto::AddRevocationRequest, proto::AddRevocationResponse>(
        {Role::kAdministrator}, std::bind_front(&RevocationService::add_entry, this));
    endpoint.register_call_handler<proto::WatchRevocationsRequest, proto::WatchRevocationsResponse>(
        kAllRoles,
        [this](auto caller, auto request) { return watch_entries(caller.peer.role, request); });
  }

  void apply(const CommittedCommand& command) override {
    const Result<proto::Revocations> revocations = parse_revocations(command.bytes);
    if (!revocations) {
      spdlog::error("ignoring log index={}: {}", command.index, revocations.error().message);
    } else if (list_->merge(*revocations)) {
      handle_change();
    }
  }

  std::string save_state() const override { return list_->list_entries().SerializeAsString(); }

  Result<void> load_state(std::string_view state) override {
    CAPFS_ASSIGN_OR_RETURN(const proto::Revocations revocations, parse_revocations(state));
    list_->restore(revocations);
    handle_change();
    return {};
  }

  void start_leading() override {
    if (context_.get_shard_id() == kRootShardId) return;
    term_tasks_.spawn(follow_revocations(
        &context_.get_loop(), &context_.get_endpoint(), &context_.get_config(), Role::kServer,
        std::bind_front(&RevocationService::propose_entries, this)));
  }

  void stop_leading() override {
    term_tasks_.cancel_all();
    changed_.notify_all();
  }

 private:
  void handle_change() {
    enforce_revocations(list_, context_.get_endpoint());
    changed_.notify_all();
  }

  bool has_entry(const proto::Revocation& entry) const {
    return list_->get_minimum_serial(entry.name()) >= entry.minimum_serial();
  }

  Result<void> propose_entries(const proto::Revocations& revocations) {
    if (std::ranges::all_of(revocations.entries(),
                            std::bind_front(&RevocationService::has_entry, this))) {
      return {};
    }
    return context_.propose(ServiceId::kRevocations, revocations.SerializeAsString());
  }

  Result<void> check_leading() const {
    if (context_.is_leading()) return {};
    return make_error(ErrorCode::kNotLeader, "this replica does not lead shard_id={}",
                      context_.get_shard_id());
  }

  Task<Result<Reply<proto::Revocations>>> get_entries(proto::GetRevocationsRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return Reply<proto::Revocations>{.body = list_->answer_query(request)};
  }

  Task<Result<Reply<proto::AddRevocationResponse>>> add_entry(RequestContext caller,
                                                              proto::AddRevocationRequest request) {
    const proto::Revocation& entry = request.revocation();
    CAPFS_CO_RETURN_IF_ERROR(check_leading());
    CAPFS_CO_RETURN_IF_ERROR(check_identifier(entry.name()));
    if (entry.name() == caller.peer.name && entry.minimum_serial() > caller.peer.serial) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "name={} cannot revoke its own certificate; use that of another "
                           "administrator",
                           entry.name());
    }
    if (list_->size() >= kMaxRevocationCount && list_->get_minimum_serial(entry.name()) == 0) {
      co_return make_error(ErrorCode::kNoSpace, "the revocation list has the limit of {} names",
                           kMaxRevocationCount);
    }
    spdlog::info("administrator={} revokes the certificates with name={} below serial={}",
                 caller.peer.name, entry.name(), entry.minimum_serial());
    proto::Revocations command;
    *command.add_entries() = entry;
    CAPFS_CO_RETURN_IF_ERROR(propose_entries(command));
    while (!has_entry(entry)) {
      if (!co_await changed_.wait_for(kCommitTimeout)) {
        co_return make_error(ErrorCode::kTimeout, "the entry was not committed within timeout={}s",
                             kCommitTimeout / 1s);
      }
      CAPFS_CO_RETURN_IF_ERROR(check_leading());
    }
    co_return Reply<proto::AddRevocationResponse>();
  }

  Task<Result<Reply<proto::WatchRevocationsResponse>>> watch_entries(
      Role role, proto::WatchRevocationsRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(check_leading());
    const uint64_t known_version =
        request.incarnation() == context_.get_incarnation() ? request.known_version() : 0;
    if (known_version >= list_->get_version())
      co_await changed_.wait_for(get_revocation_watch_duration(role));
    CAPFS_CO_RETURN_IF_ERROR(check_leading());
    Reply<proto::WatchRevocationsResponse> reply;
    reply.body.set_incarnation(context_.get_incarnation());
    *reply.body.mutable_revocations() = list_->list_entries(known_version, kWatchPageSize);
    co_return reply;
  }

  ReplicaContext& context_;
  const std::shared_ptr<RevocationList> list_ = std::make_shared<RevocationList>();
  Condition changed_;
  TaskScope term_tasks_;
};

}  // namespace

std::unique_ptr<ReplicatedService> create_revocation_service(ReplicaContext& context) {
  return std::make_unique<RevocationService>(context);
}

}  // namespace capfs
