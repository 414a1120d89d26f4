#include "rpc/network_threads.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>

#include "base/system_event_loop.h"

namespace capfs {

void NetworkContext::offload_handshake(bool is_incoming, Callback job) {
  constexpr int kHandshakeNiceness = 10;
  (is_incoming ? incoming_handshake_pool : outgoing_handshake_pool)
      ->submit([job = std::move(job)]() mutable {
        setpriority(PRIO_PROCESS, gettid(), kHandshakeNiceness);
        job();
      });
}

NetworkThreads::NetworkThreads(size_t thread_count)
    : implementation_(std::make_unique<Implementation>(
          thread_count > 0 ? thread_count : std::min(count_usable_cores(), 8U))) {}

NetworkThreads::~NetworkThreads() = default;

// No transport exists any more, so nothing calls select_context().
NetworkThreads::Implementation::~Implementation() {
  for (Worker& worker : workers_) worker.context->io_context.stop();
  for (Worker& worker : workers_) {
    // An event loop callback that runs inline on a network thread may drop the last reference.
    if (worker.thread.get_id() == std::this_thread::get_id()) {
      worker.thread.detach();
    } else {
      worker.thread.join();
    }
  }
}

NetworkContext& NetworkThreads::Implementation::select_context() {
  const std::lock_guard lock(mutex_);
  if (workers_.size() < thread_count_) {
    const auto context = std::make_shared<NetworkContext>();
    context->incoming_handshake_pool = &incoming_handshake_pool_;
    context->outgoing_handshake_pool = &outgoing_handshake_pool_;
    workers_.push_back({context, std::thread([context] {
                          set_thread_name("network");
                          SystemEventLoop::adopt_compute_work_on_this_thread();
                          const auto guard = boost::asio::make_work_guard(context->io_context);
                          context->io_context.run();
                        })});
  }
  return *workers_[selection_count_++ % thread_count_].context;
}

}  // namespace capfs
