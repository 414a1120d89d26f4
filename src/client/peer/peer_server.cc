#include "client/peer/peer_server.h"

namespace capfs {
namespace {

constexpr uint64_t kMaxRequestCount = 256;
// The rate may be exceeded by what it allows in this time.
constexpr Duration kBurstDuration = 50ms;
constexpr Duration kMaxUploadDelay = 250ms;
constexpr Duration kDefaultFetchWait = 1min;

}  // namespace

PeerServer::PeerServer(EventLoop& loop, PeerTransfer& peers, InodeTable& inodes,
                       MetadataFetcher& metadata, FileFollower& follower, ChunkFetcher& chunks,
                       Metrics& metrics, uint64_t upload_bytes_per_second)
    : loop_(loop),
      endpoint_(peers.endpoint),
      swarms_(*peers.swarms),
      reader_(peers.reader),
      inodes_(inodes),
      metadata_(metadata),
      follower_(follower),
      chunks_(chunks),
      upload_bytes_per_second_(upload_bytes_per_second),
      request_slots_(loop, kMaxRequestCount),
      uploaded_bytes_(
          metrics.add_counter("capfs_peer_uploaded_bytes_total", "Chunk bytes sent to peers")) {
  endpoint_.register_call_handler<proto::ReadPeerChunkRequest, proto::ReadPeerChunkResponse>(
      {Role::kWorker}, [this](const RequestContext&, proto::ReadPeerChunkRequest request) {
        return serve_chunk(std::move(request));
      });
}

Task<Result<PeerReply>> PeerServer::serve_chunk(proto::ReadPeerChunkRequest request) {
  const Semaphore::Permit slot = request_slots_.try_acquire();
  if (!slot) {
    co_return make_error(ErrorCode::kOverloaded, "request_count={} is reached", kMaxRequestCount);
  }
  const TimePoint start_time = loop_.get_time();
  Result<PeerReply> reply = co_await find_chunk(&request);
  // One answer for every cause, so that a caller without the digest learns nothing.
  if (!reply) co_return make_error(ErrorCode::kNotFound, "this client cannot serve the chunk");
  reply->body.set_wait_us((loop_.get_time() - start_time) / 1us);
  reply->body.set_delivery_interval_us(reader_.get_delivery_interval() / 1us);
  if (reply->body.is_fetching() || request.is_query()) co_return reply;
  CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_upload(reply->payload.size()));
  uploaded_bytes_.Increment(static_cast<double>(reply->payload.size()));
  co_return reply;
}

Task<Result<PeerReply>> PeerServer::find_chunk(const proto::ReadPeerChunkRequest* request) {
  const TimePoint deadline =
      loop_.get_time() +
      (request->max_wait_ms() == 0 ? kDefaultFetchWait : request->max_wait_ms() * 1ms);
  CAPFS_CO_ASSIGN_OR_RETURN(const auto relayed, co_await find_extent(request));
  const BlockRange blocks{request->begin_block(), request->end_block()};
  Result<ChunkSlice> slice;
  // A query must not read the disk.
  if (!request->is_query() || !chunks_.is_cached(relayed.extent)) {
    slice = co_await chunks_.fetch_for_peer(relayed.token, relayed.extent, blocks, request->rank(),
                                            deadline);
  }
  PeerReply reply;
  if (has_error(slice, ErrorCode::kTimeout)) {
    reply.body.set_is_fetching(true);
  } else if (!slice) {
    co_return tl::unexpected(slice.error());
  } else if (request->has_part() && !request->is_query()) {
    CAPFS_CO_ASSIGN_OR_RETURN(reply,
                              co_await make_part_reply<PeerReply>(loop_, *slice, request->part()));
  } else if (!request->is_query()) {
    reply = encode_peer_reply(*slice, blocks);
  }
  swarms_.describe_progress(relayed.token.get_inode(), reply.body);
  co_return reply;
}

Task<Result<MetadataFetcher::RelayedExtent>> PeerServer::find_extent(
    const proto::ReadPeerChunkRequest* request) {
  auto relayed = co_await follower_.find_relayed_extent(request->inode_id(), request->offset(),
                                                        request->digest());
  const InodePointer inode = inodes_.find_inode(request->inode_id());
  if (!relayed && inode) relayed = co_await metadata_.find_relayed_extent(inode, request->offset());
  if (relayed && relayed->extent.chunk().digest() == request->digest()) co_return relayed;
  co_return make_error(ErrorCode::kNotFound, "inode_id={} has no such chunk", request->inode_id());
}

Task<Result<void>> PeerServer::wait_for_upload(uint64_t size) {
  const TimePoint now = loop_.get_time();
  const TimePoint start_time = std::max(upload_end_time_, now - kBurstDuration);
  if (start_time - now > kMaxUploadDelay) {
    co_return make_error(ErrorCode::kOverloaded, "upload_bytes_per_second={} is reached",
                         upload_bytes_per_second_);
  }
  upload_end_time_ = start_time + Duration(size * std::nano::den / upload_bytes_per_second_);
  if (start_time > now) co_await sleep_for(loop_, start_time - now);
  co_return {};
}

}  // namespace capfs
