#include "rpc/credentials_watcher.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "base/text.h"
#include "base/thread_pool.h"
#include "base/thread_start.h"
#include "base/whole_file.h"

namespace capfs {
namespace {

using std::chrono::system_clock;

constexpr Duration kPollInterval = 1s;
constexpr Duration kExpiryWarningPeriod = 7 * 24h;
constexpr Duration kExpiryWarningInterval = 1h;

void poll_credentials(const std::stop_token& stop_token, Credentials current,
                      const std::function<void(const Credentials&)>& handle_renewal) {
  set_thread_name("credentials");
  std::mutex mutex;
  std::condition_variable_any stop_condition;
  std::unique_lock lock(mutex);
  std::optional<std::string> previous_content;
  system_clock::time_point next_warning_time;
  while (!stop_condition.wait_for(lock, stop_token, kPollInterval,
                                  [&] { return stop_token.stop_requested(); })) {
    const std::string content = read_whole_file(current.file).value_or("");
    if (std::exchange(previous_content, content) != content) {
      Result<Credentials> renewal = read_renewal(current);
      if (!renewal) {
        spdlog::warn("keeping the certificate in use: {}", renewal.error().message);
      } else if (renewal->certificate != current.certificate) {
        current = *std::move(renewal);
        handle_renewal(current);
        spdlog::info("using the renewed certificate with serial={}", current.identity.serial);
      }
    }
    const system_clock::time_point now = system_clock::now();
    const Duration lifetime = Duration(current.identity.expiry_time_ns) - now.time_since_epoch();
    if (lifetime < kExpiryWarningPeriod && now >= next_warning_time) {
      next_warning_time = now + kExpiryWarningInterval;
      spdlog::warn("the certificate in {} has remaining_lifetime={}h; run capfs certificate renew",
                   escape_bytes(current.file.native()), lifetime / 1h);
    }
  }
}

}  // namespace

Result<Credentials> read_renewal(const Credentials& current) {
  CAPFS_ASSIGN_OR_RETURN(Credentials renewal, read_credentials(current.file));
  const auto get_key = [](const Credentials& credentials) {
    const PeerIdentity& identity = credentials.identity;
    return std::tie(credentials.authority_certificate, identity.role, identity.name,
                    identity.scope);
  };
  if (get_key(renewal) == get_key(current)) return renewal;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} has another authority, role, name or restriction, which needs a restart",
                    escape_bytes(current.file.native()));
}

std::jthread watch_credentials(Credentials credentials,
                               std::function<void(const Credentials&)> handle_renewal) {
  return start_thread_with_retries<std::jthread>(
      [credentials = std::move(credentials),
       handle_renewal = std::move(handle_renewal)](const std::stop_token& stop_token) {
        poll_credentials(stop_token, credentials, handle_renewal);
      });
}

}  // namespace capfs
