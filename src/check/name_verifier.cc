#include "check/name_verifier.h"

#include <algorithm>

#include "check/link_count_verifier.h"
#include "check/names.h"
#include "check/register_verifier.h"

namespace capfs::check {
namespace {

// The value of a name is an inode number, or one of these.
constexpr uint64_t kAbsent = 0;
constexpr uint64_t kUnknownInode = UINT64_MAX;
constexpr uint64_t kMissingParent = UINT64_MAX - 1;

using Creations = std::unordered_map<uint64_t, const Operation*>;  // By inode.

class NameVerifier final : public RegisterVerifier {
 public:
  NameVerifier(const HistoryIndex& index, const Creations& creations, uint64_t name,
               const OperationList& operations, Findings& findings)
      : RegisterVerifier(index, operations, findings), creations_(creations), name_(name) {}

 private:
  std::optional<uint64_t> get_stored_value(const Operation& operation) const override {
    if (!operation.may_change_name()) return std::nullopt;
    if (operation.kind == Invocation::UNLINK || operation.source_name == name_) return kAbsent;
    return operation.inode != 0 ? operation.inode : kUnknownInode;
  }

  std::optional<uint64_t> get_observed_value(const Operation& operation) const override {
    if (!operation.has_result() || operation.kind == Invocation::FINAL_READ) return std::nullopt;
    if (operation.kind == Invocation::RENAME && operation.name == name_) return std::nullopt;
    if (operation.kind == Invocation::CREATE || operation.kind == Invocation::LINK) {
      if (operation.error_number != ENOENT) {
        return operation.is_successful() ? kAbsent : kUnknownInode;
      }
      // A file without a name cannot be linked.
      if (operation.kind == Invocation::LINK) return std::nullopt;
      return kMissingParent;
    }
    if (operation.error_number == ENOENT) return kAbsent;
    return operation.inode != 0 ? operation.inode : kUnknownInode;
  }

  bool is_match(uint64_t stored_value, uint64_t observed_value) const override {
    if (stored_value == observed_value) return true;
    if (stored_value == kAbsent || observed_value == kAbsent || observed_value == kMissingParent) {
      return false;
    }
    return observed_value == kUnknownInode ||
           (stored_value == kUnknownInode && !creations_.contains(observed_value));
  }

  const Creations& creations_;
  const uint64_t name_;
};

// The value of a moved directory is the index of its parent. So the directory is never in two
// parents or in none.
class MoveVerifier final : public RegisterVerifier {
 public:
  using RegisterVerifier::RegisterVerifier;

 private:
  // Marks the observation that the directory is not in that parent.
  static constexpr uint64_t kNegation = uint64_t{1} << 63;

  std::optional<uint64_t> get_stored_value(const Operation& operation) const override {
    if (!operation.may_change_name()) return std::nullopt;
    return get_parent_index(operation.name);
  }

  std::optional<uint64_t> get_observed_value(const Operation& operation) const override {
    if (!operation.has_result()) return std::nullopt;
    const bool is_move = operation.kind == Invocation::MOVE;
    return get_parent_index(is_move ? operation.source_name : operation.name) |
           (operation.is_successful() ? 0 : kNegation);
  }

  bool is_match(uint64_t stored_value, uint64_t observed_value) const override {
    return (stored_value == (observed_value & ~kNegation)) != (observed_value >= kNegation);
  }
};

void verify_final_read(const History& history, uint64_t name, const OperationList& operations,
                       Findings& findings) {
  if (get_name_class(name) == NameClass::kTemporary || !history.is_finished) return;
  if (std::ranges::any_of(operations, [](const Operation* operation) {
        return operation->kind == Invocation::FINAL_READ && operation->is_successful();
      })) {
    ++findings.coverage_counts[CoverageKind::kFinalRead];
  } else if (std::ranges::any_of(operations, [&](const Operation* operation) {
               return operation->is_successful() && operation->may_change_name() &&
                      operation->name == name && operation->kind != Invocation::UNLINK;
             })) {
    findings.add_violation(
        ViolationKind::kUnreadableFile,
        fmt::format("no worker could read {} after the workload", format_name(name)),
        *operations.back(), {operations.front()->id}, operations);
  }
}

}  // namespace

void verify_names(const HistoryIndex& index, Findings& findings) {
  OperationsByName operations_by_name;
  std::map<uint64_t, OperationList> operations_by_directory;
  Creations creations;
  for (const Operation& operation : index.get_history().operations) {
    if (get_name_class(operation.name) == NameClass::kMoved) {
      operations_by_directory[get_moved_directory_index(operation.name)].push_back(&operation);
      continue;
    }
    for (const uint64_t name : {operation.name, operation.source_name}) {
      if (name != 0) operations_by_name[name].push_back(&operation);
    }
    if (operation.kind != Invocation::CREATE || !operation.is_successful()) continue;
    const auto [creation, is_new] = creations.try_emplace(operation.inode, &operation);
    if (!is_new) {
      findings.add_violation(ViolationKind::kReusedInode,
                             fmt::format("two files have inode={}", operation.inode), operation,
                             {creation->second->id}, {});
    }
  }
  for (const auto& [name, operations] : operations_by_name) {
    NameVerifier(index, creations, name, operations, findings)
        .verify_operations(format_name(name), ViolationKind::kStaleName, CoverageKind::kRemoteName);
    verify_final_read(index.get_history(), name, operations, findings);
  }
  for (const auto& [directory_index, operations] : operations_by_directory) {
    MoveVerifier(index, operations, findings)
        .verify_operations(fmt::format("moved-{}", directory_index),
                           ViolationKind::kMisplacedDirectory, CoverageKind::kRemoteMove);
  }
  verify_link_counts(index, operations_by_name, findings);
}

}  // namespace capfs::check
