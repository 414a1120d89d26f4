#include "base/result.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace capfs {
namespace {

struct ErrnoMapping {
  ErrorCode code;
  int error_number;
};

constexpr auto kErrnoMappings = std::to_array<ErrnoMapping>({
    {ErrorCode::kInvalidArgument, EINVAL},
    {ErrorCode::kNotFound, ENOENT},
    {ErrorCode::kAlreadyExists, EEXIST},
    {ErrorCode::kNotDirectory, ENOTDIR},
    {ErrorCode::kIsDirectory, EISDIR},
    {ErrorCode::kDirectoryNotEmpty, ENOTEMPTY},
    {ErrorCode::kNameTooLong, ENAMETOOLONG},
    {ErrorCode::kFileTooLarge, EFBIG},
    {ErrorCode::kNoSpace, ENOSPC},
    {ErrorCode::kNoSpace, EDQUOT},
    {ErrorCode::kQuotaExceeded, EDQUOT},  // The quota of a local disk gives kNoSpace.
    {ErrorCode::kPermissionDenied, EACCES},
    {ErrorCode::kNotPermitted, EPERM},
    {ErrorCode::kNotSupported, EOPNOTSUPP},
    {ErrorCode::kCrossShard, EXDEV},
    {ErrorCode::kTooManyLinks, EMLINK},
    {ErrorCode::kStaleInode, ESTALE},
    {ErrorCode::kBusy, EBUSY},
    {ErrorCode::kWouldBlock, EAGAIN},
    {ErrorCode::kNoLocks, ENOLCK},
    {ErrorCode::kInterrupted, EINTR},
    {ErrorCode::kNoAttribute, ENODATA},
    {ErrorCode::kProgramRunning, ETXTBSY},
});

}  // namespace

std::string Error::format() const {
  return fmt::format("{} (code {})", message, static_cast<int>(code));
}

tl::unexpected<Error> make_system_error(int error_number, std::string_view operation) {
  const auto* mapping =
      std::ranges::find(kErrnoMappings, error_number, &ErrnoMapping::error_number);
  return make_error(mapping == kErrnoMappings.end() ? ErrorCode::kIoError : mapping->code, "{}: {}",
                    operation, std::generic_category().message(error_number));
}

int convert_to_errno(ErrorCode code) {
  const auto* mapping = std::ranges::find(kErrnoMappings, code, &ErrnoMapping::code);
  return mapping == kErrnoMappings.end() ? EIO : mapping->error_number;
}

}  // namespace capfs
