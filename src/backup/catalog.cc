#include "backup/catalog.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/text.h"
#include "protocol/trash.h"

namespace capfs {
namespace {

using Entry = proto::BackupRecords::Entry;
using Segment = proto::BackupRecords::Segment;

constexpr uint32_t kMeanPageRecordCount = 1024;
// With one further record, a page stays below kMaxChunkSize.
constexpr size_t kFullPageBytes = 256 * kKiB;
constexpr size_t kMaxCachedPageCount = 2048;

std::string encode_number(uint64_t number) {
  std::string bytes(sizeof(number), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), number);
  return bytes;
}

InodeId get_inode_id(const proto::Attributes& inode) { return inode.inode_id(); }
InodeId get_inode_id(const Segment& segment) { return segment.inode_id(); }
InodeId get_inode_id(const Entry& entry) { return entry.parent_id(); }

template <typename Record>
const google::protobuf::RepeatedPtrField<Record>& get_records(const proto::BackupRecords& page) {
  if constexpr (std::is_same_v<Record, Entry>) {
    return page.entries();
  } else if constexpr (std::is_same_v<Record, Segment>) {
    return page.segments();
  } else {
    return page.inodes();
  }
}

}  // namespace

bool CatalogWriter::count_record(Table& table, const std::string& key, size_t record_bytes) {
  if (table.open_page_bytes == 0) table.pages.Add()->set_first_key(key);
  table.open_page_bytes += record_bytes;
  return table.open_page_bytes >= kFullPageBytes || compute_crc32c(key) % kMeanPageRecordCount == 0;
}

Task<Result<void>> CatalogWriter::write_page(Table* table) {
  if (std::exchange(table->open_page_bytes, 0) == 0) co_return {};
  const ChunkSlice page =
      hash_chunk(Buffer::copy_from(std::exchange(table->open_page, {}).SerializeAsString()));
  table->pages.rbegin()->set_digest(page.digest.data(), page.digest.size());
  co_return co_await blobs_.add_blob(page.digest, page.data);
}

Task<Result<void>> CatalogWriter::add_records(const proto::BackupRecords* records) {
  for (const proto::Attributes& inode : records->inodes()) {
    *inodes_.open_page.add_inodes() = inode;
    if (count_record(inodes_, encode_number(inode.inode_id()), inode.ByteSizeLong())) {
      CAPFS_CO_RETURN_IF_ERROR(co_await write_page(&inodes_));
    }
  }
  for (const Segment& segment : records->segments()) {
    *segments_.open_page.add_segments() = segment;
    const std::string key =
        encode_number(segment.inode_id()) + encode_number(segment.segment_index());
    if (count_record(segments_, key, segment.ByteSizeLong())) {
      CAPFS_CO_RETURN_IF_ERROR(co_await write_page(&segments_));
    }
  }
  for (const Entry& entry : records->entries()) {
    *entries_.open_page.add_entries() = entry;
    const std::string key = encode_number(entry.parent_id()) + entry.entry().name();
    if (count_record(entries_, key, entry.ByteSizeLong())) {
      CAPFS_CO_RETURN_IF_ERROR(co_await write_page(&entries_));
    }
  }
  co_return {};
}

Task<Result<void>> CatalogWriter::finish_pages(proto::DataBackupManifest* manifest) {
  for (Table* table : {&inodes_, &segments_, &entries_}) {
    CAPFS_CO_RETURN_IF_ERROR(co_await write_page(table));
  }
  manifest->mutable_inode_pages()->MergeFrom(inodes_.pages);
  manifest->mutable_segment_pages()->MergeFrom(segments_.pages);
  manifest->mutable_entry_pages()->MergeFrom(entries_.pages);
  co_return {};
}

Task<Result<proto::BackupRecords>> read_catalog_page(BlobStore* blobs, std::string digest) {
  CAPFS_CO_ASSIGN_OR_RETURN(const Digest parsed_digest, parse_digest(digest));
  CAPFS_CO_ASSIGN_OR_RETURN(const Buffer content, co_await blobs->read_blob(parsed_digest));
  proto::BackupRecords records;
  if (records.ParseFromArray(content.data(), static_cast<int>(content.size()))) co_return records;
  co_return make_error(ErrorCode::kCorrupt, "a page of size={} is malformed", content.size());
}

Task<Result<std::shared_ptr<CatalogReader::CachedPage>>> CatalogReader::load_page(
    std::string digest) {
  const auto [entry, is_new] = cached_pages_.try_emplace(digest);
  if (is_new) {
    entry->second = std::make_shared<CachedPage>(loop_);
    cached_digests_.push_back(digest);
  }
  const std::shared_ptr<CachedPage> page = entry->second;
  if (cached_digests_.size() > kMaxCachedPageCount) {
    cached_pages_.erase(cached_digests_.front());
    cached_digests_.pop_front();
  }
  const Semaphore::Permit permit = co_await page->load_lock.acquire();
  if (!page->records) {
    CAPFS_CO_ASSIGN_OR_RETURN(page->records, co_await read_catalog_page(&blobs_, digest));
  }
  co_return page;
}

template <typename Record>
Task<Result<CatalogReader::Batch<Record>>> CatalogReader::read_batch(
    const PageReferences* pages, InodeId inode_id, std::string key, std::optional<int> page_index) {
  Batch<Record> batch;
  if (pages->empty()) co_return batch;
  const auto next_page =
      std::ranges::upper_bound(*pages, key, {}, &proto::PageReference::first_key);
  const int index =
      page_index.value_or(std::max(static_cast<int>(next_page - pages->begin()) - 1, 0));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto page, co_await load_page(pages->at(index).digest()));
  const auto records =
      std::ranges::equal_range(get_records<Record>(page->records.value()), inode_id, {},
                               [](const Record& record) { return get_inode_id(record); });
  batch.records.assign(records.begin(), records.end());
  if (index + 1 < pages->size() &&
      pages->at(index + 1).first_key().starts_with(encode_number(inode_id))) {
    batch.next_page_index = index + 1;
  }
  co_return batch;
}

Task<Result<proto::Attributes>> CatalogReader::read_inode(InodeId inode_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(
      auto batch, co_await read_batch<proto::Attributes>(&manifest_.inode_pages(), inode_id,
                                                         encode_number(inode_id), std::nullopt));
  if (!batch.records.empty()) co_return std::move(batch.records.front());
  co_return make_error(ErrorCode::kCorrupt, "the backup lacks inode_id={}", inode_id);
}

Task<Result<CatalogReader::Batch<Entry>>> CatalogReader::read_entries(
    InodeId directory_id, std::optional<int> page_index) {
  CAPFS_CO_ASSIGN_OR_RETURN(auto batch,
                            co_await read_batch<Entry>(&manifest_.entry_pages(), directory_id,
                                                       encode_number(directory_id), page_index));
  std::erase_if(batch.records,
                [](const Entry& record) { return is_trash_name(record.entry().name()); });
  co_return batch;
}

Task<Result<CatalogReader::Batch<Segment>>> CatalogReader::read_segments(
    InodeId inode_id, std::optional<int> page_index) {
  return read_batch<Segment>(&manifest_.segment_pages(), inode_id,
                             encode_number(inode_id) + encode_number(0), page_index);
}

Task<Result<InodeId>> CatalogReader::resolve_path(std::vector<std::string> names) {
  InodeId inode_id = kRootInodeId;
  std::string path;
  for (const std::string& name : names) {
    path += "/" + name;
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto batch, co_await read_batch<Entry>(&manifest_.entry_pages(), inode_id,
                                                     encode_number(inode_id) + name, std::nullopt));
    const auto entry = std::ranges::find(batch.records, name,
                                         [](const Entry& record) { return record.entry().name(); });
    if (entry == batch.records.end()) {
      co_return make_error(ErrorCode::kNotFound, "the backup has no path \"{}\"",
                           escape_bytes(path));
    }
    inode_id = entry->entry().inode_id();
  }
  co_return inode_id;
}

}  // namespace capfs
