#include "cli/inspection/top.h"

#include <cmath>

#include "base/text.h"
#include "cli/cluster_status.h"
#include "cli/inspection/descriptions.h"
#include "metadata/inspection/inspection_calls.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;

double round_rate(double rate) { return std::round(rate * 10) / 10; }

Json convert_rates_to_json(const std::vector<ClusterActivity::Rate>& rates, const char* key) {
  Json rows = Json::array();
  for (const auto& [name, rate] : rates) {
    rows.push_back({{key, escape_bytes(name)}, {"requests_per_second", round_rate(rate)}});
  }
  return rows;
}

std::string format_rates(const Json& rows, const char* key, std::string_view title) {
  if (rows.empty()) return "";
  std::string text = fmt::format("\n{:>12}  {}\n", "Requests/s", title);
  for (const Json& row : rows) {
    text += fmt::format("{:>12.1f}  {}\n", row["requests_per_second"].get<double>(),
                        row[key].get<std::string>());
  }
  return text;
}

}  // namespace

Json query_top(RpcCaller& caller, Duration interval, uint32_t row_count) {
  Administrator administrator(caller.get_loop(), caller.get_endpoint(), caller.get_mutable_config(),
                              kStatusTimeout);
  const ClusterActivity activity = run_task_and_wait(
      caller.get_loop(), sample_cluster_activity(&administrator, interval, row_count));
  Json waits = Json::array();
  for (const auto& [path, waiters] : activity.contended_files) {
    waits.push_back({{"path", escape_bytes(path)}, {"waiter_count", waiters.waiter_count()}});
    waits.back().update(convert_wait_to_json(waiters.oldest_waiter()));
  }
  return {{"requests_per_second", round_rate(activity.requests_per_second)},
          {"waiting_request_count", activity.waiting_request_count},
          {"unanswered_shard_ids", activity.unanswered_shard_ids},
          {"waits", std::move(waits)},
          {"clients", convert_rates_to_json(activity.clients, "name")},
          {"files", convert_rates_to_json(activity.files, "path")}};
}

std::string format_top(const Json& top) {
  const auto unanswered_ids = top["unanswered_shard_ids"].get<std::vector<ShardId>>();
  std::string text;
  if (!unanswered_ids.empty()) {
    text = fmt::format("These figures omit {}, which did not answer; see `capfs status`.\n",
                       format_shard_ids(unanswered_ids));
  }
  text += fmt::format("Metadata requests: {:.1f} per second, {} waiting.\n",
                      top["requests_per_second"].get<double>(),
                      top["waiting_request_count"].get<uint64_t>());
  for (const Json& wait : top["waits"]) {
    text += fmt::format("\n{}: {}\n  {}.\n", wait["path"].get<std::string>(),
                        format_count(wait["waiter_count"], "waiting request"), format_wait(wait));
  }
  return text + format_rates(top["clients"], "name", "Client") +
         format_rates(top["files"], "path", "File or directory");
}

}  // namespace capfs
