#pragma once

#include <list>
#include <tuple>

#include "metadata/files/namespace/file_content.h"
#include "protocol/extent_page_group.h"

namespace capfs::files {

// The most recently read page groups, because the readers of a large file all ask for the same
// ones. The key contains the data version, so no entry is ever invalidated.
class PageGroupCache {
 public:
  // The result is valid until the next call.
  const proto::EncodedPageGroup& read_group(const NamespaceStore& store,
                                            const proto::Attributes& inode, uint64_t group_index);

 private:
  struct Entry {
    std::tuple<InodeId, uint64_t, uint64_t> key;  // With the data version and the group index.
    proto::EncodedPageGroup group;
  };

  std::list<Entry> entries_;  // The most recently used is first.
};

}  // namespace capfs::files
