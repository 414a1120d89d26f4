#include "cli/inspection/file_report.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/text.h"
#include "cli/inspection/descriptions.h"
#include "metadata/inspection/inspection_calls.h"
#include "protocol/capabilities.h"
#include "protocol/range_set.h"
#include "rpc/data_plane/cluster_map.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;
using Inspection = proto::InspectInodeResponse;

constexpr auto kBitNames =
    std::to_array<std::pair<CapabilityBits, std::string_view>>({{kRead, "read"},
                                                                {kCache, "cache"},
                                                                {kWrite, "write"},
                                                                {kBuffer, "buffer"},
                                                                {kName, "name"},
                                                                {kList, "list"},
                                                                {kCreate, "create"},
                                                                {kExecute, "execute"},
                                                                {kOpenWriter, "open_writer"}});

Json list_bit_names(CapabilityBits bits) {
  Json names = Json::array();
  for (const auto& [bit, name] : kBitNames) {
    if (has_bits(bits, bit)) names.push_back(name);
  }
  return names;
}

std::string_view get_type_name(uint32_t mode) {
  if (S_ISDIR(mode)) return "directory";
  if (S_ISLNK(mode)) return "symbolic link";
  return S_ISREG(mode) ? "file" : "special file";
}

template <typename Range>
Json convert_range_to_json(const Range& range) {
  return {{"begin", range.begin()},
          {"end", range.end() == kUnboundedEnd ? Json() : Json(range.end())}};
}

Json convert_holder_to_json(const Inspection::Holder& holder) {
  Json json{{"client", escape_bytes(holder.client_name())},
            {"bits", list_bit_names(holder.bits())},
            {"revoked_bits", list_bit_names(holder.revoked_bits())},
            {"remaining_lease_seconds", convert_to_seconds(holder.remaining_lease_ns())}};
  if (holder.is_queried()) json["has_answered"] = holder.has_report();
  if (holder.has_report() && has_bits(holder.bits(), kWrite)) {
    const proto::CachedInodeReport& report = holder.report();
    json["writes"] = {{"size_bytes", report.size()},
                      {"dirty_bytes", report.dirty_bytes()},
                      {"uploaded_bytes", report.uploaded_bytes()},
                      {"spilled_bytes", report.spilled_bytes()},
                      {"writable_handle_count", report.writable_handle_count()},
                      {"is_flushing", report.is_flushing()},
                      {"is_out_of_space", report.is_out_of_space()}};
  }
  return json;
}

Json convert_lock_to_json(const Inspection::Lock& held) {
  const proto::FileLock& lock = held.lock();
  Json json{{"client", escape_bytes(held.client_name())},
            {"process_id", lock.process_id()},
            {"kind", lock.is_flock() ? "flock" : "fcntl"},
            {"is_exclusive", lock.type() == proto::FileLock::EXCLUSIVE}};
  json.update(convert_range_to_json(lock));
  return json;
}

// Returns null if the root shard does not answer.
Json query_copysets(AdministratorSession& session, const Inspection& inspection) {
  Json copysets = Json::array();
  if (inspection.bytes_by_copyset().empty()) return copysets;
  Administrator& administrator = session.get_administrator();
  const auto map_response = session.run(administrator.call_shard<proto::GetClusterMapResponse>(
      kRootShardId, proto::GetClusterMapRequest()));
  if (!map_response) return nullptr;
  const proto::ClusterMap& map = map_response->map();
  const auto data = session.run(administrator.call_shard<proto::GetDataStatusResponse>(
      kRootShardId, proto::GetDataStatusRequest()));
  if (!data || !validate_cluster_map(map, session.get_config().cluster_id)) return nullptr;

  const std::map<CopysetId, uint64_t> sizes(inspection.bytes_by_copyset().begin(),
                                            inspection.bytes_by_copyset().end());
  for (const auto& [copyset_id, size] : sizes) {
    const proto::Copyset* copyset = find_copyset(map, copyset_id);
    if (copyset == nullptr) return nullptr;
    Json servers = Json::array();
    for (const proto::CopysetMember& member : copyset->members()) {
      const std::string& name = map.servers(member.server_index()).name();
      const auto status = std::ranges::find(data->servers(), name, &proto::DataServerStatus::name);
      std::string_view state = status == data->servers().end() ? "down" : get_state_name(*status);
      if (state == "up" && member.has_source_server_index()) state = "copying";
      servers.push_back({{"name", name}, {"state", state}});
    }
    copysets.push_back(
        {{"copyset_id", copyset_id}, {"stored_bytes", size}, {"servers", std::move(servers)}});
  }
  return copysets;
}

// A small file must not read as "0.0 MB".
std::string format_size(uint64_t byte_count) {
  return byte_count < 100'000 ? format_count(byte_count, "byte") : format_bytes(byte_count);
}

std::string format_range(const Json& range) {
  const uint64_t begin = range["begin"];
  if (range["end"].is_null()) {
    return begin == 0 ? "the whole file" : fmt::format("bytes {} to the end", begin);
  }
  return fmt::format("bytes {} to {}", begin, range["end"].get<uint64_t>() - 1);
}

std::string format_writes(const Json& writes) {
  std::string text = "    It has no buffered writes.";
  if (const uint64_t dirty_bytes = writes["dirty_bytes"]; dirty_bytes > 0) {
    const uint64_t uploaded_bytes = writes["uploaded_bytes"];
    text = fmt::format(
        "    It {} {}: {} ({:.0f}%) uploaded, {} spilled to its cache disk. Its size is {}.",
        writes["is_flushing"].get<bool>() ? "is flushing" : "buffers", format_size(dirty_bytes),
        format_size(uploaded_bytes),
        100 * static_cast<double>(uploaded_bytes) / static_cast<double>(dirty_bytes),
        format_size(writes["spilled_bytes"]), format_size(writes["size_bytes"]));
  }
  if (writes["writable_handle_count"] != 0) text += " The file is open for writing.";
  if (writes["is_out_of_space"].get<bool>()) text += " The data servers are full.";
  return text + "\n";
}

std::string format_holder(const Json& holder) {
  const std::vector<std::string> bits = holder["bits"];
  std::string text = fmt::format("  {} holds {}", holder["client"].get<std::string>(),
                                 bits.empty() ? "only a pin" : format_list(bits));
  if (const std::vector<std::string> revoked = holder["revoked_bits"]; !revoked.empty()) {
    text += fmt::format(", and was asked to give up {}", format_list(revoked));
  }
  text += ".\n";
  if (!holder.value("has_answered", true)) {
    text += fmt::format(
        "    It does not answer. Unless it renews its lease, it is evicted in {:.1f} s.\n",
        holder["remaining_lease_seconds"].get<double>());
  }
  return holder.contains("writes") ? text + format_writes(holder["writes"]) : text;
}

std::string format_waiter(const Json& waiter) {
  return fmt::format("  {}.\n", format_wait(waiter));
}

std::string format_lock(const Json& lock) {
  return fmt::format("  Process {} of {} has {} {} lock on {}.\n",
                     lock["process_id"].get<uint32_t>(), lock["client"].get<std::string>(),
                     lock["is_exclusive"].get<bool>() ? "an exclusive" : "a shared",
                     lock["kind"].get<std::string>(), format_range(lock));
}

std::string format_copyset(const Json& copyset) {
  std::vector<std::string> servers;
  for (const Json& server : copyset["servers"]) {
    servers.push_back(fmt::format("{} ({})", server["name"].get<std::string>(),
                                  server["state"].get<std::string>()));
  }
  return fmt::format("  {} in copyset {}, on {}.\n", format_size(copyset["stored_bytes"]),
                     copyset["copyset_id"].get<uint32_t>(), format_list(servers));
}

std::string format_section(std::string_view title, const Json& rows, size_t total_count,
                           std::string (*format_row)(const Json&)) {
  if (total_count == 0) return fmt::format("\n{}: none\n", title);
  std::string text = fmt::format("\n{}: {}\n", title, total_count);
  for (const Json& row : rows) text += format_row(row);
  if (total_count > rows.size()) text += fmt::format("  And {} more.\n", total_count - rows.size());
  return text;
}

std::string format_replicas(const Json& report, uint32_t row_count) {
  const Json& copysets = report["copysets"];
  if (copysets.is_null()) return "\nCopysets: unknown, because shard 0 did not report them\n";
  Json rows = Json::array();
  for (const bool is_healthy : {false, true}) {
    for (const Json& copyset : copysets) {
      const Json& servers = copyset["servers"];
      const bool is_up = std::all_of(servers.begin(), servers.end(),
                                     [](const Json& server) { return server["state"] == "up"; });
      if (is_up == is_healthy && rows.size() < row_count) rows.push_back(copyset);
    }
  }
  std::string text = format_section("Copysets", rows, copysets.size(), format_copyset);
  if (report["inline_bytes"] != 0) {
    text += fmt::format("  {} inline, on the replicas of the shard.\n",
                        format_size(report["inline_bytes"]));
  }
  if (report["is_layout_partial"].get<bool>())
    text += "  Only the start of the file was examined.\n";
  return text;
}

}  // namespace

Result<Json> query_file_report(AdministratorSession& session, const MountedPath& path,
                               uint32_t row_count) {
  CAPFS_ASSIGN_OR_RETURN(
      const Inspection inspection,
      session.run(inspect_path(&session.get_administrator(), path.base_id, path.path, row_count)));
  const auto convert_rows = [](const auto& rows, auto convert_row) {
    Json array = Json::array();
    for (const auto& row : rows) array.push_back(convert_row(row));
    return array;
  };
  const proto::Attributes& inode = inspection.attributes();
  return Json{{"type", get_type_name(inode.mode())},
              {"inode_id", inode.inode_id()},
              {"shard_id", get_shard_id(inode.inode_id())},
              {"size_bytes", inode.size()},
              {"is_mixed", inspection.is_mixed()},
              {"incomplete_ranges",
               convert_rows(inode.incomplete_ranges(), convert_range_to_json<proto::ByteRange>)},
              {"holder_count", inspection.holder_count()},
              {"holders", convert_rows(inspection.holders(), convert_holder_to_json)},
              {"waiter_count", inspection.waiter_count()},
              {"waiters", convert_rows(inspection.waiters(), convert_wait_to_json)},
              {"lock_count", inspection.lock_count()},
              {"locks", convert_rows(inspection.locks(), convert_lock_to_json)},
              {"inline_bytes", inspection.inline_bytes()},
              {"is_layout_partial", inspection.is_layout_partial()},
              {"copysets", query_copysets(session, inspection)}};
}

std::string format_file_report(const Json& report, uint32_t row_count) {
  const std::string type = report["type"];
  std::string text = fmt::format(
      "{} is a {}{}: inode {} on shard {}.\n", report["path"].get<std::string>(), type,
      type == "file" ? fmt::format(" with {} committed", format_size(report["size_bytes"])) : "",
      report["inode_id"].get<InodeId>(), report["shard_id"].get<ShardId>());
  if (report["is_mixed"].get<bool>()) {
    text += "It is in the mixed state: the shard executes its small reads and writes.\n";
  }
  if (!report["incomplete_ranges"].empty()) {
    std::vector<std::string> ranges;
    for (const Json& range : report["incomplete_ranges"]) ranges.push_back(format_range(range));
    text +=
        fmt::format("It is incomplete: {}. See `capfs recover`.\n",
                    type == "file" ? "a writer was lost, so reads fail in " + format_list(ranges)
                                   : "files that a lost client created may be missing");
  }
  text += format_section("Waiters", report["waiters"], report["waiter_count"], format_waiter);
  text += format_section("Holders", report["holders"], report["holder_count"], format_holder);
  text += format_section("Locks", report["locks"], report["lock_count"], format_lock);
  return type == "file" ? text + format_replicas(report, row_count) : text;
}

}  // namespace capfs
