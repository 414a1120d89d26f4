#include "cli/inspection/descriptions.h"

#include <cmath>

#include "base/text.h"
#include "metadata/files/namespace/access.h"

namespace capfs {
namespace {

using Wait = proto::WaitDescription;

std::string_view get_operation_name(const Wait& wait) {
  using files::Access;
  if (wait.cause() == Wait::LOCK) return "lock";
  switch (static_cast<Access>(wait.access())) {
    case Access::kReadData:
    case Access::kAwaitClose:
      return "read";
    case Access::kWriteData:
      return "write";
    case Access::kChangeAttributes:
      return "change attributes";
    case Access::kChangeLinks:
      return "remove, rename or link";
    case Access::kChangeEntries:
      return "use the directory";
    case Access::kAttributeQuery:
      return "stat";
    case Access::kAwaitUnlock:
      break;
  }
  return "access";
}

std::string describe_reason(const Wait& wait) {
  std::vector<std::string> names;
  for (const std::string& name : wait.blocker_names()) names.push_back(escape_bytes(name));
  const std::string blockers = format_list(names, wait.blocker_count());
  switch (wait.cause()) {
    case Wait::CAPABILITY:
      return fmt::format("for {} to give up {}", blockers,
                         wait.blocker_count() == 1 ? "its capability" : "their capabilities");
    case Wait::ATTRIBUTE_QUERY:
      return fmt::format("for {} to report the size", blockers);
    case Wait::LOCK:
      return fmt::format("for {} to unlock", blockers);
    case Wait::CREATOR:
      return "for the creator of the write-once file to close it";
    case Wait::EARLIER_REQUEST:
      return "behind an earlier request";
    case Wait::OWN_REVOKE:
      return "for the end of its own revoke";
    default:
      return "for a cross-shard operation to finish";
  }
}

}  // namespace

std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_list(const std::vector<std::string>& items, size_t total_count) {
  if (total_count > items.size()) {
    return fmt::format("{} and {} more", fmt::join(items, ", "), total_count - items.size());
  }
  if (items.size() < 2) return items.empty() ? "" : items.front();
  return fmt::format("{} and {}", fmt::join(items.begin(), items.end() - 1, ", "), items.back());
}

std::string format_shard_ids(const std::vector<uint32_t>& shard_ids) {
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < shard_ids.size(); first = ++last) {
    while (last + 1 < shard_ids.size() && shard_ids[last + 1] == shard_ids[last] + 1) ++last;
    ranges.push_back(first == last ? std::to_string(shard_ids[first])
                                   : fmt::format("{}-{}", shard_ids[first], shard_ids[last]));
  }
  return fmt::format("shard{} {}", shard_ids.size() == 1 ? "" : "s", fmt::join(ranges, ", "));
}

std::string_view get_state_name(const proto::DataServerStatus& server) {
  if (server.state() == proto::DataServerStatus::STATE_UP) return "up";
  if (server.is_slow()) return "slow";
  return server.state() == proto::DataServerStatus::STATE_RECOVERING ? "recovering" : "down";
}

double convert_to_seconds(uint64_t duration_ns) {
  return std::round(static_cast<double>(duration_ns) / 1e8) / 10;
}

nlohmann::ordered_json convert_wait_to_json(const Wait& wait) {
  return {{"client",
           wait.session_id() == 0 ? "a cross-shard operation" : escape_bytes(wait.client_name())},
          {"operation", get_operation_name(wait)},
          {"wait_seconds", convert_to_seconds(wait.wait_ns())},
          {"reason", describe_reason(wait)}};
}

std::string format_wait(const nlohmann::ordered_json& wait) {
  return fmt::format("{} has waited {:.1f} s to {}, {}", wait["client"].get<std::string>(),
                     wait["wait_seconds"].get<double>(), wait["operation"].get<std::string>(),
                     wait["reason"].get<std::string>());
}

}  // namespace capfs
