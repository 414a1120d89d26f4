#include "rpc/network_threads.h"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <future>
#include <ranges>

#include "base/system_event_loop.h"
#include "base/thread_start.h"

namespace capfs {
namespace {

constexpr int kWorkerHandshakeNiceness = 10;
constexpr size_t kReservedThreadCount = 2;

}  // namespace

HandshakeQueues::HandshakeQueues(size_t thread_count)
    : queues_{{{"connect", thread_count, 0},
               {"accept", thread_count, kWorkerHandshakeNiceness},
               {"connect-server", kReservedThreadCount, 0},
               {"accept-server", kReservedThreadCount, 0}}} {}

NetworkThreads::NetworkThreads(size_t thread_count)
    : implementation_(std::make_unique<Implementation>(
          thread_count > 0 ? thread_count : std::min(count_usable_cores(), 8U))) {}

void NetworkThreads::resolve_hosts(const std::vector<ServerConfig>& servers) {
  std::vector<std::future<void>> lookups;
  for (const ServerConfig& server : servers) {
    std::promise<void> promise;
    lookups.push_back(promise.get_future());
    implementation_->get_resolver().resolve_host(
        server.address.host,
        [promise = std::move(promise)](const ResolvedHost&) mutable { promise.set_value(); });
  }
  for (const std::future<void>& lookup : lookups) lookup.wait();
}

NetworkThreads::~NetworkThreads() = default;

// No transport exists any more, so nothing calls select_context().
NetworkThreads::Implementation::~Implementation() {
  const auto workers = groups_ | std::views::transform(&Group::workers);
  for (const Worker& worker : workers | std::views::join) worker.context->io_context.stop();
  for (Worker& worker : workers | std::views::join) {
    // An event loop callback that runs inline on a network thread may drop the last reference.
    if (worker.thread.get_id() == std::this_thread::get_id()) {
      worker.thread.detach();
    } else {
      worker.thread.join();
    }
  }
}

NetworkContext& NetworkThreads::Implementation::select_context(ThreadGroup group) {
  constexpr std::array kThreadNames{"network", "network-server", "listener"};
  const std::lock_guard lock(mutex_);
  auto& [workers, selection_count] = groups_.at(static_cast<size_t>(group));
  if (workers.size() < (group == ThreadGroup::kListener ? 1 : thread_count_)) {
    const auto context = std::make_shared<NetworkContext>(handshake_queues_, resolver_);
    const auto run_context = [context, name = kThreadNames.at(static_cast<size_t>(group))] {
      set_thread_name(name);
      SystemEventLoop::adopt_compute_work_on_this_thread();
      const auto guard = boost::asio::make_work_guard(context->io_context);
      context->io_context.run();
    };
    std::thread thread = try_start_thread(run_context);
    if (!thread.joinable() && workers.empty()) {
      // At a limit of tasks, a shared thread is better than none.
      for (const Group& other : groups_) {
        if (!other.workers.empty()) return *other.workers.front().context;
      }
      thread = start_thread_with_retries(run_context);
    }
    if (thread.joinable()) workers.push_back({context, std::move(thread)});
  }
  return *workers[selection_count++ % workers.size()].context;
}

}  // namespace capfs
