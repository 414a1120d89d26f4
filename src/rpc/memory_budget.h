#pragma once

#include <atomic>
#include <memory>

#include "base/units.h"

namespace capfs {

// The memory that all connections of one source host hold in one direction.
struct HostMemoryBudget {
  const size_t max_bytes;
  std::atomic<size_t> used_bytes = 0;
};

// One connection's part of a HostMemoryBudget. Thread-safe.
class MemoryAccount {
 public:
  // Available to each connection beyond the budget, so that small messages always pass.
  static constexpr size_t kGuaranteedBytes = 16 * kKiB;

  explicit MemoryAccount(std::shared_ptr<HostMemoryBudget> budget) : budget_(std::move(budget)) {}

  bool is_budget_exhausted() const { return budget_->used_bytes >= budget_->max_bytes; }
  // A budget below its limit allows any size.
  bool can_charge(size_t size) const {
    return !is_budget_exhausted() || used_bytes_ + size <= kGuaranteedBytes;
  }

 private:
  friend class MemoryCharge;

  const std::shared_ptr<HostMemoryBudget> budget_;
  std::atomic<size_t> used_bytes_ = 0;
};

// Counts `size` bytes against an account while it exists.
class MemoryCharge {
 public:
  MemoryCharge(std::shared_ptr<MemoryAccount> account, size_t size)
      : account_(std::move(account)), size_(size) {
    account_->used_bytes_ += size_;
    account_->budget_->used_bytes += size_;
  }
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() {
    account_->used_bytes_ -= size_;
    account_->budget_->used_bytes -= size_;
  }

  const std::shared_ptr<MemoryAccount>& get_account() const { return account_; }

 private:
  const std::shared_ptr<MemoryAccount> account_;
  const size_t size_;
};

}  // namespace capfs
