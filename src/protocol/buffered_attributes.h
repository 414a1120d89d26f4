#pragma once

#include <sys/stat.h>

#include "protocol/file_time.h"
#include "protocol/session.pb.h"

namespace capfs {

// Applies the mode, access time and change time of the valid `commit`, as far as it has them.
inline void apply_buffered_attributes(const proto::CommitOperation& commit,
                                      proto::Attributes& inode) {
  if (commit.has_mode()) inode.set_mode((inode.mode() & S_IFMT) | commit.mode());
  if (commit.has_access_time()) *inode.mutable_access_time() = copy_time(commit.access_time());
  if (commit.has_change_time() && is_earlier(inode.change_time(), commit.change_time())) {
    *inode.mutable_change_time() = copy_time(commit.change_time());
  }
}

}  // namespace capfs
