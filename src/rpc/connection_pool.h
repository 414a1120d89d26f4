#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "rpc/transport.h"

namespace capfs {

// Counts a pool of connections by source host, so that a full pool can be shared fairly: a flood
// from some hosts displaces only their own connections. Not thread-safe.
class ConnectionPool {
 public:
  void add_connection(const std::string& host, ConnectionId connection_id);
  // Has no effect if the connection is not in the pool.
  void remove_connection(const std::string& host, ConnectionId connection_id);
  size_t size() const { return size_; }
  size_t count_connections(const std::string& host) const;

  // Returns the newest connection of the host that has the most, if that host would still have no
  // fewer than `new_host` after an exchange.
  std::optional<ConnectionId> select_displaced(const std::string& new_host) const;

 private:
  std::map<std::string, std::set<ConnectionId>> connections_;
  std::set<std::pair<size_t, std::string>> hosts_by_count_;
  size_t size_ = 0;
};

}  // namespace capfs
