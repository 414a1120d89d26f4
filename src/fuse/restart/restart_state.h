#pragma once

// The memory that outlives a daemon. See docs/kernel-interface.md, "Restarts".

#include <sys/types.h>

#include <climits>
#include <csignal>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/ids.h"
#include "base/result.h"
#include "client/client_records.h"
#include "fuse/entries/rename_barrier.h"
#include "fuse/nodes/gate_event_records.h"
#include "fuse/nodes/node_id_set.h"
#include "fuse/nodes/node_state.h"
#include "fuse/restart/record_table.h"

namespace capfs::fuse {

class RecordedName {
 public:
  RecordedName() = default;
  explicit RecordedName(std::string_view name) : size_(name.copy(bytes_.data(), bytes_.size())) {}
  bool operator==(const RecordedName&) const = default;
  std::string get_text() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, NAME_MAX> bytes_{};
  uint8_t size_ = 0;
};

// The key is the node ID.
struct NodeRecord {
  bool operator==(const NodeRecord&) const = default;

  InodeId inode_id = 0;
  // Never below the kernel's count.
  uint64_t lookup_count = 0;
  uint64_t size = 0;
  uint32_t mode = 0;
  bool is_shared = false;
  bool has_had_erofs_superblock = false;
  std::optional<SealedVersion> sealed_version;
};

// A dentry. The key is `node_id` for the location of a directory, and a hash of the name for an
// entry that may have a timeout.
struct DentryRecord {
  NodeId parent_node_id = 0;
  InodeId parent_inode_id = 0;
  RecordedName name;
  NodeId node_id = 0;
  InodeId name_id = 0;
  bool is_uncertain = false;
};

// A descriptor of a regular file. The key is the handle.
struct HandleRecord {
  bool operator==(const HandleRecord&) const = default;

  NodeId node_id = 0;
  InodeId inode_id = 0;
  // The kernel has no such descriptor if that request is unanswered.
  uint64_t open_request_number = 0;
  int flags = 0;
  uint32_t opener_id = 0;
  bool is_opener_hidden = false;
  bool has_direct_io = true;
  bool may_have_lock = false;
  bool has_lost_writes = false;
  bool is_image = false;
  bool is_file_backed_mount = false;
  bool is_write_refused = false;
  // The file's last known data version, or nullopt for an outdated image. The kernel may have
  // attached any handle.
  std::optional<uint64_t> image_version{};
  // See Client::find_link_hint(). The ID is 0 without a hint.
  InodeId hint_parent_id = 0;
  RecordedName hint_name{};
};

// A file that may have unsaved writes. The key is the inode ID.
struct UnsavedFileRecord {};

// See EntryCache::set_unhashed_record_handler(). The key is the node ID.
struct UnhashedDentryRecord {};

// The offsets at which a listing can continue after the last reply to READDIR. The key is the
// handle.
struct ListingRecord {
  uint64_t first_offset = 0;
  // The name before each offset from `first_offset` on, with a null byte after each. A caller takes
  // only a part of a reply if its buffer is smaller than a page, and then that reply fits here.
  uint32_t name_byte_count = 0;
  std::array<char, 4096 + NAME_MAX + 1> name_bytes{};
  uint64_t end_offset = 0;
  RecordedName last_name;
};

// A name whose removal by that thread must use the trash. The key is the directory handle.
struct AnnouncementRecord {
  uint32_t thread_id = 0;
  uint32_t uid = 0;
  InodeId directory_id = 0;
  RecordedName name;
};

// Makes the supervisor examine the RestartState.
inline constexpr int kRestartStateSignal = SIGUSR1;

// Shared by the supervisor and by all its daemons and their watchdogs. Initially zero.
struct RestartState {
  // A takeover needs the same value in both programs. Raise it with each change to the layout or
  // the meaning of this state, of the passed descriptors and BPF maps, or of the reply to
  // FUSE_INIT.
  static constexpr uint32_t kFormatVersion = 3;

  using NodeRecords = RecordTable<NodeRecord, size_t{1} << 23>;
  using DirectoryRecords = RecordTable<DentryRecord, size_t{1} << 21>;
  using EntryRecords = RecordTable<DentryRecord, size_t{1} << 16>;
  // The key is a hash of the inode and the parent node.
  using LinkRecords = RecordTable<RenameBarrier::Link, size_t{1} << 23>;
  // From a node with a pending unlink to the node of that directory.
  using UnlinkRecords = RecordTable<NodeId, size_t{1} << 21>;
  using UnhashedDentryRecords = RecordTable<UnhashedDentryRecord, size_t{1} << 21>;
  using HandleRecords = RecordTable<HandleRecord, size_t{1} << 20>;
  using UnsavedFileRecords = RecordTable<UnsavedFileRecord, size_t{1} << 21>;
  using ListingRecords = RecordTable<ListingRecord, size_t{1} << 16>;
  using AnnouncementRecords = RecordTable<AnnouncementRecord, size_t{1} << 20>;
  // The key is the node ID.
  using WriteHistoryRecords = RecordTable<WriteHistory, size_t{1} << 23>;

  struct InheritedRequest {
    uint64_t number;
    // False if the crashed daemon may have applied its change.
    bool is_executable;
  };

  struct InheritedLockOwner {
    uint64_t handle;
    uint64_t owner_id;
    bool is_flock;
  };

  // Returns the memory of an empty state.
  static Result<FileDescriptor> create_file();
  // The state is never unmapped.
  static Result<RestartState*> map_file(const FileDescriptor& file);

  bool has_overflowed() const;
  // For the watchdog of a daemon that has ended.
  bool may_have_successor() const;
  // No daemon is started afterwards, and the supervisor closes its descriptors.
  void cancel_restarts();
  // Each daemon's handles are above this value, and above those of its predecessors.
  uint64_t get_handle_base() const;

  // 0 if a crash ends the mount.
  std::atomic<pid_t> supervisor_id;
  // The daemon listens on a fixed port, which it keeps until its last thread has exited.
  bool needs_daemon_exit;
  std::atomic<bool> is_cancelled;
  // Counts the daemons, from 1.
  std::atomic<uint64_t> generation;
  std::atomic<uint64_t> crash_count;
  // That of the current daemon, or 0. While the daemon forks it, the daemon's negated ID.
  std::atomic<pid_t> watchdog_id;
  // The last daemon whose watchdog has finished the Handover.
  std::atomic<uint64_t> handed_over_generation;
  // The last daemon whose own watchdog covers all restored nodes.
  std::atomic<uint64_t> restored_generation;

  // The last daemon that has exited for a takeover: it has saved all writes, and has executed none
  // of its unanswered changes. These four are from that daemon.
  std::atomic<uint64_t> drained_generation;
  std::atomic<pid_t> successor_id;
  std::atomic<size_t> lock_owner_count;
  std::array<InheritedLockOwner, size_t{1} << 18> lock_owners;

  // From a Handover to the next daemon.
  std::atomic<bool> has_daemon_faulted;
  // The ReaderBarrier has timed out. Reset once a daemon's watchdog covers the restored nodes.
  std::atomic<bool> has_unfinished_readers;
  std::atomic<size_t> inherited_request_count;
  std::array<InheritedRequest, size_t{1} << 18> inherited_requests;
  NodeIdSet lost_page_nodes;
  std::atomic<bool> has_unlisted_lost_pages;

  ClientRecords client;
  GateEventRecords gate_events;
  NodeRecords::Storage nodes;
  DirectoryRecords::Storage directories;
  EntryRecords::Storage entries;
  LinkRecords::Storage links;
  UnlinkRecords::Storage unlinks;
  UnhashedDentryRecords::Storage unhashed_dentries;
  HandleRecords::Storage handles;
  UnsavedFileRecords::Storage unsaved_files;
  ListingRecords::Storage listings;
  AnnouncementRecords::Storage announcements;
  WriteHistoryRecords::Storage write_histories;
};

}  // namespace capfs::fuse
