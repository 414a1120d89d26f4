#include "fuse/caller/read_destination.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <span>

#include "base/file_descriptor.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/caller/read_call.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {
namespace {

// struct procmap_query, which Debian 12's headers lack.
struct MappingQuery {
  static constexpr uint64_t kReadable = 0x01;
  static constexpr uint64_t kWritable = 0x02;
  static constexpr uint64_t kShared = 0x08;
  static constexpr uint64_t kCoveringOrNext = 0x10;
  static constexpr uint64_t kFileBacked = 0x20;

  uint64_t size = sizeof(MappingQuery);
  uint64_t query_flags = kWritable | kShared | kCoveringOrNext | kFileBacked;
  uint64_t query_address = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t mapping_flags = 0;
  uint64_t unused_page_size = 0;
  uint64_t file_offset = 0;
  uint64_t inode_number = 0;
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  std::array<uint64_t, 3> unused_name_fields{};
};
constexpr unsigned long kQueryCommand = _IOWR('f', 17, MappingQuery);

// Compares only the inode number, so that it also holds through overlayfs.
bool refers_to_inode(uint32_t thread_id, int descriptor, InodeId inode_id) {
  constexpr std::string_view kLabel = "\nino:\t";
  // overlayfs may change the highest bits.
  constexpr uint64_t kComparedBits = (uint64_t{1} << 56) - 1;
  const std::string text = read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor));
  const size_t index = text.find(kLabel);
  return index != std::string::npos &&
         ((std::strtoull(text.c_str() + index + kLabel.size(), nullptr, 10) ^ inode_id) &
          kComparedBits) == 0;
}

// overlayfs can report the inode number of another layer.
bool is_overlay_reader(uint32_t thread_id) {
  const std::string stack = read_request_stack(thread_id);
  return has_stack_frame(stack, "ovl_read_iter") ||
         has_stack_frame(stack, "backing_file_read_iter");
}

bool may_read_inode(uint32_t thread_id, int descriptor, InodeId inode_id) {
  return refers_to_inode(thread_id, descriptor, inode_id) || is_overlay_reader(thread_id);
}

// The memory of a thread in a system call.
struct CallerMemory {
  // With `is_vectored`, `address` and `count` describe an array of iovec.
  void add_buffers(uint64_t address, uint64_t count, bool is_vectored) {
    if (!is_vectored) return buffers.push_back({address, count});
    const std::vector words =
        read_caller_words(thread_id, is_32_bit, address, 2 * std::min<uint64_t>(count, IOV_MAX));
    for (size_t index = 0; index < words.size(); index += 2) {
      buffers.push_back({words[index], words[index + 1]});
    }
  }

  // For a read from `first_offset` that may be the one with the request at `offset`.
  void add_candidate(uint64_t first_offset, uint64_t offset, MemoryRange buffer, bool is_vectored) {
    if (first_offset <= offset && (is_vectored || offset - first_offset < buffer.size)) {
      add_buffers(buffer.address, buffer.size, is_vectored);
    }
  }

  void add_aio_buffers(const SystemCall& call, InodeId inode_id, uint64_t offset) {
    for (const iocb& request : list_aio_reads(thread_id, call)) {
      if (!may_read_inode(thread_id, static_cast<int>(request.aio_fildes), inode_id)) continue;
      add_candidate(request.aio_offset, offset, {request.aio_buf, request.aio_nbytes},
                    request.aio_lio_opcode == IOCB_CMD_PREADV);
    }
  }

  uint32_t thread_id = 0;
  bool is_32_bit = false;
  std::vector<MemoryRange> buffers{};
};

// `reply_offset` of each result counts from the start of the first buffer.
std::vector<MappedBuffer> find_mapped_buffers(const CallerMemory& memory) {
  if (memory.buffers.empty()) return {};
  const FileDescriptor maps = open_process_file(fmt::format("/proc/{}/maps", memory.thread_id));
  std::vector<MappedBuffer> mapped_buffers;
  uint64_t buffer_offset = 0;
  for (const auto [address, size] : memory.buffers) {
    MappingQuery query{.query_address = address};
    while (query.query_address < address + size && ioctl(maps.get(), kQueryCommand, &query) == 0 &&
           query.begin < address + size) {
      const uint64_t begin = std::max(query.begin, address);
      mapped_buffers.push_back({begin, std::min(query.end, address + size) - begin,
                                buffer_offset + begin - address,
                                makedev(query.major_number, query.minor_number), query.inode_number,
                                query.file_offset + begin - query.begin});
      query = {.query_address = query.end};
    }
    buffer_offset += size;
  }
  return mapped_buffers;
}

// True if the READ fills the page cache of a file system whose image is the inode, such as EROFS.
bool is_nested_read(uint32_t thread_id) {
  constexpr std::array kNameParts{"erofs", "filemap_", "readahead", "read_folio", "read_cache"};
  return std::ranges::any_of(kNameParts,
                             std::bind_front(has_stack_frame, read_request_stack(thread_id)));
}

std::string read_call_count(uint32_t thread_id) {
  const std::string text = read_thread_file(thread_id, "io");
  const size_t begin = text.find("syscr:");
  return begin == std::string::npos ? "" : text.substr(begin, text.find('\n', begin) - begin);
}

// True if the request at `offset`, which follows one of `call`, belongs to that call too.
bool continues_call(const DirectReadCall& call, const std::string& read_count, uint64_t offset) {
  if (!read_count.empty()) return read_count == call.read_count;
  uint64_t end_offset = call.first_offset;
  for (const MemoryRange& buffer : call.buffers) end_offset += buffer.size;
  return offset < end_offset;
}

DirectReadCall inspect_direct_call(uint32_t thread_id, const SystemCall& call, uint64_t offset,
                                   const std::optional<PreviousRead>& previous) {
  const bool is_adjacent = previous && previous->end_offset == offset;
  DirectReadCall result{read_call_count(thread_id)};
  if (is_adjacent && previous->call && continues_call(*previous->call, result.read_count, offset)) {
    return *previous->call;
  }
  result.is_vectored = call.number != SYS_read && call.number != SYS_pread64;
  CallerMemory memory{thread_id, call.is_32_bit()};
  memory.add_buffers(call.arguments[1], call.arguments[2], result.is_vectored);
  result.buffers = std::move(memory.buffers);
  const bool uses_position =
      call.number == SYS_read || call.number == SYS_readv || call.arguments[3] == UINT64_MAX;
  result.first_offset = uses_position ? offset : call.arguments[3];
  if (!uses_position || !is_adjacent || previous->call) return result;
  // Another thread could have replaced the descriptor by one with another position.
  const std::optional<uint64_t> position =
      has_other_threads(thread_id) ? std::nullopt : find_source_offset(thread_id, call);
  result.first_offset = position.value_or(offset);
  result.may_have_earlier_request = !position;
  result.may_have_inherited_request = !position && previous->is_assumed;
  return result;
}

// As find_read_destination(), if the request transfers bytes of the thread's system call.
ReadDestination find_call_destination(uint32_t thread_id, InodeId inode_id, uint64_t offset,
                                      const std::optional<PreviousRead>& previous) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/60s);
  if (!call && is_tracing_denied(thread_id)) return {};
  if (!call || call->number == SYS_io_uring_enter) {
    // The buffer of an io_uring entry can be anywhere.
    return {find_mapped_buffers({.thread_id = thread_id, .buffers = {{0, UINT64_MAX}}}),
            /*is_exact=*/false};
  }
  CallerMemory memory{thread_id, call->is_32_bit()};
  const int64_t number = call->number;
  const bool is_vectored = number == SYS_readv || number == SYS_preadv || number == SYS_preadv2;
  if (!is_vectored && number != SYS_read && number != SYS_pread64) {
    if (number == SYS_io_submit) memory.add_aio_buffers(*call, inode_id, offset);
    return {find_mapped_buffers(memory), /*is_exact=*/false};
  }
  DirectReadCall direct_call = inspect_direct_call(thread_id, *call, offset, previous);
  memory.buffers = direct_call.buffers;
  ReadDestination destination{.mapped_buffers = find_mapped_buffers(memory),
                              .call = std::move(direct_call)};
  if (destination.mapped_buffers.empty()) return destination;
  destination.is_exact = may_read_inode(thread_id, static_cast<int>(call->arguments[0]), inode_id);
  return destination;
}

// Unlike read_caller_memory(), it pins no page.
ssize_t read_process_memory(uint32_t thread_id, uint64_t address, std::span<char> output) {
  const FileDescriptor memory = open_process_file(fmt::format("/proc/{}/mem", thread_id));
  return pread(memory.get(), output.data(), output.size(), static_cast<off_t>(address));
}

// Returns the number of bytes that it has copied from the start of the range to `output`.
ssize_t read_mapping(uint32_t thread_id, uint64_t address, std::span<char> output) {
  const FileDescriptor maps = open_process_file(fmt::format("/proc/{}/maps", thread_id));
  MappingQuery query{.query_address = address};
  if (ioctl(maps.get(), kQueryCommand, &query) != 0 || query.begin > address) return 0;
  const size_t size = std::min(output.size(), query.end - address);
  if ((query.mapping_flags & MappingQuery::kReadable) != 0)
    return read_process_memory(thread_id, address, output.first(size));
  // A direct read writes the dirty pages of its range back first.
  const std::string path =
      fmt::format("/proc/{}/map_files/{:x}-{:x}", thread_id, query.begin, query.end);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  return pread(file.get(), output.data(), size,
               static_cast<off_t>(query.file_offset + address - query.begin));
}

}  // namespace

bool DirectReadCall::can_fill_request(uint64_t size) const {
  uint64_t page_bytes = 0;
  for (const MemoryRange& buffer : buffers) {
    const uint64_t part_size = std::min(size, buffer.size);
    if (part_size == 0) continue;
    const PageRange pages = make_page_range(buffer.address, part_size);
    page_bytes += pages.end - pages.begin;
    size -= part_size;
  }
  return page_bytes >= kMaxTransferBytes;
}

ReadDestination find_read_destination(uint32_t thread_id, InodeId inode_id, uint64_t offset,
                                      const std::optional<PreviousRead>& previous) {
  ReadDestination destination = find_call_destination(thread_id, inode_id, offset, previous);
  if (!destination.mapped_buffers.empty() && is_nested_read(thread_id)) return {};
  return destination;
}

bool has_same_mapping(uint32_t thread_id, const MappedBuffer& buffer) {
  const CallerMemory memory{.thread_id = thread_id, .buffers = {{buffer.address, buffer.size}}};
  uint64_t same_size = 0;
  for (const MappedBuffer& part : find_mapped_buffers(memory)) {
    if (part.device_number == buffer.device_number && part.inode_number == buffer.inode_number &&
        part.file_offset == buffer.file_offset + part.reply_offset) {
      same_size += part.size;
    }
  }
  return same_size == buffer.size;
}

void populate_mapping(uint32_t thread_id, const MappedBuffer& buffer) {
  std::vector<char> copy(buffer.size);
  read_process_memory(thread_id, buffer.address, copy);
}

size_t store_in_mapping(uint32_t thread_id, uint64_t address, std::string_view data) {
  // Unlike process_vm_writev(), this pins no page, so PinTracer does not report it.
  const FileDescriptor memory = open_process_file(fmt::format("/proc/{}/mem", thread_id), O_WRONLY);
  const ssize_t size = pwrite(memory.get(), data.data(), data.size(), static_cast<off_t>(address));
  // An invalidation may have removed these pages too. The second access finds only those of the
  // file.
  std::vector<char> copy(std::max<ssize_t>(size, 0));
  copy.resize(std::max<ssize_t>(read_mapping(thread_id, address, copy), 0));
  return std::ranges::mismatch(copy, data).in1 - copy.begin();
}

}  // namespace capfs::fuse
