#include "client/read/metadata_fetcher.h"

#include "protocol/extent_page_group.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr Duration kVersionRetryDelay = 10ms;
constexpr Duration kRelayGrantTimeout = 250ms;
// The grant has one page, and a reader of the file's end needs only one more.
constexpr size_t kMinLoadedPageCount = 2;
// A group is not requested again for each page that it has omitted.
constexpr int kMaxLoadedPagesOfGroup = 4;
// The whole map of a larger file would take much of the client's metadata memory.
constexpr uint64_t kMaxGroupedFileSize = 32 * kGiB;

std::string make_record_key(const CachedInode& inode, std::string_view record_name) {
  return fmt::format("{:x}/{:x}/{:x}/{}", inode.session.get_incarnation(), inode.id,
                     inode.attributes.data_version(), record_name);
}

bool is_current(const std::optional<FillToken>& token, uint64_t data_version) {
  return token && !token->is_stale() &&
         token->get_inode().attributes.data_version() == data_version;
}

// A writer's commits change the version, so the shard could not reuse a group.
bool should_load_group(const CachedInode& inode, uint64_t first_page_index) {
  const std::set<uint64_t>& pages = inode.reads.loaded_pages;
  return !has_bits(inode.held_bits, kWrite) && inode.attributes.size() <= kMaxGroupedFileSize &&
         pages.size() + inode.reads.loading_pages.size() >= kMinLoadedPageCount &&
         std::distance(pages.lower_bound(first_page_index),
                       pages.lower_bound(first_page_index + kPagesPerGroup)) <=
             kMaxLoadedPagesOfGroup;
}

}  // namespace

MetadataFetcher::MetadataFetcher(EventLoop& loop, InodeTable& inodes, Cache& cache,
                                 Metrics& metrics)
    : loop_(loop),
      inodes_(inodes),
      cache_(cache),
      discarded_fill_count_(add_discarded_fill_counter(metrics)),
      query_count_(metrics.add_counter(
          "capfs_client_metadata_queries_total",
          "Pages of extent maps and listings, and directory times, read from a shard")) {}

template <typename Response, typename Request>
Task<Result<Response>> MetadataFetcher::fetch_page(CachedInode* inode,
                                                   std::optional<FillToken> token,
                                                   std::string record_name, Request request) {
  if (token) {
    const auto record = co_await cache_.read_record(make_record_key(*inode, record_name));
    Response response;
    if (record && response.ParseFromArray(record->data(), static_cast<int>(record->size())) &&
        is_current(token, response.data_version())) {
      co_return response;
    }
  }
  query_count_.Increment();
  request.set_inode_id(inode->id);
  CAPFS_CO_ASSIGN_OR_RETURN(Response response,
                            co_await inode->session.query<Response>(std::move(request)));
  if (is_current(token, response.data_version())) {
    cache_.insert_record(make_record_key(*inode, record_name),
                         Buffer::copy_from(response.SerializeAsString()));
  } else if (token && token->is_stale()) {
    discarded_fill_count_.Increment();
  }
  co_return response;
}

Task<Result<std::vector<proto::Extent>>> MetadataFetcher::find_extents(FillToken token,
                                                                       uint64_t begin,
                                                                       uint64_t end) {
  CachedInode& inode = token.get_inode();
  // A page may be dropped while another is loaded, so each wait restarts the check.
  for (uint64_t page_index = begin / kExtentPageSpan;
       page_index * kExtentPageSpan < std::min(end, inode.attributes.size());) {
    CAPFS_CO_RETURN_IF_ERROR(token.check());
    if (inode.reads.loaded_pages.contains(page_index)) {
      ++page_index;
      continue;
    }
    const uint64_t first_page_index = page_index / kPagesPerGroup * kPagesPerGroup;
    const bool loads_group = !inode.reads.loading_pages.contains(page_index) &&
                             should_load_group(inode, first_page_index);
    const uint64_t loading_index = loads_group ? first_page_index : page_index;
    if (inode.reads.loading_pages.insert(loading_index).second) {
      const Result<void> result = co_await (loads_group ? load_page_group(token, page_index)
                                                        : load_extent_page(token, page_index));
      inode.reads.loading_pages.erase(loading_index);
      inode.changed.notify_all();
      CAPFS_CO_RETURN_IF_ERROR(result);
    } else {
      co_await inode.changed.wait();
    }
    page_index = begin / kExtentPageSpan;
  }
  CAPFS_CO_RETURN_IF_ERROR(token.check());
  co_return inode.reads.extents.find_extents(begin, end);
}

Task<Result<MetadataFetcher::RelayedExtent>> MetadataFetcher::find_relayed_extent(
    InodePointer inode, uint64_t offset) {
  offset = std::min(offset, kMaxFileSize);
  const auto find_staged = [&] { return inode->stage.extents.find_extents(offset, offset + 1); };
  const TimePoint deadline = loop_.get_time() + kRelayGrantTimeout;
  while (inode->stage.has_waiting_open() && inode->is_acquiring && find_staged().empty() &&
         loop_.get_time() < deadline) {
    co_await inode->changed.wait_for(deadline - loop_.get_time());
  }
  const bool has_only_stage_bit = has_bits(inode->held_bits, kStage);
  CAPFS_CO_ASSIGN_OR_RETURN(const FillToken token,
                            FillToken::issue(inode, has_only_stage_bit ? kStage : kSharedBits));
  std::vector<proto::Extent> extents;
  if (has_only_stage_bit) {
    extents = find_staged();
  } else {
    CAPFS_CO_ASSIGN_OR_RETURN(extents, co_await find_extents(token, offset, offset + 1));
  }
  if (!extents.empty() && extents.front().has_chunk())
    co_return RelayedExtent{token, extents.front()};
  co_return make_error(ErrorCode::kNotFound, "inode_id={} has no chunk at offset={}", inode->id,
                       offset);
}

Task<Result<void>> MetadataFetcher::load_extent_page(FillToken token, uint64_t page_index) {
  CachedInode& inode = token.get_inode();
  proto::ReadExtentsRequest request;
  request.set_page_index(page_index);
  const auto response = co_await fetch_page<proto::ReadExtentsResponse>(
      &inode, token, fmt::format("extents/{:x}", page_index), std::move(request));
  CAPFS_CO_RETURN_IF_ERROR(token.check());
  CAPFS_CO_RETURN_IF_ERROR(response);
  // The versions differ if a commit of this client crossed the query, or the leader was an old one.
  if (response->data_version() != inode.attributes.data_version()) {
    co_await inode.changed.wait_for(kVersionRetryDelay);
  }
  if (is_current(token, response->data_version())) {
    inodes_.install_page(inode, page_index, response->page());
  }
  co_return Result<void>();
}

Task<Result<void>> MetadataFetcher::load_page_group(FillToken token, uint64_t page_index) {
  CachedInode& inode = token.get_inode();
  proto::ReadExtentsRequest request;
  request.set_page_index(page_index);
  request.set_reads_group(true);
  const auto response = co_await fetch_page<proto::ReadExtentsResponse>(
      &inode, token, fmt::format("page-group/{:x}", page_index / kPagesPerGroup),
      std::move(request));
  CAPFS_CO_RETURN_IF_ERROR(token.check());
  CAPFS_CO_RETURN_IF_ERROR(response);
  if (is_current(token, response->data_version())) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto group, decode_page_group(response->group()));
    for (const auto& entry : group.entries()) {
      inodes_.install_page(inode, entry.page_index(), entry.page());
    }
  }
  if (inode.reads.loaded_pages.contains(page_index)) co_return {};
  co_return co_await load_extent_page(token, page_index);
}

Task<Result<uint64_t>> MetadataFetcher::find_next_segment(FillToken token, uint64_t page_index) {
  CachedInode& inode = token.get_inode();
  proto::ReadExtentsRequest request;
  request.set_page_index(page_index);
  request.set_finds_next_segment(true);
  while (true) {
    const auto response = co_await fetch_page<proto::ReadExtentsResponse>(
        &inode, token, fmt::format("next-segment/{:x}", page_index), request);
    CAPFS_CO_RETURN_IF_ERROR(token.check());
    CAPFS_CO_RETURN_IF_ERROR(response);
    if (is_current(token, response->data_version())) co_return response->next_segment_offset();
    co_await inode.changed.wait_for(kVersionRetryDelay);
  }
}

Task<Result<proto::Attributes>> MetadataFetcher::read_directory_attributes(InodePointer directory) {
  DirectoryState& state = directory->directory;
  if (!state.next_queried_attributes) {
    state.next_queried_attributes = std::make_shared<std::optional<Result<proto::Attributes>>>();
  }
  const auto result = state.next_queried_attributes;
  // The running query may have been answered before this call.
  while (state.has_running_attributes_query && !*result) co_await directory->changed.wait();
  if (*result) co_return **result;

  state.next_queried_attributes.reset();
  state.has_running_attributes_query = true;
  query_count_.Increment();
  proto::ReadDirectoryRequest request;
  request.set_inode_id(directory->id);
  request.set_reads_attributes(true);
  const auto response =
      co_await directory->session.query<proto::ReadDirectoryResponse>(std::move(request));
  *result = response ? Result<proto::Attributes>(response->attributes())
                     : tl::unexpected(response.error());
  state.has_running_attributes_query = false;
  directory->changed.notify_all();
  co_return **result;
}

Task<Result<proto::ReadDirectoryResponse>> MetadataFetcher::read_directory_page(
    InodePointer directory, std::optional<FillToken> token, std::string after_name) {
  proto::ReadDirectoryRequest request;
  request.set_after_name(after_name);
  CAPFS_CO_ASSIGN_OR_RETURN(
      proto::ReadDirectoryResponse response,
      co_await fetch_page<proto::ReadDirectoryResponse>(
          directory.get(), token, "entries/" + after_name, std::move(request)));
  if (is_current(token, response.data_version())) {
    inodes_.extend_listing(*directory, after_name, response.entries(), response.is_last_page());
  }
  co_return response;
}

}  // namespace capfs
