#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/extent_map.h"

namespace capfs {

// A read-only open that has had to wait for its capability. It lives until the handle is closed.
// A subscription is one that never returns.
struct WaitingOpen {
  bool is_waiting() const { return !has_returned && !(is_cancelled && is_cancelled()); }

  std::string program_name;
  std::function<bool()> is_cancelled;
  bool has_returned = false;
  // True if the program is expected to read the whole file.
  bool is_scan = true;
};

// How much of one version of a file has been read.
struct ReadUsage {
  uint64_t data_version = 0;
  uint64_t allocated_bytes = 0;
  uint64_t read_bytes = 0;
};

// The part of a CachedInode that serves the transfer during another client's flush.
struct StageState {
  bool has_waiting_open() const {
    return std::ranges::any_of(opens, [](const std::weak_ptr<WaitingOpen>& open) {
      return !open.expired() && open.lock()->is_waiting();
    });
  }
  bool has_scanning_reader() const {
    return std::ranges::any_of(opens, [](const std::weak_ptr<WaitingOpen>& weak_open) {
      const auto open = weak_open.lock();
      return open && open->is_scan && (open->has_returned || open->is_waiting());
    });
  }
  void clear_content() {
    attributes.reset();
    extents = {};
  }

  // Those for which the file, or a stripe of it, is worth fetching.
  std::vector<std::weak_ptr<WaitingOpen>> opens;
  // From the StageGrants. Set only while the FileStager fetches the file. A gap in `extents` is no
  // hole, so they never answer a read.
  std::unique_ptr<proto::Attributes> attributes;
  ExtentMap extents;
  std::shared_ptr<ReadUsage> usage;
};

}  // namespace capfs
