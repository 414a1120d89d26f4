# Each *_fuzzer.cc is a libFuzzer program, with optional seed inputs in corpus/<name>/. CTest runs
# them in the AddressSanitizer build. Other builds only compile them.
set(CAPFS_FUZZ_SECONDS 5 CACHE STRING "How long CTest runs each fuzzer")
set(fuzzed_layers capfs_base capfs_protocol capfs_rpc capfs_raft capfs_metadata capfs_data
                  capfs_client)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)

if(NOT CAPFS_SANITIZERS MATCHES address)
  add_library(capfs_fuzzer_objects OBJECT ${sources})
  target_link_libraries(capfs_fuzzer_objects PRIVATE ${fuzzed_layers} capfs_sim_world)
  return()
endif()

foreach(layer IN LISTS fuzzed_layers)
  get_target_property(layer_type ${layer} TYPE)
  if(layer_type STREQUAL STATIC_LIBRARY)
    # Edge counters only: tracing comparisons would slow every other test of this build.
    target_compile_options(${layer} PRIVATE -fsanitize-coverage=inline-8bit-counters,pc-table)
  endif()
endforeach()

foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_compile_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name} PRIVATE ${fuzzed_layers} capfs_sim_world)

  # libFuzzer writes new inputs to the first directory only.
  set(corpus_directories ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
  file(MAKE_DIRECTORY ${corpus_directories})
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
    list(APPEND corpus_directories ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
  endif()
  add_test(NAME ${name} COMMAND ${name} -max_total_time=${CAPFS_FUZZ_SECONDS} -timeout=60
                                ${corpus_directories})
  set_tests_properties(${name} PROPERTIES LABELS fuzz)
endforeach()
