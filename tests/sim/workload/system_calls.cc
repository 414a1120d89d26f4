#include "sim/workload/system_calls.h"

#include <sys/stat.h>

#include "sim/workload/authority_observer.h"

namespace capfs::sim {

using enum OperationKind;

SystemCalls::SystemCalls(SimulatedClient& client, size_t client_index, Recorder& recorder)
    : loop_(client.get_process().get_loop()),
      client_(client.get_client()),
      kernel_(client.get_kernel_cache<KernelModel>()),
      client_index_(client_index),
      recorder_(recorder) {
  kernel_.set_client(client_);
}

// ---- Names and attributes ----

Task<InodeId> SystemCalls::look_up(EntryName entry) {
  Operation& operation = start_operation({.kind = kLookUp, .entry = entry});
  if (const InodeId* inode_id = kernel_.find_entry(entry)) {
    operation.inode_id = *inode_id;
    operation.is_from_kernel_cache = true;
    recorder_.finish_operation(operation);
    co_return *inode_id;
  }
  const Result<EntryResult> result = co_await client_.look_up(entry.parent_id, entry.name);
  if (result && result->attributes) operation.inode_id = result->attributes->inode_id();
  if (result) kernel_.insert_entry(entry, *result);
  if (result && result->has_current_attributes) {
    recorder_.add_observation(operation,
                              {.kind = kStat,
                               .inode_id = operation.inode_id,
                               .size = result->attributes->size(),
                               .state = make_inode_state(*result->attributes),
                               .modification_time = get_modification_time(*result->attributes)});
  }
  recorder_.finish_operation(operation, result);
  co_return operation.inode_id;
}

Task<Listing> SystemCalls::list_directory(InodeId inode_id) {
  Listing listing;
  for (bool has_next_page = true; has_next_page;) {
    Operation& operation = start_operation({.kind = kList, .inode_id = inode_id});
    if (!listing.empty()) operation.after_name = listing.rbegin()->first;
    const Result<DirectoryPage> page =
        co_await client_.read_directory(inode_id, operation.after_name);
    if (page) {
      for (const auto& entry : page->entries) operation.listing[entry.name()] = entry.inode_id();
      operation.is_last_page = page->is_last_page;
    }
    has_next_page = recorder_.finish_operation(operation, page) && !page->is_last_page;
    listing.insert(operation.listing.begin(), operation.listing.end());
  }
  co_return listing;
}

Task<std::optional<proto::Attributes>> SystemCalls::stat_inode(InodeId inode_id) {
  Operation& operation = start_operation({.kind = kStat, .inode_id = inode_id});
  Result<AttributesResult> result;
  if (const proto::Attributes* attributes = kernel_.find_attributes(inode_id)) {
    operation.is_from_kernel_cache = true;
    result->attributes = *attributes;
  } else {
    result = co_await client_.get_attributes(inode_id);
    if (result) kernel_.insert_attributes(*result);
  }
  if (result) {
    operation.size = result->attributes.size();
    operation.state = make_inode_state(result->attributes);
    operation.modification_time = get_modification_time(result->attributes);
  }
  if (!recorder_.finish_operation(operation, result)) co_return std::nullopt;
  co_return result->attributes;
}

Task<> SystemCalls::change_mode(InodeId inode_id, uint32_t mode) {
  Operation& operation =
      start_operation({.kind = kChangeMode, .inode_id = inode_id, .state = {.mode = mode}});
  proto::SetAttributesOperation request;
  request.set_inode_id(inode_id);
  request.set_mode(mode);
  const Result<AttributesResult> result = co_await client_.set_attributes(request);
  if (result) recorder_.record_mode_change(operation);
  if (recorder_.finish_operation(operation, result)) kernel_.insert_attributes(*result);
}

Task<> SystemCalls::change_attribute(InodeId inode_id, proto::ExtendedAttributeChange change) {
  Operation& operation = start_operation({.kind = kChangeAttribute,
                                          .inode_id = inode_id,
                                          .state = {.extended_attribute = change.value()}});
  change.set_name(std::string(kAttributeName));
  proto::SetAttributesOperation request;
  request.set_inode_id(inode_id);
  *request.mutable_extended_attribute() = std::move(change);
  recorder_.finish_operation(operation, co_await client_.set_attributes(request));
}

Task<> SystemCalls::set_write_once_policy(InodeId directory_id) {
  proto::SetAttributesOperation request;
  request.set_inode_id(directory_id);
  request.set_is_write_once(true);
  std::ignore = co_await client_.set_attributes(request);
}

template <typename T>
Task<Result<T>> SystemCalls::run_name_change(const Operation* operation, Task<Result<T>> change) {
  for (const EntryName& entry : {operation->entry, operation->destination})
    kernel_.begin_name_change(entry);
  Result<T> result = co_await change;
  for (const EntryName& entry : {operation->entry, operation->destination})
    kernel_.end_name_change(entry);
  co_return result;
}

Task<InodeId> SystemCalls::create_inode(EntryName entry, uint32_t mode) {
  Operation& operation = start_operation({.kind = kCreate, .entry = entry});
  proto::CreateOperation request;
  request.set_parent_id(entry.parent_id);
  request.set_name(entry.name);
  request.set_mode(mode);
  const Result<EntryResult> result = co_await run_name_change(&operation, client_.create(request));
  if (result) operation.inode_id = result->attributes->inode_id();
  if (result) kernel_.insert_entry(entry, *result);
  if (result) recorder_.record_create(operation, *result->attributes);
  recorder_.finish_operation(operation, result);
  co_return operation.inode_id;
}

Task<> SystemCalls::link_inode(InodeId inode_id, EntryName entry) {
  Operation& operation = start_operation({.kind = kLink, .inode_id = inode_id, .entry = entry});
  proto::LinkOperation request;
  request.set_parent_id(entry.parent_id);
  request.set_name(entry.name);
  request.set_inode_id(inode_id);
  const Result<EntryResult> result = co_await run_name_change(&operation, client_.link(request));
  if (result) kernel_.insert_entry(entry, *result);
  recorder_.finish_operation(operation, result);
}

Task<> SystemCalls::remove_entry(EntryName entry, bool is_directory) {
  Operation& operation = start_operation({.kind = kRemove, .entry = entry});
  proto::RemoveOperation request;
  request.set_parent_id(entry.parent_id);
  request.set_name(entry.name);
  request.set_is_directory(is_directory);
  recorder_.finish_operation(operation,
                             co_await run_name_change(&operation, client_.remove(request)));
}

Task<> SystemCalls::rename_entry(EntryName source, EntryName destination, bool is_exchange) {
  Operation& operation = start_operation({.kind = is_exchange ? kExchange : kRename,
                                          .process_start = process_start_,
                                          .entry = source,
                                          .destination = destination});
  proto::RenameOperation request;
  request.set_source_parent_id(source.parent_id);
  request.set_source_name(source.name);
  request.set_destination_parent_id(destination.parent_id);
  request.set_destination_name(destination.name);
  if (is_exchange) request.set_mode(proto::RenameOperation::EXCHANGE);
  recorder_.finish_operation(operation,
                             co_await run_name_change(&operation, client_.rename(request)));
}

Task<> SystemCalls::recover_file(InodeId inode_id, EntryName entry) {
  Operation& operation = start_operation({.kind = kRecover, .inode_id = inode_id, .entry = entry});
  const Result<RecoveryResult> result =
      co_await run_name_change(&operation, client_.recover({.inode_id = inode_id}));
  operation.has_removed_file = result && result->is_removed;
  if (operation.has_removed_file) recorder_.count_probe("files removed by recover");
  recorder_.finish_operation(operation, result);
}

// ---- File data ----

Operation& SystemCalls::start_operation(OperationKind kind, const Descriptor& descriptor,
                                        uint64_t offset, uint64_t size) {
  return start_operation({.kind = kind,
                          .inode_id = descriptor.inode_id,
                          .open_start = descriptor.open_start,
                          .offset = offset,
                          .size = size});
}

Task<Semaphore::Permit> SystemCalls::lock_direct_access(InodeId inode_id) {
  Semaphore::Permit permit = co_await kernel_.get_inode(inode_id).access_lock.acquire();
  co_await kernel_.write_back_pages(inode_id);
  co_return permit;
}

Task<std::optional<Descriptor>> SystemCalls::open_file(InodeId inode_id, bool is_writable) {
  Operation& operation = start_operation({.kind = kOpen, .inode_id = inode_id});
  const Result<OpenResult> result = co_await client_.open(inode_id, is_writable);
  if (result && is_writable) {
    operation.writer_end = kNever;
    operation.is_executable = (result->attributes.mode() & S_IXUSR) != 0 &&
                              result->attributes.incomplete_ranges().empty();
  }
  if (!recorder_.finish_operation(operation, result)) co_return std::nullopt;
  co_return Descriptor{result->handle, inode_id, is_writable, operation.start, &operation};
}

Task<> SystemCalls::run_program(InodeId inode_id, Duration duration) {
  Operation& operation =
      start_operation({.kind = kOpen, .inode_id = inode_id, .program_end = kNever});
  const Result<OpenResult> result =
      co_await client_.open(inode_id, /*is_writable=*/false, {.is_execution = true});
  if (!recorder_.finish_operation(operation, result)) co_return;
  co_await sleep_for(loop_, duration);
  operation.program_end = recorder_.get_history().advance_tick();
  client_.close(result->handle);
}

Task<> SystemCalls::close_file(Descriptor descriptor) {
  if (descriptor.is_writable) {
    co_await kernel_.write_back_pages(descriptor.inode_id);
    descriptor.open->writer_end = recorder_.get_history().advance_tick();
  }
  client_.close(descriptor.handle);
}

Task<bool> SystemCalls::read_direct(Descriptor descriptor, uint64_t offset, uint32_t size) {
  Operation& operation = start_operation(kRead, descriptor, offset, size);
  const Semaphore::Permit permit = co_await lock_direct_access(descriptor.inode_id);
  const Result<ReadResult> result = co_await client_.read(
      {.handle = descriptor.handle, .offset = offset, .size = size, .is_uncached = true});
  if (result) operation.data = Buffer::concatenate(result->parts);
  co_return recorder_.finish_operation(operation, result);
}

Task<> SystemCalls::read_page(Descriptor descriptor, uint64_t page_index) {
  Operation& operation = start_operation(kRead, descriptor, page_index * kPageSize, kPageSize);
  KernelModel::Inode& inode = kernel_.get_inode(descriptor.inode_id);
  if (const auto position = inode.pages.find(page_index); position != inode.pages.end()) {
    operation.data = Buffer::copy_from(position->second.bytes);
    operation.is_from_kernel_cache = true;
    co_return recorder_.finish_operation(operation);
  }
  const Semaphore::Permit permit = co_await lock_direct_access(descriptor.inode_id);
  const Result<ReadResult> result =
      co_await client_.read({descriptor.handle, operation.offset, kPageSize});
  if (result) operation.data = Buffer::concatenate(result->parts);
  if (recorder_.finish_operation(operation, result) && inode.running_truncation_count == 0) {
    inode.pages[page_index] = {std::string(operation.data.get_view())};
  }
}

Task<bool> SystemCalls::write_direct(Descriptor descriptor, std::optional<uint64_t> offset,
                                     Buffer data) {
  Operation& operation = start_operation(offset ? kWrite : kAppend, descriptor, offset.value_or(0));
  operation.data = data;
  const Semaphore::Permit permit = co_await lock_direct_access(descriptor.inode_id);
  const Result<WriteResult> result =
      co_await client_.write({descriptor.handle, operation.offset, data, !offset});
  if (result) {
    operation.offset = result->offset;
    kernel_.invalidate_attributes(descriptor.inode_id);
    std::erase_if(kernel_.get_inode(descriptor.inode_id).pages, [&](const auto& entry) {
      const uint64_t begin = entry.first * kPageSize;
      return begin < operation.offset + data.size() &&
             (operation.offset < begin + kPageSize || entry.second.bytes.size() < kPageSize);
    });
  }
  co_return recorder_.finish_operation(operation, result);
}

Task<> SystemCalls::write_mapped(Descriptor descriptor, uint64_t offset, Buffer data) {
  KernelModel::Inode& inode = kernel_.get_inode(descriptor.inode_id);
  const uint64_t page_index = offset / kPageSize;
  const auto is_mapped = [&] {
    return inode.pages.contains(page_index) && inode.pages[page_index].mapping_handle != 0;
  };
  if (!is_mapped()) {
    Operation& fault = start_operation(kMapPage, descriptor, page_index * kPageSize, kPageSize);
    const auto permit = co_await inode.access_lock.acquire(KernelModel::kExclusiveAccess);
    while (inode.running_write_back_count > 0) co_await inode.page_written.wait();
    if (!is_mapped()) {
      const Result<ReadResult> result =
          co_await client_.read({descriptor.handle, fault.offset, kPageSize, true});
      if (!result) fault.error = result.error();
      if (const Buffer bytes = result ? Buffer::concatenate(result->parts) : Buffer();
          !bytes.empty()) {
        inode.pages[page_index] = {std::string(bytes.get_view()), descriptor.handle};
      }
    }
    recorder_.finish_operation(fault);
    if (!is_mapped()) co_return;
  }
  std::string& bytes = inode.pages[page_index].bytes;
  const size_t page_offset = offset % kPageSize;
  if (page_offset >= bytes.size()) co_return;
  Operation& store = start_operation(kWrite, descriptor, offset);
  store.data = data.slice(0, std::min(data.size(), bytes.size() - page_offset));
  store.is_from_kernel_cache = true;
  bytes.replace(page_offset, store.data.size(), store.data.get_view());
  recorder_.finish_operation(store);
}

template <typename T>
Task<Result<T>> SystemCalls::run_size_change(InodeId inode_id, Task<Result<T>> change) {
  const Semaphore::Permit permit = co_await lock_direct_access(inode_id);
  KernelModel::Inode& inode = kernel_.get_inode(inode_id);
  inode.pages.clear();
  ++inode.running_truncation_count;
  Result<T> result = co_await change;
  --inode.running_truncation_count;
  co_return result;
}

Task<> SystemCalls::truncate_file(InodeId inode_id, uint64_t size) {
  Operation& operation = start_operation({.kind = kTruncate, .inode_id = inode_id, .size = size});
  const Result<AttributesResult> result =
      co_await run_size_change(inode_id, client_.truncate(inode_id, size));
  if (recorder_.finish_operation(operation, result)) kernel_.insert_attributes(*result);
}

Task<> SystemCalls::allocate_range(Descriptor descriptor, AllocateRequest request) {
  request.handle = descriptor.handle;
  const uint64_t hole_size = request.should_punch_hole ? request.size : 0;
  Operation& operation =
      start_operation(request.should_keep_size ? kPunchHole : kZeroRange, descriptor,
                      request.offset + request.size - hole_size, hole_size);
  recorder_.finish_operation(
      operation, co_await run_size_change(descriptor.inode_id, client_.allocate(request)));
}

Task<uint64_t> SystemCalls::copy_range(Descriptor source, Descriptor destination,
                                       CopyRequest request) {
  request.source_handle = source.handle;
  request.handle = destination.handle;
  Operation& operation = start_operation(kCopy, destination, request.offset, request.size);
  operation.source_inode_id = source.inode_id;
  operation.source_offset = request.source_offset;
  co_await kernel_.write_back_pages(source.inode_id);
  const Result<uint64_t> result =
      co_await run_size_change(destination.inode_id, client_.copy_range(request));
  if (result) {
    operation.size = *result;
    const bool is_shared = get_shard_id(source.inode_id) == get_shard_id(destination.inode_id);
    recorder_.count_probe(is_shared ? "copies within a shard" : "copies between shards");
  }
  recorder_.finish_operation(operation, result);
  co_return result.value_or(0);
}

Task<> SystemCalls::seek_data(Descriptor descriptor, uint64_t offset) {
  constexpr uint64_t kMaxCheckedBytes = 256 * kKiB;
  Operation& operation = start_operation(kRead, descriptor, offset);
  const auto result = co_await client_.seek(descriptor.handle, offset, SeekTarget::kData);
  // A seek that finds no data depends on the whole rest of the file.
  if (!result) operation.size = kUnboundedEnd - offset;
  if (const uint64_t position = result.value_or(std::nullopt).value_or(offset); position > offset) {
    operation.size = std::min(position - offset, kMaxCheckedBytes);
    operation.data = Buffer::copy_from(std::string(operation.size, '\0'));
    recorder_.count_probe("holes skipped by a seek");
  }
  recorder_.finish_operation(operation, result);
}

Task<bool> SystemCalls::set_lock(Descriptor descriptor, proto::FileLock lock, bool should_wait) {
  Operation& operation =
      start_operation(lock.type() == proto::FileLock::NONE ? kUnlock : kLock, descriptor);
  operation.lock = lock;
  co_return recorder_.finish_operation(
      operation,
      co_await client_.set_lock(
          {.handle = descriptor.handle, .lock = std::move(lock), .should_wait = should_wait}));
}

Task<> SystemCalls::sync_file(Descriptor descriptor) {
  Operation& operation = start_operation(kSync, descriptor);
  co_await kernel_.write_back_pages(descriptor.inode_id);
  recorder_.finish_operation(operation, co_await client_.sync(descriptor.handle));
}

}  // namespace capfs::sim
