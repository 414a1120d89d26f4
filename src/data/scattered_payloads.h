#pragma once

#include <map>
#include <memory>

#include "data/server_context.h"
#include "protocol/data.pb.h"

namespace capfs {

// The payloads of writes that arrive in ranges, from the client and from the other members. They
// are unverified, and may be dropped at any time: the sender then repeats the whole payload.
// See "Scattered writes" in docs/protocol/data.md.
class ScatteredPayloads {
 public:
  explicit ScatteredPayloads(ServerContext& context);

  // Fails with kInvalidArgument for a range outside its payload, with kStaleEpoch unless this
  // server is an active member, or with kOverloaded.
  Result<void> add_range(const ChunkKey& key, const proto::ScatterRangeRequest& request,
                         Buffer bytes);
  // Sends a range that add_range() has accepted to the other active members.
  Task<> forward_range(proto::ScatterRangeRequest request, Buffer bytes);
  // Removes and returns the payload. Returns nullopt once no missing range has arrived for a while.
  Task<std::optional<Buffer>> take_payload(ChunkKey key);

 private:
  struct Payload {
    std::map<uint32_t, Buffer> ranges;  // By offset. They do not overlap.
    uint32_t total_size = 0;
    uint32_t received_bytes = 0;
    TimePoint expiry_time;
  };

  Task<> send_range(ServerIndex server_index, proto::ScatterRangeRequest request, Buffer bytes);
  Task<> remove_expired_payloads();

  ServerContext& context_;
  std::map<ChunkKey, Payload> payloads_;
  Condition range_added_;
  Counter& complete_count_;
  Counter& incomplete_count_;
  TaskScope expiry_;
};

}  // namespace capfs
