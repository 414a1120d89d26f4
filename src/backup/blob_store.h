#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "backup/repository_lock.h"
#include "protocol/chunk.h"

namespace capfs {

using DigestSet = absl::flat_hash_set<Digest>;

// For a result of BlobStore::read_blob().
bool is_damaged_or_missing(const Result<Buffer>& blob);

// The blobs of a repository by digest, stored in packs. Keeps the location of each in memory.
// `repository` must outlive it.
class BlobStore {
 public:
  explicit BlobStore(Repository& repository)
      : repository_(repository), upload_finished_(repository.get_loop()) {}

  // Call once, first. The blobs of a missing pack, or of one with a damaged index, are absent.
  Task<Result<void>> load_indexes();
  // True if a new backup may reference the blob.
  bool has_blob(const Digest& digest) const { return locations_.contains(digest); }

  // Returns the plain bytes of an intact copy. Fails with kNotFound or kCorrupt.
  Task<Result<Buffer>> read_blob(Digest digest);
  // Returns `digests` in the order of their storage, the absent ones first.
  std::vector<Digest> sort_digests(const DigestSet& digests) const;

  // Does nothing for a known digest. The blob is durable and readable after flush_blobs().
  Task<Result<void>> add_blob(Digest digest, Buffer plain);
  // Call while no add_blob() runs. Also fails if a pack has disappeared since it was loaded.
  Task<Result<void>> flush_blobs();
  uint64_t get_written_bytes() const { return written_bytes_; }

  // The first step of a pruning, which removes nothing. Copies the blobs of `used_digests` out of
  // the packs that are less than half used, and verifies each blob whose other copy will be
  // removed.
  Task<Result<void>> compact_packs(const DigestSet* used_digests);
  // The second step. Returns the size of the removed packs less that of the new ones.
  Task<Result<uint64_t>> remove_unused_packs(RepositoryLock* lock);

 private:
  struct Location {
    uint32_t pack_index = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
  };
  struct Pack {
    std::string name;  // Empty for the open pack.
    uint64_t size = 0;
    bool is_unused = false;  // It may disappear at any time, so `locations_` does not name it.
  };
  struct OpenPack {
    uint32_t pack_index = 0;
    TimePoint deadline;
    proto::PackIndex index;
    std::string content;
  };

  using BlobStep = Task<Result<void>> (BlobStore::*)(Digest);

  Task<Result<void>> load_index(std::string name);
  Task<Result<void>> append_blob(Digest digest, std::string stored_blob);
  Task<Result<void>> upload_open_pack();
  Task<Result<Buffer>> read_copy(Digest digest, Location location);
  Task<Result<void>> run_for_blobs(const DigestSet* digests, BlobStep step);
  Task<Result<void>> copy_blob(Digest digest);
  Task<Result<void>> verify_copy(Digest digest);
  Task<Result<void>> discard_damaged_copy(Digest digest);
  Task<Result<void>> remove_pack(RepositoryLock* lock, std::string name);

  Repository& repository_;
  std::vector<Pack> packs_;
  absl::flat_hash_map<Digest, Location> locations_;
  absl::flat_hash_map<Digest, std::vector<Location>> other_locations_;
  std::set<std::string> damaged_index_names_;
  std::vector<std::string> announced_removals_;  // Sorted names of packs.
  bool lacks_used_blob_ = false;
  uint64_t compacted_bytes_ = 0;
  std::optional<OpenPack> open_pack_;
  size_t upload_count_ = 0;
  Condition upload_finished_;
  Result<void> upload_result_;  // The first error.
  uint64_t written_bytes_ = 0;
};

}  // namespace capfs
