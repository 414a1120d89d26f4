#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace capfs {

// The values are part of the wire format.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound = 2,
  kAlreadyExists = 3,
  kNotDirectory = 4,
  kIsDirectory = 5,
  kDirectoryNotEmpty = 6,
  kNameTooLong = 7,
  kFileTooLarge = 8,
  kNoSpace = 9,
  kPermissionDenied = 10,
  kNotPermitted = 11,
  kNotSupported = 12,
  kCrossShard = 13,
  kTooManyLinks = 14,
  kStaleInode = 15,  // The inode no longer exists.
  kIoError = 16,
  kCorrupt = 17,      // A checksum, digest or format check failed.
  kUnavailable = 18,  // No connection. The request may or may not have been executed.
  kTimeout = 19,      // The request may or may not have been executed.
  kOverloaded = 20,   // The request was refused and not executed.
  kNotLeader = 21,
  kSessionFenced = 22,
  kCapabilityNotHeld = 23,
  kStaleFill = 24,
  kStaleEpoch = 25,
  kLostWrite = 26,  // The range or descriptor may have lost a write whose write() returned.
  kBusy = 27,
  kWouldBlock = 28,   // Another owner has a conflicting file lock.
  kNoLocks = 29,      // A lock table is full.
  kInterrupted = 30,  // The caller cancelled its wait.
  kLostLock = 31,     // A lock that was taken through the descriptor ended with its session.
  kNoAttribute = 32,
  kProgramRunning = 33,  // Another client executes the file.
  kQuotaExceeded = 60,
};

struct Error {
  ErrorCode code;
  std::string message;

  // Returns the message followed by the numeric code, for logs.
  std::string format() const;
};

template <typename T>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;
};

template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns "`operation`: strerror(error_number)" with the closest code, by default kIoError.
tl::unexpected<Error> make_system_error(int error_number, std::string_view operation);

// Returns the errno that an application sees for `code`.
int convert_to_errno(ErrorCode code);

template <typename T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace capfs

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define CAPFS_CONCATENATE_TOKENS(left, right) left##right
#define CAPFS_CONCATENATE(left, right) CAPFS_CONCATENATE_TOKENS(left, right)
#define CAPFS_PROPAGATE(keyword, name, ...) \
  auto name = (__VA_ARGS__);                \
  if (!name) keyword ::tl::unexpected(std::move(name.error()))
#define CAPFS_PROPAGATE_OR_ASSIGN(keyword, name, target, ...) \
  CAPFS_PROPAGATE(keyword, name, __VA_ARGS__);                \
  target = std::move(*name)
// NOLINTEND(bugprone-macro-parentheses)

// Error propagation. The CO_ forms are for coroutines.
#define CAPFS_RETURN_IF_ERROR(...)                           \
  do {                                                       \
    CAPFS_PROPAGATE(return, propagated_result, __VA_ARGS__); \
  } while (false)
#define CAPFS_CO_RETURN_IF_ERROR(...)                           \
  do {                                                          \
    CAPFS_PROPAGATE(co_return, propagated_result, __VA_ARGS__); \
  } while (false)
#define CAPFS_ASSIGN_OR_RETURN(target, ...) \
  CAPFS_PROPAGATE_OR_ASSIGN(return, CAPFS_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
#define CAPFS_CO_ASSIGN_OR_RETURN(target, ...) \
  CAPFS_PROPAGATE_OR_ASSIGN(co_return, CAPFS_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
