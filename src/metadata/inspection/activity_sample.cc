#include "metadata/inspection/activity_sample.h"

#include <algorithm>

#include "metadata/files/state_machine/command_executor.h"
#include "protocol/limits.h"
#include "protocol/request_access.h"

namespace capfs::files {
namespace {

// Far above the rows that are shown, because a client's counts are summed over the shards.
constexpr size_t kMaxReportedClientCount = 2048;

// Returns the `row_count` entries with the highest count. The key breaks ties.
template <typename Map, typename GetCount>
auto select_busiest(const Map& map, size_t row_count, GetCount get_count) {
  std::vector<std::pair<typename Map::key_type, typename Map::mapped_type>> rows(map.begin(),
                                                                                 map.end());
  std::ranges::sort(rows, [&](const auto& left, const auto& right) {
    return std::tuple(get_count(right.second), left.first) <
           std::tuple(get_count(left.second), right.first);
  });
  rows.resize(std::min(rows.size(), row_count));
  return rows;
}

}  // namespace

void ActivitySample::add_request(SessionId session_id, const proto::SessionRequest& request) {
  if (!has_reply(request)) return;
  ++request_count_;
  ++session_counts_[session_id];
  if (request.has_commit()) {
    count_file({request.commit().inode_id(), ""}, session_id);
  } else if (request.has_create()) {
    count_file({request.create().parent_id(), ""}, session_id);
  } else if (std::optional<RequestAccess> access = get_request_access(request)) {
    for (const InodeId inode_id : access->inode_ids) count_file({inode_id, ""}, session_id);
    for (RequestAccess::Entry& entry : access->entries) {
      count_file({entry.parent_id, ""}, session_id);
      if (request.has_lookup() && !entry.name.empty() && entry.name.size() <= kMaxNameLength) {
        count_file({entry.parent_id, std::move(entry.name)}, session_id);
      }
    }
  }
}

void ActivitySample::count_file(FileKey key, SessionId session_id) {
  FileUse& use = file_uses_[std::move(key)];
  use = {use.request_count + 1, session_id};
  if (file_uses_.size() <= kMaxFileCount) return;
  for (auto entry = file_uses_.begin(); entry != file_uses_.end();) {
    const auto current = entry++;
    if (--current->second.request_count == 0) file_uses_.erase(current);
  }
}

std::map<InodeId, SessionId> ActivitySample::summarize(
    const SessionTable& sessions, size_t file_count,
    proto::SampleActivityResponse& response) const {
  response.set_request_count(request_count_);
  for (const auto& [session_id, request_count] :
       select_busiest(session_counts_, kMaxReportedClientCount, std::identity())) {
    const Session* session = sessions.find(session_id);
    if (session == nullptr) continue;
    proto::SampleActivityResponse::Client& client = *response.add_clients();
    client.set_name(session->identity.client_name());
    client.set_request_count(request_count);
  }
  std::map<InodeId, SessionId> session_ids;
  for (const auto& [key, use] :
       select_busiest(file_uses_, file_count, std::mem_fn(&FileUse::request_count))) {
    proto::SampleActivityResponse::File& file = *response.add_files();
    file.set_inode_id(key.first);
    file.set_entry_name(key.second);
    file.set_request_count(use.request_count);
    session_ids.emplace(key.first, use.last_session_id);
  }
  return session_ids;
}

}  // namespace capfs::files
