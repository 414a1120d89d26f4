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

// Counts whole seconds only.
Json describe_burst(const proto::LoadBurst& burst, const proto::LoadResult& result) {
  constexpr int kRecoverySeconds = 5;
  constexpr int kNormalLatencyFactor = 2;
  const auto compute_p99 = [&](int first_index, int end_index) {
    proto::LatencyHistogram latencies;
    for (int index = first_index; index < end_index; ++index) {
      merge_histograms(latencies, result.intervals(index).open_latencies());
    }
    return compute_quantile(latencies, 0.99);
  };
  const int interval_count = result.intervals_size();
  const int start_index = std::min<int>(Duration(burst.start_ns()) / 1s, interval_count);
  const int end_index = std::min<int>(Duration(burst.end_ns()) / 1s, interval_count);
  double open_count = 0;
  for (int index = start_index; index < end_index; ++index) {
    open_count += static_cast<double>(result.intervals(index).open_count());
  }
  const Duration normal_p99 = compute_p99(0, start_index);
  int normal_index = end_index;
  while (normal_index < interval_count &&
         (result.intervals(normal_index).open_latencies().counts().empty() ||
          compute_p99(normal_index, normal_index + 1) > kNormalLatencyFactor * normal_p99)) {
    ++normal_index;
  }
  return {
      {"scheduled_opens_per_second", burst.open_count()},
      {"opens_per_second", open_count / std::max(end_index - start_index, 1)},
      {"p99_ms_before", convert_to_ms(normal_p99)},
      {"p99_ms_during", convert_to_ms(compute_p99(start_index, end_index))},
      {"p99_ms_after", convert_to_ms(compute_p99(end_index + kRecoverySeconds, interval_count))},
      {"recovery_s", normal_index - end_index}};
}

}  // namespace

Json describe_load(const proto::LoadStep& step, uint32_t client_count,
                   const proto::LoadResult& result) {
  const auto get_rate = [&](const char* name) { return find_value(result.rates(), name); };
  const auto get_count = [&](const char* name) {
    return std::llround(find_value(result.totals(), name));
  };
  const Json latencies = describe_latencies(result);
  Json report = {
      {"client_count", client_count},
      {"lost_client_count", client_count - result.client_count()},
      {"duration_s", convert_to_ms(Duration(step.duration_ns())) / 1000},
      {"scheduled_opens_per_second", step.rates().open_count()},
      {"cold_opens_per_second", get_rate("cold_opens")},
      {"warm_opens_per_second", std::max(get_rate("opens") - get_rate("cold_opens"), 0.0)},
      {"failed_lookups_per_second", get_rate("failed_lookups")},
      {"cold_failed_lookups_per_second", get_rate("cold_failed_lookups")},
      {"local_failed_lookup_share", get_count("failed_lookups") == 0
                                        ? 0
                                        : 1 - (find_value(result.totals(), "cold_failed_lookups") /
                                               find_value(result.totals(), "failed_lookups"))},
      {"p99_ms", latencies.value("/open/p99_ms"_json_pointer, 0.0)},
      {"read_bytes_per_second", get_rate("read_bytes")},
      {"cache_bytes_per_second",
       std::max(get_rate("read_bytes") - get_rate("peer_bytes") - get_rate("server_bytes"), 0.0)},
      {"peer_bytes_per_second", get_rate("peer_bytes")},
      {"server_bytes_per_second", get_rate("server_bytes")},
      {"written_bytes_per_second", get_rate("written_bytes")},
      {"fetched_bytes", get_count("peer_bytes") + get_count("server_bytes")},
      {"verified_new_bytes", get_count("verified_new_bytes")},
      {"skipped_count", get_count("skipped_operations")},
      {"lease_lapse_count", get_count("lease_lapses")},
      {"lost_session_count", get_count("lost_sessions")},
      {"wrong_count", result.wrong_count()},
      {"error_count", result.error_count()},
      {"latencies", latencies},
      {"seconds", describe_intervals(result)}};
  if (step.has_burst()) report["burst"] = describe_burst(step.burst(), result);
  return report;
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
      "  {} wrong, {} failed, {} skipped, {} lapsed leases, {} lost sessions\n"
      "  {:<14}{:>12}{:>12}{:>12}{:>12}{:>12}\n",
      get("client_count"), get("duration_s"), get("lost_client_count"),
      get("cold_opens_per_second"), get("warm_opens_per_second"), get("scheduled_opens_per_second"),
      get("failed_lookups_per_second"), get("cold_failed_lookups_per_second"),
      get_megabytes("read_bytes_per_second"), get_megabytes("cache_bytes_per_second"),
      get_megabytes("peer_bytes_per_second"), get_megabytes("server_bytes_per_second"),
      get_megabytes("written_bytes_per_second"), get("wrong_count"), get("error_count"),
      get("skipped_count"), get("lease_lapse_count"), get("lost_session_count"), "Operation",
      "count", "median ms", "p99 ms", "p99.9 ms", "maximum ms");
  for (const auto& [operation, row] : report.at("latencies").items()) {
    text += fmt::format("  {:<14}{:>12}", operation, row.at("count").get<uint64_t>());
    for (const char* key : {"median_ms", "p99_ms", "p999_ms", "max_ms"}) {
      text += fmt::format("{:>12.2f}", row.at(key).get<double>());
    }
    text += '\n';
  }
  if (report.contains("burst")) {
    const auto get_burst = [&](const char* key) {
      return report.at("burst").at(key).get<double>();
    };
    text += fmt::format(
        "  Burst: {:.0f} opens per second of {:.0f} scheduled; normal latency {} s after its end\n"
        "  p99 of the opens: {:.2f} ms before the burst, {:.2f} during it, {:.2f} from 5 s after "
        "it\n",
        get_burst("opens_per_second"), get_burst("scheduled_opens_per_second"),
        get_burst("recovery_s"), get_burst("p99_ms_before"), get_burst("p99_ms_during"),
        get_burst("p99_ms_after"));
  }
  if (report.contains("max_ready_s")) {
    text +=
        fmt::format("  The last client was ready {:.1f} s after its start\n", get("max_ready_s"));
  }
  return text;
}

}  // namespace capfs
