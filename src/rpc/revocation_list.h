#pragma once

#include <limits>
#include <map>
#include <memory>
#include <string>

#include "protocol/access.pb.h"
#include "rpc/endpoint.h"

namespace capfs {

// The minimum serial number that revokes every present and future certificate of a name.
inline constexpr uint64_t kAllSerials = std::numeric_limits<uint64_t>::max();
inline constexpr size_t kMaxRevocationCount = 65536;

// Each watch costs about five packets, and all clients send theirs to one server.
constexpr Duration get_revocation_watch_duration(Role watcher_role) {
  return watcher_role == Role::kWorker ? 30s : 10s;
}

// The lowest valid serial number of each certificate name. An entry only grows, so lists may be
// merged in any order, and an outdated source undoes no revocation.
class RevocationList {
 public:
  // Returns true if the list changed. New names beyond kMaxRevocationCount are ignored.
  bool merge(const proto::Revocations& revocations);
  // Replaces the list with the result of list_entries(), versions included.
  void restore(const proto::Revocations& revocations);

  // Returns 0 if `name` has no entry.
  uint64_t get_minimum_serial(const std::string& name) const;
  uint64_t get_version() const { return names_.empty() ? 0 : names_.rbegin()->first; }
  size_t size() const { return entries_.size(); }
  proto::Revocations list_entries(uint64_t after_version = 0,
                                  size_t max_count = kMaxRevocationCount) const;
  proto::Revocations answer_query(const proto::GetRevocationsRequest& request) const;

  // Fails with kPermissionDenied if the certificate of `peer` is revoked.
  Result<void> check_peer(const PeerIdentity& peer) const;

 private:
  void put_entry(proto::Revocation entry);

  std::map<std::string, proto::Revocation> entries_;
  std::map<uint64_t, std::string> names_;  // By version.
};

// Makes `endpoint` refuse the revoked peers, and closes their connections. Call after each change.
void enforce_revocations(std::shared_ptr<const RevocationList> list, RpcEndpoint& endpoint);

}  // namespace capfs
