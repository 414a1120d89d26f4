#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/disk.h"

namespace capfs {

// The target of a backup. An object's name is "NAME" or "DIRECTORY/NAME". Calls block and are
// thread-safe.
class ObjectStore {
 public:
  struct Range {
    uint64_t offset = 0;
    uint64_t size = 0;  // 0 selects the whole object.
  };

  // Called just before each attempt of a change, which then fails with its error.
  using Precondition = std::function<Result<void>()>;

  virtual ~ObjectStore() = default;

  // Creates or replaces the object, atomically and durably.
  virtual Result<void> write_object(const std::string& name, std::string_view content,
                                    const Precondition& precondition) = 0;
  // Fails with kNotFound. Returns fewer bytes than `range` only at the end of the object.
  virtual Result<Buffer> read_object(const std::string& name, Range range) = 0;
  // Returns the sorted names in `directory`, which may be "" or absent.
  virtual Result<std::vector<std::string>> list_objects(const std::string& directory) = 0;
  // Succeeds if the object is absent.
  virtual Result<void> remove_object(const std::string& name, const Precondition& precondition) = 0;
};

// `disk` must outlive the store. An interrupted write leaves the object "NAME.tmp".
std::shared_ptr<ObjectStore> create_directory_store(Disk& disk);

// Copies the objects that are in no directory, and `last_name` after the others.
Result<void> copy_objects(ObjectStore& source, ObjectStore& destination,
                          const std::string& last_name);

}  // namespace capfs
