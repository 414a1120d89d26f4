#pragma once

// The ext4 images of `capfs bench handoff --read mount`. The files of an image, of 4 KiB to 4 MiB,
// are a function of the size and the content seed in `read`.

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "bench/handoff.pb.h"

namespace capfs {

inline constexpr uint64_t kMinImageSize = 16'000'000;

// Builds the image below TMPDIR with mkfs.ext4, and returns it open and unlinked.
Result<FileDescriptor> build_image(const proto::HandoffRead& read);

// Mounts `path` through a loop device, which needs root, compares the files that `order_seed`
// selects, and unmounts it. A wrong byte is kCorrupt. Calls `on_mounted` once it is mounted.
Result<void> verify_image(const std::filesystem::path& path, const proto::HandoffRead& read,
                          uint64_t order_seed, const std::function<void()>& on_mounted);

}  // namespace capfs
