#include <sys/stat.h>

#include "sim/checker/checker.h"

namespace capfs::sim {
namespace {

// A shorter range may match the wrong write by chance.
constexpr uint64_t kMinIdentifyingBytes = 8;

// A write, a copy, a hole, or a truncation, which sets the bytes from the new size on to zero.
struct Mutation {
  bool is_truncation() const { return end_offset == kUnboundedEnd; }
  bool may_extend_file() const {
    return !is_truncation() && operation->kind != OperationKind::kPunchHole;
  }
  bool is_copy() const { return operation != nullptr && operation->kind == OperationKind::kCopy; }
  // Not for a copy.
  bool has_bytes(uint64_t offset, std::string_view bytes) const {
    if (operation != nullptr && operation->is_write()) {
      return operation->data.get_view().substr(offset - begin_offset, bytes.size()) == bytes;
    }
    return bytes.find_first_not_of('\0') == std::string_view::npos;
  }

  const Operation* operation = nullptr;  // Null for the creation of the file.
  uint64_t begin_offset = 0;
  uint64_t end_offset = kUnboundedEnd;
  // It took effect at one tick in this interval, unless its outcome is unknown.
  Tick start = 0;
  Tick end = 0;
  bool has_unknown_outcome = false;
  // The first loss that may have affected the write, and the first recovery after that.
  Tick loss_tick = kNever;
  Tick recovery_tick = kNever;
  // From then on, the write is either lost or committed for good.
  Tick final_tick = kNever;
  // Where later reads have found it, and have found older bytes.
  RangeSet present_ranges;
  RangeSet absent_ranges;
  // The check of this copy's source is running. A copy cannot be its own source.
  bool is_being_resolved = false;
};

class FileChecker {
 public:
  // `files` has the sources of the copies, by inode.
  FileChecker(const History& history, std::map<InodeId, FileChecker>& files, InodeId inode_id,
              std::vector<const Operation*> operations)
      : history_(history),
        files_(files),
        record_(history.get_inode(inode_id)),
        operations_(std::move(operations)) {}

  Result<void> collect_mutations() {
    mutations_.emplace_back();
    for (const InodeRecord::MixedWrite& write : record_.mixed_writes) {
      CAPFS_RETURN_IF_ERROR(add_mixed_write(write));
    }
    for (const Operation* operation : operations_) add_mutation(*operation);
    std::ranges::sort(mutations_, std::greater(), &Mutation::end);
    return {};
  }

  // Call after collect_mutations() of all files.
  Result<void> check_operations() {
    for (const Operation* operation : operations_) {
      if (operation->has_succeeded()) CAPFS_RETURN_IF_ERROR(check_operation(*operation));
    }
    return {};
  }

 private:
  Tick find_recovery_after(Tick tick) const {
    const auto position = std::ranges::upper_bound(record_.recoveries, tick);
    return position == record_.recoveries.end() ? kNever : *position;
  }

  // Finds the call of `write`, which has then taken effect at that tick and cannot be lost.
  Result<void> add_mixed_write(const InodeRecord::MixedWrite& write) {
    const auto call = std::ranges::find_if(operations_, [&](const Operation* other) {
      const bool is_offset_unknown =
          other->kind == OperationKind::kAppend && !other->has_succeeded();
      return other->is_write() && other->client_index == write.client_index &&
             other->start < write.tick && other->data.get_view() == write.data &&
             (other->has_succeeded() || other->has_unknown_outcome()) &&
             (is_offset_unknown || other->offset == write.offset) &&
             write.tick < history_.get_effect_deadline(*other) && !mixed_calls_.contains(other);
    });
    if (call == operations_.end()) {
      return make_error(ErrorCode::kCorrupt,
                        "no call explains the mixed write of client={} at offset={} and tick={}",
                        write.client_index, write.offset, write.tick);
    }
    mixed_calls_.insert(*call);
    mutations_.push_back({.operation = *call,
                          .begin_offset = write.offset,
                          .end_offset = write.offset + write.data.size(),
                          .start = write.tick,
                          .end = write.tick});
    return {};
  }

  void add_mutation(const Operation& operation) {
    if (operation.is_write() && operation.has_succeeded() && !mixed_calls_.contains(&operation)) {
      add_write(operation);
    }
    const bool is_truncation = operation.kind == OperationKind::kTruncate;
    if ((is_truncation || operation.is_range_change()) &&
        (operation.has_succeeded() || operation.has_unknown_outcome())) {
      mutations_.push_back(
          {.operation = &operation,
           .begin_offset = is_truncation ? operation.size : operation.offset,
           .end_offset = is_truncation ? kUnboundedEnd : operation.offset + operation.size,
           .start = operation.start,
           .end = history_.get_effect_deadline(operation),
           .has_unknown_outcome = operation.has_unknown_outcome()});
    }
  }

  void add_write(const Operation& write) {
    Mutation& mutation =
        mutations_.emplace_back(Mutation{.operation = &write,
                                         .begin_offset = write.offset,
                                         .end_offset = write.offset + write.data.size(),
                                         .start = write.end,
                                         .end = write.end});
    for (const InodeRecord::Loss& loss : record_.losses) {
      if (loss.client_index != write.client_index || loss.tick < write.end) continue;
      if (is_committed_before(write, loss.tick)) break;
      mutation.loss_tick = std::min(mutation.loss_tick, loss.tick);
      // A client that keeps its session may serve the write from its kernel until the recovery.
      mutation.final_tick = loss.is_session_end ? loss.tick : find_recovery_after(loss.tick);
      if (loss.is_session_end) break;
    }
    mutation.recovery_tick = find_recovery_after(mutation.loss_tick);
  }

  // True if a later operation proves that a loss at `loss_tick` cannot affect `write`.
  bool is_committed_before(const Operation& write, Tick loss_tick) const {
    // A sync fails from the loss until the file is complete again.
    const auto& states = record_.state.get_changes();
    const auto completion = std::ranges::find_if(states, [&](const auto& change) {
      return change.tick > loss_tick && !change.value.is_incomplete();
    });
    return std::ranges::any_of(operations_, [&](const Operation* other) {
      if (!other->has_succeeded() || other->start < write.end) return false;
      if (other->kind == OperationKind::kSync) {
        return completion == states.end() || other->end < completion->tick;
      }
      return other->client_index != write.client_index && other->end < loss_tick &&
             (other->is_write() || other->kind == OperationKind::kRead);
    });
  }

  Result<void> check_operation(const Operation& operation) {
    const uint64_t end_offset = operation.offset + operation.data.size();
    switch (operation.kind) {
      case OperationKind::kRead: {
        CAPFS_RETURN_IF_ERROR(check_bytes(operation));
        const bool is_short = operation.data.size() < operation.size;
        return check_size(operation, operation.data.empty() ? 0 : end_offset,
                          is_short ? end_offset : kUnboundedEnd, &Mutation::recovery_tick);
      }
      case OperationKind::kCopy:
        return files_.at(operation.source_inode_id)
            .check_size(operation, operation.source_offset + operation.size, kUnboundedEnd,
                        &Mutation::recovery_tick);
      case OperationKind::kAppend:
        return check_size(operation, operation.offset, operation.offset, &Mutation::loss_tick);
      case OperationKind::kStat:
        if (!S_ISREG(operation.state.mode)) return {};
        // A file whose end may be lost has one more byte, which cannot be read.
        if (operation.size > 0 &&
            operation.state.incomplete_ranges.contains(operation.size - 1, operation.size)) {
          return check_size(operation, operation.size - 1, operation.size, &Mutation::loss_tick);
        }
        return check_size(operation, operation.size, operation.size, &Mutation::recovery_tick);
      default:
        return {};
    }
  }

  // Requires a size in [minimum, maximum]. A write need not count after its `exemption` tick.
  Result<void> check_size(const Operation& observer, uint64_t minimum, uint64_t maximum,
                          Tick Mutation::* exemption) const {
    Tick replacement_tick = 0;
    for (const Mutation& base : mutations_) {
      if (!base.is_truncation() || base.start > observer.end) continue;
      if (base.end < replacement_tick) break;
      if (!base.has_unknown_outcome && base.end < observer.start) {
        replacement_tick = std::max(replacement_tick, base.start);
      }
      uint64_t certain_size = base.begin_offset;
      // The largest size that a write which may or may not count gives, up to `maximum`.
      uint64_t possible_size = 0;
      for (const Mutation& write : mutations_) {
        if (write.end < base.start) break;
        if (!write.may_extend_file() || write.start >= observer.end) continue;
        if (write.operation == &observer) continue;
        if (write.*exemption < observer.end || (write.is_copy() && write.has_unknown_outcome)) {
          // A part of it may remain, or a page that was mapped in the hole before it.
          possible_size = std::max(possible_size, std::min(write.end_offset, maximum));
        } else if (!write.has_unknown_outcome && write.start > base.end &&
                   write.end < observer.start) {
          certain_size = std::max(certain_size, write.end_offset);
        } else if (write.end_offset <= maximum) {
          possible_size = std::max(possible_size, write.end_offset);
        }
      }
      if (certain_size <= maximum && std::max(certain_size, possible_size) >= minimum) return {};
    }
    return make_violation("wrong file size", observer);
  }

  // A copy has the bytes that a read of its source could have returned while it ran.
  bool has_bytes(Mutation& mutation, uint64_t offset, std::string_view bytes) {
    if (!mutation.is_copy()) return mutation.has_bytes(offset, bytes);
    if (std::exchange(mutation.is_being_resolved, true)) return false;
    const Operation& copy = *mutation.operation;
    const Operation read{.kind = OperationKind::kCopy,
                         .start = copy.start,
                         .end = copy.end,
                         .offset = copy.source_offset + (offset - copy.offset),
                         .data = Buffer::copy_from(bytes)};
    const bool is_possible = files_.at(copy.source_inode_id).check_bytes(read).has_value();
    mutation.is_being_resolved = false;
    return is_possible;
  }

  Result<void> check_bytes(const Operation& read) {
    const uint64_t end_offset = read.offset + read.data.size();
    std::vector<Mutation*> overlapping;
    std::vector<uint64_t> boundaries{read.offset, end_offset};
    // Each segment of a write is lost separately, and so is each page that is written back over it.
    for (uint64_t index = (read.offset / kPageSize) + 1;
         !record_.losses.empty() && index * kPageSize < end_offset; ++index) {
      boundaries.push_back(index * kPageSize);
    }
    Tick replacement_tick = 0;
    for (Mutation& mutation : mutations_) {
      if (mutation.end < replacement_tick) break;
      if (mutation.start > read.end || mutation.begin_offset >= end_offset ||
          mutation.end_offset <= read.offset) {
        continue;
      }
      overlapping.push_back(&mutation);
      if (mutation.begin_offset > read.offset) boundaries.push_back(mutation.begin_offset);
      if (mutation.end_offset < end_offset) boundaries.push_back(mutation.end_offset);
      if (mutation.begin_offset <= read.offset && mutation.end_offset >= end_offset &&
          is_certain(mutation, read)) {
        replacement_tick = std::max(replacement_tick, mutation.start);
      }
    }
    std::ranges::sort(boundaries);
    for (size_t index = 1; index < boundaries.size(); ++index) {
      if (boundaries[index - 1] == boundaries[index]) continue;
      CAPFS_RETURN_IF_ERROR(
          check_range(read, overlapping, boundaries[index - 1], boundaries[index]));
    }
    return {};
  }

  // True if `read` must reflect `mutation`, or a later one.
  static bool is_certain(const Mutation& mutation, const Operation& read) {
    return !mutation.has_unknown_outcome && mutation.end < read.start &&
           mutation.recovery_tick > read.end;
  }

  // No mutation begins or ends inside [begin, end).
  Result<void> check_range(const Operation& read, const std::vector<Mutation*>& mutations,
                           uint64_t begin, uint64_t end) {
    const std::string_view bytes = read.data.get_view().substr(begin - read.offset, end - begin);
    const Mutation* replacement = nullptr;
    std::vector<Mutation*> sources;
    std::vector<Mutation*> lost_writes;
    for (Mutation* mutation : mutations) {
      if (mutation->begin_offset > begin || mutation->end_offset < end) continue;
      if (replacement != nullptr && mutation->end < replacement->start) break;
      if (has_bytes(*mutation, begin, bytes)) {
        sources.push_back(mutation);
      } else if (sources.empty() && mutation->final_tick < read.start) {
        lost_writes.push_back(mutation);
      }
      if (is_certain(*mutation, read) &&
          (replacement == nullptr || mutation->start > replacement->start)) {
        replacement = mutation;
      }
    }
    if (sources.empty()) {
      const bool is_zero = Mutation().has_bytes(begin, bytes);
      return make_violation(
          fmt::format("{} in [{},{}), expected those of ({})", is_zero ? "zeros" : "wrong bytes",
                      begin, end,
                      replacement->operation ? replacement->operation->format() : "a new file"),
          read);
    }
    // The read of has_bytes() may not have happened, so it is no evidence.
    if (read.kind == OperationKind::kCopy) return {};
    if (sources.size() == 1 && sources.front()->final_tick < read.start &&
        bytes.size() >= kMinIdentifyingBytes) {
      sources.front()->present_ranges.add(begin, end);
      lost_writes.push_back(sources.front());
    }
    for (Mutation* write : lost_writes) {
      if (write != sources.front()) write->absent_ranges.add(begin, end);
      if (write->absent_ranges.overlaps(begin, end) && write->present_ranges.overlaps(begin, end)) {
        return make_violation(fmt::format("reads after the loss of ({}) disagree on [{},{})",
                                          write->operation->format(), begin, end),
                              read);
      }
    }
    return {};
  }

  const History& history_;
  std::map<InodeId, FileChecker>& files_;
  const InodeRecord& record_;
  std::vector<const Operation*> operations_;
  std::set<const Operation*> mixed_calls_;
  // The latest end first.
  std::vector<Mutation> mutations_;
};

}  // namespace

Result<void> check_file_contents(const History& history) {
  std::map<InodeId, std::vector<const Operation*>> operations_by_inode;
  for (const Operation& operation : history.operations) {
    if (operation.entry.parent_id == 0)
      operations_by_inode[operation.inode_id].push_back(&operation);
  }
  std::map<InodeId, FileChecker> files;
  for (auto& [inode_id, operations] : operations_by_inode) {
    const auto entry = files.try_emplace(inode_id, history, files, inode_id, std::move(operations));
    CAPFS_RETURN_IF_ERROR(entry.first->second.collect_mutations());
  }
  for (auto& [inode_id, file] : files) CAPFS_RETURN_IF_ERROR(file.check_operations());
  return {};
}

}  // namespace capfs::sim
