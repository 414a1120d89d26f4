// Drives the file state machine with damaged commands and a damaged saved state. Nothing may crash.
// The invariants must hold after any command, and saving and loading must preserve the state.

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/stat.h>

#include "base/check.h"
#include "files/counting_store.h"
#include "metadata/files/state_machine/invariants.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr SessionId kSessionCount = 3;

// Builds mostly valid steps on a few sessions, inodes and names.
class StepGenerator {
 public:
  StepGenerator(FuzzedDataProvider& input, const FileTables& tables)
      : input_(input), tables_(tables) {}

  proto::FileCommand::Step generate_step() {
    proto::FileCommand::Step step;
    const uint64_t key = choose(kSessionCount - 1);
    SessionIdentity identity;
    identity.set_key(key);
    const Session* session = tables_.sessions.find_by_identity(identity);
    if (session == nullptr) {
      *step.mutable_open_session() = identity;
    } else if (choose(63) == 63) {
      step.mutable_end_session()->set_session_id(session->id);
    } else {
      step.mutable_request()->set_session_id(session->id);
      proto::SessionRequest& request = *step.mutable_request()->mutable_request();
      request.set_sequence(session->accepted_request_sequence + 1);
      request.set_acknowledged_event_sequence(session->events.get_last_sequence() - choose(1));
      request.set_chunk_watermark(choose(3));
      if (input_.ConsumeBool()) {
        add_entry_operation(request);
      } else {
        add_inode_operation(*session, request);
      }
    }
    return step;
  }

 private:
  uint64_t choose(uint64_t maximum) { return input_.ConsumeIntegralInRange<uint64_t>(0, maximum); }
  InodeId choose_inode() { return 1 + choose(5); }
  std::string choose_name() { return std::to_string(choose(2)); }

  template <typename Operation>
  Operation& set_location(Operation* operation) {
    operation->set_parent_id(choose_inode());
    operation->set_name(choose_name());
    return *operation;
  }

  void add_entry_operation(proto::SessionRequest& request) {
    switch (choose(4)) {
      case 0:
        set_location(request.mutable_create()).set_mode(choose(1) == 0 ? S_IFREG : S_IFDIR);
        request.mutable_create()->set_starts_batch(choose(7) == 7);
        if (choose(7) == 7) request.mutable_create()->set_batched_inode_id(choose_inode());
        return;
      case 1:
        return set_location(request.mutable_remove()).set_is_directory(input_.ConsumeBool());
      case 2:
        return set_location(request.mutable_link()).set_inode_id(choose_inode());
      case 3:
        set_location(request.mutable_lookup()).mutable_siblings()->set_max_count(choose(3));
        return;
      default:
        proto::RenameOperation& rename = *request.mutable_rename();
        rename.set_source_parent_id(choose_inode());
        rename.set_source_name(choose_name());
        rename.set_destination_parent_id(choose_inode());
        rename.set_destination_name(choose_name());
        rename.set_mode(static_cast<proto::RenameOperation::Mode>(choose(2)));
    }
  }

  void add_inode_operation(const Session& session, proto::SessionRequest& request) {
    const InodeId inode_id = choose_inode();
    const Holder holder = tables_.capabilities.find_holder(session.id, inode_id).value_or(Holder{});
    switch (choose(7)) {
      case 0:
        request.mutable_acquire()->set_is_exclusive(input_.ConsumeBool());
        return request.mutable_acquire()->set_inode_id(inode_id);
      case 1:
        return request.mutable_get_attributes()->set_inode_id(inode_id);
      case 2:
        return request.mutable_set_attributes()->set_inode_id(inode_id);
      case 3:
        return request.mutable_recover()->set_inode_id(inode_id);
      case 4:
        request.mutable_acknowledge_revoke()->set_revoke_event_sequence(
            holder.revoke.value_or(OutstandingRevoke{}).event_sequence);
        return request.mutable_acknowledge_revoke()->set_inode_id(inode_id);
      case 5:
        request.mutable_answer_attribute_query()->set_attribute_query_event_sequence(
            holder.attribute_query.value_or(OutstandingAttributeQuery{}).event_sequence);
        return request.mutable_answer_attribute_query()->set_inode_id(inode_id);
      case 6: {
        proto::ReleaseOperation::Item& item = *request.mutable_release()->add_items();
        item.set_retained_bits(choose(kAllBits));
        item.set_retains_pin(input_.ConsumeBool());
        return item.set_inode_id(inode_id);
      }
      default:
        add_content(session.id, *request.mutable_commit());
        return request.mutable_commit()->set_inode_id(inode_id);
    }
  }

  void add_content(SessionId session_id, proto::CommitOperation& commit) {
    constexpr uint64_t kUnit = kSegmentSize / 4;
    if (input_.ConsumeBool()) commit.set_truncate_size(choose(11) * kUnit);
    commit.add_intent()->set_end(choose(2));
    for (uint64_t count = choose(3); count > 0; --count) {
      proto::Extent& extent = *commit.add_extents();
      extent.set_offset(choose(11) * kUnit);
      extent.set_length((1 + choose(2)) * kUnit);
      proto::ChunkReference& chunk = *extent.mutable_chunk();
      chunk.mutable_id()->set_session_id(session_id);
      chunk.mutable_id()->set_sequence(choose(15));
      chunk.set_digest(std::string(sizeof(Digest), 'd'));
      chunk.set_size(kMaxChunkSize);
      chunk.set_copyset_id(choose(1));
    }
  }

  FuzzedDataProvider& input_;
  const FileTables& tables_;
};

std::string damage_bytes(FuzzedDataProvider& input, std::string bytes) {
  const size_t offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size());
  const std::string damage = input.ConsumeRandomLengthString(64);
  return bytes.replace(offset, damage.size(), damage);
}

void require_success(const Result<void>& result) {
  CAPFS_CHECK(result, "{}", result.error().message);
}

void run_commands(FuzzedDataProvider& input) {
  CountingStore store;
  FileState state(store, kRootShardId, {.max_session_pin_count = 8});
  // A damaged state that loads need not match the store.
  bool matches_store = true;
  for (int step = 0; step < 200 && input.remaining_bytes() > 0; ++step) {
    const auto action = input.ConsumeIntegral<uint8_t>();
    if (action == 255) {
      if (state.load(damage_bytes(input, state.save()))) matches_store = false;
      continue;
    }
    proto::FileCommand command;
    command.set_format_version(kFormatVersion);
    *command.add_steps() = StepGenerator(input, state.get_tables()).generate_step();
    std::string bytes = command.SerializeAsString();
    if (action >= 224) bytes = damage_bytes(input, std::move(bytes));
    std::ignore = state.apply(bytes, action >= 192 ? input.ConsumeIntegral<int64_t>() : 0);
    if (matches_store) require_success(check_table_invariants(state.get_tables()));
  }
  if (!matches_store) return;
  require_success(check_invariants(state));
  const std::string saved = state.save();
  require_success(state.load(saved));
  CAPFS_CHECK(state.save() == saved, "the state changed in a save and load");
}

}  // namespace
}  // namespace capfs::files

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  capfs::files::run_commands(input);
  return 0;
}
