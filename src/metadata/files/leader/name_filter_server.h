#pragma once

#include <list>
#include <map>

#include "metadata/files/state_machine/file_state.h"
#include "metadata/replica/replicated_service.h"
#include "protocol/name_filter.pb.h"

namespace capfs::files {

// Builds the name filters of directories from snapshots of the store, off the event loop, and keeps
// the recently used ones. It refuses a request instead of exceeding its rate of bytes.
class NameFilterServer {
 public:
  NameFilterServer(ReplicaContext& context, const FileState& state);

  // The caller authenticates the session. Fails with kCapabilityNotHeld unless it has kList, which
  // no session has on an incomplete directory. A deposed leader may answer.
  Task<Result<proto::ReadNameFilterResponse>> read_filter(proto::ReadNameFilterRequest request);
  // Returns the filter of the directory's current version if it has at most `max_bytes`. Builds
  // only that of a small directory. The caller must be allowed to read the store.
  std::optional<proto::VersionedNameFilter> find_current_filter(InodeId directory_id,
                                                                uint64_t max_bytes);

 private:
  struct BuiltFilter {
    bool can_answer(const proto::ReadNameFilterRequest& request) const {
      return data_version >= request.min_data_version() &&
             (!bytes.empty() || max_bytes >= request.max_bytes());
    }

    InodeId directory_id = 0;
    uint64_t data_version = 0;
    uint64_t max_bytes = 0;
    std::string bytes;  // Empty if the filter would exceed `max_bytes`.
  };

  static Result<BuiltFilter> scan_names(const NamespaceStore& store, InodeId directory_id,
                                        uint64_t max_bytes);
  // Returns null unless a cached filter can answer `request`.
  const BuiltFilter* find_filter(const proto::ReadNameFilterRequest& request);
  // Does nothing if a cached filter can answer `request` by the time that the build could start.
  Task<Result<void>> build_filter(proto::ReadNameFilterRequest request);
  void insert_filter(BuiltFilter filter);
  void erase_filter(InodeId directory_id);
  bool try_reserve_bandwidth(size_t byte_count);

  ReplicaContext& context_;
  const FileState& state_;
  Counter& build_count_;
  Semaphore build_lock_;
  uint64_t incarnation_ = 0;        // Of `filters_`.
  std::list<BuiltFilter> filters_;  // The least recently used first.
  std::map<InodeId, std::list<BuiltFilter>::iterator> positions_;
  size_t cached_bytes_ = 0;
  // When the bytes of all replies so far would have been sent at the maximum rate.
  TimePoint send_end_time_;
};

}  // namespace capfs::files
