#include "cli/takeover.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <fstream>
#include <set>
#include <sstream>

#include "base/log.h"
#include "base/text.h"
#include "cli/monitoring/metrics_server.h"
#include "cli/process_runtime.h"
#include "cli/takeover.pb.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/handlers/request_router.h"
#include "fuse/mount/mount_point.h"
#include "fuse/mount/mount_table.h"

namespace capfs {
namespace {

using Properties = std::map<std::string, std::string>;

// The indexes of the passed descriptors. An exiting process releases the highest one first; see
// ReadGate and KernelMount.
enum DescriptorIndex : uint8_t {
  kExitLock,
  kMountLock,
  kRestartFile,
  kEnablingGroup,
  kEventGroup,
  kMountNamespace,
  kDevice,
  kDescriptorCount,
};

constexpr Duration kRequestTimeout = 5s;
// Beyond the timeout of the drain, whose last attempt may take longer.
constexpr Duration kResponseTimeout = 30s;
constexpr const char* kReadGateProperty = "read gate (see --allow-stale-end-of-file)";
constexpr const char* kSyncfsProperty = "syncfs (see --allow-ineffective-syncfs)";
constexpr const char* kMissingTracerProperty = "lack of BPF programs";
constexpr const char* kMetricsProperty = "--metrics-listen (which is in use)";

// Returns those that are the same for all daemons of one mount.
Properties describe_mount(const MountProcessOptions& options, const ClusterConfig& config) {
  Properties properties{
      {"state format", fmt::format("{} with {} bytes", fuse::RestartState::kFormatVersion,
                                   sizeof(fuse::RestartState))},
      {"cluster", config.cluster_id},
      {"certificate name", options.credentials.identity.name},
      {"root inode (see --subdirectory)", std::to_string(options.client_options.root_inode_id)},
      {"--read-only", fmt::format("{}", options.is_mount_read_only())},
      {"--spooled-programs", options.spooled_programs}};
  for (const std::string type : {"mnt", "pid"}) {
    std::error_code ignored_error;
    properties[type + " namespace"] =
        std::filesystem::read_symlink("/proc/self/ns/" + type, ignored_error);
  }
  return properties;
}

uint64_t get_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// The successor opens each name that this daemon has pinned, and needs the other half of its limit
// for its own work. See SystemDentryKernel::get_pin_limit().
Result<void> check_descriptor_limit(uint64_t successor_limit) {
  const uint64_t own_limit = get_descriptor_limit();
  if (successor_limit >= own_limit) return {};
  const auto descriptors = fuse::list_numbered_entries("/proc/self/fd");
  const uint64_t min_limit =
      descriptors ? std::min<uint64_t>(2 * descriptors->size(), own_limit) : own_limit;
  if (successor_limit >= min_limit) return {};
  return make_error(ErrorCode::kOverloaded,
                    "the new process has a limit of {} descriptors (ulimit -Hn), and needs {}",
                    successor_limit, min_limit);
}

// With an empty `path`, it examines `descriptor` itself. Needs no reply for that file's attributes.
std::optional<dev_t> find_file_device(int descriptor, const std::filesystem::path& path) {
  struct statx status{};
  if (statx(descriptor, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return std::nullopt;
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

bool is_on_device(int descriptor, const std::filesystem::path& path, dev_t device_number) {
  return find_file_device(descriptor, path) == device_number;
}

// Returns the layers of an overlayfs, or the backing file of an EROFS or a loop device.
std::vector<std::string> list_backing_paths(dev_t device_number) {
  std::vector<std::string> paths;
  // The second name is for a partition.
  for (const char* name : {"loop", "../loop"}) {
    std::ifstream attribute(fmt::format("/sys/dev/block/{}:{}/{}/backing_file",
                                        major(device_number), minor(device_number), name));
    if (std::string path; std::getline(attribute, path)) paths.push_back(path);
  }
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    // The type, the source and the options follow the separator.
    const auto separator = std::ranges::find(fields, "-");
    if (fields.size() < 3 || fields.end() - separator < 4 ||
        fuse::parse_device_number(fields[2]) != device_number) {
      continue;
    }
    std::vector<std::string> words;
    if (separator[1] == "erofs") words = {separator[2]};
    if (separator[1] == "overlay") words = absl::StrSplit(separator[3], absl::ByAnyChar("=:,"));
    for (const std::string& word : words) {
      if (std::string path; word.starts_with('/') && absl::CUnescape(word, &path)) {
        paths.push_back(path);
      }
    }
  }
  return paths;
}

// True if the file system of `file_device` is that of `mount_device`, or is stacked on it.
bool depends_on_device(std::optional<dev_t> file_device, dev_t mount_device) {
  std::set<dev_t> visited_devices;
  for (std::vector pending_devices{file_device}; !pending_devices.empty();) {
    const std::optional<dev_t> device = pending_devices.back();
    pending_devices.pop_back();
    if (device == mount_device) return true;
    if (!device || !visited_devices.insert(*device).second) continue;
    for (const std::string& path : list_backing_paths(*device)) {
      pending_devices.push_back(find_file_device(AT_FDCWD, path));
    }
  }
  return false;
}

// True if the lookup or the use of the canonical `directory` needs the mount.
bool passes_through_mount(std::filesystem::path directory, dev_t mount_device) {
  for (; directory.has_relative_path(); directory = directory.parent_path()) {
    if (depends_on_device(find_file_device(AT_FDCWD, directory), mount_device)) return true;
  }
  return false;
}

// The new daemon would wait for itself at each use of a file of its mount, and keep that busy. This
// replaces such inherited descriptors, and fails for a file that the process needs.
Result<void> exclude_files_of_mount(const MountProcessOptions& options, dev_t device_number) {
  const auto refuse = [](std::string_view name) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the new process needs {}, which is on the mount", name);
  };
  std::set<dev_t> checked_devices;
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    std::istringstream fields(line);
    std::string ignored_field;
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    char ignored_colon = 0;
    std::string path;
    fields >> ignored_field >> ignored_field >> ignored_field >> std::hex >> major_number >>
        ignored_colon >> minor_number >> ignored_field;
    const dev_t device = makedev(major_number, minor_number);
    if (!checked_devices.insert(device).second || !depends_on_device(device, device_number)) {
      continue;
    }
    std::getline(fields >> std::ws, path);
    return refuse(fmt::format("the program file \"{}\"", escape_bytes(path)));
  }
  if (depends_on_device(find_file_device(STDERR_FILENO, ""), device_number)) {
    return refuse("its standard error");
  }
  if (passes_through_mount(options.pid_file.parent_path(), device_number)) {
    return refuse("its --pid-file");
  }
  if (passes_through_mount(options.cache_directory, device_number)) {
    return refuse("the path of its --cache-directory");
  }
  for (const uint32_t number :
       fuse::list_numbered_entries("/proc/self/fd").value_or(std::vector<uint32_t>())) {
    const auto descriptor = static_cast<int>(number);
    if (!is_on_device(descriptor, "", device_number)) continue;
    const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
    CAPFS_RETURN_IF_ERROR(
        check_system_call(dup2(null_device.get(), descriptor), "open", "/dev/null"));
  }
  return {};
}

proto::TakeoverRequest make_request(const MountProcessOptions& options,
                                    const ClusterConfig& config) {
  Properties properties = describe_mount(options, config);
  if (!options.allows_stale_end_of_file) properties[kReadGateProperty] = "true";
  if (!options.allows_ineffective_syncfs && !options.is_mount_read_only()) {
    properties[kSyncfsProperty] = "true";
  }
  if (!check_metrics_address(options.metrics_listen_address)) {
    properties[kMetricsProperty] = options.metrics_listen_address->format();
  }
  // Nothing else could detect the loss of a page that is pinned during the takeover.
  if (!fuse::PinTracer::load(/*device_number=*/0)) properties[kMissingTracerProperty] = "true";
  proto::TakeoverRequest request;
  request.mutable_properties()->insert(properties.begin(), properties.end());
  request.set_timeout_ns(options.takeover_timeout.count());
  request.set_descriptor_limit(get_descriptor_limit());
  return request;
}

Result<void> check_properties(const proto::TakeoverRequest& request, Properties own_properties) {
  for (const auto& [name, value] :
       Properties(request.properties().begin(), request.properties().end())) {
    if (own_properties[name] == value) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "its {} is \"{}\", and the new process needs \"{}\"", escape_bytes(name),
                      escape_bytes(own_properties[name]), escape_bytes(value));
  }
  return {};
}

// The process keeps its descriptors while one of its threads waits for a held request.
void close_listening_sockets() {
  for (const uint32_t number :
       fuse::list_numbered_entries("/proc/self/fd").value_or(std::vector<uint32_t>())) {
    const auto descriptor = static_cast<int>(number);
    int is_listening = 0;
    socklen_t size = sizeof(is_listening);
    if (getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &is_listening, &size) == 0 &&
        is_listening != 0) {
      shutdown(descriptor, SHUT_RDWR);
    }
  }
}

Result<fuse::MountRecord> find_running_mount(const MountProcessOptions& options,
                                             const std::string& instance_id) {
  const auto mount = fuse::MountLock::find_mount(options.cache_directory, instance_id);
  if (mount &&
      is_on_device(fuse::open_mount_point(options.mount_point).get(), "", mount->device_number)) {
    return *mount;
  }
  return make_error(
      ErrorCode::kNotFound, "no daemon with the cache directory \"{}\" serves a mount on \"{}\"",
      escape_bytes(options.cache_directory.native()), escape_bytes(options.mount_point.native()));
}

Result<void> wait_for_handover(const fuse::RestartState& state) {
  const FileDescriptor watchdog(
      static_cast<int>(syscall(SYS_pidfd_open, state.watchdog_id.load(), 0)));
  while (state.handed_over_generation != state.generation) {
    pollfd exit_event{.fd = watchdog.get(), .events = POLLIN};
    if (state.is_cancelled || !watchdog.is_open() || poll(&exit_event, 1, /*timeout=*/1) > 0) {
      return make_error(ErrorCode::kIoError,
                        "the mount has ended during the takeover; its writes are saved");
    }
  }
  return {};
}

}  // namespace

Result<fuse::MountLock> take_over_mount(const MountProcessOptions& options,
                                        const ClusterConfig& config, MountResources& resources) {
  if (!options.spooled_programs.empty()) {
    return make_error(ErrorCode::kNotSupported, "--takeover excludes --spooled-programs");
  }
  CAPFS_ASSIGN_OR_RETURN(std::string instance_id, make_instance_id(options.cache_directory));
  CAPFS_ASSIGN_OR_RETURN(const fuse::MountRecord mount, find_running_mount(options, instance_id));
  CAPFS_ASSIGN_OR_RETURN(const std::filesystem::path mount_point,
                         fuse::resolve_mount_point(options.mount_point));
  const auto refuse = [&mount](const Error& error) {
    return make_error(error.code, "cannot take over from daemon_id={}: {}", mount.daemon_id,
                      error.message);
  };
  // The new daemon could not be found for the next takeover.
  if (const auto access = fuse::MountLock::check_write_access(options.cache_directory); !access) {
    return refuse(access.error());
  }
  if (const auto result = exclude_files_of_mount(options, mount.device_number); !result) {
    return refuse(result.error());
  }
  std::string request = make_request(options, config).SerializeAsString();
  const Result<TakeoverPeer> daemon = connect_for_takeover(mount, kResponseTimeout);
  if (!daemon) return refuse(daemon.error());
  CAPFS_RETURN_IF_ERROR(send_takeover_message(*daemon, std::move(request)));

  // A signal must not end this process once the daemon may have exited. It ends the connection
  // instead, after which the daemon can send no response.
  block_termination_signals();
  const auto deadline =
      std::chrono::steady_clock::now() + options.takeover_timeout + kResponseTimeout;
  Result<TakeoverMessage> message;
  while (has_error(message = receive_takeover_message(*daemon, 100ms), ErrorCode::kTimeout)) {
    if (wait_for_termination(0s) || std::chrono::steady_clock::now() >= deadline) {
      shutdown(daemon->socket.get(), SHUT_RDWR);
      message = receive_takeover_message(*daemon, 0s);
      if (message) break;
      return refuse({ErrorCode::kTimeout, "no response before the timeout or a signal"});
    }
  }
  if (!message) return refuse(message.error());
  proto::TakeoverResponse response;
  if (!response.ParseFromString(message->bytes) || !response.refusal().empty() ||
      response.has_descriptor_size() != kDescriptorCount ||
      std::cmp_not_equal(std::ranges::count(response.has_descriptor(), true) +
                             response.tracer_descriptor_names_size(),
                         message->descriptors.size())) {
    return refuse({ErrorCode::kBusy, response.refusal() + "; it keeps serving the mount"});
  }

  std::array<FileDescriptor, kDescriptorCount> descriptors;
  auto next_descriptor = message->descriptors.begin();
  fuse::BpfDescriptors tracer_descriptors;
  for (const std::string& name : response.tracer_descriptor_names()) {
    tracer_descriptors[name] = std::move(*next_descriptor++);
  }
  for (int index = 0; index < kDescriptorCount; ++index) {
    if (response.has_descriptor(index)) descriptors.at(index) = std::move(*next_descriptor++);
  }
  resources.exit_lock = descriptors[kExitLock].release();
  resources.restart_file = std::move(descriptors[kRestartFile]);
  CAPFS_ASSIGN_OR_RETURN(resources.restart, fuse::RestartState::map_file(resources.restart_file));
  if (descriptors[kEventGroup].is_open()) {
    CAPFS_ASSIGN_OR_RETURN(resources.gate,
                           fuse::ReadGate::adopt_groups(std::move(descriptors[kEnablingGroup]),
                                                        std::move(descriptors[kEventGroup])));
  }
  resources.tracers = fuse::MountTracers::load(mount.device_number, std::move(tracer_descriptors));
  CAPFS_RETURN_IF_ERROR(wait_for_handover(*resources.restart));
  CAPFS_ASSIGN_OR_RETURN(
      auto kernel_mount,
      fuse::KernelMount::adopt(mount_point, mount.device_number, response.init_request(),
                               std::move(descriptors[kMountNamespace]),
                               std::move(descriptors[kDevice])));
  CAPFS_ASSIGN_OR_RETURN(
      resources.connection,
      fuse::Connection::adopt(std::move(kernel_mount), fuse::RequestRouter::get_operations()));
  CAPFS_ASSIGN_OR_RETURN(resources.disk, PosixDisk::open(options.cache_directory));
  return fuse::MountLock::adopt(options.cache_directory, std::move(instance_id),
                                std::move(descriptors[kMountLock]));
}

TakeoverListener::TakeoverListener(const MountProcessOptions& options, const ClusterConfig& config,
                                   const MountResources& resources)
    : options_(options), config_(config), resources_(resources) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT}) sigaddset(&signals, signal_number);
  termination_signals_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC));
  Result<FileDescriptor> listener =
      termination_signals_.is_open()
          ? listen_for_takeover(resources.watchdog->get_lock().get_mount())
          : make_system_error(errno, "signalfd");
  if (listener) {
    listener_ = std::move(*listener);
  } else {
    spdlog::warn("no process can take over this mount: {}", listener.error().message);
  }
}

void TakeoverListener::serve_until_termination(SystemEventLoop& loop, fuse::MountDrainer& drainer,
                                               fuse::MountRecorder& recorder) const {
  constexpr Duration kAcceptRetryDelay = 10ms;
  while (listener_.is_open()) {
    std::array<pollfd, 2> events{{{.fd = termination_signals_.get(), .events = POLLIN},
                                  {.fd = listener_.get(), .events = POLLIN}}};
    if (poll(events.data(), events.size(), /*timeout=*/-1) <= 0) continue;
    if (events[0].revents != 0) break;
    const Result<TakeoverPeer> successor = accept_takeover(listener_);
    // Any user can connect, and must not keep the backlog full.
    if (has_error(successor, ErrorCode::kPermissionDenied)) continue;
    if (!successor) {
      std::this_thread::sleep_for(kAcceptRetryDelay);
      continue;
    }
    proto::TakeoverResponse response;
    response.set_refusal(serve_successor(*successor, loop, drainer, recorder).error().message);
    spdlog::warn("refusing the takeover by process_id={}: {}", successor->process_id,
                 response.refusal());
    std::ignore = send_takeover_message(*successor, response.SerializeAsString());
  }
  wait_for_termination();
}

Result<void> TakeoverListener::serve_successor(const TakeoverPeer& successor, SystemEventLoop& loop,
                                               fuse::MountDrainer& drainer,
                                               fuse::MountRecorder& recorder) const {
  CAPFS_ASSIGN_OR_RETURN(const TakeoverMessage message,
                         receive_takeover_message(successor, kRequestTimeout));
  proto::TakeoverRequest request;
  if (!request.ParseFromString(message.bytes) || request.properties().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the request is malformed");
  }
  Properties properties = describe_mount(options_, config_);
  properties[kReadGateProperty] = fmt::format("{}", resources_.gate != nullptr);
  properties[kSyncfsProperty] = fmt::format("{}", resources_.connection->get_mount().has_syncfs());
  properties[kMissingTracerProperty] = fmt::format("{}", resources_.tracers.pins == nullptr);
  if (options_.metrics_listen_address) {
    properties[kMetricsProperty] = options_.metrics_listen_address->format();
  }
  CAPFS_RETURN_IF_ERROR(check_properties(request, std::move(properties)));
  if (resources_.is_container_init) {
    return make_error(ErrorCode::kNotSupported, "its exit would end the container");
  }
  CAPFS_RETURN_IF_ERROR(check_descriptor_limit(request.descriptor_limit()));
  const auto exit_daemon = [&] {
    // The daemon pins further names during the drain.
    const Result<void> result = check_descriptor_limit(request.descriptor_limit());
    return (result ? pass_mount_and_exit(successor, recorder) : result).error();
  };
  spdlog::info("draining the mount for a takeover by process_id={}", successor.process_id);
  return tl::unexpected(run_task_and_wait(
      loop,
      drainer.drain_and_exit({.timeout = Duration(request.timeout_ns()),
                              .gate = resources_.gate.get(),
                              .check_continuation = [&] { return check_continuation(successor); },
                              .exit_daemon = exit_daemon})));
}

Result<void> TakeoverListener::check_continuation(const TakeoverPeer& successor) const {
  std::array<pollfd, 2> events{{{.fd = termination_signals_.get(), .events = POLLIN},
                                {.fd = successor.socket.get(), .events = POLLIN}}};
  poll(events.data(), events.size(), /*timeout=*/0);
  if (events[0].revents != 0 || resources_.restart->is_cancelled) {
    return make_error(ErrorCode::kUnavailable, "it is shutting down");
  }
  if (events[1].revents != 0)
    return make_error(ErrorCode::kUnavailable, "the new process has ended");
  if (!resources_.restart->has_overflowed()) return {};
  return make_error(ErrorCode::kOverloaded, "its state has exceeded the restart tables");
}

Result<void> TakeoverListener::pass_mount_and_exit(const TakeoverPeer& successor,
                                                   fuse::MountRecorder& recorder) const {
  const fuse::KernelMount& mount = resources_.connection->get_mount();
  if (!mount.is_attached() || !fuse::is_connected(resources_.connection->get_device())) {
    return make_error(ErrorCode::kNotFound, "the mount point no longer leads to the mount");
  }
  CAPFS_RETURN_IF_ERROR(recorder.record_final_state());
  CAPFS_RETURN_IF_ERROR(check_continuation(successor));

  std::array<int, kDescriptorCount> numbers{};
  numbers[kExitLock] = resources_.exit_lock;
  numbers[kMountLock] = resources_.watchdog->get_lock().get_descriptor();
  numbers[kRestartFile] = resources_.restart_file.get();
  numbers[kEnablingGroup] = resources_.gate ? resources_.gate->get_enabling_descriptor() : -1;
  numbers[kEventGroup] = resources_.gate ? resources_.gate->get_descriptor() : -1;
  numbers[kMountNamespace] = mount.get_namespace_descriptor();
  numbers[kDevice] = resources_.connection->get_device();
  proto::TakeoverResponse response;
  response.set_init_request(mount.get_init_request());
  std::vector<int> descriptors;
  for (const auto& [name, number] : resources_.tracers.list_descriptors()) {
    response.add_tracer_descriptor_names(name);
    descriptors.push_back(number);
  }
  for (const int number : numbers) {
    response.add_has_descriptor(number >= 0);
    if (number >= 0) descriptors.push_back(number);
  }

  fuse::DeviceAccess& device_access = resources_.connection->get_device_access();
  device_access.suspend_calls();
  // Before the response, so that a crash starts no second successor.
  fuse::RestartState& state = *resources_.restart;
  state.successor_id = successor.process_id;
  const uint64_t previous_generation = state.drained_generation.exchange(state.generation);
  if (Result<void> result =
          send_takeover_message(successor, response.SerializeAsString(), descriptors);
      !result) {
    state.drained_generation = previous_generation;
    device_access.resume_calls();
    return result;
  }
  spdlog::info("passing the mount to process_id={}", successor.process_id);
  close_listening_sockets();
  resources_.disk->unlock_directory();
  flush_log();
  _exit(EXIT_SUCCESS);
}

}  // namespace capfs
