#include "replica/recording_service.h"

#include <gtest/gtest.h>

#include <sstream>

#include "base/checksum.h"

namespace capfs {
namespace {

constexpr std::string_view kStateKey = "#state";

}  // namespace

void RecordingService::apply(const CommittedCommand& command) {
  EXPECT_GT(command.index, applied_index_);
  check_store();
  applied_index_ = command.index;
  checksum_ = compute_crc32c(
      fmt::format("{} {} {}", context_.get_incarnation(), command.wall_time_ns, command.bytes),
      checksum_);
  EXPECT_EQ(history_.checksum_by_index.try_emplace(command.index, checksum_).first->second,
            checksum_)
      << "the replicas diverge at index=" << command.index;
  context_.get_store().put(command.bytes, "applied");
  context_.get_store().put(kStateKey, save_state());
  if (auto proposal = proposed_commands_.extract(std::string(command.bytes))) {
    history_.acknowledged_commands.insert(std::move(proposal.value()));
    history_.max_acknowledged_index = std::max(history_.max_acknowledged_index, command.index);
  }
}

std::string RecordingService::save_state() const {
  return fmt::format("{} {}", applied_index_, checksum_);
}

Result<void> RecordingService::load_state(std::string_view state) {
  EXPECT_FALSE(is_leading_);
  std::istringstream input{std::string(state)};
  EXPECT_TRUE(input >> applied_index_ >> checksum_);
  check_store();
  return {};
}

void RecordingService::start_leading() {
  EXPECT_FALSE(std::exchange(is_leading_, true));
  EXPECT_TRUE(context_.is_leading());
}

void RecordingService::stop_leading() {
  EXPECT_TRUE(std::exchange(is_leading_, false));
  EXPECT_FALSE(context_.is_leading());
  proposed_commands_.clear();
}

Result<void> RecordingService::propose(const std::string& command) {
  CAPFS_RETURN_IF_ERROR(context_.propose(ServiceId::kFiles, command));
  EXPECT_TRUE(is_leading_);
  proposed_commands_.insert(command);
  return {};
}

Task<Result<void>> RecordingService::read_linearizably() {
  const uint64_t required_index = history_.max_acknowledged_index;
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  EXPECT_TRUE(is_leading_);
  EXPECT_GE(applied_index_, required_index) << "stale read";
  ++history_.confirmed_read_count;
  co_return {};
}

void RecordingService::check_store() const {
  EXPECT_EQ(context_.get_store().get(kStateKey).value_or("0 0"), save_state());
}

}  // namespace capfs
