#include "rpc/send_queue.h"

#include "rpc/frame_codec.h"

namespace capfs {

Result<SendQueue::WriterAction> SendQueue::push_frame(Frame frame, Priority priority) {
  CAPFS_RETURN_IF_ERROR(check_frame_size(frame.header.size(), frame.payload.size()));
  const size_t footprint = get_frame_footprint(frame);
  const std::lock_guard lock(mutex_);
  if (is_closed_) return make_error(ErrorCode::kUnavailable, "the connection is closed");
  Queue& queue = queues_.at(get_queue_index(priority));
  if (queue.queued_bytes >= queue.max_bytes) {
    return make_error(ErrorCode::kOverloaded, "send queue is full: queued_bytes={} limit={}",
                      queue.queued_bytes, queue.max_bytes);
  }
  queue.queued_bytes += footprint;
  queue.frames.push_back(std::move(frame));
  if (!is_writer_idle_) return WriterAction::kNone;
  if (priority == Priority::kDeferred) {
    return std::exchange(is_deferring_, true) ? WriterAction::kNone : WriterAction::kStartDeferral;
  }
  is_writer_idle_ = false;
  return WriterAction::kWake;
}

bool SendQueue::end_deferral() {
  const std::lock_guard lock(mutex_);
  is_deferring_ = false;
  return !queues_.at(get_queue_index(Priority::kDeferred)).frames.empty() &&
         std::exchange(is_writer_idle_, false);
}

std::optional<Frame> SendQueue::pop_frame() {
  const std::lock_guard lock(mutex_);
  for (const Priority priority : {Priority::kHigh, Priority::kNormal}) {
    Queue& queue = queues_.at(get_queue_index(priority));
    while (!queue.frames.empty()) {
      Frame frame = std::move(queue.frames.front());
      queue.frames.pop_front();
      queue.queued_bytes -= get_frame_footprint(frame);
      if (frame.claim_for_sending()) return frame;
    }
  }
  is_writer_idle_ = true;
  return std::nullopt;
}

void SendQueue::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  for (Queue& queue : queues_) queue.frames.clear();
}

}  // namespace capfs
