#include "rpc/counted_log.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "sim/world/world.h"

namespace capfs {
namespace {

TEST(CountedLogTest, LogsTheFirstWarningAtOnceAndItsRepetitionsAsACount) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(16);
  sink->set_pattern("%v");
  const absl::Cleanup restore_logger = [logger = spdlog::default_logger()] {
    spdlog::set_default_logger(logger);
  };
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sink));
  sim::World world(1);
  const auto log =
      std::make_shared<CountedLog>(world.get_host("server").start_process().get_loop());

  for (int index = 0; index <= 1000; ++index) log->log_warning(fmt::format("refusal {}", index));
  world.advance_time(3 * CountedLog::kInterval);
  log->log_warning("later refusal");
  EXPECT_THAT(sink->last_formatted(),
              testing::ElementsAre("refusal 0\n", "refusal 1000 (the last of 1000 in 10s)\n",
                                   "later refusal\n"));
}

}  // namespace
}  // namespace capfs
