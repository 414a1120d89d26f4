#pragma once

#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>

#include <array>
#include <string>

namespace capfs::fuse {

// `mount_options` are comma-separated. Returns null after libfuse has printed an error.
inline fuse_session* create_libfuse_session(const fuse_lowlevel_ops& operations, void* user_data,
                                            const std::string& mount_options = "rw") {
  std::string program_name = "capfs";
  std::string options = "-o" + mount_options;
  std::array<char*, 2> argument_values{program_name.data(), options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_values.size(), argument_values.data());
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof(operations), user_data);
  fuse_opt_free_args(&arguments);
  return session;
}

}  // namespace capfs::fuse
