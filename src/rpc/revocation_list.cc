#include "rpc/revocation_list.h"

namespace capfs {

bool RevocationList::merge(const proto::Revocations& revocations) {
  const uint64_t initial_version = get_version();
  for (proto::Revocation entry : revocations.entries()) {
    if (entry.minimum_serial() <= get_minimum_serial(entry.name()) ||
        (size() >= kMaxRevocationCount && !entries_.contains(entry.name()))) {
      continue;
    }
    entry.set_version(get_version() + 1);
    put_entry(std::move(entry));
  }
  return get_version() != initial_version;
}

void RevocationList::restore(const proto::Revocations& revocations) {
  *this = {};
  for (const proto::Revocation& entry : revocations.entries()) put_entry(entry);
}

void RevocationList::put_entry(proto::Revocation entry) {
  proto::Revocation& stored_entry = entries_[entry.name()];
  names_.erase(stored_entry.version());
  names_[entry.version()] = entry.name();
  stored_entry = std::move(entry);
}

uint64_t RevocationList::get_minimum_serial(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? 0 : entry->second.minimum_serial();
}

proto::Revocations RevocationList::list_entries(uint64_t after_version, size_t max_count) const {
  proto::Revocations revocations;
  for (auto next = names_.upper_bound(after_version);
       next != names_.end() && std::cmp_less(revocations.entries_size(), max_count); ++next) {
    *revocations.add_entries() = entries_.at(next->second);
  }
  return revocations;
}

proto::Revocations RevocationList::answer_query(const proto::GetRevocationsRequest& request) const {
  if (request.name().empty()) return list_entries();
  proto::Revocations revocations;
  if (entries_.contains(request.name())) *revocations.add_entries() = entries_.at(request.name());
  return revocations;
}

Result<void> RevocationList::check_peer(const PeerIdentity& peer) const {
  if (peer.serial >= get_minimum_serial(peer.name)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the certificate with name={} and serial={} is revoked", peer.name,
                    peer.serial);
}

void enforce_revocations(std::shared_ptr<const RevocationList> list, RpcEndpoint& endpoint) {
  endpoint.set_peer_filter(std::bind_front(&RevocationList::check_peer, std::move(list)));
}

}  // namespace capfs
