cmake_minimum_required(VERSION 3.25)
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(capfs VERSION 0.5.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "capfs requires clang 19 or later, because g++ 12 miscompiles coroutines; "
                      "found ${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}")
endif()

option(CAPFS_BUILD_TESTS "Build the tests and the simulator" ON)
set(CAPFS_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -DNDEBUG")
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wthread-safety -Wno-missing-designated-field-initializers
                    -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld-19)
if(CAPFS_SANITIZERS)
  add_compile_options(-fsanitize=${CAPFS_SANITIZERS} -fno-sanitize-recover=all)
  add_compile_definitions(BOOST_ASIO_DISABLE_AWAITABLE_FRAME_RECYCLING)
  add_link_options(-fsanitize=${CAPFS_SANITIZERS})
endif()

# Paths relative to the checkout let all checkouts share the cached objects.
find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM AND NOT DEFINED CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} ${CCACHE_PROGRAM})
  add_compile_options(-fdebug-prefix-map=${CMAKE_BINARY_DIR}=.)
endif()

find_package(absl REQUIRED)
set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS context)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(BPF REQUIRED IMPORTED_TARGET libbpf)
pkg_check_modules(CURL REQUIRED IMPORTED_TARGET libcurl>=7.87)
pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(LZ4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(ROCKSDB REQUIRED IMPORTED_TARGET rocksdb)
pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(TOML REQUIRED IMPORTED_TARGET tomlplusplus)
pkg_check_modules(URING REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)

# Debian 12 has the C implementation of BLAKE3 only as a part of LLVM. The archive contributes just
# those objects.
find_path(BLAKE3_INCLUDE_DIRECTORY llvm-c/blake3.h PATHS /usr/include/llvm-c-19 REQUIRED)
find_library(BLAKE3_LIBRARY libLLVMSupport.a PATHS /usr/lib/llvm-19/lib REQUIRED)

include(cmake/targets.cmake)
include(cmake/bpf.cmake)

# One library per layer. A layer may include only the layers that it links.
capfs_add_layer(base absl::any_invocable Boost::headers OpenSSL::Crypto PkgConfig::ISAL
                PkgConfig::PROMETHEUS PkgConfig::TOML protobuf::libprotobuf spdlog::spdlog
                Threads::Threads)
target_include_directories(capfs_base SYSTEM PRIVATE ${BLAKE3_INCLUDE_DIRECTORY})
target_link_libraries(capfs_base PRIVATE ${BLAKE3_LIBRARY})
capfs_add_layer(protocol capfs_base PkgConfig::LZ4 PkgConfig::XXHASH PkgConfig::ZSTD)
capfs_add_layer(rpc capfs_protocol absl::strings OpenSSL::SSL)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(capfs_rpc PRIVATE ${IPSEC_MB_LIBRARY})
endif()
capfs_add_layer(raft capfs_base)
capfs_add_layer(metadata capfs_raft capfs_rpc absl::btree absl::flat_hash_map Boost::context
                PkgConfig::ROCKSDB)
capfs_add_layer(data capfs_rpc absl::btree absl::flat_hash_set)
capfs_add_layer(client capfs_rpc absl::flat_hash_map)
capfs_add_layer(fuse capfs_client PkgConfig::BPF PkgConfig::FUSE PkgConfig::URING)
capfs_embed_bpf_program(capfs_fuse src/fuse/tracing/attachment_scanner.bpf.c)
capfs_embed_bpf_program(capfs_fuse src/fuse/tracing/pin_tracer.bpf.c)
capfs_embed_bpf_program(capfs_fuse src/fuse/tracing/transfer_tracer.bpf.c)
capfs_add_layer(backup capfs_client capfs_metadata)
target_link_libraries(capfs_backup PRIVATE PkgConfig::CURL)
capfs_add_layer(cli capfs_backup capfs_data capfs_fuse absl::cleanup absl::strings CLI11::CLI11
                nlohmann_json::nlohmann_json)
capfs_add_layer(dev capfs_cli)
capfs_add_layer(check capfs_cli)
capfs_add_layer(bench capfs_dev)
set_source_files_properties(src/cli/command_line.cc src/cli/monitoring/metrics_server.cc PROPERTIES
                            COMPILE_DEFINITIONS CAPFS_VERSION="${PROJECT_VERSION}")

add_executable(capfs src/main.cc)
target_link_libraries(capfs PRIVATE capfs_bench capfs_check)
# glibc maps and unmaps chunk-sized buffers. The sanitizers replace the allocator themselves.
if(NOT CAPFS_SANITIZERS)
  pkg_check_modules(JEMALLOC REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(capfs PRIVATE PkgConfig::JEMALLOC)
endif()

include(cmake/install.cmake)

if(CAPFS_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
