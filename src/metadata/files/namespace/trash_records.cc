// The part of NamespaceStore that indexes the trash entries, and tracks pending retentions.

#include <algorithm>

#include "metadata/files/namespace/namespace_store.h"
#include "metadata/files/namespace/record_keys.h"
#include "protocol/trash.h"

namespace capfs::files {

std::string NamespaceStore::make_trash_position(InodeId parent_id,
                                                const proto::DirectoryEntry& entry) {
  return make_key(Table::kTrashExpiries, {get_due_time_ns(entry), parent_id}) + entry.name();
}

void NamespaceStore::announce_retention(uint32_t seconds) {
  if (seconds == 0) return;
  totals_.set_pending_retention_seconds(std::max(totals_.pending_retention_seconds(), seconds));
  totals_.set_retention_serial(totals_.retention_serial() + 1);
}

void NamespaceStore::finish_retention(uint64_t serial) {
  if (serial == totals_.retention_serial()) totals_.clear_pending_retention_seconds();
}

bool NamespaceStore::has_trash(InodeId directory_id) const {
  bool has_trash_entry = false;
  scan_stored_entries(directory_id, "", [&](const proto::DirectoryEntry& entry) {
    has_trash_entry = entry.has_trash();
    return false;
  });
  return has_trash_entry;
}

std::optional<proto::DirectoryEntry> NamespaceStore::find_last_version(
    InodeId parent_id, std::string_view trash_name) const {
  std::optional<proto::DirectoryEntry> last_entry = find_entry(parent_id, trash_name);
  const std::string_view prefix = trash_name.substr(0, trash_name.size() - kTrashTimeLength);
  scan_stored_entries(parent_id, trash_name, [&](const proto::DirectoryEntry& entry) {
    if (!entry.name().starts_with(prefix)) return false;
    last_entry = entry;
    return true;
  });
  return last_entry;
}

void NamespaceStore::update_trash_index(InodeId parent_id, const proto::DirectoryEntry& entry) {
  if (const std::optional<proto::DirectoryEntry> old_entry = find_entry(parent_id, entry.name())) {
    store_.erase(make_trash_position(parent_id, *old_entry));
    totals_.set_trash_entry_count(totals_.trash_entry_count() - 1);
    totals_.set_trash_bytes(totals_.trash_bytes() - old_entry->trash().tree_bytes());
  }
  if (entry.inode_id() == 0) return;
  store_.put(make_trash_position(parent_id, entry), entry.SerializeAsString());
  totals_.set_trash_entry_count(totals_.trash_entry_count() + 1);
  totals_.set_trash_bytes(totals_.trash_bytes() + entry.trash().tree_bytes());
}

void NamespaceStore::scan_trash_by_expiry(
    const Visitor<InodeId, const proto::DirectoryEntry&>& visitor,
    std::string_view after_position) const {
  const std::string prefix = make_key(Table::kTrashExpiries, {});
  const std::string begin = std::max(prefix, std::string(after_position) + '\0');
  store_.scan(begin, make_prefix_end(prefix), [&](std::string_view key, std::string_view value) {
    return visitor(parse_key_field(key, 1), parse_record<proto::DirectoryEntry>(key, value));
  });
}

}  // namespace capfs::files
