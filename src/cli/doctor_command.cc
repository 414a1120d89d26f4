// `capfs doctor` runs the checks and probes of `capfs mount` on mounts that it never attaches.

#include <unistd.h>

#include "cli/commands.h"
#include "fuse/channel/device.h"
#include "fuse/mount/detached_mount.h"
#include "fuse/mount/kernel_features.h"
#include "fuse/mount/memory_reclaim.h"
#include "fuse/mount/ring_offset_probe.h"
#include "fuse/nodes/read_gate.h"
#include "fuse/tracing/transfer_tracer.h"
#include "fuse/watchdog/watchdog_cgroup.h"

namespace capfs {
namespace {

constexpr const char* kProbeMountName = "capfs-probe";

struct DoctorOptions {};

struct Check {
  std::string_view name;
  Result<void> (*run)();
  bool is_required;  // Its failure makes `capfs mount` refuse under default options.
  std::string_view remedy;
};

Result<fuse_init_in> read_kernel_offer() {
  CAPFS_ASSIGN_OR_RETURN(const fuse::DetachedMount mount,
                         fuse::create_fuse_mount(kProbeMountName, /*is_read_only=*/true));
  CAPFS_ASSIGN_OR_RETURN(const std::string request, fuse::read_init_request(mount.device));
  return fuse::get_arguments<fuse_init_in>(request);
}

Result<void> check_fuse() {
  CAPFS_ASSIGN_OR_RETURN(const fuse_init_in offer, read_kernel_offer());
  return fuse::check_kernel_features(offer);
}

Result<void> check_syncfs() {
  CAPFS_ASSIGN_OR_RETURN(const fuse_init_in offer, read_kernel_offer());
  if (!fuse::can_forward_syncfs(offer)) {
    return make_error(ErrorCode::kNotSupported, "FUSE protocol {}.{} lacks FUSE_SYNCFS",
                      offer.major, offer.minor);
  }
  CAPFS_ASSIGN_OR_RETURN(fuse::DetachedMount mount,
                         fuse::create_fuseblk_mount(kProbeMountName, /*is_read_only=*/true));
  mount.device = {};  // First, because nobody would answer FUSE_DESTROY.
  return {};
}

Result<void> check_read_gate() {
  CAPFS_RETURN_IF_ERROR(fuse::ReadGate::create());
  return {};
}

Result<void> check_tracepoints() {
  CAPFS_RETURN_IF_ERROR(fuse::TransferTracer::load(/*device_number=*/0));
  return {};
}

Result<void> check_ring_offsets() {
  CAPFS_ASSIGN_OR_RETURN(const fuse::RingOffsetSupport support, fuse::probe_ring_offsets());
  if (support.is_correct_without_o_direct && support.is_correct_with_o_direct) return {};
  return make_error(ErrorCode::kNotSupported,
                    "the kernel does not advance the file position of a transfer{}",
                    support.is_correct_without_o_direct ? " with O_DIRECT" : "");
}

Result<void> check_memory_cgroup() {
  fuse::request_io_flusher_state();
  return fuse::check_reclaim_independence();
}

// The probe of io_uring forks, so it precedes the checks that may start threads.
constexpr auto kChecks = std::to_array<Check>({
    {"FUSE", check_fuse, true, "Run as root, on Linux 6.18 or later, with /dev/fuse."},
    {"syncfs", check_syncfs, true,
     "Use Linux 6.18 or later (on Debian 13, from trixie-backports) with /dev/loop-control. Or "
     "mount with --read-only, or with --allow-ineffective-syncfs if no job relies on sync."},
    {"io_uring", check_ring_offsets, false,
     "Such transfers fail with EOPNOTSUPP. Give jobs explicit offsets, or use a newer kernel."},
    {"privileges", fuse::check_process_privileges, true,
     "Run the daemon as root on the host, with kernel.yama.ptrace_scope below 3, and give the jobs "
     "bind mounts. Or accept the "
     "consequences with --allow-stale-end-of-file."},
    {"fanotify", check_read_gate, true,
     "Grant CAP_SYS_ADMIN, and raise fs.fanotify.max_user_groups to two for each mount."},
    {"tracepoints", check_tracepoints, false,
     "Some io_uring transfers and reads into a mapping are refused. Grant CAP_SYS_ADMIN, on "
     "Linux 6.12 or later with BTF."},
    {"memory cgroup", check_memory_cgroup, false,
     "Writes through loop devices fail with EIO. Grant CAP_SYS_RESOURCE, run the daemon outside of "
     "that limit, or attach images read-only."},
    {"watchdog cgroup", fuse::check_watchdog_can_leave_cgroup, true,
     "Run the daemon on the host, with a writable /sys/fs/cgroup. Or mount with "
     "--keep-watchdog-in-cgroup if nothing freezes the daemon's cgroup."},
});

Result<void> run_doctor(const DoctorOptions& /*options*/) {
  size_t failure_count = 0;
  for (const Check& check : kChecks) {
    const Result<void> result = check.run();
    if (result) {
      fmt::print("ok       {}\n", check.name);
      continue;
    }
    failure_count += check.is_required ? 1 : 0;
    fmt::print("{:8} {}: {}\n{:8} {}\n", check.is_required ? "FAILED" : "warning", check.name,
               result.error().message, "", check.remedy);
  }
  if (failure_count == 0) return {};
  return make_error(ErrorCode::kNotSupported, "checks that a default mount would fail: {}",
                    failure_count);
}

}  // namespace

void add_doctor_command(Command parent) {
  parent.add_subcommand("doctor", "Check this machine's kernel, privileges and cgroups for a mount")
      .set_action(run_doctor);
}

}  // namespace capfs
