#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/event_loop.h"
#include "base/thread_pool.h"
#include "fuse/caller/read_call.h"
#include "fuse/nodes/gate_event_records.h"
#include "fuse/nodes/node_opener.h"

namespace capfs::fuse {

// splice(), sendfile(), AIO and io_uring report the end of file from i_size, without a request.
// While the gate of a node is closed, a fanotify permission event makes each of them wait for the
// daemon first.
class ReadGate {
 public:
  // Runs on the event loop, and returns once i_size covers the file. An error fails the read,
  // except that kBusy restarts a copy_file_range().
  using Admission = std::function<Task<Result<void>>(InodeId, ReadCall)>;

  // Fails without CAP_SYS_ADMIN.
  static Result<std::unique_ptr<ReadGate>> create();
  // Takes the groups of another process's gate. `event_group` must have the higher number.
  static Result<std::unique_ptr<ReadGate>> adopt_groups(FileDescriptor enabling_group,
                                                        FileDescriptor event_group);

  // True if a read waits whose admission has not started.
  bool has_unexamined_events() const;
  ~ReadGate() { stop_thread(); }

  // These three are thread-safe, need a ThreadScope, and return -1 and set errno on failure.
  //
  // Call once for the mount, before a file is opened: open() selects the events of a descriptor.
  int enable_events(int root_descriptor) const;
  int set_closed(int node_descriptor, bool is_closed) const;
  // Call for an open gate, once no thread can be in a read of the node.
  int remove_mark(int node_descriptor) const;

  // For the watchdog, which shares both descriptors. They act on all nodes, and independently of
  // set_closed(). `descriptor` may cause a GETATTR unless it is a symbolic link of the mount.
  int get_descriptor() const { return event_group_.get(); }
  int get_enabling_descriptor() const { return enabling_group_.get(); }
  int close_all_nodes(int descriptor) const;
  // If `link` is not open, reads pass all gates until the waiting ones are answered.
  void reopen_all_nodes(const FileDescriptor& link) const;

  // False again once the kernel has destroyed the file system.
  bool is_closed_for_all_nodes() const;
  // Call only after the connection is aborted. Returns after one event or `timeout`.
  void deny_next_event(Duration timeout) const;
  // Denies the events that the daemon had received and not answered when it exited, except
  // those in `kept_events`.
  void deny_received_events(const GateEventRecords* kept_events = nullptr) const;
  bool has_received_events() const { return admission_count_ > 0; }
  // Denies the events that nobody has received. Meanwhile no thread can open a descriptor.
  void deny_queued_events() const;

  // Keeps the unanswered events in `records`. The thread first answers those of a crashed daemon.
  void set_records(GateEventRecords* records) { records_ = records; }
  // Each running admission has a descriptor. Above `max_admission_count`, events wait in the
  // kernel.
  void start_thread(EventLoop* loop, NodeOpener* opener, Admission admission,
                    size_t max_admission_count);
  // While it is paused, the thread leaves new events in the kernel's queue.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // True if the thread is paused, and each event that it has received is recorded or answered.
  bool is_idle() const { return is_paused_ && unexamined_count_ == 0; }
  // Call after the loop has stopped, while requests are still answered.
  void stop_thread();

 private:
  ReadGate() = default;

  void receive_events(EventLoop* loop, NodeOpener* opener);
  void admit_inherited_reads(EventLoop* loop);
  // `file` reserves `number`, unless the event is inherited.
  void start_admission(EventLoop* loop, FileDescriptor file, int number, InodeId inode_id,
                       uint32_t thread_id);
  Task<> admit_read(FileDescriptor file, int number, InodeId inode_id, ReadCall call);
  void record_event(int number, InodeId inode_id, uint32_t thread_id) const;
  void answer_event(int number, int error_number) const;

  // Requests and ignores the event for the whole file system. Its last close waits for every
  // unanswered event of `event_group_`, so each process must close that group first.
  FileDescriptor enabling_group_;
  FileDescriptor event_group_;
  FileDescriptor stop_event_;
  Admission admission_;
  GateEventRecords* records_ = nullptr;
  size_t max_admission_count_ = 0;
  std::atomic<size_t> admission_count_ = 0;
  // The events that may have left the kernel's queue, and have not reached the event loop.
  std::atomic<size_t> unexamined_count_ = 0;
  std::atomic<bool> is_paused_ = false;
  std::optional<ThreadPool> inspection_pool_;
  std::thread thread_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
