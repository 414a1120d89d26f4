#include "fuse/channel/device.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace capfs::fuse {
namespace {

// FUSE_NOTIFY_RESEND and FUSE_UNIQUE_RESEND, which Debian 12's headers lack.
constexpr int32_t kResendNotification = 7;
constexpr uint64_t kResentBit = uint64_t{1} << 63;

// A notification has `unique` 0 and its type in `code`.
bool send_message(int device, uint64_t unique, int32_t code, iovec body = {}, iovec data = {}) {
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + body.iov_len + data.iov_len),
                         .error = code,
                         .unique = unique};
  const std::array<iovec, 3> parts{{{&header, sizeof(header)}, body, data}};
  return writev(device, parts.data(), parts.size()) >= 0;
}

bool send_invalidation(int device, fuse_notify_inval_inode_out body) {
  return send_message(device, 0, FUSE_NOTIFY_INVAL_INODE, {&body, sizeof(body)});
}

}  // namespace

PageRange make_page_range(uint64_t offset, uint64_t size) {
  const auto page_size = static_cast<uint64_t>(getpagesize());
  return {offset / page_size * page_size, divide_rounding_up(offset + size, page_size) * page_size};
}

bool invalidate_node_attributes(int device, NodeId node_id) {
  return send_invalidation(device, {.ino = node_id, .off = -1, .len = 0});
}

bool invalidate_node_pages(int device, NodeId node_id, PageRange range) {
  const uint64_t length = range.end == kUnboundedEnd ? 0 : range.end - range.begin;
  return send_invalidation(device, {.ino = node_id,
                                    .off = static_cast<int64_t>(range.begin),
                                    .len = static_cast<int64_t>(length)});
}

bool prune_nodes(int device, std::vector<NodeId> node_ids) {
  // FUSE_NOTIFY_PRUNE and fuse_notify_prune_out, which Debian 12's headers lack.
  constexpr int32_t kPruneNotification = 9;
  std::array<uint32_t, 4> body{static_cast<uint32_t>(node_ids.size())};
  return send_message(device, 0, kPruneNotification, {body.data(), sizeof(body)},
                      {node_ids.data(), node_ids.size() * sizeof(NodeId)});
}

// The kernel raises the size before it copies the byte, which fails.
bool raise_node_size(int device, NodeId node_id, uint64_t size) {
  fuse_notify_store_out body{.nodeid = node_id, .offset = size - 1, .size = 1};
  return send_message(device, 0, FUSE_NOTIFY_STORE, {&body, sizeof(body)}, {nullptr, 1}) ||
         errno == EFAULT;
}

// Invalidates the entry "/", which cannot exist.
void acquire_directory_lock(int device, NodeId directory_id) {
  const fuse_notify_inval_entry_out arguments{.parent = directory_id, .namelen = 1};
  std::string body(reinterpret_cast<const char*>(&arguments), sizeof(arguments));
  body.append("/").push_back('\0');
  send_message(device, 0, FUSE_NOTIFY_INVAL_ENTRY, {body.data(), body.size()});
}

bool queue_marker(int device, NodeId node_id, uint64_t marker_id) {
  fuse_notify_retrieve_out body{.notify_unique = marker_id, .nodeid = node_id};
  return send_message(device, 0, FUSE_NOTIFY_RETRIEVE, {&body, sizeof(body)});
}

bool has_queued_request(int device) {
  pollfd state{.fd = device, .events = POLLIN};
  while (poll(&state, 1, /*timeout=*/0) < 0 && errno == EINTR) {
  }
  return (state.revents & POLLIN) != 0;
}

bool is_connected(int device) {
  pollfd state{.fd = device};
  while (poll(&state, 1, /*timeout=*/0) < 0 && errno == EINTR) {
  }
  return (state.revents & POLLERR) == 0;
}

bool resend_requests(int device) { return send_message(device, 0, kResendNotification); }

uint64_t get_request_number(const fuse_in_header& header) { return header.unique & ~kResentBit; }

bool is_resent(const fuse_in_header& header) { return (header.unique & kResentBit) != 0; }

void fail_request(int device, const fuse_in_header& header, int error_number) {
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET ||
      header.opcode == FUSE_INTERRUPT) {
    return;
  }
  // After any other error of a revalidation, the kernel detaches the mounts below the name.
  if (header.opcode == FUSE_LOOKUP && error_number == EIO) error_number = EINTR;
  send_message(device, header.unique, -error_number);
}

void confirm_write(int device, std::string_view message) {
  fuse_write_out body{.size = get_transfer_size(message)};
  send_message(device, get_header(message).unique, 0, {&body, sizeof(body)});
}

void send_discarded_attributes(int device, const fuse_in_header& header) {
  invalidate_node_attributes(device, header.nodeid);
  fuse_attr_out body{.attr = {.mode = S_IFDIR}};
  send_message(device, header.unique, 0, {&body, sizeof(body)});
}

uint32_t get_transfer_size(std::string_view message) {
  if (get_header(message).opcode == FUSE_READ) return get_arguments<fuse_read_in>(message).size;
  return get_header(message).opcode == FUSE_WRITE ? get_arguments<fuse_write_in>(message).size : 0;
}

bool is_page_read(std::string_view message) {
  return get_header(message).opcode == FUSE_READ &&
         get_arguments<fuse_read_in>(message).lock_owner == 0;
}

bool is_page_write_back(std::string_view message) {
  return get_header(message).opcode == FUSE_WRITE &&
         (get_arguments<fuse_write_in>(message).write_flags & FUSE_WRITE_CACHE) != 0;
}

void install_interrupting_handler(int signal_number) {
  struct sigaction action{};
  action.sa_handler = [](int) {};
  sigaction(signal_number, &action, nullptr);
}

bool is_truncation(std::string_view message) {
  return get_header(message).opcode == FUSE_SETATTR &&
         (get_arguments<fuse_setattr_in>(message).valid & FATTR_SIZE) != 0;
}

bool is_metadata_change(std::string_view message) {
  constexpr std::array kOpcodes{FUSE_CREATE,  FUSE_MKNOD,   FUSE_MKDIR,    FUSE_SYMLINK,
                                FUSE_LINK,    FUSE_UNLINK,  FUSE_RMDIR,    FUSE_RENAME,
                                FUSE_RENAME2, FUSE_SETATTR, FUSE_SETXATTR, FUSE_REMOVEXATTR,
                                FUSE_SETLK,   FUSE_SETLKW};
  return std::ranges::count(kOpcodes, get_header(message).opcode) > 0 && !is_truncation(message);
}

}  // namespace capfs::fuse
