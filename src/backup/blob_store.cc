#include "backup/blob_store.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs {
namespace {

constexpr const char* kPackDirectory = "packs";
constexpr const char* kIndexDirectory = "indexes";
constexpr const char* kRemovalDirectory = "removals";
constexpr size_t kPackSize = 32 * kMiB;
// Bounds the work that an interruption loses on a slow link.
constexpr Duration kMaxPackAge = 5s;
constexpr size_t kMaxUploadCount = 4;
constexpr size_t kReadWorkerCount = 16;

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

bool is_damaged_or_missing(const Result<Buffer>& blob) {
  return has_error(blob, ErrorCode::kCorrupt) || has_error(blob, ErrorCode::kNotFound);
}

Task<Result<void>> BlobStore::load_indexes() {
  // An announcement is removed after its pack, and a pack is written before its index.
  CAPFS_CO_ASSIGN_OR_RETURN(announced_removals_,
                            co_await repository_.list_objects(kRemovalDirectory));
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
      co_await repository_.read_message<proto::PackIndex>(get_object_path(kIndexDirectory, name));
  if (has_error(index, ErrorCode::kNotFound)) co_return {};  // Pruned meanwhile.
  if (has_error(index, ErrorCode::kCorrupt)) {
    spdlog::warn("ignoring a pack: {}", index.error().message);
    damaged_index_names_.insert(name);
    co_return {};
  }
  CAPFS_CO_RETURN_IF_ERROR(index);
  const bool is_unused = std::ranges::binary_search(announced_removals_, name);
  Location location{.pack_index = static_cast<uint32_t>(packs_.size())};
  for (const proto::PackIndex::Blob& blob : index->blobs()) {
    CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(blob.digest()));
    location.size = blob.stored_size();
    if (is_unused || !locations_.emplace(digest, location).second) {
      other_locations_[digest].push_back(location);
    }
    location.offset += location.size;
  }
  packs_.push_back({name, location.offset, is_unused});
  co_return {};
}

Task<Result<Buffer>> BlobStore::read_blob(Digest digest) {
  std::vector<Location> locations;
  if (has_blob(digest)) locations.push_back(locations_.at(digest));
  if (const auto others = other_locations_.find(digest); others != other_locations_.end()) {
    std::ranges::copy(others->second, std::back_inserter(locations));
  }
  Result<Buffer> plain = make_error(ErrorCode::kNotFound, "no pack of the target has digest={}",
                                    format_digest(digest));
  for (size_t index = 0; index < locations.size() && is_damaged_or_missing(plain); ++index) {
    if (index > 0) spdlog::warn("reading another copy: {}", plain.error().message);
    plain = co_await read_copy(digest, locations[index]);
  }
  co_return plain;
}

Task<Result<Buffer>> BlobStore::read_copy(Digest digest, Location location) {
  const std::string path = get_object_path(kPackDirectory, packs_[location.pack_index].name);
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
  Result<void> result = co_await repository_.write_object(get_object_path(kPackDirectory, name),
                                                          std::move(pack.content));
  if (result) {
    result =
        co_await repository_.write_object(get_object_path(kIndexDirectory, name), std::move(index));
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
      if (pack.is_unused || std::ranges::binary_search(names, pack.name)) continue;
      co_return make_error(ErrorCode::kNotFound, "{} was removed during the backup",
                           get_object_path(directory, pack.name));
    }
  }
  co_return {};
}

Task<Result<void>> BlobStore::copy_blob(Digest digest) {
  CAPFS_CO_ASSIGN_OR_RETURN(Buffer plain, co_await read_blob(digest));
  locations_.erase(digest);
  co_return co_await add_blob(digest, std::move(plain));
}

Task<Result<void>> BlobStore::verify_copy(Digest digest) {
  CAPFS_CO_RETURN_IF_ERROR(co_await read_copy(digest, locations_.at(digest)));
  co_return {};
}

Task<Result<void>> BlobStore::discard_damaged_copy(Digest digest) {
  if (!has_blob(digest)) co_return {};
  const Result<Buffer> plain = co_await read_copy(digest, locations_.at(digest));
  if (is_damaged_or_missing(plain)) {
    spdlog::warn("replacing a pack: {}", plain.error().message);
    packs_[locations_.at(digest).pack_index].is_unused = true;
    locations_.erase(digest);
    co_return {};
  }
  CAPFS_CO_RETURN_IF_ERROR(plain);
  co_return {};
}

Task<Result<void>> BlobStore::run_for_blobs(const DigestSet* digests, BlobStep step) {
  const std::vector<Digest> sorted_digests = sort_digests(*digests);
  co_return co_await repository_.run_for_each(
      sorted_digests.size(), kReadWorkerCount,
      [&](size_t index) { return (this->*step)(sorted_digests[index]); });
}

Task<Result<void>> BlobStore::compact_packs(const DigestSet* used_digests) {
  const auto is_unused = [&](const auto& entry) { return !used_digests->contains(entry.first); };
  absl::erase_if(locations_, is_unused);
  absl::erase_if(other_locations_, is_unused);
  lacks_used_blob_ = std::ranges::any_of(*used_digests, [&](const Digest& digest) {
    return !has_blob(digest) && !other_locations_.contains(digest);
  });
  DigestSet duplicate_digests;
  for (const auto& [digest, locations] : other_locations_) duplicate_digests.insert(digest);
  CAPFS_CO_RETURN_IF_ERROR(
      co_await run_for_blobs(&duplicate_digests, &BlobStore::discard_damaged_copy));

  std::vector<uint64_t> used_bytes(packs_.size());
  for (const auto& [digest, location] : locations_)
    used_bytes[location.pack_index] += location.size;
  for (size_t index = 0; index < packs_.size(); ++index) {
    if (2 * used_bytes[index] < packs_[index].size) packs_[index].is_unused = true;
  }
  DigestSet copied_digests = std::move(duplicate_digests);
  absl::erase_if(copied_digests, [&](const Digest& digest) { return has_blob(digest); });
  for (const auto& [digest, location] : locations_) {
    if (packs_[location.pack_index].is_unused) copied_digests.insert(digest);
  }
  const uint64_t old_written_bytes = written_bytes_;
  CAPFS_CO_RETURN_IF_ERROR(co_await run_for_blobs(&copied_digests, &BlobStore::copy_blob));
  CAPFS_CO_RETURN_IF_ERROR(co_await flush_blobs());
  compacted_bytes_ = written_bytes_ - old_written_bytes;
  co_return co_await run_for_blobs(&copied_digests, &BlobStore::verify_copy);
}

// Also removes what interrupted commands have left.
Task<Result<uint64_t>> BlobStore::remove_unused_packs(RepositoryLock* lock) {
  std::set<std::string> kept_names = damaged_index_names_;
  std::set<std::string> removed_names;
  uint64_t removed_bytes = 0;
  for (const Pack& pack : packs_) {
    (pack.is_unused ? removed_names : kept_names).insert(pack.name);
    if (pack.is_unused) removed_bytes += pack.size;
  }
  for (const char* directory : {kIndexDirectory, kPackDirectory, kRemovalDirectory}) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto names, co_await repository_.list_objects(directory));
    for (const std::string& name : names) {
      if (is_content_name(name)) {
        // A pack without its index may have the missing blob, and so may an index's absent pack.
        if (!lacks_used_blob_ && !kept_names.contains(name)) removed_names.insert(name);
      } else if (is_content_name(name.substr(0, name.rfind(".tmp")))) {
        CAPFS_CO_RETURN_IF_ERROR(co_await lock->remove_object(get_object_path(directory, name)));
      }
    }
  }
  const std::vector<std::string> names(removed_names.begin(), removed_names.end());
  CAPFS_CO_RETURN_IF_ERROR(co_await repository_.run_for_each(
      names.size(), kMaxUploadCount,
      [&](size_t index) { return remove_pack(lock, names[index]); }));
  co_return removed_bytes - std::min(removed_bytes, compacted_bytes_);
}

// The announcement precedes the check of the lock, so no later writer relies on the pack.
Task<Result<void>> BlobStore::remove_pack(RepositoryLock* lock, std::string name) {
  CAPFS_CO_RETURN_IF_ERROR(
      co_await repository_.write_object(get_object_path(kRemovalDirectory, name), ""));
  for (const char* directory : {kIndexDirectory, kPackDirectory, kRemovalDirectory}) {
    CAPFS_CO_RETURN_IF_ERROR(co_await lock->remove_object(get_object_path(directory, name)));
  }
  co_return {};
}

}  // namespace capfs
