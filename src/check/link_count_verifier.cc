#include "check/link_count_verifier.h"

#include <algorithm>

namespace capfs::check {
namespace {

class Intervals {
 public:
  void add(Time begin, Time end) {
    begins_.push_back(begin);
    ends_.push_back(end);
  }
  void sort() {
    std::ranges::sort(begins_);
    std::ranges::sort(ends_);
  }
  // Returns how many begin before `begin_limit`, less how many end before `end_limit`.
  int64_t count_open(Time begin_limit, Time end_limit) const {
    return (std::ranges::lower_bound(begins_, begin_limit) - begins_.begin()) -
           (std::ranges::lower_bound(ends_, end_limit) - ends_.begin());
  }

 private:
  std::vector<Time> begins_;
  std::vector<Time> ends_;
};

// When each of a file's links existed.
struct Links {
  Intervals certain;
  Intervals possible;
  bool has_known_creation = false;
  OperationList changes;
};

// `changes` are the operations that may have changed `name`.
void add_links(const HistoryIndex& index, uint64_t name, const OperationList& changes,
               std::map<uint64_t, Links>& links_by_inode) {
  Time latest_applied_time = 0;
  for (auto position = changes.begin(); position != changes.end(); ++position) {
    const Operation& change = **position;
    const Time applied_time = index.get_applied_time(change);
    const bool may_be_overtaken = latest_applied_time > change.start_time;
    latest_applied_time = std::max(latest_applied_time, applied_time);
    if (change.inode == 0 || change.name != name) continue;

    Links& links = links_by_inode[change.inode];
    links.has_known_creation |= change.kind == Invocation::CREATE;
    links.changes.push_back(&change);
    const auto replacement =
        std::find_if(std::ranges::upper_bound(changes, applied_time, {}, &Operation::start_time),
                     changes.end(), [](const Operation* other) { return other->is_successful(); });
    links.possible.add(change.start_time,
                       replacement == changes.end() ? kNever : (*replacement)->end_time);
    const Time next_time = position + 1 == changes.end() ? kNever : position[1]->start_time;
    if (change.is_successful() && !may_be_overtaken && change.end_time < next_time) {
      links.certain.add(change.end_time, next_time);
    }
  }
}

}  // namespace

void verify_link_counts(const HistoryIndex& index, const OperationsByName& operations_by_name,
                        Findings& findings) {
  std::map<uint64_t, Links> links_by_inode;
  for (const auto& [name, operations] : operations_by_name) {
    OperationList changes = operations;
    std::erase_if(changes, [](const Operation* other) { return !other->may_change_name(); });
    add_links(index, name, changes, links_by_inode);
  }
  for (auto& [inode, links] : links_by_inode) {
    links.certain.sort();
    links.possible.sort();
    std::ranges::sort(links.changes, {}, &Operation::start_time);
  }
  for (const Operation& stat : index.get_history().operations) {
    const auto entry = links_by_inode.find(stat.inode);
    if (!stat.is_stat() || !stat.is_successful() || entry == links_by_inode.end()) continue;
    const Links& links = entry->second;
    const int64_t minimum = links.certain.count_open(stat.start_time, stat.end_time);
    const int64_t maximum = links.possible.count_open(stat.end_time, stat.start_time) +
                            (links.has_known_creation ? 0 : 1);
    if (stat.link_count < minimum || stat.link_count > maximum) {
      findings.add_violation(ViolationKind::kWrongLinkCount,
                             fmt::format("expected {} to {} links", minimum, maximum), stat, {},
                             links.changes);
    } else if (minimum > 1) {
      ++findings.coverage_counts[CoverageKind::kHardLinkCount];
    }
  }
}

}  // namespace capfs::check
