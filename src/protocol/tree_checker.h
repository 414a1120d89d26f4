#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/types.pb.h"

namespace capfs {

struct TreeFault {
  enum class Kind : uint8_t {
    kOrphan,
    kCycle,
    kWrongLinkCount,
    kDanglingEntry,
    kMismatchedEntry,
    kWrongQuotas,
  };

  Kind kind = Kind::kOrphan;
  InodeId inode_id = 0;
  std::string description;

  bool operator==(const TreeFault&) const = default;
};

// Tests whether the inodes and entries of all shards, added in any order, form one tree. Its memory
// is proportional to their number. An inode with link_count 0 needs no entry.
class TreeChecker {
 public:
  void add_inode(const proto::Attributes& inode);
  void add_entry(InodeId parent_id, const proto::DirectoryEntry& entry);
  // The order depends only on the records.
  std::vector<TreeFault> find_faults() const;

 private:
  struct Inode {
    uint32_t type = 0;
    uint32_t link_count = 0;
    InodeId parent_id = 0;
    bool is_uncounted = false;  // The marks of a removed tree exclude it from the usage.
  };
  struct Entry {
    InodeId parent_id = 0;
    uint32_t type = 0;
    bool is_in_trash = false;
  };

  void find_entry_faults(std::vector<TreeFault>& faults) const;
  void find_link_faults(std::vector<TreeFault>& faults) const;
  void find_cycles(std::vector<TreeFault>& faults) const;
  void find_quota_faults(std::vector<TreeFault>& faults) const;

  std::map<InodeId, Inode> inodes_;
  std::multimap<InodeId, Entry> entries_by_inode_;
  // These two omit the inodes that have never had a quota.
  std::map<InodeId, proto::InheritedQuotas> inherited_quotas_;
  // What the children of a directory have, or nullopt while it needs a scan.
  std::map<InodeId, std::optional<proto::InheritedQuotas>> child_quotas_;
};

}  // namespace capfs
