#include "metadata/files/tables/scope_table.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxSessionScopeCount = 16384;

}  // namespace

void ScopeTable::add_scope(SessionId session_id, InodeId directory_id) {
  std::vector<InodeId>& directory_ids = directories_by_session_[session_id];
  if (directory_ids.size() >= kMaxSessionScopeCount || has_scope(session_id, directory_id)) return;
  directory_ids.push_back(directory_id);
  serials_.modify()[{directory_id, session_id}] = ++last_serial_;
}

void ScopeTable::remove_session(SessionId session_id) {
  const auto node = directories_by_session_.extract(session_id);
  if (!node) return;
  for (const InodeId directory_id : node.mapped()) {
    serials_.modify().erase({directory_id, session_id});
  }
}

bool ScopeTable::has_any_scope(InodeId directory_id) const {
  const auto first = serials_.get().lower_bound({directory_id, 0});
  return first != serials_.get().end() && first->first.first == directory_id;
}

std::vector<SessionId> ScopeTable::list_sessions(InodeId directory_id) const {
  std::vector<SessionId> session_ids;
  for (auto next = serials_.get().lower_bound({directory_id, 0});
       next != serials_.get().end() && next->first.first == directory_id; ++next) {
    session_ids.push_back(next->first.second);
  }
  return session_ids;
}

SectionWriter ScopeTable::capture() const {
  return [serials = serials_.share(), last_serial = last_serial_](std::string& output) {
    proto::SavedFileState section;
    section.set_last_scope_serial(last_serial);
    for (const auto& [key, serial] : *serials) {
      proto::SavedScope& scope = *section.add_scopes();
      scope.set_directory_id(key.first);
      scope.set_session_id(key.second);
      scope.set_serial(serial);
      section.AppendToString(&output);
      section.Clear();
    }
    section.AppendToString(&output);
  };
}

void ScopeTable::load(const proto::SavedFileState& state) {
  last_serial_ = state.last_scope_serial();
  for (const proto::SavedScope& scope : state.scopes()) {
    serials_.modify()[{scope.directory_id(), scope.session_id()}] = scope.serial();
    directories_by_session_[scope.session_id()].push_back(scope.directory_id());
  }
}

}  // namespace capfs::files
