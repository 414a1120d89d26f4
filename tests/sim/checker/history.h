#pragma once

// The record of one simulated run, which is the only input of the checker.

#include <algorithm>
#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/range_set.h"
#include "protocol/session.pb.h"

namespace capfs::sim {

// A position in the total order of recorded events.
using Tick = uint64_t;
inline constexpr Tick kNever = std::numeric_limits<Tick>::max();

inline constexpr uint32_t kPageSize = 4096;
inline constexpr std::string_view kAttributeName = "user.test";

using Listing = std::map<std::string, InodeId>;

// Returns 0 for an absent name.
InodeId find_child(const Listing& listing, const std::string& name);

Duration get_modification_time(const proto::Attributes& attributes);

struct InodeState {
  bool is_incomplete() const { return !incomplete_ranges.empty(); }
  bool operator==(const InodeState&) const = default;

  uint32_t mode = 0;
  uint32_t link_count = 0;
  RangeSet incomplete_ranges;
  // The value of kAttributeName, or empty if it is absent.
  std::string extended_attribute;
};

struct EntryName {
  auto operator<=>(const EntryName&) const = default;

  InodeId parent_id = 0;
  std::string name;
};

enum class OperationKind : uint8_t {
  kLookUp,
  kList,
  kStat,
  kChangeMode,
  kChangeAttribute,  // Sets or removes the extended attribute.
  kCreate,
  kLink,
  kRemove,
  kRename,
  kExchange,
  kOpen,
  kRead,
  kMapPage,  // The write fault on a shared mapping.
  kWrite,    // Also a store to a mapped page. It takes effect when it returns.
  kAppend,
  kTruncate,
  kPunchHole,  // Keeps the size.
  kZeroRange,  // Also raises the size to the end of the range, which may be empty.
  kCopy,       // Its `size` is the requested one, or after a success the copied one.
  kLock,
  kUnlock,
  kSync,
  kRecover,
};

// One call of an application, with its result.
struct Operation {
  bool has_succeeded() const { return !error && !is_interrupted; }
  bool is_write() const { return kind == OperationKind::kWrite || kind == OperationKind::kAppend; }
  // True for the changes of a range that are committed when they return.
  bool is_range_change() const {
    return kind == OperationKind::kPunchHole || kind == OperationKind::kZeroRange ||
           kind == OperationKind::kCopy;
  }
  // True if a change may or may not have happened.
  bool has_unknown_outcome() const;
  std::string format() const;

  OperationKind kind = OperationKind::kLookUp;
  size_t client_index = 0;
  Tick start = 0;
  Tick end = kNever;
  Duration start_time{};
  Duration end_time{};
  std::optional<Error> error;
  // The client's process ended first.
  bool is_interrupted = false;
  bool is_from_kernel_cache = false;

  // The argument, or the result of a lookup (0 if absent) or a create.
  InodeId inode_id = 0;
  // When the open that returned the operation's handle began, or 0 without a handle.
  Tick open_start = 0;
  // For a rename: when the client's process began.
  Tick process_start = 0;
  EntryName entry;
  EntryName destination;
  // For an append, the result.
  uint64_t offset = 0;
  // The requested bytes of a read or a hole, the new size of a truncation or the result of a stat.
  uint64_t size = 0;
  Buffer data;
  // For a copy.
  InodeId source_inode_id = 0;
  uint64_t source_offset = 0;
  // The result of a stat, or the argument of kChangeMode or kChangeAttribute.
  InodeState state;
  Duration modification_time{};   // The result of a stat.
  bool has_removed_file = false;  // The result of kRecover.
  // For kList: one page. It covers the names after `after_name`, up to its last one or to the end.
  Listing listing;
  std::string after_name;
  bool is_last_page = true;
  proto::FileLock lock;
  // For a kOpen that executes the file: when its handle was closed, or kNever.
  std::optional<Tick> program_end;
  // The same for a writable kOpen.
  std::optional<Tick> writer_end;
  bool is_executable = false;  // For a writable kOpen: the file was complete and executable.
};

// The successive values of one variable. It has the default value before the first change.
template <typename Value>
class Timeline {
 public:
  struct Change {
    Tick tick;
    Value value;
  };

  const Value& get_latest() const { return changes_.back().value; }
  const std::vector<Change>& get_changes() const { return changes_; }
  void set_value(Tick tick, Value value) {
    if (value != get_latest()) changes_.push_back({tick, std::move(value)});
  }
  // Tests the values that were current at some time in [start, end].
  template <typename Predicate>
  bool has_value_during(Tick start, Tick end, Predicate predicate) const {
    for (auto next = std::prev(std::ranges::upper_bound(changes_, start, {}, &Change::tick));
         next != changes_.end() && next->tick <= end; ++next) {
      if (predicate(next->value)) return true;
    }
    return false;
  }

 private:
  std::vector<Change> changes_{{0, Value()}};
};

// What the replicated log did to one inode.
struct InodeRecord {
  // The log recorded that buffered writes of a client are lost.
  struct Loss {
    Tick tick = 0;
    size_t client_index = 0;
    // Otherwise the client reported the loss in a commit.
    bool is_session_end = true;
  };

  // The shard applied a write itself, in the mixed state.
  struct MixedWrite {
    Tick tick = 0;
    size_t client_index = 0;
    uint64_t offset = 0;
    std::string data;
  };

  Timeline<InodeState> state;
  // A transaction changes `listing` at its decision, and `stored_listing` when the directory's
  // shard applies it.
  Timeline<Listing> listing;
  Timeline<Listing> stored_listing;
  Timeline<Duration> directory_modification_time;
  Timeline<bool> has_write_intent;
  std::vector<Loss> losses;
  std::vector<MixedWrite> mixed_writes;
  // When the incomplete ranges were cleared without a truncation.
  std::vector<Tick> recoveries;
  bool is_write_once = false;
  Tick seal_tick = kNever;
};

struct SessionRecord {
  size_t client_index = 0;
  Tick start = 0;
  Tick end = kNever;
  // A late copy of the request to open a session opens one that nobody uses.
  bool has_requests = false;
  // The first of the steps that drop its holders. `end` is the last.
  Tick end_start = kNever;
};

// The failure that an injected fault may cause.
enum class FaultEffect : uint8_t { kSessionEnd, kNoSpace, kDamagedSpill, kShutdown };

struct FaultRecord {
  FaultEffect effect = FaultEffect::kSessionEnd;
  std::optional<size_t> client_index;  // nullopt: any client.
  Tick start = 0;
  Tick end = kNever;
};

struct History {
  Tick advance_tick() { return ++last_tick; }
  // Changes the listing at a new tick. An `inode_id` of 0 removes the name.
  void set_entry(const EntryName& entry, InodeId inode_id);
  // The same for a transaction's decision, which does not change the stored listing yet.
  void decide_entry(const EntryName& entry, InodeId inode_id);
  // Returns an empty record for an unknown inode.
  const InodeRecord& get_inode(InodeId inode_id) const;
  // Returns the client whose create of the inode has succeeded.
  std::optional<size_t> find_creator(InodeId inode_id) const;
  bool has_fault(FaultEffect effect, size_t client_index, Tick start, Tick end) const;
  // Returns the inodes that `entry` named during `operation`, with 0 for an absent name.
  std::set<InodeId> find_children(const EntryName& entry, const Operation& operation) const;
  // The same without 0, and with every inode below those.
  std::set<InodeId> find_descendants(const EntryName& entry, Tick start, Tick end) const;
  // The first tick whose state `observer` may show: a client need not show one of its own changes
  // before that returns or, if its outcome is unknown, its session ends.
  Tick find_earliest_view(const Operation& observer) const;
  // The last tick at which a change that `operation` requested can take effect.
  Tick get_effect_deadline(const Operation& operation) const;

  Tick last_tick = 0;
  // References stay valid.
  std::deque<Operation> operations;
  std::map<InodeId, InodeRecord> inodes;
  // The upper bits of a key name the shard, as in an inode ID.
  std::map<SessionId, SessionRecord> sessions;
  std::deque<FaultRecord> faults;
  bool has_quotas = false;

  // Changes that have returned, and are therefore in the timelines, but not yet in the log.
  std::map<InodeId, const Operation*> unlogged_creates;
  std::map<InodeId, const Operation*> unlogged_mode_changes;
  // When the end of a session undid such a create.
  std::set<Tick> lost_create_ticks;
};

}  // namespace capfs::sim
