#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/session.pb.h"

namespace capfs {

// What a session request touches. The shard authorizes a restricted certificate by it.
struct RequestAccess {
  struct Entry {
    InodeId parent_id = 0;
    std::string name;
  };

  // The inodes that it names by number, other than the parents of `entries`.
  std::vector<InodeId> inode_ids;
  std::vector<Entry> entries;
  // True if it changes those inodes and entries, or obtains the right to.
  bool is_write = false;
};

// Returns nullopt for an operation that no restricted certificate may use.
std::optional<RequestAccess> get_request_access(const proto::SessionRequest& request);

}  // namespace capfs
