// The part of NamespaceStore that indexes the trash entries.

#include "metadata/files/namespace/namespace_store.h"
#include "metadata/files/namespace/record_keys.h"

namespace capfs::files {
namespace {

std::string make_expiry_key(InodeId parent_id, const proto::DirectoryEntry& entry) {
  return make_key(Table::kTrashExpiries, {entry.trash().expiry_ns(), parent_id}) + entry.name();
}

}  // namespace

bool NamespaceStore::has_trash(InodeId directory_id) const {
  bool has_trash_entry = false;
  scan_stored_entries(directory_id, "", [&](const proto::DirectoryEntry& entry) {
    has_trash_entry = entry.has_trash();
    return false;
  });
  return has_trash_entry;
}

void NamespaceStore::update_trash_index(InodeId parent_id, const proto::DirectoryEntry& entry) {
  if (const std::optional<proto::DirectoryEntry> old_entry = find_entry(parent_id, entry.name())) {
    store_.erase(make_expiry_key(parent_id, *old_entry));
    totals_.set_trash_entry_count(totals_.trash_entry_count() - 1);
  }
  if (entry.inode_id() == 0) return;
  store_.put(make_expiry_key(parent_id, entry), entry.SerializeAsString());
  totals_.set_trash_entry_count(totals_.trash_entry_count() + 1);
}

void NamespaceStore::scan_trash_by_expiry(
    const Visitor<InodeId, const proto::DirectoryEntry&>& visitor) const {
  const std::string prefix = make_key(Table::kTrashExpiries, {});
  store_.scan(prefix, make_prefix_end(prefix), [&](std::string_view key, std::string_view value) {
    return visitor(parse_key_field(key, 1), parse_record<proto::DirectoryEntry>(key, value));
  });
}

}  // namespace capfs::files
