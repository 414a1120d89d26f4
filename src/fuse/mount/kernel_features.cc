#include "fuse/mount/kernel_features.h"

#include <fmt/ranges.h>
#include <linux/capability.h>
#include <sys/stat.h>

#include <array>
#include <vector>

#include "fuse/caller/process_inspection.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {
namespace {

struct Feature {
  uint64_t flag;
  std::string_view name;
};

constexpr auto kRequiredFeatures = std::to_array<Feature>({
    {FUSE_ASYNC_READ, "FUSE_ASYNC_READ"},
    {FUSE_POSIX_LOCKS, "FUSE_POSIX_LOCKS"},
    {FUSE_FLOCK_LOCKS, "FUSE_FLOCK_LOCKS"},
    {FUSE_AUTO_INVAL_DATA, "FUSE_AUTO_INVAL_DATA"},
    {FUSE_PARALLEL_DIROPS, "FUSE_PARALLEL_DIROPS"},
    {uint64_t{1} << 35, "FUSE_HAS_EXPIRE_ONLY"},
    {kDirectIoAllowMmapFlag, "FUSE_DIRECT_IO_ALLOW_MMAP"},
    {kHasResendFlag, "FUSE_HAS_RESEND"},
});

}  // namespace

Result<std::string> read_init_request(const FileDescriptor& device) {
  std::string buffer(kMaxMessageBytes, '\0');
  const ssize_t size = read(device.get(), buffer.data(), buffer.size());
  if (size < 0) return make_system_error(errno, "cannot read FUSE_INIT");
  // An older kernel sends a shorter structure.
  return buffer.substr(0, std::max<size_t>(size, sizeof(fuse_in_header) + sizeof(fuse_init_in)));
}

Result<void> check_kernel_features(const fuse_init_in& offer) {
  uint64_t flags = offer.flags;
  if ((flags & FUSE_INIT_EXT) != 0) flags |= uint64_t{offer.flags2} << 32;
  std::vector<std::string_view> missing_names;
  for (const Feature& feature : kRequiredFeatures) {
    if ((flags & feature.flag) == 0) missing_names.push_back(feature.name);
  }
  if (missing_names.empty()) return {};
  return make_error(ErrorCode::kNotSupported,
                    "the kernel (FUSE protocol {}.{}) lacks {}, so its caches could serve old "
                    "data; a mount requires Linux 6.9 or later",
                    offer.major, offer.minor, fmt::join(missing_names, ", "));
}

bool is_in_initial_pid_namespace() {
  constexpr ino_t kInitialInodeNumber = 0xEFFFFFFC;  // PROC_PID_INIT_INO
  struct stat status{};
  return stat("/proc/self/ns/pid", &status) == 0 && status.st_ino == kInitialInodeNumber;
}

Result<void> check_process_privileges() {
  std::vector<std::string_view> missing_names;
  for (const auto& [capability, name] : {std::pair{CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},
                                         {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},
                                         {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"}}) {
    if (!has_process_capability(capability)) missing_names.emplace_back(name);
  }
  if (!is_in_initial_pid_namespace()) missing_names.emplace_back("the initial PID namespace");
  if (missing_names.empty() && !can_trace_child_process()) {
    missing_names.emplace_back(
        "the permission to trace processes, which kernel.yama.ptrace_scope=3 or a security "
        "module denies");
  }
  if (missing_names.empty()) return {};
  return make_error(ErrorCode::kNotPermitted, "the daemon lacks {}",
                    fmt::join(missing_names, ", "));
}

bool can_forward_syncfs(const fuse_init_in& offer) {
  constexpr uint32_t kMinMinorVersion = 45;  // Linux 6.18. The feature has no flag.
  return offer.minor >= kMinMinorVersion;
}

}  // namespace capfs::fuse
