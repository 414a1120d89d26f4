#include "bench/load/load_report.h"

#include "bench/load/load_result.h"
#include "bench/report_units.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;

double find_value(const google::protobuf::Map<std::string, double>& values,
                  const std::string& name) {
  return values.contains(name) ? values.at(name) : 0;
}

Json describe_latencies(const proto::LoadResult& result) {
  Json latencies = Json::object();
  for (const char* operation : {"open", "failed_lookup", "create", "remove", "read", "write"}) {
    if (!result.latencies().contains(operation)) continue;
    const proto::LatencyHistogram& histogram = result.latencies().at(operation);
    latencies[operation] = {{"count", count_samples(histogram)},
                            {"median_ms", convert_to_ms(compute_quantile(histogram, 0.5))},
                            {"p99_ms", convert_to_ms(compute_quantile(histogram, 0.99))},
                            {"p999_ms", convert_to_ms(compute_quantile(histogram, 0.999))},
                            {"max_ms", convert_to_ms(compute_quantile(histogram, 1))}};
  }
  return latencies;
}

Json describe_intervals(const proto::LoadResult& result) {
  Json intervals = Json::object();
  for (const proto::LoadResult::Interval& interval : result.intervals()) {
    intervals["open_count"].push_back(interval.open_count());
    intervals["artifact_read_bytes"].push_back(interval.read_bytes());
    intervals["max_lookup_ms"].push_back(convert_to_ms(Duration(interval.max_latency_ns())));
  }
  return intervals;
}

}  // namespace

Json describe_load(const proto::LoadStep& step, uint32_t client_count,
                   const proto::LoadResult& result) {
  const auto get_rate = [&](const char* name) { return find_value(result.rates(), name); };
  const auto get_count = [&](const char* name) {
    return std::llround(find_value(result.totals(), name));
  };
  const Json latencies = describe_latencies(result);
  return {
      {"client_count", client_count},
      {"lost_client_count", client_count - result.client_count()},
      {"duration_s", convert_to_ms(Duration(step.duration_ns())) / 1000},
      {"scheduled_opens_per_second", step.rates().open_count()},
      {"cold_opens_per_second", get_rate("cold_opens")},
      {"warm_opens_per_second", std::max(get_rate("opens") - get_rate("cold_opens"), 0.0)},
      {"failed_lookups_per_second", get_rate("failed_lookups")},
      {"cold_failed_lookups_per_second", get_rate("cold_failed_lookups")},
      {"p99_ms", latencies.value("/open/p99_ms"_json_pointer, 0.0)},
      {"read_bytes_per_second", get_rate("read_bytes")},
      {"cache_bytes_per_second",
       std::max(get_rate("read_bytes") - get_rate("peer_bytes") - get_rate("server_bytes"), 0.0)},
      {"peer_bytes_per_second", get_rate("peer_bytes")},
      {"server_bytes_per_second", get_rate("server_bytes")},
      {"written_bytes_per_second", get_rate("written_bytes")},
      {"fetched_bytes", get_count("peer_bytes") + get_count("server_bytes")},
      {"verified_new_bytes", get_count("verified_new_bytes")},
      {"lease_lapse_count", get_count("lease_lapses")},
      {"lost_session_count", get_count("lost_sessions")},
      {"wrong_count", result.wrong_count()},
      {"error_count", result.error_count()},
      {"latencies", latencies},
      {"seconds", describe_intervals(result)}};
}

std::string format_load_text(const Json& report) {
  const auto get = [&](const char* key) { return report.at(key).get<double>(); };
  const auto get_megabytes = [&](const char* key) { return get(key) / 1e6; };
  std::string text = fmt::format(
      "{} clients for {} s, of which {} were lost\n"
      "  Opens per second: {:.0f} cold and {:.0f} warm, of {:.0f} scheduled\n"
      "  Failed lookups per second: {:.0f}, of which {:.0f} were cold\n"
      "  MB/s: {:.1f} read ({:.1f} from the cache, {:.1f} from peers, {:.1f} from data servers), "
      "{:.1f} written\n"
      "  {} wrong, {} failed, {} lapsed leases, {} lost sessions\n"
      "  {:<14}{:>12}{:>12}{:>12}{:>12}{:>12}\n",
      get("client_count"), get("duration_s"), get("lost_client_count"),
      get("cold_opens_per_second"), get("warm_opens_per_second"), get("scheduled_opens_per_second"),
      get("failed_lookups_per_second"), get("cold_failed_lookups_per_second"),
      get_megabytes("read_bytes_per_second"), get_megabytes("cache_bytes_per_second"),
      get_megabytes("peer_bytes_per_second"), get_megabytes("server_bytes_per_second"),
      get_megabytes("written_bytes_per_second"), get("wrong_count"), get("error_count"),
      get("lease_lapse_count"), get("lost_session_count"), "Operation", "count", "median ms",
      "p99 ms", "p99.9 ms", "maximum ms");
  for (const auto& [operation, row] : report.at("latencies").items()) {
    text += fmt::format("  {:<14}{:>12}", operation, row.at("count").get<uint64_t>());
    for (const char* key : {"median_ms", "p99_ms", "p999_ms", "max_ms"}) {
      text += fmt::format("{:>12.2f}", row.at(key).get<double>());
    }
    text += '\n';
  }
  return text;
}

}  // namespace capfs
