#include "client/grant_declarer.h"

#include <utility>

#include "protocol/unlogged_grants.h"

namespace capfs {

bool GrantDeclarer::observe_serial(uint64_t serial) {
  if (serial <= last_serial_) return false;
  // The first leader has opened the session, and needs no declaration to know its grants.
  if (last_serial_ == 0) declared_serial_ = make_grant_serial(get_grant_term(serial), 0);
  last_serial_ = serial;
  return true;
}

bool GrantDeclarer::is_declaration_due() const {
  // Until then, a new leader treats the session as a holder of every file in its scopes.
  return get_grant_term(last_serial_) != get_grant_term(declared_serial_) ||
         std::cmp_greater_equal(inode_ids_.size(), kMaxDeclaredGrantCount);
}

void GrantDeclarer::declare_grants(proto::SessionRequest& request) {
  if (std::exchange(declared_serial_, last_serial_) == last_serial_) return;
  request.set_declared_grant_serial(last_serial_);
  request.mutable_declared_inode_ids()->Assign(inode_ids_.begin(), inode_ids_.end());
  inode_ids_.clear();
}

}  // namespace capfs
