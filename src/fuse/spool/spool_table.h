#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "fuse/channel/passthrough.h"
#include "fuse/connection.h"
#include "fuse/nodes/node_kernel.h"
#include "fuse/nodes/node_table.h"
#include "fuse/spool/spool_copier.h"

namespace capfs::fuse {

// The write-once files that applications write to a spool file, from the first open until the
// kernel uses that file no more. Owned by the event loop. See docs/protocol/write-once.md.
class SpoolTable {
  struct Spool;

 public:
  struct Options {
    std::filesystem::path directory;
    // Of fnmatch(), for the name of the opening thread. Without one, no file is spooled.
    std::vector<std::string> program_patterns;
    // Also spools O_RDWR descriptors, whose shared mappings msync() cannot save.
    bool allows_ineffective_msync = false;
  };

  // An open or a truncation that is running, or the resulting descriptor.
  class Admission {
   public:
    Admission(NodePointer node, bool is_writer);
    Admission(const Admission&) = delete;
    Admission& operator=(const Admission&) = delete;
    ~Admission();

    // 0 if the caller takes the ordinary path.
    BackingId get_backing_id() const { return spool_ ? node_->spool.backing_id : 0; }

   private:
    friend class SpoolTable;
    void join_spool(std::shared_ptr<Spool> spool);

    const NodePointer node_;
    const bool is_writer_;
    std::shared_ptr<Spool> spool_;
  };
  // Null if the mount spools no file.
  using AdmissionPointer = std::shared_ptr<Admission>;

  SpoolTable(EventLoop& loop, Client& client, Connection& connection, NodeKernel& kernel,
             Metrics& metrics, Options options);

  // Call before an open with the `flags` of open(). If only the daemon still uses the node's spool,
  // this waits for its end. Fails with kBusy for a writer that cannot use the spool.
  Task<Result<AdmissionPointer>> admit_open(const Request* request, NodePointer node, int flags);
  // The same for a truncation, which must change `node->spool.file` if that is set afterwards.
  Task<Result<AdmissionPointer>> admit_truncation(NodePointer node);
  // Call just before the reply to that open. Gives it a new spool if the rules permit one.
  Task<> start_spool(const Request* request, Admission* admission, proto::Attributes file,
                     int flags);

  // Passes every earlier write to the client, which also learns of a loss. If no writer is left,
  // this also ends the untracked writes.
  Task<Result<void>> save_file(InodeId inode_id);
  Task<Result<void>> save_all_files();
  // Call before Client::shut_down(). Fails if a file still has a writer, and so becomes incomplete.
  Task<Result<void>> shut_down();
  // Call after the loop has stopped, before the client is destroyed.
  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  using SpoolPointer = std::shared_ptr<Spool>;

  bool can_use_spool(const Request& request, int flags) const;
  Task<Result<AdmissionPointer>> admit_caller(NodePointer node, bool is_writer,
                                              std::function<bool()> can_write_spool);
  Task<Result<void>> prepare_spool(SpoolPointer spool, proto::Attributes file);
  // Advances the state if the kernel has released the last writer or user.
  void update_state(const SpoolPointer& spool);
  void remove_spool(Spool& spool);
  Task<> run_spool(SpoolPointer spool);
  Task<> copy_while_writable(SpoolPointer spool);
  Task<> finish_copy(SpoolPointer spool);
  Task<> fence_writers(SpoolPointer spool);

  EventLoop& loop_;
  Client& client_;
  Connection& connection_;
  NodeKernel& kernel_;
  const Options options_;
  Counter& file_counter_;
  Counter& copied_bytes_;
  Gauge& spool_gauge_;
  bool has_logged_fallback_ = false;
  std::map<InodeId, SpoolPointer> spools_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
