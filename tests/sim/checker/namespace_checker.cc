#include <sys/stat.h>

#include <set>

#include "protocol/entry_name.h"
#include "sim/checker/checker.h"

namespace capfs::sim {
namespace {

// Renaming one link of an inode over another, or over itself, changes nothing.
bool may_have_been_no_op(const History& history, const Operation& rename) {
  if (rename.entry == rename.destination) return true;
  const std::set<InodeId> targets = history.find_children(rename.destination, rename);
  return std::ranges::any_of(history.find_children(rename.entry, rename), [&](InodeId inode_id) {
    return targets.contains(inode_id) && history.get_inode(inode_id).state.has_value_during(
                                             rename.start, rename.end, [](const InodeState& state) {
                                               return state.link_count > 1;
                                             });
  });
}

// Checks the files that only the client of `rename` has changed, and none during the rename.
Result<void> check_source_is_saved(const History& history, const Operation& rename,
                                   const EntryName& source) {
  using enum OperationKind;
  const std::set<InodeId> inode_ids = history.find_descendants(source, rename.start, rename.start);
  const std::set<InodeId> moved_ids = history.find_descendants(
      source == rename.entry ? rename.destination : rename.entry, rename.end, rename.end);
  std::map<InodeId, Tick> last_write_ticks;
  for (const Operation& other : history.operations) {
    if (other.start > rename.end || &other == &rename) continue;
    // Another move may explain why a file is below the destination.
    if ((other.destination.parent_id != 0 || other.kind == kLink) &&
        history.get_effect_deadline(other) > rename.start)
      return {};
    const bool may_add_intent = other.is_write() || other.kind == kCreate || other.kind == kMapPage;
    if (!may_add_intent || !inode_ids.contains(other.inode_id) ||
        !moved_ids.contains(other.inode_id))
      continue;
    const bool is_own = other.client_index == rename.client_index && other.has_succeeded();
    Tick& tick = last_write_ticks[other.inode_id];
    tick = std::max(tick, is_own ? other.end : kNever);
  }
  for (const auto& [inode_id, tick] : last_write_ticks) {
    // A new process knows nothing of the writes of its predecessor.
    if (tick > rename.start || tick < rename.process_start) continue;
    if (!history.get_inode(inode_id).has_write_intent.has_value_during(tick, rename.end,
                                                                       std::logical_not())) {
      return make_violation(fmt::format("inode_id={} was published with buffered writes", inode_id),
                            rename);
    }
  }
  return {};
}

// Returns the entries of `listing` that the page of `operation` covers.
Listing select_page(const Listing& listing, const Operation& operation) {
  const bool is_bounded = !operation.is_last_page && !operation.listing.empty();
  Listing page(listing.upper_bound(operation.after_name), listing.end());
  if (is_bounded) page.erase(page.upper_bound(operation.listing.rbegin()->first), page.end());
  return page;
}

// A listing may lack transactions that were decided after its start and that its shard had not yet
// applied. It must still be one state of that shard, with every change from before its start.
bool is_current_stored_listing(const History& history, const Operation& operation) {
  const InodeRecord& directory = history.get_inode(operation.inode_id);
  const auto has_stale_name = [&](const Listing& listing) {
    return std::ranges::any_of(select_page(listing, operation), [&](const auto& entry) {
      return !history.find_children({operation.inode_id, entry.first}, operation)
                  .contains(find_child(operation.listing, entry.first));
    });
  };
  return directory.stored_listing.has_value_during(operation.start, operation.end,
                                                   [&](const Listing& listing) {
                                                     return select_page(listing, operation) ==
                                                            operation.listing;
                                                   }) &&
         !has_stale_name(operation.listing) &&
         !directory.listing.has_value_during(operation.start, operation.end, has_stale_name);
}

Result<void> check_result(const History& history, const Operation& operation) {
  const InodeRecord& inode = history.get_inode(operation.inode_id);
  const auto had_value = [&](const auto& timeline, auto predicate) {
    return timeline.has_value_during(operation.start, operation.end, predicate) ||
           timeline.has_value_during(history.find_earliest_view(operation), operation.end,
                                     predicate);
  };
  const auto was_complete = [&](InodeId inode_id) {
    return inode_id != 0 && history.get_inode(inode_id).state.has_value_during(
                                operation.start, operation.end,
                                [](const InodeState& state) { return !state.is_incomplete(); });
  };
  switch (operation.kind) {
    case OperationKind::kLookUp:
    case OperationKind::kCreate:
    case OperationKind::kLink:
      if (history.find_children(operation.entry, operation).contains(operation.inode_id)) break;
      return make_violation("stale name", operation);
    case OperationKind::kRename:
    case OperationKind::kExchange:
      CAPFS_RETURN_IF_ERROR(check_source_is_saved(history, operation, operation.entry));
      if (operation.kind == OperationKind::kExchange) {
        CAPFS_RETURN_IF_ERROR(check_source_is_saved(history, operation, operation.destination));
      }
      if (may_have_been_no_op(history, operation) ||
          std::ranges::any_of(history.find_children(operation.entry, operation), was_complete)) {
        break;
      }
      return make_violation("an incomplete file was renamed", operation);
    case OperationKind::kList:
      if (had_value(inode.listing,
                    [&](const Listing& other) {
                      return select_page(other, operation) == operation.listing;
                    }) ||
          is_current_stored_listing(history, operation)) {
        break;
      }
      return make_violation("stale listing", operation);
    case OperationKind::kStat:
      if (S_ISDIR(operation.state.mode) &&
          !had_value(inode.directory_modification_time,
                     [&](Duration time) { return time == operation.modification_time; })) {
        return make_violation("stale directory time", operation);
      }
      if (had_value(inode.state, [&](const InodeState& state) {
            return state.mode == operation.state.mode &&
                   state.link_count == operation.state.link_count &&
                   state.extended_attribute == operation.state.extended_attribute;
          })) {
        break;
      }
      return make_violation("stale attributes", operation);
    case OperationKind::kChangeMode:
      if (inode.state.has_value_during(operation.start, operation.end,
                                       [&](const InodeState& state) {
                                         return (state.mode & ALLPERMS) == operation.state.mode;
                                       })) {
        break;
      }
      return make_violation("the mode did not change", operation);
    case OperationKind::kChangeAttribute:
      if (inode.state.has_value_during(
              operation.start, operation.end, [&](const InodeState& state) {
                return state.extended_attribute == operation.state.extended_attribute;
              })) {
        break;
      }
      return make_violation("the extended attribute did not change", operation);
    default:
      break;
  }
  return {};
}

// Returns false if `operation` has a namespace error that the namespace does not explain.
bool is_error_explained(const History& history, const Operation& operation) {
  const auto was_removed = [&](InodeId inode_id) {
    return inode_id != 0 && history.get_inode(inode_id).state.has_value_during(
                                operation.start, operation.end,
                                [](const InodeState& state) { return state.link_count == 0; });
  };
  const auto had_entries = [&](InodeId inode_id) {
    return history.get_inode(inode_id).listing.has_value_during(
        operation.start, operation.end, [](const Listing& listing) { return !listing.empty(); });
  };
  const auto had_attribute = [&](bool is_present) {
    return operation.kind == OperationKind::kChangeAttribute &&
           history.get_inode(operation.inode_id)
               .state.has_value_during(operation.start, operation.end,
                                       [&](const InodeState& state) {
                                         return state.extended_attribute.empty() != is_present;
                                       });
  };
  const bool is_move = operation.destination.parent_id != 0;
  const bool is_insertion =
      operation.kind == OperationKind::kCreate || operation.kind == OperationKind::kLink;
  const std::set<InodeId> sources = history.find_children(operation.entry, operation);
  const std::set<InodeId> targets =
      is_move ? history.find_children(operation.destination, operation) : sources;
  const bool has_removed_inode = was_removed(operation.inode_id) ||
                                 was_removed(operation.entry.parent_id) ||
                                 was_removed(operation.destination.parent_id);
  switch (operation.error->code) {
    case ErrorCode::kNotFound:
      if (operation.entry.parent_id == 0) return false;
      return has_removed_inode || (!is_insertion && sources.contains(0)) ||
             (operation.kind == OperationKind::kExchange && targets.contains(0));
    case ErrorCode::kAlreadyExists:
      return (is_insertion && *targets.rbegin() != 0) || had_attribute(true);
    case ErrorCode::kNoAttribute:
      return had_attribute(false);
    case ErrorCode::kDirectoryNotEmpty:
      return std::ranges::any_of(targets, had_entries);
    case ErrorCode::kInvalidArgument:
      // A directory cannot move below itself.
      return is_move && operation.entry.parent_id != operation.destination.parent_id &&
             std::ranges::any_of(sources, [&](InodeId inode_id) {
               return S_ISDIR(history.get_inode(inode_id).state.get_latest().mode);
             });
    default:
      return true;
  }
}

// An operation's request to bind one name to an inode, or to remove it.
struct Claim {
  const Operation* operation = nullptr;
  Tick deadline = 0;
  bool is_mandatory = false;
};

// The claims and the changes in the log, of one name and one direction.
struct NameChanges {
  std::vector<Claim> claims;
  std::vector<Tick> change_ticks;
};

using NameChangeTable = std::map<std::pair<EntryName, bool /*is_binding*/>, NameChanges>;

void add_claims(const History& history, const Operation& operation, NameChangeTable& table) {
  if (!operation.has_succeeded() && !operation.has_unknown_outcome()) return;
  const bool is_recovery = operation.kind == OperationKind::kRecover;
  if (is_recovery && operation.has_succeeded() && !operation.has_removed_file) return;
  Claim claim{&operation, history.get_effect_deadline(operation), operation.has_succeeded()};
  if (operation.destination.parent_id != 0) {
    if (claim.is_mandatory && may_have_been_no_op(history, operation)) claim.is_mandatory = false;
    table[{operation.destination, true}].claims.push_back(claim);
  }
  const bool is_removal = is_recovery || operation.kind == OperationKind::kRemove ||
                          operation.kind == OperationKind::kRename;
  table[{operation.entry, !is_removal}].claims.push_back(claim);
}

// Assigns each change to the open claim with the earliest deadline, which gives a maximum
// matching. Removes the matched claims, and returns the first change without one.
std::optional<Tick> match_changes(const std::vector<Tick>& change_ticks,
                                  std::vector<Claim>& claims) {
  std::ranges::sort(claims, {}, &Claim::deadline);
  std::optional<Tick> unmatched_tick;
  for (const Tick tick : change_ticks) {
    const auto position = std::ranges::find_if(claims, [&](const Claim& claim) {
      return claim.operation->start < tick && tick < claim.deadline;
    });
    if (position != claims.end()) {
      claims.erase(position);
    } else if (!unmatched_tick) {
      unmatched_tick = tick;
    }
  }
  return unmatched_tick;
}

void add_changes(InodeId directory_id, const Timeline<Listing>& timeline, NameChangeTable& table) {
  const auto& changes = timeline.get_changes();
  for (size_t index = 1; index < changes.size(); ++index) {
    const Listing& before = changes[index - 1].value;
    const auto& [tick, after] = changes[index];
    for (const auto& [name, inode_id] : after) {
      if (find_child(before, name) != inode_id) {
        table[{{directory_id, name}, true}].change_ticks.push_back(tick);
      }
    }
    for (const auto& [name, inode_id] : before) {
      if (!after.contains(name)) table[{{directory_id, name}, false}].change_ticks.push_back(tick);
    }
  }
}

// If one matching covers all changes and another all mandatory claims, a third covers both.
Result<void> check_name_changes(const EntryName& entry, NameChanges name_changes) {
  std::vector<Claim> mandatory_claims = name_changes.claims;
  std::erase_if(mandatory_claims, [](const Claim& claim) { return !claim.is_mandatory; });
  match_changes(name_changes.change_ticks, mandatory_claims);
  if (!mandatory_claims.empty()) {
    return make_violation("a successful operation changed no name",
                          *mandatory_claims.front().operation);
  }
  if (const std::optional<Tick> tick =
          match_changes(name_changes.change_ticks, name_changes.claims)) {
    return make_error(ErrorCode::kCorrupt,
                      "no operation explains the change of entry={}/{} at tick={}", entry.parent_id,
                      entry.name, *tick);
  }
  return {};
}

// True if the marker was the only entry before `removal_tick`, or an entry had changed after it.
bool was_directory_cleaned(const History& history, const EntryName& marker, Tick removal_tick) {
  const auto& changes = history.get_inode(marker.parent_id).listing.get_changes();
  const auto removal = std::ranges::find(changes, removal_tick, &Timeline<Listing>::Change::tick);
  return std::prev(removal)->value.size() == 1 ||
         std::prev(removal, 2)->value.contains(marker.name);
}

// The marker of lost creates stays until it or its directory is removed, or a name is added to the
// cleaned directory.
Result<void> check_marker_removals(const History& history, const EntryName& marker,
                                   const NameChanges& removals) {
  using enum OperationKind;
  for (const Tick tick : removals.change_ticks) {
    const bool is_cleaned = was_directory_cleaned(history, marker, tick);
    if (std::ranges::any_of(history.operations, [&](const Operation& operation) {
          if (operation.start > tick || history.get_effect_deadline(operation) < tick) return false;
          const OperationKind kind = operation.kind;
          if (kind == kCreate || kind == kLink)
            return is_cleaned && operation.entry.parent_id == marker.parent_id;
          if (kind == kRecover)
            return history.find_children(marker, operation).contains(operation.inode_id);
          if (kind != kRemove)
            return is_cleaned && operation.destination.parent_id == marker.parent_id;
          return operation.entry == marker ||
                 history.find_children(operation.entry, operation).contains(marker.parent_id);
        })) {
      continue;
    }
    return make_error(ErrorCode::kCorrupt, "directory_id={} hides its lost creates from tick={}",
                      marker.parent_id, tick);
  }
  return {};
}

}  // namespace

Result<void> check_namespace(const History& history) {
  NameChangeTable table;
  for (const Operation& operation : history.operations) {
    if (operation.has_succeeded()) CAPFS_RETURN_IF_ERROR(check_result(history, operation));
    if (operation.error && !is_error_explained(history, operation)) {
      return make_violation("the namespace does not explain the error", operation);
    }
    if (operation.entry.parent_id != 0 && operation.kind != OperationKind::kLookUp) {
      add_claims(history, operation, table);
    }
  }
  for (const auto& [inode_id, inode] : history.inodes) add_changes(inode_id, inode.listing, table);
  for (auto& [key, name_changes] : table) {
    // The end of a session adds this name.
    if (key.first.name == kLostCreatesName) {
      if (!key.second)
        CAPFS_RETURN_IF_ERROR(check_marker_removals(history, key.first, name_changes));
      continue;
    }
    std::erase_if(name_changes.change_ticks,
                  [&](Tick tick) { return history.lost_create_ticks.contains(tick); });
    CAPFS_RETURN_IF_ERROR(check_name_changes(key.first, std::move(name_changes)));
  }
  return {};
}

}  // namespace capfs::sim
