#pragma once

#include <vector>

#include "sim/workload/system_calls.h"

namespace capfs::sim {

// Random applications that contend for a few names and files. The seed also decides the mix of
// operations, the sizes and the offsets.
class Workload {
 public:
  // With `has_many_shards`, more operations change names, and more are below the root. With
  // `has_shifted_content`, large writes share pieces.
  Workload(Random& random, bool has_many_shards, bool has_shifted_content);

  // Runs one application until stop_applications(), and then closes its files.
  Task<> run_application(SystemCalls* calls);
  // Adds files that are written, closed and removed at once. Full servers discard their writes.
  void add_temporary_files();
  // Adds running programs, and the files of a write-once directory.
  void add_protected_files();
  // Adds cold lookups in directories that seldom change, which get unlogged grants.
  void add_cold_reads();
  // Adds truncations and removals, which must not wait for full data servers.
  void add_changes_that_free_space();
  // Adds copies between files, which share or duplicate chunks.
  void add_copies();
  void stop_applications() { is_stopping_ = true; }

 private:
  struct Application {
    SystemCalls& calls;
    std::vector<Descriptor> descriptors;
  };
  using Action = Task<> (Workload::*)(Application*);

  Task<> read_range(Application* application);
  Task<> read_page(Application* application);
  Task<> write_range(Application* application);
  Task<> append_data(Application* application);
  Task<> write_mapped(Application* application);
  Task<> write_many_segments(Application* application);
  // Leaves several segments dirty or, the next time, opens that file and reads them.
  Task<> hand_off_file(Application* application);
  // These two are in cold_reads.cc.
  Task<> publish_directory(Application* application);
  Task<> use_published_file(Application* application);
  Task<> write_fragments(Application* application);
  Task<> write_shifted_content(Application* application);
  Task<> read_shifted_content(Application* application);
  Task<> truncate_file(Application* application);
  Task<> allocate_range(Application* application);
  Task<> seek_data(Application* application);
  Task<> use_lock(Application* application);
  Task<> sync_file(Application* application);
  Task<> close_file(Application* application);
  Task<> stat_inode(Application* application);
  Task<> change_mode(Application* application);
  Task<> change_attribute(Application* application);
  Task<> recover_file(Application* application);
  Task<> list_directory(Application* application);
  Task<> link_file(Application* application);
  Task<> remove_entry(Application* application);
  Task<> rename_entry(Application* application);
  Task<> make_directory(Application* application);
  Task<> fill_new_directory(Application* application);
  Task<> read_all_files(Application* application);
  Task<> remove_all_files(Application* application);
  Task<> write_temporary_file(Application* application);
  Task<> recover_directory(Application* application);

  // This one is in copy_actions.cc.
  Task<> copy_file(Application* application);

  // These four are in protected_file_actions.cc.
  Task<> run_program(Application* application);
  Task<> publish_artifact(Application* application);
  Task<> use_artifact(Application* application);
  // Creates the write-once directory if necessary. The `parent_id` is 0 after a failure.
  Task<EntryName> select_artifact(Application* application);

  Task<InodeId> select_directory(Application* application);
  Task<EntryName> select_entry(Application* application, bool is_directory);
  // Returns a file that is open or has a name, or 0.
  Task<InodeId> select_file(Application* application);
  // Returns a file, sometimes a directory, or 0.
  Task<InodeId> select_inode(Application* application);
  // Reuses a descriptor, or opens a file, which it creates if necessary.
  Task<std::optional<Descriptor>> select_descriptor(Application* application, bool is_writable);
  uint64_t generate_offset();
  uint32_t generate_size();
  Buffer generate_data(size_t size);

  Random& random_;
  // Each action appears as often as its weight.
  std::vector<Action> actions_;
  // Offsets are in a window around one of these.
  std::vector<uint64_t> window_offsets_;
  uint64_t window_size_;
  uint32_t typical_size_;
  double large_size_rate_;
  size_t file_name_count_;
  DurationRange idle_time_;
  double descent_rate_;
  uint64_t last_lock_owner_ = 0;
  InodeId published_directory_id_ = 0;
  uint64_t published_use_count_ = 0;
  // The directory that fill_new_directory() has made last, or 0.
  std::optional<EntryName> handoff_entry_;
  InodeId filled_directory_id_ = 0;
  uint64_t filled_directory_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace capfs::sim
