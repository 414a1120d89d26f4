#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace capfs {

// Numeric IP addresses, in order of preference.
using ResolvedHost = Result<std::vector<std::string>>;

// Asks the system's resolver, which may block for a minute.
ResolvedHost look_up_host(const std::string& host);

// Resolves host names so that a slow or failed name server delays only the first use of a name.
// Later uses get the last answer at once, and refresh it in the background. Thread-safe.
class HostResolver {
 public:
  // Must not block or call the resolver.
  using Handler = absl::AnyInvocable<void(const ResolvedHost&)>;

  explicit HostResolver(std::function<ResolvedHost(const std::string&)> look_up = look_up_host,
                        Duration refresh_interval = 1s);
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;
  // Drops the waiting handlers, and does not wait for running lookups.
  ~HostResolver();

  // Calls `handler` inside this call or on another thread.
  void resolve_host(const std::string& host, Handler handler);

 private:
  class State;
  std::shared_ptr<State> state_;  // Shared with the threads of the lookups.
};

}  // namespace capfs
