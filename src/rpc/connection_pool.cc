#include "rpc/connection_pool.h"

namespace capfs {

void ConnectionPool::add_connection(const std::string& host, ConnectionId connection_id) {
  std::set<ConnectionId>& connection_ids = connections_[host];
  hosts_by_count_.erase({connection_ids.size(), host});
  connection_ids.insert(connection_id);
  hosts_by_count_.emplace(connection_ids.size(), host);
  ++size_;
}

void ConnectionPool::remove_connection(const std::string& host, ConnectionId connection_id) {
  const auto entry = connections_.find(host);
  if (entry == connections_.end() || entry->second.erase(connection_id) == 0) return;
  const size_t remaining_count = entry->second.size();
  hosts_by_count_.erase({remaining_count + 1, host});
  if (remaining_count == 0) {
    connections_.erase(entry);
  } else {
    hosts_by_count_.emplace(remaining_count, host);
  }
  --size_;
}

size_t ConnectionPool::count_connections(const std::string& host) const {
  const auto entry = connections_.find(host);
  return entry == connections_.end() ? 0 : entry->second.size();
}

std::optional<ConnectionId> ConnectionPool::select_displaced(const std::string& new_host) const {
  if (hosts_by_count_.empty()) return std::nullopt;
  const auto& [largest_count, largest_host] = *hosts_by_count_.rbegin();
  if (largest_count < count_connections(new_host) + 2) return std::nullopt;
  return *connections_.at(largest_host).rbegin();
}

}  // namespace capfs
