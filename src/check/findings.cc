#include "check/findings.h"

#include <algorithm>
#include <set>

namespace capfs::check {
namespace {

constexpr uint64_t kMaxExampleCountPerKind = 5;
constexpr size_t kContextOperationCount = 12;

}  // namespace

void Findings::add_violation(ViolationKind kind, const std::string& description,
                             const Operation& operation, std::vector<uint32_t> related_ids,
                             const OperationList& context) {
  if (++violation_counts[kind] > kMaxExampleCountPerKind) return;
  related_ids.insert(related_ids.end(), {operation.id, operation.descriptor});
  std::set<uint32_t> ids(related_ids.begin(), related_ids.end());
  const auto end =
      std::ranges::upper_bound(context, operation.start_time, {}, &Operation::start_time);
  for (auto entry = end - std::min<ptrdiff_t>(end - context.begin(), kContextOperationCount);
       entry != end; ++entry) {
    ids.insert((*entry)->id);
  }
  Violation violation = {.kind = kind,
                         .description = fmt::format("#{}: {}", operation.id, description)};
  for (const uint32_t id : ids) {
    if (id == 0 || id > history_->operations.size()) continue;
    const bool is_related = std::ranges::find(related_ids, id) != related_ids.end();
    violation.excerpt.push_back((is_related ? "* " : "  ") +
                                history_->format_operation(history_->get_operation(id)));
  }
  violations.push_back(std::move(violation));
}

}  // namespace capfs::check
