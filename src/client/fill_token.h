#pragma once

#include "base/check.h"
#include "client/cached_inode.h"

namespace capfs {

// Permission to fetch and cache the content of one inode. Only a held capability or the shard's
// answer to a mixed read issues one, and a revoke, a truncation or the end of the session makes it
// stale. Under kStage, so does a cancellation or a lapse of the lease; see also
// CachedInode::drop_stage_bit(). A reply that arrives for a stale token must be neither cached nor
// returned.
class FillToken {
 public:
  // Fails with kCapabilityNotHeld unless an operation can use `bits`. It does not read the clock,
  // so it succeeds if can_use() has in the same callback, even if the lease has expired in between.
  static Result<FillToken> issue(InodePointer inode, CapabilityBits bits) {
    if (!inode->is_serving(bits)) return make_not_held_error(*inode, bits);
    return FillToken(std::move(inode));
  }

  // For the flush that precedes an acknowledgement: the exclusive bits may be suspended.
  static Result<FillToken> issue_for_flush(InodePointer inode) {
    if (!has_bits(inode->held_bits, kExclusiveBits)) {
      return make_not_held_error(*inode, kExclusiveBits);
    }
    return FillToken(std::move(inode));
  }

  // For the extents in `reply`, which the shard reported while no session could buffer a write.
  static FillToken issue_for_mixed_read(InodePointer inode, const proto::OperationReply& reply) {
    CAPFS_CHECK(reply.has_mixed_access() && reply.inode_id() == inode->id,
                "the reply is no mixed read of inode_id={}", inode->id);
    FillToken token(std::move(inode));
    token.data_version_.reset();
    return token;
  }

  // For the inode of a FileFollower, whose chunks the writer may replace at any time.
  static Result<FillToken> issue_for_subscription(InodePointer inode) {
    CAPFS_ASSIGN_OR_RETURN(FillToken token, issue(std::move(inode), kStage));
    token.data_version_.reset();
    return token;
  }

  // True if a commit may have replaced a chunk that was found under this token.
  bool may_cover_garbage() const { return data_version_ != inode_->attributes.data_version(); }
  bool is_stale() const {
    if (has_bits(inode_->held_bits, kStage) && !inode_->can_stage()) return true;
    return generation_ != inode_->fill_generation;
  }
  Result<void> check() const {
    if (!is_stale()) return {};
    return make_error(ErrorCode::kStaleFill, "inode_id={} was revoked or truncated during a fetch",
                      inode_->id);
  }
  CachedInode& get_inode() const { return *inode_; }

 private:
  explicit FillToken(InodePointer inode)
      : inode_(std::move(inode)),
        generation_(inode_->fill_generation),
        data_version_(inode_->attributes.data_version()) {}

  static tl::unexpected<Error> make_not_held_error(const CachedInode& inode, CapabilityBits bits) {
    return make_error(ErrorCode::kCapabilityNotHeld,
                      "inode_id={} needs bits={:#x}, held_bits={:#x}", inode.id, bits,
                      inode.held_bits);
  }

  InodePointer inode_;
  uint64_t generation_;
  std::optional<uint64_t> data_version_;  // Unset if other clients can commit.
};

// Counts the replies that were discarded because their token was stale.
inline Counter& add_discarded_fill_counter(Metrics& metrics) {
  return metrics.add_counter("capfs_client_discarded_fills_total",
                             "Replies discarded after a revoke, a truncation or a lost session");
}

}  // namespace capfs
