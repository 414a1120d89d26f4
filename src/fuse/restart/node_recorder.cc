#include "fuse/restart/node_recorder.h"

#include <fmt/format.h>

namespace capfs::fuse {

NodeRecorder::NodeRecorder(RestartState& state, NodeTable& nodes, DirectoryLocations& locations,
                           EntryCache& entries, PendingUnlinks& unlinks)
    : nodes_(nodes),
      locations_(locations),
      entries_(entries),
      unlinks_(unlinks),
      node_records_(state.nodes),
      directory_records_(state.directories),
      entry_records_(state.entries),
      link_records_(state.links),
      unlink_records_(state.unlinks),
      history_records_(state.write_histories),
      unhashed_records_(state.unhashed_dentries) {
  restore_nodes();
  restore_running_calls();
  entries_.get_rename_barrier().set_record_handler(
      std::bind_front(&NodeRecorder::record_link, this));
  unlinks_.set_record_handler(std::bind_front(&NodeRecorder::record_unlink, this));
  nodes_.set_record_handler(std::bind_front(&NodeRecorder::record_node, this));
  locations_.set_record_handler(std::bind_front(&NodeRecorder::record_location, this));
  entries_.set_record_handler(std::bind_front(&NodeRecorder::record_entry, this));
  entries_.set_unhashed_record_handler(
      std::bind_front(&NodeRecorder::record_unhashed_dentry, this));
}

NodeRecorder::~NodeRecorder() {
  nodes_.set_record_handler(nullptr);
  locations_.set_record_handler(nullptr);
  entries_.set_record_handler(nullptr);
  entries_.set_unhashed_record_handler(nullptr);
  entries_.get_rename_barrier().set_record_handler(nullptr);
  unlinks_.set_record_handler(nullptr);
}

void NodeRecorder::restore_nodes() {
  const auto node_records = node_records_.list_records();
  if (!node_records.empty()) entries_.assume_running_rename(FUSE_ROOT_ID);
  for (const auto& [node_id, record] : node_records) {
    proto::Attributes attributes;
    attributes.set_inode_id(record.inode_id);
    attributes.set_mode(record.mode);
    attributes.set_size(record.size);
    Node& node = nodes_.restore_node(node_id, attributes, record.is_shared);
    node.lookup_count = record.lookup_count;
    node.has_had_erofs_superblock = record.has_had_erofs_superblock;
    if (S_ISDIR(record.mode)) entries_.assume_running_rename(node_id);
    node.pages.sealed_version = record.sealed_version;
    if (const WriteHistory* history = history_records_.find_record(node_id)) {
      node.size_state.restore_history(*history);
    }
  }
  for (const auto& [node_id, record] : directory_records_.list_records()) {
    if (!nodes_.find_node(node_id)) {
      directory_records_.erase_record(node_id);
      continue;
    }
    locations_.set_location(
        node_id, {record.parent_node_id, {record.parent_inode_id, record.name.get_text()}});
    if (record.is_uncertain) locations_.mark_uncertain(node_id);
  }
}

void NodeRecorder::restore_running_calls() {
  for (const auto& [key, link] : link_records_.list_records()) {
    if (nodes_.find_node(link.parent_node_id) && !nodes_.get_inode_nodes(link.inode_id).empty()) {
      entries_.get_rename_barrier().restore_link(link);
    } else {
      link_records_.erase_record(key);
    }
  }
  for (const auto& [node_id, parent_id] : unlink_records_.list_records()) {
    if (nodes_.find_node(node_id)) {
      unlinks_.begin_unlink(node_id, parent_id);
    } else {
      unlink_records_.erase_record(node_id);
    }
  }
  for (const auto& [node_id, record] : unhashed_records_.list_records()) {
    entries_.set_has_unhashed_dentry(node_id, /*has_dentry=*/true);
  }
}

void NodeRecorder::record_unhashed_dentry(NodeId node_id, bool has_dentry) {
  if (!has_dentry) return unhashed_records_.erase_record(node_id);
  unhashed_records_.put_record(node_id, {});
}

void NodeRecorder::record_link(const RenameBarrier::Link& link, bool needs_barrier) {
  const std::array<uint64_t, 2> ids{link.inode_id, link.parent_node_id};
  const uint64_t key =
      std::hash<std::string_view>()({reinterpret_cast<const char*>(ids.data()), sizeof(ids)});
  if (!needs_barrier) return link_records_.erase_record(key);
  if (link_records_.find_record(key) == nullptr) link_records_.put_record(key, link);
}

void NodeRecorder::record_unlink(NodeId node_id, NodeId parent_id) {
  if (parent_id == 0) return unlink_records_.erase_record(node_id);
  unlink_records_.put_record(node_id, parent_id);
}

void NodeRecorder::expire_inherited_entries() {
  for (const auto& [key, record] : entry_records_.list_records()) {
    const NodePointer node = nodes_.find_node(record.node_id);
    if (!node) {
      entry_records_.erase_record(key);
      continue;
    }
    entries_.expire_inherited_entry({record.parent_inode_id, record.name.get_text()},
                                    {.parent_node_id = record.parent_node_id,
                                     .node_id = record.node_id,
                                     .name_id = record.name_id,
                                     .inode_id = node->inode_id,
                                     .is_directory = S_ISDIR(node->permissions.mode)});
  }
}

void NodeRecorder::record_node(const Node& node, uint64_t lookup_count) {
  if (lookup_count == 0) {
    history_records_.erase_record(node.id);
    return node_records_.erase_record(node.id);
  }
  const NodeRecord record{.inode_id = node.inode_id,
                          .lookup_count = lookup_count,
                          .size = node.size_state.size,
                          .mode = node.permissions.mode,
                          .is_shared = node.is_shared(),
                          .has_had_erofs_superblock = node.has_had_erofs_superblock,
                          .sealed_version = node.pages.sealed_version};
  const NodeRecord* old_record = node_records_.find_record(node.id);
  if (old_record == nullptr || *old_record != record) node_records_.put_record(node.id, record);
}

void NodeRecorder::record_write_history(NodeId node_id, const WriteHistory& history) {
  if (history == WriteHistory()) return history_records_.erase_record(node_id);
  if (node_records_.find_record(node_id) != nullptr) history_records_.put_record(node_id, history);
}

void NodeRecorder::record_location(NodeId node_id, const DentryLocation* location,
                                   bool is_uncertain) {
  if (location == nullptr) return directory_records_.erase_record(node_id);
  directory_records_.put_record(node_id, {.parent_node_id = location->parent_node_id,
                                          .parent_inode_id = location->entry.directory_id,
                                          .name = RecordedName(location->entry.name),
                                          .node_id = node_id,
                                          .is_uncertain = is_uncertain});
}

void NodeRecorder::record_entry(const EntryName& name, const EntryTarget* target) {
  const uint64_t key = std::hash<std::string>()(fmt::format("{}/{}", name.directory_id, name.name));
  if (target == nullptr) return entry_records_.erase_record(key);
  entry_records_.put_record(key, {.parent_node_id = target->parent_node_id,
                                  .parent_inode_id = name.directory_id,
                                  .name = RecordedName(name.name),
                                  .node_id = target->node_id,
                                  .name_id = target->name_id});
}

}  // namespace capfs::fuse
