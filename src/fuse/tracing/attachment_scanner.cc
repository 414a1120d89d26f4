#include "fuse/tracing/attachment_scanner.h"

#include <spdlog/spdlog.h>

#include "base/thread_start.h"

namespace capfs::fuse {
namespace {

// NOLINTNEXTLINE(modernize-avoid-c-arrays)
alignas(uint64_t) constexpr unsigned char kObjectFile[] = {
#include <attachment_scanner.bpf.inc>
};

constexpr int kMaxAttemptCount = 100;
// A module without BTF stays unknown.
constexpr Duration kReloadInterval = 60s;

}  // namespace

AttachmentScanner::AttachmentScanner(dev_t device_number)
    : device_number_(device_number),
      loader_(try_start_thread<std::jthread>([this] { load_program(); })) {
  if (!loader_.joinable()) load_program();
}

void AttachmentScanner::load_program() {
  auto object = BpfObject::load(kObjectFile, sizeof(AttachmentState), {});
  if (!object) {
    spdlog::warn("a mounted image can mix two versions if the daemon misses its attachment: {}",
                 object.error().message);
    return;
  }
  object_ = std::move(*object);
  object_->get_state<AttachmentState>().device_number = encode_kernel_device_number(device_number_);
}

AttachmentScanner::Scan AttachmentScanner::scan_node(uint64_t node_id) {
  if (loader_.joinable()) loader_.join();
  if (!object_) return {};
  for (int attempt_count = 1;; ++attempt_count) {
    auto& state = object_->get_state<AttachmentState>();
    state.node_id = node_id;
    const Result<uint32_t> failures = object_->run_program("scan_attachments");
    if (!failures) return {};
    const auto now = std::chrono::steady_clock::now();
    if ((*failures & kUnknownTypeFailure) != 0 && now >= next_load_time_) {
      next_load_time_ = now + kReloadInterval;
      load_program();
    } else if ((*failures & kChangedListFailure) == 0 || attempt_count >= kMaxAttemptCount) {
      const auto found = std::span(state.attachments).first(state.attachment_count);
      return {{found.begin(), found.end()}, /*is_complete=*/*failures == 0};
    }
  }
}

}  // namespace capfs::fuse
