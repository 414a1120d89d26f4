#include "fuse/watchdog/page_spool.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <array>
#include <utility>

#include "base/check.h"

namespace capfs::fuse {
namespace {

// Followed by `size` bytes.
struct RecordHeader {
  uint64_t request_number;
  NodeId node_id;
  uint64_t offset;
  uint64_t size;
};

void read_exactly(const FileDescriptor& file, void* destination, uint64_t size, uint64_t offset) {
  const ssize_t read_size = pread(file.get(), destination, size, static_cast<off_t>(offset));
  CAPFS_CHECK(std::cmp_equal(read_size, size), "cannot read size={} at offset={} of the page spool",
              size, offset);
}

}  // namespace

Result<std::unique_ptr<PageSpool>> PageSpool::create(SharedState* state, uint64_t capacity_bytes) {
  FileDescriptor file(memfd_create("capfs-page-spool", MFD_CLOEXEC));
  if (!file.is_open()) return make_system_error(errno, "cannot create the page spool");
  return std::unique_ptr<PageSpool>(new PageSpool(state, capacity_bytes, std::move(file)));
}

std::optional<uint64_t> PageSpool::stage_write(std::string_view message) const {
  const auto& write = get_arguments<fuse_write_in>(message);
  RecordHeader header{.request_number = get_request_number(get_header(message)),
                      .node_id = get_header(message).nodeid,
                      .offset = write.offset,
                      .size = write.size};
  const uint64_t offset = state_.end_offset;
  const uint64_t record_size = sizeof(header) + write.size;
  if (offset + record_size - state_.begin_offset > capacity_bytes_) return std::nullopt;
  const std::string_view data = message.substr(message.size() - write.size);
  const std::array<iovec, 2> parts{
      {{&header, sizeof(header)}, {const_cast<char*>(data.data()), data.size()}}};
  const ssize_t size = pwritev(file_.get(), parts.data(), parts.size(), static_cast<off_t>(offset));
  if (std::cmp_not_equal(size, record_size)) return std::nullopt;
  return offset + record_size;
}

std::set<NodeId> PageSpool::list_unreleased_nodes() const {
  std::set<NodeId> node_ids;
  RecordHeader header{};
  for (uint64_t offset = state_.begin_offset; offset < state_.end_offset;
       offset += sizeof(header) + header.size) {
    read_exactly(file_, &header, sizeof(header), offset);
    node_ids.insert(header.node_id);
  }
  return node_ids;
}

std::vector<SpooledPages> PageSpool::take_pages() {
  ++missing_release_count_;
  // Loaded before `end_offset`, which then covers every copy of an ignored request.
  const bool has_all_copies = !state_.is_receiving;
  const uint64_t end_offset = state_.end_offset;
  std::vector<SpooledPages> records;
  for (uint64_t offset = std::exchange(taken_offset_, end_offset); offset < end_offset;) {
    RecordHeader header{};
    read_exactly(file_, &header, sizeof(header), offset);
    if (!ignored_numbers_.contains(header.request_number)) {
      Buffer data = Buffer::allocate(header.size);
      read_exactly(file_, data.get_mutable_data(), header.size, offset + sizeof(header));
      records.push_back({header.node_id, header.offset, std::move(data)});
    }
    offset += sizeof(header) + header.size;
  }
  if (has_all_copies && !ignored_numbers_.empty()) ignored_numbers_ = {};
  return records;
}

void PageSpool::release_pages() {
  if (--missing_release_count_ > 0 || state_.begin_offset == taken_offset_) return;
  state_.begin_offset = taken_offset_;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
            static_cast<off_t>(make_page_range(taken_offset_, 0).begin));
}

}  // namespace capfs::fuse
