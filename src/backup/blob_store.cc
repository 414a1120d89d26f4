#include "backup/blob_store.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs {
namespace {

constexpr const char* kPackDirectory = "packs";
constexpr const char* kIndexDirectory = "indexes";
constexpr size_t kPackSize = 32 * kMiB;
// Bounds the work that an interruption loses on a slow link.
constexpr Duration kMaxPackAge = 5s;
constexpr size_t kMaxUploadCount = 4;
constexpr size_t kReadWorkerCount = 16;

std::string get_path(const char* directory, const std::string& name) {
  return fmt::format("{}/{}", directory, name);
}

std::string format_digest(const Digest& digest) {
  return absl::BytesToHexString({digest.data(), digest.size()});
}

std::string encode_blob(const Buffer& plain) {
  const EncodedBlocks encoded = encode_blocks(plain, Compression::kZstd);
  proto::StoredBlob blob;
  blob.set_plain_size(plain.size());
  blob.mutable_encoded_sizes()->Assign(encoded.sizes.begin(), encoded.sizes.end());
  blob.set_payload(encoded.bytes.data(), encoded.bytes.size());
  return blob.SerializeAsString();
}

// Returns nullopt unless the result has `digest`.
std::optional<Buffer> decode_blob(const Buffer& stored_blob, const Digest& digest) {
  proto::StoredBlob blob;
  if (!blob.ParseFromArray(stored_blob.data(), static_cast<int>(stored_blob.size())) ||
      blob.plain_size() == 0 || blob.plain_size() > kMaxChunkSize) {
    return std::nullopt;
  }
  const auto& sizes = blob.encoded_sizes();
  const Result<Buffer> plain = decode_blocks(
      {{sizes.begin(), sizes.end()}, Buffer::copy_from(blob.payload())}, blob.plain_size());
  if (!plain || hash_chunk(*plain).digest != digest) return std::nullopt;
  return *plain;
}

}  // namespace

Task<Result<void>> BlobStore::load_indexes() {
  // A pack is written before its index.
  CAPFS_CO_ASSIGN_OR_RETURN(auto names, co_await repository_.list_objects(kIndexDirectory));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto pack_names,
                            co_await repository_.list_objects(kPackDirectory));
  std::erase_if(names, [&](const std::string& name) {
    return !is_content_name(name) || !std::ranges::binary_search(pack_names, name);
  });
  co_return co_await repository_.run_for_each(
      names.size(), kReadWorkerCount, [&](size_t index) { return load_index(names[index]); });
}

Task<Result<void>> BlobStore::load_index(std::string name) {
  const auto index =
      co_await repository_.read_message<proto::PackIndex>(get_path(kIndexDirectory, name));
  if (has_error(index, ErrorCode::kNotFound)) co_return {};  // Pruned meanwhile.
  if (has_error(index, ErrorCode::kCorrupt)) {
    spdlog::warn("ignoring a pack: {}", index.error().message);
    damaged_index_names_.insert(name);
    co_return {};
  }
  CAPFS_CO_RETURN_IF_ERROR(index);
  Location location{.pack_index = static_cast<uint32_t>(packs_.size())};
  for (const proto::PackIndex::Blob& blob : index->blobs()) {
    CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(blob.digest()));
    location.size = blob.stored_size();
    locations_.emplace(digest, location);
    location.offset += location.size;
  }
  packs_.push_back({name, location.offset});
  co_return {};
}

Task<Result<Buffer>> BlobStore::read_blob(Digest digest) {
  if (!has_blob(digest)) {
    co_return make_error(ErrorCode::kNotFound, "no pack of the target has digest={}",
                         format_digest(digest));
  }
  const Location location = locations_.at(digest);
  const std::string path = get_path(kPackDirectory, packs_[location.pack_index].name);
  co_await repository_.admit_transfer(location.size);
  CAPFS_CO_ASSIGN_OR_RETURN(const Buffer stored_blob, co_await repository_.read_object(
                                                          path, {location.offset, location.size}));
  const std::optional<Buffer> plain =
      co_await run_offloaded(repository_.get_loop(), WorkKind::kCompute,
                             [stored_blob, digest] { return decode_blob(stored_blob, digest); });
  if (plain) co_return *plain;
  co_return make_error(ErrorCode::kCorrupt, "{} is damaged: offset={} does not have digest={}",
                       path, location.offset, format_digest(digest));
}

std::vector<Digest> BlobStore::sort_digests(const DigestSet& digests) const {
  std::vector<Digest> sorted_digests(digests.begin(), digests.end());
  std::ranges::sort(sorted_digests, {}, [&](const Digest& digest) {
    const auto entry = locations_.find(digest);
    return entry == locations_.end()
               ? std::pair(0U, 0U)
               : std::pair(entry->second.pack_index + 1, entry->second.offset);
  });
  return sorted_digests;
}

Task<Result<void>> BlobStore::add_blob(Digest digest, Buffer plain) {
  if (has_blob(digest)) co_return {};
  std::string stored_blob = co_await run_offloaded(repository_.get_loop(), WorkKind::kCompute,
                                                   [plain] { return encode_blob(plain); });
  co_await repository_.admit_transfer(stored_blob.size());
  while (upload_count_ >= kMaxUploadCount) co_await upload_finished_.wait();
  if (has_blob(digest)) co_return {};
  co_return co_await append_blob(digest, std::move(stored_blob));
}

Task<Result<void>> BlobStore::append_blob(Digest digest, std::string stored_blob) {
  const TimePoint now = repository_.get_loop().get_time();
  if (!open_pack_) {
    open_pack_ = {.pack_index = static_cast<uint32_t>(packs_.size()),
                  .deadline = now + kMaxPackAge};
    packs_.emplace_back();
  }
  OpenPack& pack = *open_pack_;
  locations_[digest] = {pack.pack_index, static_cast<uint32_t>(pack.content.size()),
                        static_cast<uint32_t>(stored_blob.size())};
  proto::PackIndex::Blob& blob = *pack.index.add_blobs();
  blob.set_digest(digest.data(), digest.size());
  blob.set_stored_size(stored_blob.size());
  pack.content += stored_blob;
  if (pack.content.size() < kPackSize && now < pack.deadline) co_return upload_result_;
  co_return co_await upload_open_pack();
}

Task<Result<void>> BlobStore::upload_open_pack() {
  if (!open_pack_) co_return upload_result_;
  OpenPack pack = std::move(*open_pack_);
  open_pack_.reset();
  pack.index.set_format_version(kRepositoryFormatVersion);
  pack.index.set_nonce(repository_.get_loop().generate_random());
  std::string index = pack.index.SerializeAsString();
  const std::string name = get_content_name(index);
  packs_[pack.pack_index] = {name, pack.content.size()};
  written_bytes_ += pack.content.size();
  ++upload_count_;
  Result<void> result =
      co_await repository_.write_object(get_path(kPackDirectory, name), std::move(pack.content));
  if (result) {
    result = co_await repository_.write_object(get_path(kIndexDirectory, name), std::move(index));
  }
  --upload_count_;
  upload_finished_.notify_all();
  if (upload_result_) upload_result_ = std::move(result);
  co_return upload_result_;
}

Task<Result<void>> BlobStore::flush_blobs() {
  CAPFS_CO_RETURN_IF_ERROR(co_await upload_open_pack());
  for (const char* directory : {kIndexDirectory, kPackDirectory}) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto names, co_await repository_.list_objects(directory));
    for (const Pack& pack : packs_) {
      if (pack.name.empty() || std::ranges::binary_search(names, pack.name)) continue;
      co_return make_error(ErrorCode::kNotFound, "{} was removed during the backup",
                           get_path(directory, pack.name));
    }
  }
  co_return {};
}

Task<Result<void>> BlobStore::move_blob(Digest digest) {
  CAPFS_CO_ASSIGN_OR_RETURN(Buffer plain, co_await read_blob(digest));
  locations_.erase(digest);
  co_return co_await add_blob(digest, std::move(plain));
}

Task<Result<uint64_t>> BlobStore::remove_unused_blobs(const DigestSet* used_digests,
                                                      RepositoryLock* lock) {
  absl::erase_if(locations_,
                 [&](const auto& entry) { return !used_digests->contains(entry.first); });
  std::vector<uint64_t> used_bytes(packs_.size());
  for (const auto& [digest, location] : locations_)
    used_bytes[location.pack_index] += location.size;
  const auto is_sparse = [&](size_t index) { return 2 * used_bytes[index] < packs_[index].size; };
  DigestSet moved_digests;
  for (const auto& [digest, location] : locations_) {
    if (is_sparse(location.pack_index)) moved_digests.insert(digest);
  }
  const std::vector<Digest> digests = sort_digests(moved_digests);
  CAPFS_CO_RETURN_IF_ERROR(co_await repository_.run_for_each(
      digests.size(), kReadWorkerCount, [&](size_t index) { return move_blob(digests[index]); }));
  CAPFS_CO_RETURN_IF_ERROR(co_await flush_blobs());

  uint64_t freed_bytes = 0;
  for (size_t index = 0; index < used_bytes.size(); ++index) {
    if (is_sparse(index)) freed_bytes += std::exchange(packs_[index], {}).size - used_bytes[index];
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await remove_unlisted_packs(lock));
  co_return freed_bytes;
}

// Also removes what interrupted commands have left.
Task<Result<void>> BlobStore::remove_unlisted_packs(RepositoryLock* lock) {
  std::set<std::string> kept_names = damaged_index_names_;
  for (const Pack& pack : packs_) kept_names.insert(pack.name);
  for (const char* directory : {kIndexDirectory, kPackDirectory}) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto names, co_await repository_.list_objects(directory));
    for (const std::string& name : names) {
      if (kept_names.contains(name) || !is_content_name(name.substr(0, name.rfind(".tmp"))))
        continue;
      CAPFS_CO_RETURN_IF_ERROR(co_await lock->check_lock());
      CAPFS_CO_RETURN_IF_ERROR(co_await repository_.remove_object(get_path(directory, name)));
    }
  }
  co_return {};
}

}  // namespace capfs
