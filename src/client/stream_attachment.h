#pragma once

#include "protocol/session.pb.h"

namespace capfs {

// The client's side of a session's attachment. It numbers the messages of requests and checks the
// numbers of the messages of events, so that only a loss, and never a delay, causes a resend.
class StreamAttachment {
 public:
  uint64_t get_id() const { return id_; }
  // The value of RenewSessionRequest::attachment_epoch.
  uint64_t get_epoch() const { return epoch_; }
  // Makes the next renewal start a new attachment.
  void advance_epoch() { ++epoch_; }

  void set_next_position(proto::SessionRequests& message) const {
    message.set_attachment_id(id_);
    message.set_message_number(sent_message_count_ + 1);
  }
  void count_sent_message() { ++sent_message_count_; }
  uint64_t get_sent_message_count() const { return sent_message_count_; }

  // Returns true if `attachment_id` is new. The caller then resends what is outstanding.
  bool adopt_attachment(uint64_t attachment_id) {
    if (std::exchange(id_, attachment_id) == attachment_id) return false;
    sent_message_count_ = 0;
    return true;
  }

  void count_received_message(const proto::SessionEvents& message) {
    select_event_attachment(message.attachment_id());
    if (message.message_number() == events_.message_count + 1) ++events_.message_count;
  }

  // Advances the epoch and returns true, once per attachment, if one of the leader's first
  // `message_count` messages is missing.
  bool detect_loss(uint64_t attachment_id, uint64_t message_count) {
    select_event_attachment(attachment_id);
    if (message_count <= events_.message_count || std::exchange(events_.has_loss, true)) {
      return false;
    }
    advance_epoch();
    return true;
  }

 private:
  // The events of an attachment may precede the response that names it.
  struct ReceivedEvents {
    uint64_t attachment_id = 0;
    uint64_t message_count = 0;
    bool has_loss = false;
  };

  void select_event_attachment(uint64_t attachment_id) {
    if (attachment_id != events_.attachment_id) events_ = {.attachment_id = attachment_id};
  }

  uint64_t id_ = 0;
  uint64_t epoch_ = 1;
  uint64_t sent_message_count_ = 0;
  ReceivedEvents events_;
};

}  // namespace capfs
