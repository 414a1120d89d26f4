#pragma once

#include "client/client.h"
#include "client/inode_table.h"
#include "client/read/metadata_fetcher.h"
#include "client/read/name_filter_fetcher.h"
#include "client/read/sibling_prefetcher.h"
#include "client/read/subdirectory_prefetcher.h"
#include "client/read/tree_prefetcher.h"
#include "client/write/create_batcher.h"
#include "client/write/removal_monitor.h"

namespace capfs {

// Names and attributes: serves them from the InodeTable where a capability allows it, and keeps
// the table current through this client's own changes. See Client for the contracts.
class NamespaceOperations {
 public:
  NamespaceOperations(EventLoop& loop, InodeTable& inodes, MetadataFetcher& metadata,
                      NameFilterFetcher& filters, SiblingPrefetcher& prefetcher,
                      SubdirectoryPrefetcher& subdirectories, TreePrefetcher& trees,
                      CreateBatcher& batcher, KernelCache& kernel_cache, Metrics& metrics)
      : loop_(loop),
        inodes_(inodes),
        metadata_(metadata),
        filters_(filters),
        prefetcher_(prefetcher),
        subdirectories_(subdirectories),
        trees_(trees),
        batcher_(batcher),
        kernel_cache_(kernel_cache),
        removals_(loop, inodes,
                  [this](InodeId parent_id, std::string name) {
                    return look_up(parent_id, std::move(name));
                  }),
        cold_failed_lookup_count_(
            metrics.add_counter("capfs_client_cold_failed_lookups_total",
                                "Lookups of an absent name that needed the authority")) {}

  Task<Result<EntryResult>> look_up(InodeId parent_id, std::string name);
  Task<Result<AttributesResult>> get_attributes(InodeId inode_id,
                                                bool needs_directory_times = true);
  Task<Result<AttributesResult>> set_attributes(proto::SetAttributesOperation operation);
  Task<Result<DirectoryPage>> read_directory(InodeId inode_id, std::string after_name);
  Task<Result<EntryResult>> create(proto::CreateOperation operation);
  Task<Result<EntryResult>> link(proto::LinkOperation operation);
  Task<Result<void>> remove(proto::RemoveOperation operation);
  // The caller saves the source first; see RenamePublisher.
  Task<Result<void>> rename(proto::RenameOperation operation);
  Task<Result<DirectoryPage>> read_trash(InodeId directory_id, std::string after_name);
  Task<Result<void>> change_trash(proto::TrashOperation operation);
  Task<Result<proto::DirectoryPolicy>> read_policy(InodeId directory_id);
  Task<> announce_move(InodeId directory_id, std::string name);
  void request_move_announcement(InodeId directory_id);
  // See proto::RecoverOperation.
  Task<Result<void>> clear_incomplete_ranges(InodePointer inode, proto::RecoverOperation operation);
  // Call after the flush of an fsync. Lets a recovery accept the holes of the file.
  Task<Result<void>> record_sync(InodePointer file);

 private:
  // Asks the shard, whatever the cache has.
  Task<Result<proto::ReadDirectoryResponse>> query_directory(InodeId directory_id,
                                                             proto::ReadDirectoryRequest request);
  struct Entry {
    InodePointer parent;
    std::string name;
  };

  Result<Entry> get_entry(InodeId parent_id, std::string name);
  std::optional<EntryResult> find_cached_entry(const Entry& entry);
  void apply_lookup_reply(const Entry& entry, const proto::LookupOperation& lookup,
                          const proto::OperationReply& reply);
  // Returns the inode on another shard that the cached `entry` names, or 0.
  InodeId find_remote_inode(const Entry& entry) const;
  // Waits for a lease, and describes `inode_id`, which a reply has just placed at `entry`.
  Task<Result<EntryResult>> describe_entry(Entry entry, InodeId inode_id);
  // See complete_remote_lookup().
  Task<Result<void>> pin_remote_inode(InodeId inode_id);
  // describe_entry() after a create or link.
  Task<Result<EntryResult>> describe_new_entry(Entry entry, proto::OperationReply reply);
  // Records that `reply`, from the shard of `coordinator`, has set `entry` to `inode_id` or 0.
  void record_entry(const CachedInode& coordinator, const Entry& entry,
                    const proto::OperationReply& reply, InodeId inode_id);
  Task<Result<DirectoryPage>> read_page(InodePointer directory, std::string after_name);
  std::optional<AttributesResult> find_cached_attributes(const CachedInode& inode) const;
  // Makes the attributes of `directory` cacheable again, while no caller waits for them.
  Task<> request_list_bit(InodePointer directory);
  // Executes a change on the shard of `inode`. `changed_entries` are not served meanwhile.
  Task<Result<proto::OperationReply>> execute_change(InodePointer inode,
                                                     proto::SessionRequest request,
                                                     std::vector<Entry> changed_entries,
                                                     Session::ReplyHandler handle_success = {});

  EventLoop& loop_;
  InodeTable& inodes_;
  MetadataFetcher& metadata_;
  NameFilterFetcher& filters_;
  SiblingPrefetcher& prefetcher_;
  SubdirectoryPrefetcher& subdirectories_;
  TreePrefetcher& trees_;
  CreateBatcher& batcher_;
  KernelCache& kernel_cache_;
  RemovalMonitor removals_;
  Counter& cold_failed_lookup_count_;
  TaskScope tasks_;
};

}  // namespace capfs
