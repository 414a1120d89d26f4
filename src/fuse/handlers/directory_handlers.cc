#include "fuse/handlers/directory_handlers.h"

namespace capfs::fuse {
namespace {

constexpr uint64_t kDotEntryCount = 2;
constexpr uint64_t kMaxListedBytes = 256 * kMiB;
// Before the offset of a READDIR, so that a short seekdir() always works.
constexpr uint64_t kMinRetainedEntryCount = 1024;

uint64_t estimate_entry_bytes(const proto::DirectoryEntry& entry) {
  constexpr uint64_t kOverheadBytes = 128;
  return kOverheadBytes + entry.name().size();
}

proto::DirectoryEntry make_directory_entry(std::string name, InodeId inode_id) {
  proto::DirectoryEntry entry;
  entry.set_name(std::move(name));
  entry.set_inode_id(inode_id);
  entry.set_type(S_IFDIR);
  return entry;
}

int reply_entries(fuse_req_t handle, const std::deque<proto::DirectoryEntry>* entries,
                  uint64_t first_offset, uint64_t offset, size_t size) {
  Buffer buffer = Buffer::allocate(size);
  size_t used_size = 0;
  for (; offset - first_offset < entries->size(); ++offset) {
    const proto::DirectoryEntry& entry = (*entries)[offset - first_offset];
    struct stat status{};
    status.st_ino = entry.inode_id();
    status.st_mode = entry.type();
    const size_t entry_size =
        fuse_add_direntry(handle, buffer.get_mutable_data() + used_size, size - used_size,
                          entry.name().c_str(), &status, static_cast<off_t>(offset + 1));
    if (entry_size > size - used_size) break;
    used_size += entry_size;
  }
  return fuse_reply_buf(handle, buffer.data(), used_size);
}

std::optional<std::string> find_previous_name(const ListingRecord* record, uint64_t offset) {
  if (record == nullptr) return std::nullopt;
  if (offset == record->end_offset) return record->last_name.get_text();
  uint64_t name_offset = record->first_offset;
  for (size_t index = 0; index < record->name_byte_count; ++name_offset) {
    const std::string_view name = &record->name_bytes[index];
    if (name_offset == offset) return std::string(name);
    index += name.size() + 1;
  }
  return std::nullopt;
}

}  // namespace

void DirectoryHandlers::Listing::add_entry(proto::DirectoryEntry entry) {
  *total_bytes += estimate_entry_bytes(entry);
  entries.push_back(std::move(entry));
}

void DirectoryHandlers::Listing::drop_entries(uint64_t end_offset) {
  for (; first_offset < end_offset && !entries.empty(); ++first_offset) {
    *total_bytes -= estimate_entry_bytes(entries.front());
    dropped_name = std::move(*entries.front().mutable_name());
    entries.pop_front();
  }
}

HandlerTask DirectoryHandlers::open_directory(Request* request, NodePointer /*node*/) {
  const fuse_file_info file{.fh = next_handle_++};
  if (request->reply(fuse_reply_open, &file)) listings_.emplace(file.fh, nullptr);
  co_return {};
}

HandlerTask DirectoryHandlers::read_directory(Request* request, NodePointer node, uint64_t handle,
                                              uint64_t offset, size_t size) {
  node->last_listing_thread_id = request->get_header().pid;
  node->last_listing_time = context_.loop.get_time();
  if (handle < context_.recorder.get_handle_base() && !listings_.contains(handle)) {
    CAPFS_CO_RETURN_IF_ERROR(restore_listing(handle, offset));
  }
  const auto entry = listings_.find(handle);
  if (entry == listings_.end()) {
    co_return make_error(ErrorCode::kInvalidArgument, "handle={} is not an open directory", handle);
  }
  if (!entry->second || offset == 0) entry->second = std::make_shared<Listing>(listed_bytes_);
  const std::shared_ptr<Listing> listing = entry->second;
  const auto limit_memory = [&] {
    if (*listed_bytes_ > kMaxListedBytes && offset > kMinRetainedEntryCount) {
      listing->drop_entries(offset - kMinRetainedEntryCount);
    }
  };
  // The first reply includes real entries, to save a request.
  while (!listing->is_complete && listing->get_end_offset() <= std::max(offset, kDotEntryCount)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await extend_listing(node->inode_id, listing.get()));
    limit_memory();
  }
  limit_memory();
  if (offset < listing->first_offset) {
    co_return make_error(ErrorCode::kIoError,
                         "the listing of inode_id={} has dropped offset={}, because the open "
                         "listings exceeded max_listed_bytes={}",
                         node->inode_id, offset, kMaxListedBytes);
  }
  if (!request->is_answered()) record_listing(handle, *listing, offset, size);
  request->reply(reply_entries, &listing->entries, listing->first_offset, offset, size);
  co_return {};
}

Result<void> DirectoryHandlers::restore_listing(uint64_t handle, uint64_t offset) {
  const auto listing = std::make_shared<Listing>(listed_bytes_);
  if (offset > kDotEntryCount) {
    // An index into a new listing would skip or repeat entries if the directory has changed.
    const std::optional<std::string> name =
        find_previous_name(context_.recorder.find_listing(handle), offset);
    if (!name) {
      return make_error(ErrorCode::kIoError,
                        "offset={} of directory handle={} has ended with the previous daemon",
                        offset, handle);
    }
    listing->first_offset = offset;
    listing->last_name = listing->dropped_name = *name;
  }
  listings_.emplace(handle, listing);
  return {};
}

void DirectoryHandlers::record_listing(uint64_t handle, const Listing& listing, uint64_t offset,
                                       size_t size) {
  if (offset > listing.get_end_offset()) return context_.recorder.remove_listing(handle);
  const auto get_previous_name = [&listing](uint64_t entry_offset) -> const std::string& {
    const uint64_t index = entry_offset - listing.first_offset;
    return index == 0 ? listing.dropped_name : listing.entries[index - 1].name();
  };
  ListingRecord record{.first_offset = offset, .end_offset = offset, .last_name = {}};
  for (size_t used_size = 0; record.end_offset < listing.get_end_offset(); ++record.end_offset) {
    used_size += fuse_add_direntry(nullptr, nullptr, 0,
                                   get_previous_name(record.end_offset + 1).c_str(), nullptr, 0);
    if (used_size > size) break;
  }
  for (; offset < record.end_offset; ++offset) {
    const std::string& name = get_previous_name(offset);
    if (record.name_byte_count + name.size() >= record.name_bytes.size()) break;
    record.name_byte_count +=
        name.copy(&record.name_bytes[record.name_byte_count], name.size()) + 1;
  }
  record.last_name = RecordedName(get_previous_name(record.end_offset));
  context_.recorder.record_listing(handle, record);
}

HandlerTask DirectoryHandlers::sync_directory(Request* /*request*/, NodePointer node) {
  co_return co_await context_.client.sync_directory(node->inode_id);
}

Task<Result<void>> DirectoryHandlers::extend_listing(InodeId inode_id, Listing* listing) {
  // After each wait, another request may have extended the listing.
  if (listing->get_end_offset() == 0) {
    CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult directory,
                              co_await context_.client.get_attributes(inode_id));
    if (listing->get_end_offset() > 0) co_return {};
    const InodeId parent_id =
        inode_id == kRootInodeId ? inode_id : directory.attributes.parent_id();
    listing->add_entry(make_directory_entry(".", inode_id));
    listing->add_entry(make_directory_entry("..", parent_id));
  }
  const uint64_t end_offset = listing->get_end_offset();
  CAPFS_CO_ASSIGN_OR_RETURN(DirectoryPage page,
                            co_await context_.client.read_directory(inode_id, listing->last_name));
  if (listing->is_complete || listing->get_end_offset() != end_offset) co_return {};
  listing->is_complete = page.is_last_page || page.entries.empty();
  if (!page.entries.empty()) listing->last_name = page.entries.back().name();
  for (proto::DirectoryEntry& entry : page.entries) listing->add_entry(std::move(entry));
  co_return {};
}

}  // namespace capfs::fuse
