#pragma once

// The namespace of one backup: its inodes, segments and entries, each in pages that are sorted by
// key. See docs/formats/backup-repository.md.

#include <deque>
#include <map>

#include "backup/blob_store.h"
#include "base/ids.h"

namespace capfs {

using PageReferences = google::protobuf::RepeatedPtrField<proto::PageReference>;

// Divides the records of one shard into pages. A page ends at a key, not at a position, so an
// unchanged range of records gives the blobs of the previous backup.
class CatalogWriter {
 public:
  explicit CatalogWriter(BlobStore& blobs) : blobs_(blobs) {}

  // The records of each kind follow the earlier ones.
  Task<Result<void>> add_records(const proto::BackupRecords* records);
  // Appends the shard's pages to `manifest`.
  Task<Result<void>> finish_pages(proto::DataBackupManifest* manifest);

 private:
  struct Table {
    proto::BackupRecords open_page;
    size_t open_page_bytes = 0;
    PageReferences pages;
  };

  // Call after a record was added to the open page. Returns true if it is the page's last.
  static bool count_record(Table& table, const std::string& key, size_t record_bytes);
  Task<Result<void>> write_page(Table* table);

  BlobStore& blobs_;
  Table inodes_;
  Table segments_;
  Table entries_;
};

Task<Result<proto::BackupRecords>> read_catalog_page(BlobStore* blobs, std::string digest);

// Looks up records, with a bounded cache of pages. The constructor's arguments must outlive it.
class CatalogReader {
 public:
  // The records of one inode in one page.
  template <typename Record>
  struct Batch {
    std::vector<Record> records;
    std::optional<int> next_page_index;  // Set if further records follow.
  };

  CatalogReader(EventLoop& loop, BlobStore& blobs, const proto::DataBackupManifest& manifest)
      : loop_(loop), blobs_(blobs), manifest_(manifest) {}

  const proto::DataBackupManifest& get_manifest() const { return manifest_; }

  Task<Result<proto::Attributes>> read_inode(InodeId inode_id);
  // Follows no symbolic link. Fails with kNotFound.
  Task<Result<InodeId>> resolve_path(std::vector<std::string> names);
  // `page_index` is nullopt for the first batch. Omits the trash.
  Task<Result<Batch<proto::BackupRecords::Entry>>> read_entries(InodeId directory_id,
                                                                std::optional<int> page_index);
  Task<Result<Batch<proto::BackupRecords::Segment>>> read_segments(InodeId inode_id,
                                                                   std::optional<int> page_index);

 private:
  struct CachedPage {
    explicit CachedPage(EventLoop& loop) : load_lock(loop, 1) {}
    Semaphore load_lock;
    std::optional<proto::BackupRecords> records;
  };

  // Returns the records whose keys start with `inode_id` in the page of `key`.
  template <typename Record>
  Task<Result<Batch<Record>>> read_batch(const PageReferences* pages, InodeId inode_id,
                                         std::string key, std::optional<int> page_index);
  Task<Result<std::shared_ptr<CachedPage>>> load_page(std::string digest);

  EventLoop& loop_;
  BlobStore& blobs_;
  const proto::DataBackupManifest& manifest_;
  std::map<std::string, std::shared_ptr<CachedPage>> cached_pages_;
  std::deque<std::string> cached_digests_;  // The oldest first.
};

}  // namespace capfs
