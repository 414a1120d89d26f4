#include "backup/file_restorer.h"

#include <sys/stat.h>

#include <algorithm>

#include "protocol/entry_name.h"
#include "protocol/extent_map.h"
#include "protocol/new_inode.h"

namespace capfs {
namespace {

constexpr size_t kExtentBatchSize = 16;
constexpr uint64_t kReadMemoryBytes = 128 * kMiB;

}  // namespace

Task<Result<std::optional<proto::Attributes>>> find_entry(Client* client, EntryLocation location) {
  CAPFS_CO_ASSIGN_OR_RETURN(EntryResult entry,
                            co_await client->look_up(location.parent_id, location.name));
  co_return std::move(entry.attributes);
}

Task<Result<proto::Attributes>> create_entry(Client* client, EntryLocation location,
                                             proto::Attributes saved) {
  proto::CreateOperation operation;
  operation.set_parent_id(location.parent_id);
  operation.set_name(location.name);
  operation.set_mode(saved.mode());
  operation.set_uid(saved.uid());
  operation.set_gid(saved.gid());
  operation.set_symlink_target(saved.symlink_target());
  operation.set_device(saved.device());
  CAPFS_CO_ASSIGN_OR_RETURN(EntryResult entry, co_await client->create(std::move(operation)));
  co_return std::move(entry.attributes).value();
}

Task<Result<void>> link_entry(Client* client, EntryLocation location, InodeId inode_id) {
  proto::LinkOperation operation;
  operation.set_parent_id(location.parent_id);
  operation.set_name(location.name);
  operation.set_inode_id(inode_id);
  CAPFS_CO_RETURN_IF_ERROR(co_await client->link(std::move(operation)));
  co_return {};
}

Task<Result<void>> remove_entry(Client* client, EntryLocation location, bool is_directory,
                                InodeId expected_id) {
  proto::RemoveOperation operation;
  operation.set_parent_id(location.parent_id);
  operation.set_name(location.name);
  operation.set_is_directory(is_directory);
  operation.set_expected_inode_id(expected_id);
  const Result<void> result = co_await client->remove(std::move(operation));
  co_return has_error(result, ErrorCode::kNotFound) ? Result<void>() : result;
}

Task<Result<void>> restore_attributes(Client* client, InodeId inode_id, proto::Attributes saved) {
  proto::SetAttributesOperation operation;
  operation.set_inode_id(inode_id);
  for (const proto::ExtendedAttribute& attribute : saved.extended_attributes()) {
    operation.mutable_extended_attribute()->set_name(attribute.name());
    operation.mutable_extended_attribute()->set_value(attribute.value());
    CAPFS_CO_RETURN_IF_ERROR(co_await client->set_attributes(operation));
  }
  operation.clear_extended_attribute();
  if (S_ISDIR(saved.mode())) operation.set_is_write_once(saved.policy().is_write_once());
  // A directory without a retention keeps that of the destination.
  if (const uint32_t seconds = saved.policy().trash_retention_seconds(); seconds > 0) {
    operation.set_trash_retention_seconds(seconds);
  }
  operation.set_uid(saved.uid());
  operation.set_gid(saved.gid());
  operation.set_mode(saved.mode() & ALLPERMS);
  *operation.mutable_access_time() = saved.access_time();
  *operation.mutable_modification_time() = saved.modification_time();
  CAPFS_CO_RETURN_IF_ERROR(co_await client->set_attributes(std::move(operation)));
  co_return {};
}

bool has_lost_creates(const CatalogReader& catalog, const proto::Attributes& directory) {
  return !directory.incomplete_ranges().empty() ||
         std::ranges::binary_search(catalog.get_manifest().batch_directory_ids(),
                                    directory.inode_id());
}

bool is_lost_creates_marker(std::string_view name, const proto::Attributes& inode) {
  return name == kLostCreatesName && S_ISREG(inode.mode()) && inode.parent_id() != 0 &&
         inode.allocated_bytes() == 0;
}

Task<Result<void>> mark_lost_creates(Client* client, InodeId directory_id,
                                     proto::Attributes saved) {
  saved.set_inode_id(directory_id);
  const Result<EntryResult> marker = co_await client->create(make_lost_creates_marker(saved));
  if (has_error(marker, ErrorCode::kAlreadyExists)) co_return {};
  CAPFS_CO_RETURN_IF_ERROR(marker);
  client->finish_creation(marker->attributes.value().inode_id());
  co_return {};
}

bool has_saved_size_and_time(const proto::Attributes& file, const proto::Attributes& saved) {
  const auto get_version = [](const proto::Attributes& inode) {
    return std::tuple(inode.size(), inode.modification_time().seconds(),
                      inode.modification_time().nanoseconds());
  };
  return get_version(file) == get_version(saved);
}

FileRestorer::FileRestorer(Repository& repository, BlobStore& blobs, CatalogReader& catalog,
                           Client& client, BackupProgress& progress)
    : repository_(repository),
      blobs_(blobs),
      catalog_(catalog),
      client_(client),
      progress_(progress),
      read_memory_(repository.get_loop(), kReadMemoryBytes) {}

Task<Result<void>> FileRestorer::check_lock() {
  // This waits for a lease on the lock's shard, or for the end of that session.
  const auto attributes = co_await client_.get_attributes(lock_.first);
  CAPFS_CO_RETURN_IF_ERROR(client_.check_locks(lock_.second));
  CAPFS_CO_RETURN_IF_ERROR(attributes);
  co_return {};
}

// The entry was unfinished while this restore had the lock, so a later owner replaces its inode.
Task<Result<void>> FileRestorer::remove_unfinished_entry(EntryLocation location, InodeId inode_id) {
  CAPFS_CO_RETURN_IF_ERROR(co_await check_lock());
  co_return co_await remove_entry(&client_, std::move(location), /*is_directory=*/false, inode_id);
}

Task<Result<InodeId>> FileRestorer::restore_file(EntryLocation location, proto::Attributes saved,
                                                 bool may_exist) {
  if (may_exist) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto existing, co_await find_entry(&client_, location));
    if (existing) {
      CAPFS_CO_ASSIGN_OR_RETURN(const bool is_kept,
                                co_await is_restored(existing->inode_id(), &saved));
      if (is_kept) {
        progress_.done_bytes += saved.allocated_bytes();
        co_return existing->inode_id();
      }
      CAPFS_CO_RETURN_IF_ERROR(co_await remove_unfinished_entry(location, existing->inode_id()));
    }
  }
  CAPFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await create_entry(&client_, location, saved));
  if (S_ISREG(saved.mode())) {
    CAPFS_CO_ASSIGN_OR_RETURN(const OpenResult file,
                              co_await client_.open(inode.inode_id(), /*is_writable=*/true));
    const Result<void> result = co_await write_content(file.handle, &saved);
    client_.close(file.handle);
    CAPFS_CO_RETURN_IF_ERROR(result);
  }
  CAPFS_CO_RETURN_IF_ERROR(
      co_await restore_attributes(&client_, inode.inode_id(), std::move(saved)));
  co_return inode.inode_id();
}

// The modification time is set last, after the data is committed.
Task<Result<bool>> FileRestorer::is_restored(InodeId inode_id, const proto::Attributes* saved) {
  if (!S_ISREG(saved->mode()) || !saved->incomplete_ranges().empty()) co_return false;
  // This waits for the end of the interrupted session, which may make the file incomplete.
  const Result<OpenResult> file = co_await client_.open(inode_id, /*is_writable=*/false);
  if (has_error(file, ErrorCode::kLostWrite)) co_return false;
  CAPFS_CO_RETURN_IF_ERROR(file);
  client_.close(file->handle);
  co_return file->attributes.incomplete_ranges().empty() &&
      has_saved_size_and_time(file->attributes, *saved);
}

Task<Result<void>> FileRestorer::write_content(FileHandle handle, const proto::Attributes* saved) {
  OutputFile file{.handle = handle, .incomplete_ranges = RangeSet(saved->incomplete_ranges())};
  std::optional<int> page_index;
  for (bool has_segments = saved->size() > 0; has_segments;) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto batch,
                              co_await catalog_.read_segments(saved->inode_id(), page_index));
    std::vector<proto::Extent> extents;
    for (const proto::BackupRecords::Segment& segment : batch.records) {
      std::ranges::copy(segment.extents().extents(), std::back_inserter(extents));
    }
    for (size_t index = 0; index < extents.size(); index += kExtentBatchSize) {
      const size_t count = std::min(kExtentBatchSize, extents.size() - index);
      CAPFS_CO_RETURN_IF_ERROR(
          co_await write_extents(&file, std::span(extents).subspan(index, count)));
    }
    page_index = batch.next_page_index;
    has_segments = page_index.has_value();
  }
  if (file.size != saved->size()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await client_.allocate({.handle = handle, .size = saved->size()}));
  }
  // `capfs recover` accepts the holes of a file only if it was synced.
  const bool has_synced_holes = (saved->is_synced() || saved->allocated_bytes() > 0) &&
                                !saved->has_unsynced_hole_offset() && !file.has_lost_chunk;
  if (file.incomplete_ranges.empty() || has_synced_holes) {
    CAPFS_CO_RETURN_IF_ERROR(co_await client_.sync(handle));
  }
  if (file.incomplete_ranges.empty()) co_return {};
  ++incomplete_file_count_;
  co_return co_await client_.add_incomplete_ranges(handle, std::move(file.incomplete_ranges));
}

Task<Result<void>> FileRestorer::write_extents(OutputFile* file,
                                               std::span<const proto::Extent> extents) {
  uint64_t chunk_bytes = 0;
  for (const proto::Extent& extent : extents) chunk_bytes += extent.chunk().size();
  const Semaphore::Permit memory = co_await read_memory_.acquire(chunk_bytes);
  std::vector<Buffer> parts(extents.size());
  CAPFS_CO_RETURN_IF_ERROR(co_await repository_.run_for_each(
      extents.size(), extents.size(),
      [&](size_t index) { return read_extent(&extents[index], &parts[index]); }));
  for (size_t index = 0; index < extents.size(); ++index) {
    const proto::Extent& extent = extents[index];
    const uint64_t end = extent.offset() + extent.length();
    if (parts[index].empty()) {
      file->incomplete_ranges.add(extent.offset(), end);
      file->has_lost_chunk = true;
    } else {
      CAPFS_CO_RETURN_IF_ERROR(
          co_await client_.write({file->handle, extent.offset(), std::move(parts[index])}));
      file->size = end;
    }
    progress_.done_bytes += extent.length();
  }
  co_return {};
}

Task<Result<void>> FileRestorer::read_extent(const proto::Extent* extent, Buffer* data) {
  CAPFS_CO_RETURN_IF_ERROR(validate_extent(*extent));
  if (!extent->has_chunk()) {
    *data = Buffer::copy_from(extent->inline_data());
    co_return {};
  }
  const proto::ChunkReference& chunk = extent->chunk();
  if (std::ranges::binary_search(catalog_.get_manifest().lost_digests(), chunk.digest()))
    co_return {};
  CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(chunk.digest()));
  CAPFS_CO_ASSIGN_OR_RETURN(*data, co_await blobs_.read_blob(digest));
  if (data->size() != chunk.size()) {
    co_return make_error(ErrorCode::kCorrupt, "the chunk at offset={} has size={}, expected {}",
                         extent->offset(), data->size(), chunk.size());
  }
  if (extent->length() < chunk.size()) {
    *data = Buffer::copy_from(data->get_view().substr(extent->chunk_offset(), extent->length()));
  }
  co_return {};
}

}  // namespace capfs
