#pragma once

#include <deque>

#include "base/ids.h"

namespace capfs::fuse {

// The unused tokens of kWriteTokenAttributeName. A new daemon has none, and their senders repeat.
class WriteTokens {
 public:
  struct Token {
    bool operator==(const Token&) const = default;

    uint64_t value = 0;
    InodeId directory_id = 0;
    uint32_t uid = 0;
  };

  void add_token(const Token& token) {
    if (tokens_.size() == kMaxTokenCount) tokens_.pop_front();
    tokens_.push_back(token);
  }
  // Returns false if `token` is unknown or used.
  bool consume_token(const Token& token) { return std::erase(tokens_, token) > 0; }

 private:
  static constexpr size_t kMaxTokenCount = 4096;

  std::deque<Token> tokens_;
};

}  // namespace capfs::fuse
