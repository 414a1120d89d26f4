#include "rpc/host_resolver.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <map>
#include <optional>
#include <thread>

#include "base/mutex.h"
#include "base/text.h"
#include "base/thread_pool.h"
#include "base/thread_start.h"

namespace capfs {
namespace {

constexpr size_t kMaxThreadCount = 64;
constexpr size_t kMaxCachedHostCount = 8192;

}  // namespace

ResolvedHost look_up_host(const std::string& host) {
  using Resolver = boost::asio::ip::tcp::resolver;
  boost::asio::io_context context;
  boost::system::error_code error;
  std::vector<std::string> addresses;
  for (const auto& entry : Resolver(context).resolve(host, "0", Resolver::numeric_service, error)) {
    addresses.push_back(entry.endpoint().address().to_string());
  }
  if (!error) return addresses;
  return make_error(ErrorCode::kUnavailable, "cannot resolve host={}: {}", escape_bytes(host),
                    error.message());
}

class HostResolver::State : public std::enable_shared_from_this<State> {
 public:
  State(std::function<ResolvedHost(const std::string&)> look_up, Duration refresh_interval)
      : look_up_(std::move(look_up)), refresh_interval_(refresh_interval) {}

  void resolve_host(const std::string& host, Handler handler) {
    const MutexLock lock(mutex_);
    if (entries_.size() >= kMaxCachedHostCount && !entries_.contains(host)) {
      std::erase_if(entries_, [](const auto& entry) { return entry.second.handlers.empty(); });
    }
    Entry& entry = entries_[host];
    if (entry.addresses.empty()) {
      entry.handlers.push_back(std::move(handler));
    } else {
      handler(entry.addresses);
    }
    if (std::chrono::steady_clock::now() < entry.refresh_time) return;
    entry.refresh_time = TimePoint::max();
    queued_hosts_.push_back(host);
    if (thread_count_ == kMaxThreadCount) return;
    std::thread thread = try_start_thread([state = shared_from_this()] { state->run_lookups(); });
    if (thread.joinable()) {
      ++thread_count_;
      thread.detach();
    } else if (thread_count_ == 0) {
      queued_hosts_.pop_back();
      store_result(entry,
                   make_error(ErrorCode::kUnavailable, "cannot start a thread to resolve host={}",
                              escape_bytes(host)));
    }
  }

  void drop_requests() {
    const MutexLock lock(mutex_);
    entries_.clear();
    queued_hosts_.clear();
  }

 private:
  struct Entry {
    std::vector<std::string> addresses;  // Of the last successful lookup.
    std::vector<Handler> handlers;
    TimePoint refresh_time;  // The maximum during a lookup.
  };

  void run_lookups() {
    set_thread_name("resolver");
    while (const std::optional<std::string> host = take_host()) {
      finish_lookup(*host, look_up_(*host));
    }
  }

  std::optional<std::string> take_host() {
    const MutexLock lock(mutex_);
    if (queued_hosts_.empty()) {
      --thread_count_;
      return std::nullopt;
    }
    std::string host = std::move(queued_hosts_.front());
    queued_hosts_.pop_front();
    return host;
  }

  void finish_lookup(const std::string& host, const ResolvedHost& result) {
    const MutexLock lock(mutex_);
    store_result(entries_[host], result);
  }

  void store_result(Entry& entry, const ResolvedHost& result) const {
    if (result) entry.addresses = *result;
    entry.refresh_time = entry.addresses.empty()
                             ? TimePoint()
                             : std::chrono::steady_clock::now() + refresh_interval_;
    for (Handler& handler : entry.handlers) handler(result);
    entry.handlers.clear();
  }

  const std::function<ResolvedHost(const std::string&)> look_up_;
  const Duration refresh_interval_;
  Mutex mutex_;
  std::map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::deque<std::string> queued_hosts_ ABSL_GUARDED_BY(mutex_);
  size_t thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

HostResolver::HostResolver(std::function<ResolvedHost(const std::string&)> look_up,
                           Duration refresh_interval)
    : state_(std::make_shared<State>(std::move(look_up), refresh_interval)) {}

HostResolver::~HostResolver() { state_->drop_requests(); }

void HostResolver::resolve_host(const std::string& host, Handler handler) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  if (error) {
    state_->resolve_host(host, std::move(handler));
  } else {
    handler(std::vector{host});
  }
}

}  // namespace capfs
