#pragma once

// What clients and shards share about grants without a log entry. See docs/protocol/lookups.md.

#include <cstdint>

#include "protocol/session.pb.h"

namespace capfs {

// A client declares its unlogged grants when it has this many.
inline constexpr int kMaxDeclaredGrantCount = 16;

// `grant_index` counts one session's unlogged grants in the Raft term `term`, from 1.
constexpr uint64_t make_grant_serial(uint64_t term, uint32_t grant_index) {
  return (term << 32) | grant_index;
}
constexpr uint64_t get_grant_term(uint64_t grant_serial) { return grant_serial >> 32; }

// Nothing waits for such a request, so it shares a message and a log entry with others, and its
// acceptance causes no message.
inline bool is_bare_declaration(const proto::SessionRequest& request) {
  return request.declared_grant_serial() != 0 &&
         request.operation_case() == proto::SessionRequest::OPERATION_NOT_SET;
}

}  // namespace capfs
