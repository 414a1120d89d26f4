#pragma once

// Writes histories by hand, through the records that a recorder would store.

#include <gtest/gtest.h>

#include "check/history.h"
#include "check/names.h"
#include "check/report.h"
#include "support/result_assertions.h"

namespace capfs::check {

// Operations return their ID, which for an open or create is the descriptor. Unless their name
// starts with start_, they complete at once.
class HistoryBuilder {
 public:
  using Completion = proto::CheckCompletion;
  using Runs = std::vector<ContentRun>;

  // Returns the index of the join, which the other functions take as `worker`.
  uint32_t join_worker(const std::string& name) {
    proto::CheckRecord record;
    record.mutable_join()->set_worker_name(name);
    add_record(record);
    return history.joins.size() - 1;
  }

  void lose_session(uint32_t worker) {
    proto::CheckRecord record;
    record.set_join_index(worker);
    record.mutable_session_loss();
    add_record(record);
  }

  void advance_time(Time duration) { history.end_time += duration; }

  void start_phase(Receipt::Phase phase) {
    proto::CheckRecord record;
    record.set_phase(phase);
    add_record(record);
  }

  uint32_t start_on_name(uint32_t worker, Invocation::Kind kind, uint64_t name) {
    Invocation invocation;
    invocation.set_kind(kind);
    invocation.set_name(name);
    return start_operation(worker, invocation);
  }

  uint32_t start_on_file(Invocation::Kind kind, uint32_t descriptor, uint32_t offset = 0,
                         uint32_t length = 0) {
    Invocation invocation;
    invocation.set_kind(kind);
    invocation.set_descriptor_id(descriptor);
    invocation.set_offset(offset);
    invocation.set_length(length);
    return start_operation(history.get_operation(descriptor).join_index, invocation);
  }

  uint32_t complete_operation(uint32_t id, int error_number = 0, Completion completion = {}) {
    proto::CheckRecord record;
    completion.set_operation_id(id);
    completion.set_error_number(error_number);
    *record.mutable_completion() = completion;
    add_record(record);
    return id;
  }

  // `inode` 0 gives ENOENT.
  uint32_t resolve_name(uint32_t worker, Invocation::Kind kind, uint64_t name, uint64_t inode) {
    Completion completion;
    completion.set_inode(inode);
    completion.set_link_count(1);
    return complete_operation(start_on_name(worker, kind, name), inode == 0 ? ENOENT : 0,
                              completion);
  }

  uint32_t rename_file(uint32_t descriptor, uint64_t name) {
    const Operation creation = history.get_operation(descriptor);
    Invocation invocation;
    invocation.set_kind(Invocation::RENAME);
    invocation.set_descriptor_id(descriptor);
    invocation.set_source_name(creation.name);
    invocation.set_name(name);
    return complete_operation(start_operation(creation.join_index, invocation));
  }

  uint32_t start_link(uint32_t descriptor, uint64_t name) {
    Invocation invocation;
    invocation.set_kind(Invocation::LINK);
    invocation.set_descriptor_id(descriptor);
    invocation.set_name(name);
    return start_operation(history.get_operation(descriptor).join_index, invocation);
  }

  // Of the first moved directory.
  uint32_t start_move(uint32_t worker, uint64_t source_index, uint64_t parent_index) {
    Invocation invocation;
    invocation.set_kind(Invocation::MOVE);
    invocation.set_source_name(make_moved_name(0, source_index));
    invocation.set_name(make_moved_name(0, parent_index));
    return start_operation(worker, invocation);
  }

  uint32_t traverse_directory(uint32_t worker, uint64_t parent_index, int error_number) {
    return complete_operation(
        start_on_name(worker, Invocation::TRAVERSE, make_moved_name(0, parent_index)),
        error_number);
  }

  uint32_t write_range(uint32_t descriptor, uint32_t offset, uint32_t length) {
    return complete_operation(start_on_file(Invocation::WRITE, descriptor, offset, length));
  }

  uint32_t truncate_file(uint32_t descriptor, uint32_t size) {
    return complete_operation(start_on_file(Invocation::TRUNCATE, descriptor, size));
  }

  uint32_t sync_file(uint32_t descriptor, int error_number = 0) {
    return complete_operation(start_on_file(Invocation::FSYNC, descriptor), error_number);
  }

  static Completion make_read_result(const Runs& runs, bool is_end_of_file = false) {
    Completion completion;
    for (const ContentRun& run : runs) {
      completion.add_runs(run.write_id);
      completion.add_runs(run.length);
    }
    completion.set_is_end_of_file(is_end_of_file);
    return completion;
  }

  // Reads from offset 0.
  uint32_t complete_read(Invocation::Kind kind, uint32_t descriptor, const Completion& result) {
    return complete_operation(start_on_file(kind, descriptor, 0, 4096), 0, result);
  }

  uint32_t read_prefix(uint32_t descriptor, const Runs& runs) {
    return complete_read(Invocation::READ, descriptor, make_read_result(runs));
  }

  uint32_t read_to_end(uint32_t descriptor, const Runs& runs) {
    return complete_read(Invocation::READ, descriptor, make_read_result(runs, true));
  }

  uint32_t stat_file(uint32_t descriptor, uint64_t size, uint32_t link_count = 1) {
    Completion completion;
    completion.set_size(size);
    completion.set_link_count(link_count);
    return complete_operation(start_on_file(Invocation::FSTAT, descriptor), 0, completion);
  }

  uint32_t recover_file(uint32_t descriptor, bool was_incomplete = true) {
    Completion completion;
    completion.set_was_incomplete(was_incomplete);
    return complete_operation(start_on_file(Invocation::RECOVER, descriptor), 0, completion);
  }

  History history;

 private:
  uint32_t start_operation(uint32_t worker, const Invocation& invocation) {
    proto::CheckRecord record;
    record.set_join_index(worker);
    *record.mutable_invocation() = invocation;
    add_record(record);
    return history.operations.size();
  }

  void add_record(proto::CheckRecord record) {
    record.set_delay_microseconds(1);
    ASSERT_OK(history.add_record(record));
  }
};

}  // namespace capfs::check
