#pragma once

// What the readers of cluster.toml and of the hosts file share.

#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/config_file.h"
#include "base/text.h"

namespace capfs {

// An error starts with "`file_name`:line: ".
Result<toml::table> parse_toml(std::string_view text, std::string_view file_name);

// Reads the keys of one table. Every error names the file, the line and the key.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string_view file_name)
      : table_(table), file_name_(file_name) {}

  // The line is that of `key`, or that of the table if `key` is absent.
  tl::unexpected<Error> make_key_error(std::string_view key, std::string_view cause) const {
    const toml::node* node = table_.get(key);
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: {}", file_name_,
                      (node != nullptr ? node : &table_)->source().begin.line, escape_bytes(key),
                      cause);
  }

  Result<void> check_keys(std::initializer_list<std::string_view> known_keys) const {
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
      return make_key_error(key.str(), fmt::format("unknown key; the keys of this table are {}",
                                                   fmt::join(known_keys, ", ")));
    }
    return {};
  }

  bool has_key(std::string_view key) const { return table_.contains(key); }

  Result<uint32_t> read_positive_integer(std::string_view key, int64_t maximum) const {
    if (!has_key(key)) return make_key_error(key, "required key is missing");
    const std::optional<int64_t> value = table_[key].value_exact<int64_t>();
    if (!value) return make_key_error(key, "expected an integer without quotes");
    if (*value < 1 || *value > maximum) {
      return make_key_error(key, fmt::format("{} is not between 1 and {}", *value, maximum));
    }
    return static_cast<uint32_t>(*value);
  }

  template <typename Value>
  Result<Value> read_string(std::string_view key, Result<Value> (*parse)(std::string_view)) const {
    if (!has_key(key)) return make_key_error(key, "required key is missing");
    const std::optional<std::string_view> text = table_[key].value_exact<std::string_view>();
    if (!text) return make_key_error(key, "expected a string in quotes");
    Result<Value> value = parse(*text);
    if (!value) return make_key_error(key, value.error().message);
    return value;
  }

  // Returns false if `key` is absent.
  Result<bool> read_flag(std::string_view key) const {
    if (!has_key(key)) return false;
    if (const std::optional<bool> value = table_[key].value_exact<bool>()) return *value;
    return make_key_error(key, "expected true or false without quotes");
  }

  // Reads a list of one or more of `choices`.
  Result<std::set<std::string_view>> read_choices(
      std::string_view key, std::initializer_list<std::string_view> choices) const {
    if (!has_key(key)) return make_key_error(key, "required key is missing");
    std::set<std::string_view> values;
    if (const toml::array* array = table_[key].as_array()) {
      for (const toml::node& node : *array) values.insert(node.value_or(std::string_view()));
    }
    const auto is_choice = [&](std::string_view value) {
      return std::ranges::count(choices, value) != 0;
    };
    if (!values.empty() && std::ranges::all_of(values, is_choice)) return values;
    return make_key_error(
        key, fmt::format(R"(expected one or more of ["{}"])", fmt::join(choices, R"(", ")")));
  }

  // Returns an empty list if `key` is absent.
  Result<std::vector<TableReader>> read_tables(std::string_view key) const {
    std::vector<TableReader> tables;
    if (!has_key(key)) return tables;
    const toml::array* array = table_[key].as_array();
    if (array == nullptr || (!array->empty() && !array->is_array_of_tables())) {
      return make_key_error(key, fmt::format("expected one [[{}]] table for each entry", key));
    }
    for (const toml::node& node : *array) tables.emplace_back(*node.as_table(), file_name_);
    return tables;
  }

 private:
  const toml::table& table_;
  std::string_view file_name_;
};

Result<std::string> parse_identifier(std::string_view text);

// Reads the counts of shards and replicas and the lease, as far as `root` has them.
Result<void> read_cluster_settings(const TableReader& root, ClusterConfig& config);
Result<void> check_replica_counts(const TableReader& root, const ClusterConfig& config);

// Rejects a name or a port that two servers share.
class ServerListReader {
 public:
  Result<std::vector<ServerConfig>> read_servers(const TableReader& root, std::string_view key);
  // `server` has its name and address. Reads its failure domain, if `table` has one.
  Result<void> add_server(const TableReader& table, ServerConfig& server);

 private:
  std::set<std::string> names_;
  std::map<Address, std::string> names_by_address_;
};

}  // namespace capfs
