#pragma once

#include "sim/cluster/simulated_client.h"
#include "sim/workload/kernel_model.h"

namespace capfs::sim {

struct Descriptor {
  FileHandle handle = 0;
  InodeId inode_id = 0;
  bool is_writable = false;
  Tick open_start = 0;
  Operation* open = nullptr;
};

// The calls of the applications of one client process, whose kernel cache must be a KernelModel.
// Each goes through that model and is recorded. A failed call returns 0, nullopt or false.
class SystemCalls {
 public:
  SystemCalls(SimulatedClient& client, size_t client_index, Recorder& recorder);

  EventLoop& get_loop() { return loop_; }

  Task<InodeId> look_up(EntryName entry);
  Task<Listing> list_directory(InodeId inode_id);
  Task<std::optional<proto::Attributes>> stat_inode(InodeId inode_id);
  Task<> change_mode(InodeId inode_id, uint32_t mode);
  // Sets kAttributeName, or removes it if `change` has no value.
  Task<> change_attribute(InodeId inode_id, proto::ExtendedAttributeChange change);
  // Is not recorded: the checker takes the state of each file from the log.
  Task<> set_write_once_policy(InodeId directory_id);
  Task<InodeId> create_inode(EntryName entry, uint32_t mode);
  Task<> link_inode(InodeId inode_id, EntryName entry);
  Task<> remove_entry(EntryName entry, bool is_directory);
  Task<> rename_entry(EntryName source, EntryName destination, bool is_exchange);
  // Removes `entry` if it is the marker of lost creates.
  Task<> recover_file(InodeId inode_id, EntryName entry = {});

  Task<std::optional<Descriptor>> open_file(InodeId inode_id, bool is_writable);
  // Keeps the file open as a program for `duration`.
  Task<> run_program(InodeId inode_id, Duration duration);
  Task<> close_file(Descriptor descriptor);
  // Bypasses the page cache.
  Task<bool> read_direct(Descriptor descriptor, uint64_t offset, uint32_t size);
  Task<> read_page(Descriptor descriptor, uint64_t page_index);
  // Appends without an `offset`.
  Task<bool> write_direct(Descriptor descriptor, std::optional<uint64_t> offset, Buffer data);
  // Stores the part of `data` that is in the page of `offset` and before the end of file.
  Task<> write_mapped(Descriptor descriptor, uint64_t offset, Buffer data);
  Task<> truncate_file(InodeId inode_id, uint64_t size);
  // `request` must punch a hole or extend the file.
  Task<> allocate_range(Descriptor descriptor, AllocateRequest request);
  // Returns the number of copied bytes.
  Task<uint64_t> copy_range(Descriptor source, Descriptor destination, CopyRequest request);
  // Records the bytes that SEEK_DATA skips as a read of zeros.
  Task<> seek_data(Descriptor descriptor, uint64_t offset);
  Task<> sync_file(Descriptor descriptor);
  // Unlocks if `lock` has no type.
  Task<bool> set_lock(Descriptor descriptor, proto::FileLock lock, bool should_wait);

 private:
  Operation& start_operation(Operation operation) {
    return recorder_.start_operation(client_index_, std::move(operation));
  }
  Operation& start_operation(OperationKind kind, const Descriptor& descriptor, uint64_t offset = 0,
                             uint64_t size = 0);
  // Waits until the inode has no writable page, and keeps it so.
  Task<Semaphore::Permit> lock_direct_access(InodeId inode_id);
  // Keeps the inode's pages out of the kernel's cache while `change` runs.
  template <typename T>
  Task<Result<T>> run_size_change(InodeId inode_id, Task<Result<T>> change);
  // Keeps the operation's names out of the kernel's cache while `change` runs.
  template <typename T>
  Task<Result<T>> run_name_change(const Operation* operation, Task<Result<T>> change);

  EventLoop& loop_;
  Client& client_;
  KernelModel& kernel_;
  const size_t client_index_;
  Recorder& recorder_;
  const Tick process_start_ = recorder_.get_history().last_tick;
};

}  // namespace capfs::sim
