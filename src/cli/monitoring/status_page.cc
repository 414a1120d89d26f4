#include "cli/monitoring/status_page.h"

#include <absl/strings/str_replace.h>

#include "base/text.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxRowCount = 200;

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; --good: #1a7f37; --warning: #b26a00; --bad: #d1242f; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 70rem; margin: 1.5rem auto; padding: 0 1rem; }
h1 { font-size: 1.5rem; margin-bottom: .2rem; }
h2 { font-size: 1.1rem; margin: 1.6rem 0 .4rem; }
p { margin: .3rem 0; }
section { overflow-x: auto; }
table { border-collapse: collapse; width: 100%; }
th, td { text-align: left; padding: .25rem .6rem; border-bottom: 1px solid #8884; }
td { overflow-wrap: anywhere; }
.number { text-align: right; white-space: nowrap; font-variant-numeric: tabular-nums; }
.good { color: var(--good); } .warning { color: var(--warning); } .bad { color: var(--bad); }
.note { color: #888; }
)";

enum class Format : uint8_t { kText, kState, kNumber, kBytes };

struct Column {
  const char* title;
  const char* key;
  Format format = Format::kText;
};

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(
      {text.data(), text.size()},
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

// The only way by which a value of the report enters the page. Null is unknown.
std::string render_value(const Json& value) {
  if (value.is_null()) return "?";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  return escape_html(value.is_string() ? value.get<std::string>() : value.dump());
}

std::string_view select_state_class(const Json& state) {
  if (state == "leader" || state == "follower" || state == "up") return "good";
  return state == "unreachable" || state == "silent" || state == "failed" || state == "down"
             ? "bad"
             : "warning";
}

std::string_view select_alignment_class(const Column& column) {
  return column.format == Format::kNumber || column.format == Format::kBytes ? "number" : "";
}

std::string render_cell(const Json& row, const Column& column) {
  Json value = row.value(column.key, Json());
  if (column.format == Format::kBytes && value.is_number()) value = format_bytes(value);
  return fmt::format(
      R"(<td class="{}">{}</td>)",
      column.format == Format::kState ? select_state_class(value) : select_alignment_class(column),
      render_value(value));
}

// `rows` is an array of objects, or null if they are unknown.
std::string render_table(std::string_view title, const Json& rows,
                         std::initializer_list<Column> columns) {
  std::string html = fmt::format("<section><h2>{}</h2>\n", title);
  if (rows.empty()) {
    return html + fmt::format("<p class=\"note\">{}</p></section>\n",
                              rows.is_null() ? "Unknown: a shard did not answer." : "None.");
  }
  html += "<table><tr>";
  for (const Column& column : columns) {
    html += fmt::format(R"(<th class="{}">{}</th>)", select_alignment_class(column), column.title);
  }
  for (size_t index = 0; index < std::min(rows.size(), kMaxRowCount); ++index) {
    html += "</tr>\n<tr>";
    for (const Column& column : columns) html += render_cell(rows[index], column);
  }
  html += "</tr></table>";
  if (rows.size() > kMaxRowCount) {
    html += fmt::format(R"(<p class="note">The first {} of {}; status.json has all.</p>)",
                        kMaxRowCount, rows.size());
  }
  return html + "</section>\n";
}

// Returns null if there is no value at `pointer`.
Json find_value(const Json& document, const char* pointer) {
  const Json::json_pointer path(pointer);
  return document.contains(path) ? document.at(path) : Json();
}

std::string render_summary(const Json& status) {
  std::string html;
  for (const Json& problem : status.at("problems")) {
    html += fmt::format("<li>{}</li>", render_value(problem));
  }
  return fmt::format(
      "<ul>{}</ul>\n<p>Further failures tolerated: <b>{}</b> of the metadata servers, <b>{}</b> of "
      "the data disks.</p>\n<p>Degraded copysets: <b>{}</b> of {}. Lost chunks: <b>{}</b>. "
      "Incomplete files: <b>{}</b>.</p>\n",
      html, render_value(find_value(status, "/metadata/tolerated_failure_count")),
      render_value(find_value(status, "/data/tolerated_failure_count")),
      render_value(find_value(status, "/data/degraded_copyset_count")),
      render_value(find_value(status, "/data/copyset_count")),
      render_value(find_value(status, "/data/lost_chunk_count")),
      render_value(status.at("incomplete_file_count")));
}

// Returns one row for each server and state, so that 100 shards do not make 500 rows.
Json group_replicas(const Json& shards) {
  std::map<std::pair<std::string, std::string>, std::vector<uint32_t>> shard_ids;
  for (const Json& shard : shards) {
    for (const Json& replica : shard.at("replicas")) {
      shard_ids[{replica.at("name"), replica.at("state")}].push_back(shard.at("shard_id"));
    }
  }
  Json rows = Json::array();
  for (const auto& [key, ids] : shard_ids) {
    rows.push_back({{"name", key.first},
                    {"state", key.second},
                    {"shard_ids", fmt::format("{}", fmt::join(ids, ", "))}});
  }
  return rows;
}

std::string render_servers(const Json& status) {
  return render_table("Shards", status.at("shards"),
                      {{"Shard", "shard_id"},
                       {"Leader", "leader"},
                       {"Inodes", "inode_count", Format::kNumber},
                       {"Size", "allocated_bytes", Format::kBytes},
                       {"Sessions", "session_count", Format::kNumber},
                       {"Capabilities", "holder_count", Format::kNumber},
                       {"Waiting", "waiting_request_count", Format::kNumber},
                       {"Evictions", "eviction_count", Format::kNumber}}) +
         render_table(
             "Metadata servers", group_replicas(status.at("shards")),
             {{"Server", "name"}, {"State", "state", Format::kState}, {"Shards", "shard_ids"}}) +
         render_table("Data servers", find_value(status, "/data/servers"),
                      {{"Server", "name"},
                       {"State", "state", Format::kState},
                       {"Full", "is_full"},
                       {"Chunks", "chunk_count", Format::kNumber},
                       {"Stored", "stored_bytes", Format::kBytes},
                       {"Free", "available_bytes", Format::kBytes}});
}

std::string render_activity(const Json& top) {
  const Column rate{"Metadata requests/s", "requests_per_second", Format::kNumber};
  const char* note = find_value(top, "/unanswered_shard_ids").empty()
                         ? ""
                         : "<p class=\"warning\">The next three tables omit the shards that did "
                           "not answer.</p>\n";
  return note +
         render_table("Waiting requests", find_value(top, "/waits"),
                      {{"File", "path"},
                       {"Waiters", "waiter_count", Format::kNumber},
                       {"Oldest", "client"},
                       {"Operation", "operation"},
                       {"Seconds", "wait_seconds", Format::kNumber},
                       {"Waits", "reason"}}) +
         render_table("Busiest clients", find_value(top, "/clients"), {{"Client", "name"}, rate}) +
         render_table("Busiest files", find_value(top, "/files"), {{"File", "path"}, rate});
}

}  // namespace

std::string render_status_page(const Json& report) {
  const Json& status = report.at("status");
  std::pair<std::string_view, std::string_view> verdict{"bad", "not writable"};
  if (status.at("is_writable")) verdict = {"warning", "degraded, but accepts writes"};
  if (status.at("is_healthy")) verdict = {"good", "healthy"};
  return fmt::format(
      R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><meta http-equiv="refresh" content="10">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>capfs: {verdict}</title><style>{style}</style></head><body>
<h1>The cluster is <span class="{verdict_class}">{verdict}</span></h1>
<p class="note">{cluster_id}, at {time}. Reloads every 10 s. <a href="status.json">JSON</a></p>
{summary}{activity}{servers}{clients}</body></html>
)",
      fmt::arg("verdict", verdict.second), fmt::arg("verdict_class", verdict.first),
      fmt::arg("style", kStyle), fmt::arg("cluster_id", render_value(status.at("cluster_id"))),
      fmt::arg("time", render_value(report.at("time"))),
      fmt::arg("summary", render_summary(status)),
      fmt::arg("activity", render_activity(report.at("top"))),
      fmt::arg("servers", render_servers(status)),
      fmt::arg("clients", render_table("Clients", report.at("clients"),
                                       {{"Client", "name"},
                                        {"Certificate", "certificate_name"},
                                        {"Sessions", "session_count", Format::kNumber},
                                        {"Capabilities", "holder_count", Format::kNumber}})));
}

}  // namespace capfs
