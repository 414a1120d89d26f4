#pragma once

#include "client/delta/piece_log.h"
#include "protocol/piece.pb.h"
#include "protocol/piece_list.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs::sim {

// Kills the client on `host`. After its restart, the first chunk in its piece log has the piece
// hashes of `content`, which must have the size of that chunk.
inline void forge_piece_collision(SimulatedHost& host, std::string_view content) {
  host.crash_processes();
  PieceLog log(host.get_disk(), kMiB);
  const Buffer record = log.read_records(log.list_files().value().at(0)).value().at(0);
  proto::PieceSource source;
  ASSERT_TRUE(source.ParseFromString(std::string(record.get_view())));
  source.set_piece_list(compute_piece_list(content));
  ASSERT_OK(log.append_records({source.SerializeAsString()}));
}

}  // namespace capfs::sim
