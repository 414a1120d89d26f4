#include "fuse/watchdog/resident_memory.h"

#include <link.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <array>
#include <span>

#include "base/result.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {
namespace {

constexpr size_t kStackBytes = 64 * kKiB;

void populate_pages(uintptr_t address, size_t size, bool is_writable) {
  const PageRange pages = make_page_range(address, size);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  madvise(reinterpret_cast<void*>(pages.begin), pages.end - pages.begin,
          is_writable ? MADV_POPULATE_WRITE : MADV_POPULATE_READ);
}

int populate_segments(dl_phdr_info* object, size_t /*size*/, void* /*context*/) {
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    populate_pages(object->dlpi_addr + segment.p_vaddr, segment.p_memsz, /*is_writable=*/false);
    if ((segment.p_flags & PF_W) == 0) continue;
    // The loader has write-protected the start of the segment, which would fail a whole range.
    const PageRange pages = make_page_range(object->dlpi_addr + segment.p_vaddr, segment.p_memsz);
    for (uint64_t address = pages.begin; address < pages.end; address += getpagesize()) {
      populate_pages(address, 1, /*is_writable=*/true);
    }
  }
  return 0;
}

}  // namespace

void prefault_range(void* address, size_t size) {
  populate_pages(reinterpret_cast<uintptr_t>(address), size, /*is_writable=*/true);
}

[[gnu::noinline]] void prefault_stack() {
  std::array<char, kStackBytes> frame;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  explicit_bzero(frame.data(), frame.size());
}

void lock_process_memory() {
  // Without MCL_ONFAULT, this would allocate each thread's whole stack.
  if (mlockall(MCL_CURRENT | MCL_ONFAULT) != 0) {
    spdlog::info("{}",
                 make_system_error(errno, "cannot lock the watchdog's memory").value().message);
  }
  dl_iterate_phdr(populate_segments, nullptr);
}

}  // namespace capfs::fuse
