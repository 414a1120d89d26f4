#include "fuse/tracing/mount_tracers.h"

#include <spdlog/spdlog.h>

namespace capfs::fuse {
namespace {

constexpr std::string_view kTransferPrefix = "transfers/";
constexpr std::string_view kPinPrefix = "pins/";

template <typename Tracer>
std::unique_ptr<Tracer> load_tracer(dev_t device_number, BpfDescriptors& inherited,
                                    std::string_view prefix, std::string_view consequence) {
  BpfDescriptors own_descriptors;
  for (auto& [name, descriptor] : inherited) {
    if (name.starts_with(prefix))
      own_descriptors[name.substr(prefix.size())] = std::move(descriptor);
  }
  auto tracer = Tracer::load(device_number, std::move(own_descriptors));
  if (tracer) return std::move(*tracer);
  spdlog::warn("{}: {}", consequence, tracer.error().message);
  return nullptr;
}

}  // namespace

MountTracers MountTracers::load(dev_t device_number, BpfDescriptors inherited) {
  return {.transfers = load_tracer<TransferTracer>(
              device_number, inherited, kTransferPrefix,
              "some io_uring transfers and reads into a mapping will be refused"),
          .pins = load_tracer<PinTracer>(
              device_number, inherited, kPinPrefix,
              "an O_DIRECT read from a disk into a shared mapping can be lost without an error")};
}

std::map<std::string, int> MountTracers::list_descriptors() const {
  std::map<std::string, int> descriptors;
  const auto add_descriptors = [&descriptors](const auto& tracer, std::string_view prefix) {
    if (!tracer) return;
    for (const auto& [name, number] : tracer->list_descriptors()) {
      descriptors[std::string(prefix) + name] = number;
    }
  };
  add_descriptors(transfers, kTransferPrefix);
  add_descriptors(pins, kPinPrefix);
  return descriptors;
}

}  // namespace capfs::fuse
