#include "files/test_shard.h"

#include "metadata/files/state_machine/invariants.h"

namespace capfs::files {

proto::SessionHandle TestSession::get_handle() const {
  proto::SessionHandle handle;
  handle.set_session_id(id_);
  return handle;
}

Request TestSession::number_request(Request request) {
  request.set_sequence(++request_sequence_);
  request.set_acknowledged_event_sequence(event_sequence_);
  return request;
}

void TestSession::deliver(const Request& numbered_request) {
  proto::FileCommand::Step step;
  step.mutable_request()->set_session_id(id_);
  *step.mutable_request()->mutable_request() = numbered_request;
  shard_.apply_step(step);
}

uint64_t TestSession::submit(Request request) {
  deliver(number_request(std::move(request)));
  return request_sequence_;
}

Events TestSession::receive_events() {
  Events events;
  const Session* session = shard_.get_state().get_tables().sessions.find(id_);
  while (session != nullptr && event_sequence_ < session->events.get_last_sequence()) {
    const auto& event = events.emplace_back(session->events.get_event(++event_sequence_));
    if (event.has_revoke()) revokes_.push_back(event);
    if (event.has_attribute_query()) attribute_queries_.push_back(event);
    if (event.has_reply()) {
      EXPECT_TRUE(replies_.emplace(event.reply().request_sequence(), event.reply()).second)
          << "second reply to request_sequence=" << event.reply().request_sequence();
    }
  }
  return events;
}

std::optional<proto::OperationReply> TestSession::find_reply(uint64_t request_sequence) {
  receive_events();
  const auto entry = replies_.find(request_sequence);
  return entry == replies_.end() ? std::nullopt : std::optional(entry->second);
}

int TestSession::get_status(uint64_t request_sequence) {
  const auto reply = find_reply(request_sequence);
  EXPECT_TRUE(reply) << "request_sequence=" << request_sequence << " is waiting";
  return reply ? static_cast<int>(reply->error_code()) : -1;
}

proto::OperationReply TestSession::execute(Request request) {
  receive_events();
  const auto reply = find_reply(submit(std::move(request)));
  EXPECT_TRUE(reply) << "request_sequence=" << request_sequence_ << " is waiting";
  return reply.value_or(proto::OperationReply());
}

ErrorCode TestSession::get_error(Request request) {
  return static_cast<ErrorCode>(execute(std::move(request)).error_code());
}

proto::InodeReport TestSession::get_report(Request request) {
  return find_subject(execute(std::move(request)));
}

InodeId TestSession::get_inode_id(Request request) {
  return get_report(std::move(request)).attributes().inode_id();
}

Events TestSession::take_revokes() {
  receive_events();
  return std::exchange(revokes_, {});
}

Events TestSession::take_attribute_queries() {
  receive_events();
  return std::exchange(attribute_queries_, {});
}

size_t TestSession::acknowledge_revokes() {
  const Events revokes = take_revokes();
  for (const proto::SessionEvent& revoke : revokes) submit(make_acknowledgement(revoke));
  return revokes.size();
}

proto::InodeReport find_subject(const proto::OperationReply& reply) {
  EXPECT_EQ(reply.error_code(), 0) << reply.error_message();
  for (const proto::InodeReport& report : reply.inodes()) {
    if (report.attributes().inode_id() == reply.inode_id()) return report;
  }
  ADD_FAILURE() << "the reply does not report inode_id=" << reply.inode_id();
  return {};
}

void TestShard::apply_step(const proto::FileCommand::Step& step, uint32_t format_version) {
  proto::FileCommand command;
  command.set_format_version(format_version);
  command.MergeFrom(header_);
  if (command.format_version() == kFormatVersion)
    command.set_work_limit(state_.get_limits().max_command_work);
  *command.add_steps() = step;
  const std::string bytes = command.SerializeAsString();
  if (checks_each_command_) ASSERT_OK(reloaded_state_.load(reloaded_state_.save()));
  const uint64_t initial_access_count = store_.access_count;
  const Result<CommandEffects> effects = state_.apply(bytes, wall_time_ns_);
  max_access_count_ = std::max(max_access_count_, store_.access_count - initial_access_count);
  ASSERT_OK(effects);
  waiter_check_count_ += effects->waiter_check_count;
  ASSERT_OK(reloaded_state_.apply(bytes, wall_time_ns_));
  if (checks_each_command_) check_replicas();
}

void TestShard::check_replicas() {
  ASSERT_OK(check_invariants(state_));
  ASSERT_TRUE(state_.save() == reloaded_state_.save());
  ASSERT_TRUE(store_.records == reloaded_store_.records);
}

TestSession& TestShard::open_session() {
  proto::FileCommand::Step step;
  step.mutable_open_session()->set_key(sessions_.size());
  apply_step(step);
  return sessions_.emplace_back(*this, state_.get_tables().totals.last_session_id());
}

void TestShard::evict(const TestSession& session) {
  proto::FileCommand::Step step;
  step.mutable_end_session()->set_session_id(session.get_id());
  step.mutable_end_session()->set_is_eviction(true);
  apply_step(step);
}

std::optional<CapabilityBits> TestShard::get_bits(const TestSession& session,
                                                  InodeId inode_id) const {
  const auto holder = state_.get_tables().capabilities.find_holder(session.get_id(), inode_id);
  return holder ? std::optional(holder->bits) : std::nullopt;
}

}  // namespace capfs::files
