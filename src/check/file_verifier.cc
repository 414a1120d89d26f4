#include "check/file_verifier.h"

#include <algorithm>
#include <optional>
#include <set>
#include <unordered_set>

#include "check/file_model.h"

namespace capfs::check {
namespace {

// close() does not wait for the commit that it starts.
constexpr Time kCommitDelayAfterClose = kSecond;
constexpr uint64_t kMinPageSize = 4096;

std::vector<Assignment> get_content(const Operation& read) {
  std::vector<Assignment> content;
  uint64_t offset = read.offset;
  for (const ContentRun& run : read.runs) {
    content.push_back({{offset, offset + run.length}, run.write_id});
    offset += run.length;
  }
  return content;
}

class FileVerifier {
 public:
  FileVerifier(const HistoryIndex& index, const OperationList& operations, Findings& findings)
      : index_(index),
        history_(index.get_history()),
        operations_(operations),
        findings_(findings),
        model_(index, operations) {}

  void verify_operations() {
    replay_operations(operations_, std::bind_front(&FileVerifier::start_operation, this),
                      std::bind_front(&FileVerifier::complete_operation, this));
  }

 private:
  void start_operation(const Operation& operation) {
    const bool has_bus_error = operation.error_number == EFAULT && !may_fault_past_end(operation);
    if (has_bus_error && operation.is_past_cached_size) {
      ++findings_.exception_counts[ExceptionKind::kSigbusPastCachedSize];
    }
    const bool has_io_error =
        operation.error_number == EIO || (has_bus_error && !operation.is_past_cached_size);
    if (operation.is_file_change()) model_.start_change(operation);
    if (operation.is_read() && operation.is_complete()) verify_read(operation);
    if (operation.is_stat() && operation.is_successful()) verify_size(operation);
    if (operation.was_incomplete) verify_recovery(operation);
    if (has_io_error) {
      if (operation.is_read()) ++findings_.coverage_counts[CoverageKind::kReadError];
      if (operation.is_file_change() || operation.kind == Invocation::FSYNC) {
        ++findings_.coverage_counts[CoverageKind::kWriterError];
      }
    }
  }

  // Returns true if the page at which `access` got SIGBUS may have been past the end of the file.
  bool may_fault_past_end(const Operation& access) const {
    // A store does not record its progress.
    uint64_t offset = access.is_read() ? access.offset : access.offset + access.length - 1;
    for (const ContentRun& run : access.runs) offset += run.length;
    offset -= offset % kMinPageSize;
    return model_.evaluate_observation(access, Aspect::kExistence, {{offset, offset + 1}, 0})
               .explanation == Explanation::kCurrent;
  }

  void complete_operation(const Operation& operation) {
    if (operation.is_file_change()) model_.complete_change(operation);
    if (operation.was_incomplete) last_recovery_time_ = operation.start_time;
    if (valid_read_ids_.erase(operation.id) == 0) return;
    for (const Assignment& content : get_content(operation)) model_.apply_read(operation, content);
  }

  void verify_read(const Operation& read) {
    std::set<CoverageKind> coverage;
    const auto is_valid = [&](Aspect aspect, const Assignment& observation) {
      const Evaluation evaluation = model_.evaluate_observation(read, aspect, observation);
      if (evaluation.explanation == Explanation::kRecovered) {
        coverage.insert(CoverageKind::kReadAfterRecovery);
      } else if (evaluation.explanation != Explanation::kCurrent) {
        report_violation(read, aspect, observation, evaluation);
        return false;
      }
      return true;
    };
    uint64_t end = read.offset;
    for (const Assignment& content : get_content(read)) {
      if (!is_valid(Aspect::kContent, content)) return;
      end = content.range.end;
      if (content.value != kZeros) {
        add_coverage(read, history_.get_operation(content.value), coverage);
      } else if (read.kind != Invocation::MMAP) {
        // Only a mapping shows zeros past the end of the file.
        if (!is_valid(Aspect::kExistence, {{end - 1, end}, 1})) return;
      }
    }
    if (read.is_end_of_file && !is_valid(Aspect::kExistence, {{end, end + 1}, 0})) return;
    valid_read_ids_.insert(read.id);
    for (const CoverageKind kind : coverage) ++findings_.coverage_counts[kind];
  }

  void add_coverage(const Operation& read, const Operation& write,
                    std::set<CoverageKind>& coverage) const {
    if (write.worker_index == read.worker_index || write.end_time > read.start_time) return;
    coverage.insert(CoverageKind::kRemoteRead);
    if (!index_.is_durable(write)) coverage.insert(CoverageKind::kRemoteUnsyncedRead);
    if (index_.get_durable_time(write) < read.start_time)
      coverage.insert(CoverageKind::kSyncedRead);
    if (history_.get_operation(read.descriptor).end_time < write.start_time) {
      coverage.insert(CoverageKind::kEarlierDescriptorRead);
    }
  }

  ViolationKind classify_content(const Operation& read, uint64_t write_id,
                                 const Evaluation& evaluation) const {
    if (write_id == kZeros) return ViolationKind::kZeros;
    if (write_id > history_.operations.size()) return ViolationKind::kCorruptBytes;
    const Operation& write = history_.get_operation(write_id);
    if (!write.is_file_change() || write.inode != read.inode || write.start_time > read.end_time) {
      return ViolationKind::kCorruptBytes;
    }
    const bool is_overwritten =
        evaluation.last_change != nullptr && evaluation.last_change->end_time > write.start_time;
    return !is_overwritten && model_.find_recovery(write.start_time, read.end_time) != nullptr
               ? ViolationKind::kLateWrite
               : ViolationKind::kOldBytes;
  }

  void report_violation(const Operation& observer, Aspect aspect, const Assignment& observation,
                        const Evaluation& evaluation) {
    ViolationKind kind =
        observation.value == 0 ? ViolationKind::kShortFile : ViolationKind::kLongFile;
    std::vector<uint32_t> related_ids;
    if (aspect == Aspect::kContent) {
      kind = classify_content(observer, observation.value, evaluation);
      related_ids.push_back(observation.value);
    }
    std::string description =
        fmt::format("wrong result at [{},{})", evaluation.range.begin, evaluation.range.end);
    if (const Operation* change = evaluation.last_change) {
      description += fmt::format(", after #{} had taken effect", change->id);
      related_ids.push_back(change->id);
      const Operation* recovery = model_.find_recovery(change->start_time, observer.end_time);
      if (recovery != nullptr) related_ids.push_back(recovery->id);
      if (recovery != nullptr && index_.is_durable(*change) && kind != ViolationKind::kLateWrite &&
          kind != ViolationKind::kCorruptBytes) {
        kind = ViolationKind::kSyncedDataLost;
      }
    }
    if (evaluation.explanation == Explanation::kUnrecovered) {
      description += "; if that write was lost, the read had to fail";
    }
    findings_.add_violation(kind, description, observer, related_ids, operations_);
  }

  // Returns true if a worker that may have written the file had a fault since the last recovery.
  bool may_be_incomplete(const Operation& observer) const {
    const auto last =
        std::ranges::upper_bound(operations_, observer.end_time, {}, &Operation::start_time);
    return std::any_of(
        std::reverse_iterator(last), operations_.rend(), [&](const Operation* operation) {
          return (operation->is_writable || operation->is_file_change()) &&
                 index_.has_fault(operation->worker_index,
                                  std::max(operation->start_time, last_recovery_time_),
                                  observer.end_time);
        });
  }

  // Returns true if a worker had a fault while it could store to a page without a request: from a
  // page read beside a writable descriptor until its last such descriptor is closed. An fsync
  // removes the pages of earlier reads, unless the worker has mapped the file.
  bool has_lost_writable_page(const Operation& recovery) const {
    struct Writer {
      size_t descriptor_count = 0;
      Time open_time = kNever;
      Time page_time = kNever;
      Time last_page_time = 0;  // The end of the last page read; kNever after a mapping.
    };
    std::map<uint32_t, Writer> writers;
    for (const Operation* operation : operations_) {
      if (operation->start_time > recovery.end_time) break;
      Writer& writer = writers[operation->worker_index];
      if (operation->is_writable && writer.descriptor_count++ == 0) {
        writer.open_time = operation->end_time;
      }
      if (operation->kind == Invocation::MMAP || operation->kind == Invocation::STORE) {
        writer.last_page_time = kNever;
      }
      if (operation->descriptor == 0 || writer.descriptor_count == 0) continue;
      const Operation& opening = history_.get_operation(operation->descriptor);
      // Only an earlier read-only descriptor can have found the file page-cacheable.
      const bool may_be_page_cacheable =
          !opening.is_writable && opening.start_time < writer.open_time;
      Time release_time = kNever;
      if (operation->kind == Invocation::MMAP || operation->kind == Invocation::SENDFILE ||
          (operation->kind == Invocation::READ && may_be_page_cacheable)) {
        writer.page_time = std::min(writer.page_time, operation->start_time);
        writer.last_page_time = std::max(writer.last_page_time, operation->end_time);
      } else if (operation->kind == Invocation::FSYNC && operation->is_successful() &&
                 writer.last_page_time < operation->start_time) {
        release_time = operation->start_time;
      } else if (operation->kind == Invocation::CLOSE && operation->is_successful() &&
                 opening.is_writable && --writer.descriptor_count == 0) {
        release_time = operation->end_time + kCommitDelayAfterClose;
      }
      if (release_time == kNever || writer.page_time == kNever) continue;
      const Time page_time = std::exchange(writer.page_time, kNever);
      if (index_.has_fault(operation->worker_index, page_time, release_time)) return true;
    }
    return std::ranges::any_of(writers, [&](const auto& entry) {
      return entry.second.page_time != kNever &&
             index_.has_fault(entry.first, entry.second.page_time, recovery.end_time);
    });
  }

  // The size of a file with buffered writes is not committed, so it constrains no later result.
  void verify_size(const Operation& stat) {
    // An incomplete file reports one more byte, so that the kernel does not assume its end.
    const bool is_after_lost_write = stat.size % kWordSize == 1 && may_be_incomplete(stat);
    const uint64_t size = std::min(stat.size - (is_after_lost_write ? 1 : 0), kEndOfRegister - 1);
    const Assignment end_of_file = {{size, size + 1}, 0};
    const Assignment last_byte = {{size == 0 ? 0 : size - 1, size}, 1};
    bool is_remote = false;
    for (const Assignment& observation : {end_of_file, last_byte}) {
      const Evaluation evaluation =
          model_.evaluate_observation(stat, Aspect::kExistence, observation);
      // Without that byte, a program that reads `size` bytes would not notice the loss.
      if (evaluation.explanation == Explanation::kNone ||
          (evaluation.explanation == Explanation::kUnrecovered && !is_after_lost_write)) {
        return report_violation(stat, Aspect::kExistence, observation, evaluation);
      }
      is_remote |= evaluation.last_change != nullptr &&
                   evaluation.last_change->worker_index != stat.worker_index;
    }
    if (size % kWordSize != 0) {
      findings_.add_violation(ViolationKind::kCorruptBytes, "no operation produces this size", stat,
                              {}, operations_);
    } else if (is_after_lost_write) {
      ++findings_.exception_counts[ExceptionKind::kSizeAfterLostWrite];
    } else if (is_remote) {
      ++findings_.coverage_counts[CoverageKind::kRemoteSize];
    }
  }

  // A file that only its creator wrote cannot become incomplete once all of it is synced.
  void verify_recovery(const Operation& recovery) {
    ++findings_.coverage_counts[CoverageKind::kRecovery];
    const Operation* last_change = nullptr;
    for (const Operation* operation : operations_) {
      if (!operation->is_file_change()) continue;
      if (history_.get_operation(operation->descriptor).kind != Invocation::CREATE ||
          index_.get_durable_time(*operation) > recovery.start_time) {
        return;
      }
      last_change = operation;
    }
    if (last_change == nullptr) return;
    findings_.add_violation(has_lost_writable_page(recovery)
                                ? ViolationKind::kSyncedCachedFileIncomplete
                                : ViolationKind::kSyncedFileIncomplete,
                            "the file was incomplete although all its writes were synced", recovery,
                            {last_change->id}, operations_);
  }

  const HistoryIndex& index_;
  const History& history_;
  const OperationList& operations_;
  Findings& findings_;
  FileModel model_;
  Time last_recovery_time_ = 0;  // The start of the last completed one that had an effect.
  std::unordered_set<uint32_t> valid_read_ids_;  // Until their completion.
};

}  // namespace

void verify_files(const HistoryIndex& index, Findings& findings) {
  std::map<uint64_t, OperationList> operations_by_inode;
  std::map<uint64_t, OperationList> unresolved_creations_by_name;
  for (const Operation& operation : index.get_history().operations) {
    if (operation.kind == Invocation::CREATE && !operation.has_result())
      unresolved_creations_by_name[operation.name].push_back(&operation);
    const bool has_file = operation.descriptor != 0 || operation.is_successful();
    if (operation.inode != 0 && has_file)
      operations_by_inode[operation.inode].push_back(&operation);
  }
  for (auto& [inode, operations] : operations_by_inode) {
    if (std::ranges::find(operations, Invocation::CREATE, &Operation::kind) == operations.end()) {
      // Its creation has an unknown outcome, and may have left the file incomplete.
      const OperationList& creations = unresolved_creations_by_name[operations.front()->name];
      operations.insert(operations.end(), creations.begin(), creations.end());
      std::ranges::sort(operations, {}, &Operation::start_time);
    }
    FileVerifier(index, operations, findings).verify_operations();
  }
}

}  // namespace capfs::check
