#pragma once

// Messages to the kernel that need no libfuse session, because the watchdog sends them too or
// because libfuse 3.14 lacks them. Each function is thread-safe and returns false if the kernel
// refuses the message, for example because it no longer has the node.

#include <linux/fuse.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "protocol/range_set.h"

namespace capfs::fuse {

// Names one kernel inode. Never reused.
using NodeId = uint64_t;

inline constexpr size_t kMaxTransferBytes = kMiB;
// Copying less takes about as long as waking another thread.
inline constexpr size_t kMinLargeTransferBytes = 128 * kKiB;
inline constexpr size_t kMaxMessageBytes = kMaxTransferBytes + (4 * kKiB);

// The pages that overlap the bytes [begin, end). The default is the whole file.
struct PageRange {
  bool overlaps(const PageRange& other) const { return begin < other.end && other.begin < end; }
  bool operator==(const PageRange&) const = default;

  uint64_t begin = 0;
  uint64_t end = kUnboundedEnd;
};

// Returns the smallest range with page-aligned ends that contains the bytes.
PageRange make_page_range(uint64_t offset, uint64_t size);

// Never blocks. The kernel also discards the attributes in the reply to each request for the node
// that it has already sent, except SETATTR.
bool invalidate_node_attributes(int device, NodeId node_id);
// Also invalidates the attributes. Writes dirty pages back, and blocks on each locked page.
bool invalidate_node_pages(int device, NodeId node_id, PageRange range);

// Evicts those of the nodes that are not in use. Requires Linux 6.18.
bool prune_nodes(int device, std::vector<NodeId> node_ids);

// With this i_size, the kernel reports no end of file by itself.
inline constexpr uint64_t kUnreachableFileSize = uint64_t{1} << 60;

// Raises i_size to `size` and changes no page. Then blocks if the page of the last byte is locked.
bool raise_node_size(int device, NodeId node_id, uint64_t size);

// Takes and releases the directory's lock.
void acquire_directory_lock(int device, NodeId directory_id);

// Appends a FUSE_NOTIFY_REPLY with the number `marker_id` to the kernel's queue. `node_id` must be
// a regular file. Never blocks.
bool queue_marker(int device, NodeId node_id, uint64_t marker_id);
// True if the kernel's queue has a request that no process has read.
bool has_queued_request(int device);

// False once the connection has been aborted or the file system unmounted.
bool is_connected(int device);

// Queues all received and unanswered requests again, marked as resent. A reply to the original
// then fails.
bool resend_requests(int device);
bool is_resent(const fuse_in_header& header);
// The kernel numbers its requests in ascending order. A resent request keeps its number.
uint64_t get_request_number(const fuse_in_header& header);
// Has no effect on a request that takes no reply. A LOOKUP gets EINTR in place of EIO.
void fail_request(int device, const fuse_in_header& header, int error_number);
// Reports that the whole WRITE in `message` has succeeded.
void confirm_write(int device, std::string_view message);
// Answers the GETATTR of a directory with attributes that the kernel discards.
void send_discarded_attributes(int device, const fuse_in_header& header);

// `message` is a whole request, aligned as by malloc().
inline const fuse_in_header& get_header(std::string_view message) {
  return *reinterpret_cast<const fuse_in_header*>(message.data());
}
template <typename Arguments>
const Arguments& get_arguments(std::string_view message) {
  return *reinterpret_cast<const Arguments*>(message.data() + sizeof(fuse_in_header));
}

// Returns 0 unless `message` is a READ or a WRITE.
uint32_t get_transfer_size(std::string_view message);
bool is_page_read(std::string_view message);
bool is_page_write_back(std::string_view message);

// Makes `signal_number` end a blocking system call with EINTR, and do nothing else.
void install_interrupting_handler(int signal_number);

bool is_truncation(std::string_view message);
// True for a change of names, of locks, or of attributes other than the size.
bool is_metadata_change(std::string_view message);

}  // namespace capfs::fuse
