capfs_add_test(rpc capfs_rpc capfs_sim_world)

# The cipher on processors without AES-NI, without AVX, and with AVX disabled by the kernel. Runs
# where qemu-user is installed. A sanitizer's shadow memory does not fit into the emulator.
find_program(QEMU_PROGRAM NAMES qemu-x86_64 qemu-x86_64-static)
if(QEMU_PROGRAM AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT CAPFS_SANITIZERS)
  foreach(processor IN ITEMS Nehalem Westmere Haswell,-xsave)
    add_test(NAME AesGcmTest.RunsOn/${processor}
             COMMAND ${QEMU_PROGRAM} -cpu ${processor} $<TARGET_FILE:rpc_test> --gtest_filter=AesGcm*)
    set_tests_properties(AesGcmTest.RunsOn/${processor} PROPERTIES TIMEOUT 600 LABELS rpc)
  endforeach()
endif()

foreach(benchmark IN ITEMS rpc_benchmark tls_benchmark)
  add_executable(${benchmark} benchmark/${benchmark}.cc)
  target_include_directories(${benchmark} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${benchmark} PRIVATE capfs_rpc)
endforeach()

add_executable(delay_switch benchmark/delay_switch.cc)
target_link_libraries(delay_switch PRIVATE capfs_base CLI11::CLI11)
