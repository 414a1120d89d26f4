#include "metadata/files/leader/name_filter_server.h"

#include "metadata/files/namespace/operation_plan.h"
#include "protocol/name_filter.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxCachedBytes = 16 * kMiB;
constexpr size_t kMaxCachedFilterCount = 32768;
constexpr size_t kMaxWaitingRequestCount = 4096;
// A scan of about 200 names is short enough for the event loop.
constexpr uint64_t kMaxInlineBuildBytes = 256;
// A third of a gigabit link, so that renewals and Raft never queue behind filters for long.
constexpr uint64_t kMaxBytesPerSecond = 32 * kMiB;
constexpr Duration kMaxSendBacklog = 50ms;

}  // namespace

NameFilterServer::NameFilterServer(ReplicaContext& context, const FileState& state)
    : context_(context),
      state_(state),
      build_count_(context.get_metrics().add_counter(
          "capfs_shard_name_filter_builds_total", "Scans of a directory for its name filter",
          {{"shard", std::to_string(context.get_shard_id())}})),
      build_lock_(context.get_loop(), 1) {}

Task<Result<proto::ReadNameFilterResponse>> NameFilterServer::read_filter(
    proto::ReadNameFilterRequest request) {
  const SessionId session_id = request.session().session_id();
  const auto holder = state_.get_tables().capabilities.find_holder(session_id, request.inode_id());
  if (!holder || !has_bits(holder->bits, kList)) {
    co_return make_error(ErrorCode::kCapabilityNotHeld, "session_id={} has no kList on inode_id={}",
                         session_id, request.inode_id());
  }
  request.set_max_bytes(
      std::clamp(request.max_bytes(), NameFilter::kMinBytes, NameFilter::kMaxBytes));
  if (find_filter(request) == nullptr && build_lock_.get_waiter_count() < kMaxWaitingRequestCount) {
    CAPFS_CO_RETURN_IF_ERROR(co_await build_filter(request));
  }
  proto::ReadNameFilterResponse response;
  const BuiltFilter* filter = find_filter(request);
  if (filter == nullptr) co_return response;
  if (filter->bytes.empty() || filter->bytes.size() > request.max_bytes()) {
    response.set_is_too_large(true);
  } else if (try_reserve_bandwidth(filter->bytes.size())) {
    response.set_filter(filter->bytes);
  }
  co_return response;
}

std::optional<proto::VersionedNameFilter> NameFilterServer::find_current_filter(
    InodeId directory_id, uint64_t max_bytes) {
  const Result<proto::Attributes> directory = state_.get_namespace().get_inode(directory_id);
  if (!directory || !directory->incomplete_ranges().empty()) return std::nullopt;
  proto::ReadNameFilterRequest request;
  request.set_inode_id(directory_id);
  request.set_min_data_version(directory->data_version());
  if (find_filter(request) == nullptr) {
    build_count_.Increment();
    auto built = scan_names(state_.get_namespace(), directory_id, kMaxInlineBuildBytes);
    if (built) insert_filter(*std::move(built));
  }
  const BuiltFilter* filter = find_filter(request);
  if (filter == nullptr || filter->bytes.empty() || filter->bytes.size() > max_bytes ||
      !try_reserve_bandwidth(filter->bytes.size())) {
    return std::nullopt;
  }
  proto::VersionedNameFilter result;
  result.set_data_version(filter->data_version);
  result.set_filter(filter->bytes);
  return result;
}

Result<NameFilterServer::BuiltFilter> NameFilterServer::scan_names(const NamespaceStore& store,
                                                                   InodeId directory_id,
                                                                   uint64_t max_bytes) {
  CAPFS_ASSIGN_OR_RETURN(const proto::Attributes directory, get_directory(store, directory_id));
  const size_t capacity = NameFilter::get_capacity(max_bytes);
  std::vector<uint64_t> name_hashes;
  store.scan_entries(directory_id, "", [&](const proto::DirectoryEntry& entry) {
    name_hashes.push_back(NameFilter::hash_name(entry.name()));
    return name_hashes.size() <= capacity;
  });
  return BuiltFilter{
      directory_id, directory.data_version(), max_bytes,
      name_hashes.size() <= capacity ? NameFilter::build(name_hashes).get_bytes() : ""};
}

const NameFilterServer::BuiltFilter* NameFilterServer::find_filter(
    const proto::ReadNameFilterRequest& request) {
  // Versions are comparable only within one incarnation.
  if (std::exchange(incarnation_, context_.get_incarnation()) != context_.get_incarnation()) {
    while (!filters_.empty()) erase_filter(filters_.front().directory_id);
  }
  const auto position = positions_.find(request.inode_id());
  if (position == positions_.end() || !position->second->can_answer(request)) return nullptr;
  filters_.splice(filters_.end(), filters_, position->second);
  return &filters_.back();
}

Task<Result<void>> NameFilterServer::build_filter(proto::ReadNameFilterRequest request) {
  const Semaphore::Permit permit = co_await build_lock_.acquire();
  if (find_filter(request) != nullptr) co_return {};
  build_count_.Increment();
  const auto result = std::make_shared<Result<BuiltFilter>>();
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.query_snapshot(
      [result, request, shard_id = context_.get_shard_id()](KeyValueStore& snapshot) {
        *result =
            scan_names(NamespaceStore(snapshot, shard_id), request.inode_id(), request.max_bytes());
      }));
  CAPFS_CO_ASSIGN_OR_RETURN(BuiltFilter filter, std::move(*result));
  insert_filter(std::move(filter));
  co_return {};
}

void NameFilterServer::insert_filter(BuiltFilter filter) {
  const InodeId directory_id = filter.directory_id;
  erase_filter(directory_id);
  cached_bytes_ += filter.bytes.size();
  positions_[directory_id] = filters_.insert(filters_.end(), std::move(filter));
  while (cached_bytes_ > kMaxCachedBytes || filters_.size() > kMaxCachedFilterCount) {
    erase_filter(filters_.front().directory_id);
  }
}

void NameFilterServer::erase_filter(InodeId directory_id) {
  const auto position = positions_.extract(directory_id);
  if (!position) return;
  cached_bytes_ -= position.mapped()->bytes.size();
  filters_.erase(position.mapped());
}

bool NameFilterServer::try_reserve_bandwidth(size_t byte_count) {
  const TimePoint now = context_.get_loop().get_time();
  if (send_end_time_ > now + kMaxSendBacklog) return false;
  send_end_time_ =
      std::max(send_end_time_, now) + Duration(byte_count * std::nano::den / kMaxBytesPerSecond);
  return true;
}

}  // namespace capfs::files
