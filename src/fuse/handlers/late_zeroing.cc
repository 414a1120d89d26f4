#include "fuse/handlers/late_zeroing.h"

#include <algorithm>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

// Far more than a call needs from its reply to a page of the WRITE, where it would sleep.
constexpr Duration kMaxCallCpuTime = 20ms;
// A revoke may be waiting for the WRITE.
constexpr Duration kStarvationTimeout = 1s;

// truncate_inode_pages_range() zeroes the first page, then the last, and then removes the others.
enum class CallStage : uint8_t { kRunning, kAtEdgePage, kAtWholePage, kReturned };

struct CallerState {
  CallStage stage = CallStage::kRunning;
  Duration cpu_time{0};
};

// The thread may have returned, and be in fallocate() for another file.
bool is_call_for_other_file(uint32_t thread_id, InodeId inode_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/1s);
  if (!call) return false;
  const std::string fields =
      read_thread_file(thread_id, fmt::format("fdinfo/{}", static_cast<int>(call->arguments[0])));
  return !fields.empty() && fields.find(fmt::format("\nino:\t{}\n", inode_id)) == std::string::npos;
}

CallerState inspect_caller(uint32_t thread_id, InodeId inode_id) {
  const std::string statistics = read_thread_file(thread_id, "schedstat");
  if (statistics.empty()) return {CallStage::kReturned};
  const std::string stack = read_stable_stack(thread_id);
  if (stack.empty()) return {CallStage::kRunning, Duration(std::stoll(statistics))};
  const auto has_function = [&](const char* name) { return stack.find(name) != std::string::npos; };
  if (!has_function("truncate_inode_pages_range") || !has_function("fuse_file_fallocate") ||
      is_call_for_other_file(thread_id, inode_id)) {
    return {CallStage::kReturned};
  }
  return {has_function("truncate_inode_partial_folio") || has_function("filemap_get_folio")
              ? CallStage::kAtEdgePage
              : CallStage::kAtWholePage};
}

// Returns kRunning only after `timeout`.
Task<CallStage> wait_for_caller(const MountContext* context, NodePointer node, uint32_t thread_id,
                                PageRange bytes, Duration timeout) {
  const TimePoint start_time = context->loop.get_time();
  std::optional<Duration> first_cpu_time;
  while (context->loop.get_time() - start_time < timeout) {
    const CallerState caller =
        co_await run_offloaded(context->loop, WorkKind::kCompute,
                               std::bind_front(inspect_caller, thread_id, node->inode_id));
    if (!first_cpu_time) first_cpu_time = caller.cpu_time;
    if (!node->size_state.may_be_zeroed(bytes) ||
        caller.cpu_time - *first_cpu_time > kMaxCallCpuTime) {
      co_return CallStage::kReturned;
    }
    if (caller.stage != CallStage::kRunning) co_return caller.stage;
    co_await context->sizes.poll_running_calls(node);
  }
  co_return CallStage::kRunning;
}

void zero_bytes(WriteRequest& write, PageRange bytes) {
  const uint64_t begin = std::max(bytes.begin, write.offset);
  const uint64_t end = std::min(bytes.end, write.offset + write.data.size());
  if (begin < end)
    std::fill_n(write.data.get_mutable_data() + (begin - write.offset), end - begin, 0);
}

}  // namespace

Task<> apply_late_zeroing(const MountContext* context, NodePointer node, WriteRequest* write) {
  const PageRange bytes{write->offset, write->offset + write->data.size()};
  const PageRange pages = make_page_range(write->offset, write->data.size());
  const std::optional<AnsweredCall> call = node->size_state.answered_call;
  if (!call || !node->size_state.may_be_zeroed(bytes) || !can_read_stack(call->thread_id))
    co_return;
  PageRange hole = call->zeroed_bytes;
  const PageRange first_page = make_page_range(hole.begin, 1);
  CallStage stage =
      co_await wait_for_caller(context, node, call->thread_id, pages, kStarvationTimeout);
  if (stage == CallStage::kRunning) {
    if (pages == make_page_range(pages.begin, 1)) {
      if (co_await context->pages.remove_page(node, pages)) co_return;
    }
    stage = co_await wait_for_caller(context, node, call->thread_id, pages, Duration::max());
  }
  if (stage == CallStage::kReturned) co_return;

  const bool is_first_page_partial = hole.begin != first_page.begin;
  if (stage == CallStage::kAtWholePage) {
    if (is_first_page_partial) hole.begin = first_page.end;
    hole.end = make_page_range(hole.end, 1).begin;
  } else if (is_first_page_partial && hole.end > first_page.end && pages.overlaps(first_page)) {
    // The stack does not tell which edge it is. If the first page's lock is free, it is the last.
    // Otherwise that page is zeroed, removed or written again before the next read.
    if (co_await context->pages.remove_page(node, first_page)) hole.begin = first_page.end;
  }
  zero_bytes(*write, hole);
  if (auto& current = node->size_state.answered_call) current->has_discarded_store = true;
}

}  // namespace capfs::fuse
