#pragma once

#include "client/read/chunk_fetcher.h"
#include "client/read/metadata_fetcher.h"
#include "client/subscriptions/file_follower.h"

namespace capfs {

// Serves chunks to other clients, within a limit on the rate. It reaches a chunk only through the
// committed extent map of a held capability, or through a stage grant, so it never serves its own
// buffered writes.
class PeerServer {
 public:
  PeerServer(EventLoop& loop, PeerTransfer& peers, InodeTable& inodes, MetadataFetcher& metadata,
             FileFollower& follower, ChunkFetcher& chunks, Metrics& metrics,
             uint64_t upload_bytes_per_second);
  PeerServer(const PeerServer&) = delete;
  PeerServer& operator=(const PeerServer&) = delete;
  ~PeerServer() { endpoint_.cancel_handlers(); }

 private:
  Task<Result<PeerReply>> serve_chunk(proto::ReadPeerChunkRequest request);
  Task<Result<MetadataFetcher::RelayedExtent>> find_extent(
      const proto::ReadPeerChunkRequest* request);
  Task<Result<PeerReply>> find_chunk(const proto::ReadPeerChunkRequest* request);
  // Resumes when `size` bytes may be sent. Fails with kOverloaded if that would take long.
  Task<Result<void>> wait_for_upload(uint64_t size);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  const SwarmTable& swarms_;
  const PeerReader& reader_;
  InodeTable& inodes_;
  MetadataFetcher& metadata_;
  FileFollower& follower_;
  ChunkFetcher& chunks_;
  uint64_t upload_bytes_per_second_;
  // When the admitted uploads would end at exactly that rate.
  TimePoint upload_end_time_ = TimePoint::min();
  Semaphore request_slots_;
  Counter& uploaded_bytes_;
};

}  // namespace capfs
