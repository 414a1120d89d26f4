#include "sim/checker/history.h"

#include <fmt/ranges.h>

#include <array>

namespace capfs::sim {
namespace {

constexpr std::array kKindNames{
    "look_up",    "list",       "stat", "chmod", "set_attribute", "create", "link",   "remove",
    "rename",     "exchange",   "open", "read",  "map_page",      "write",  "append", "truncate",
    "punch_hole", "zero_range", "copy", "lock",  "unlock",        "sync",   "recover"};
static_assert(kKindNames.size() == static_cast<size_t>(OperationKind::kRecover) + 1);

void set_child(Timeline<Listing>& timeline, Tick tick, const std::string& name, InodeId inode_id) {
  Listing listing = timeline.get_latest();
  listing[name] = inode_id;
  if (inode_id == 0) listing.erase(name);
  timeline.set_value(tick, std::move(listing));
}

}  // namespace

InodeId find_child(const Listing& listing, const std::string& name) {
  const auto position = listing.find(name);
  return position == listing.end() ? 0 : position->second;
}

Duration get_modification_time(const proto::Attributes& attributes) {
  const proto::FileTime& time = attributes.modification_time();
  return std::chrono::seconds(time.seconds()) + Duration(time.nanoseconds());
}

bool Operation::has_unknown_outcome() const {
  if (is_interrupted) return true;
  if (!error) return false;
  // A change is followed by a query, which fails if the inode is gone or the client shuts down.
  return error->code == ErrorCode::kSessionFenced || error->code == ErrorCode::kStaleInode ||
         error->code == ErrorCode::kIoError;
}

std::string Operation::format() const {
  std::string text = fmt::format("{} client={} inode_id={} ticks=[{},{}] time_us=[{},{}]",
                                 kKindNames.at(static_cast<size_t>(kind)), client_index, inode_id,
                                 start, end, start_time / 1us, end_time / 1us);
  if (source_inode_id != 0) {
    text += fmt::format(" source_inode_id={} source_offset={}", source_inode_id, source_offset);
  }
  if (entry.parent_id != 0) text += fmt::format(" entry={}/{}", entry.parent_id, entry.name);
  if (destination.parent_id != 0) {
    text += fmt::format(" destination={}/{}", destination.parent_id, destination.name);
  }
  if (kind == OperationKind::kList) {
    text +=
        fmt::format(" after_name={} listing={} is_last_page={}", after_name, listing, is_last_page);
  }
  if (state.mode != 0) {
    text += fmt::format(" mode={:#o} link_count={} is_incomplete={}", state.mode, state.link_count,
                        state.is_incomplete());
  }
  if (!state.extended_attribute.empty()) text += " attribute=" + state.extended_attribute;
  if (lock.owner() != 0) {
    text += fmt::format(" owner={} type={} is_flock={} range=[{},{})", lock.owner(),
                        static_cast<int>(lock.type()), lock.is_flock(), lock.begin(), lock.end());
  } else if (entry.parent_id == 0) {
    text += fmt::format(" offset={} size={} data_size={}", offset, size, data.size());
  }
  if (is_from_kernel_cache) text += " (kernel cache)";
  if (is_interrupted) text += " (interrupted)";
  if (error) text += " error: " + error->format();
  return text;
}

void History::set_entry(const EntryName& entry, InodeId inode_id) {
  decide_entry(entry, inode_id);
  set_child(inodes[entry.parent_id].stored_listing, last_tick, entry.name, inode_id);
}

void History::decide_entry(const EntryName& entry, InodeId inode_id) {
  set_child(inodes[entry.parent_id].listing, advance_tick(), entry.name, inode_id);
}

const InodeRecord& History::get_inode(InodeId inode_id) const {
  static const InodeRecord kUnknownInode;
  const auto position = inodes.find(inode_id);
  return position == inodes.end() ? kUnknownInode : position->second;
}

std::optional<size_t> History::find_creator(InodeId inode_id) const {
  const auto create = std::ranges::find_if(operations, [&](const Operation& operation) {
    return operation.kind == OperationKind::kCreate && operation.inode_id == inode_id;
  });
  return create == operations.end() ? std::nullopt : std::optional(create->client_index);
}

bool History::has_fault(FaultEffect effect, size_t client_index, Tick start, Tick end) const {
  return std::ranges::any_of(faults, [&](const FaultRecord& fault) {
    return fault.effect == effect && fault.client_index.value_or(client_index) == client_index &&
           fault.start <= end && start <= fault.end;
  });
}

std::set<InodeId> History::find_children(const EntryName& entry, const Operation& operation) const {
  std::set<InodeId> children;
  get_inode(entry.parent_id)
      .listing.has_value_during(operation.start, operation.end, [&](const Listing& listing) {
        children.insert(find_child(listing, entry.name));
        return false;
      });
  return children;
}

std::set<InodeId> History::find_descendants(const EntryName& entry, Tick start, Tick end) const {
  std::set<InodeId> inode_ids = find_children(entry, {.start = start, .end = end});
  inode_ids.erase(0);
  for (std::vector unvisited(inode_ids.begin(), inode_ids.end()); !unvisited.empty();) {
    const InodeRecord& inode = get_inode(unvisited.back());
    unvisited.pop_back();
    inode.listing.has_value_during(start, end, [&](const Listing& listing) {
      for (const auto& [name, child_id] : listing) {
        if (inode_ids.insert(child_id).second) unvisited.push_back(child_id);
      }
      return false;
    });
  }
  return inode_ids;
}

Tick History::find_earliest_view(const Operation& observer) const {
  using enum OperationKind;
  Tick tick = observer.start;
  for (const Operation& other : operations) {
    const bool is_change = other.kind == kChangeMode || other.kind == kTruncate ||
                           other.kind == kRecover || other.kind == kChangeAttribute ||
                           other.is_range_change() ||
                           (other.entry.parent_id != 0 && other.kind != kLookUp);
    if (is_change && other.client_index == observer.client_index &&
        get_effect_deadline(other) > observer.start) {
      tick = std::min(tick, other.start);
    }
  }
  return tick;
}

Tick History::get_effect_deadline(const Operation& operation) const {
  Tick deadline = operation.end;
  if (!operation.has_unknown_outcome()) return deadline;
  for (const auto& [session_id, session] : sessions) {
    if (session.client_index == operation.client_index && session.start < operation.end) {
      deadline = std::max(deadline, session.end);
    }
  }
  return deadline;
}

}  // namespace capfs::sim
