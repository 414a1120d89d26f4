set(CAPFS_GENERATED_DIRECTORY ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${CAPFS_GENERATED_DIRECTORY})
file(GLOB_RECURSE CAPFS_ALL_PROTO_FILES CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.proto)

# With sanitizers, compiles up to 12 sources of the target at once, which parses and instantiates
# their headers once. Other builds compile each source alone, and so find missing includes.
function(capfs_group_sources target)
  if(NOT CAPFS_SANITIZERS)
    return()
  endif()
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources EXCLUDE REGEX "\\.(pb\\.cc|h)$")
  execute_process(COMMAND python3 -B ${PROJECT_SOURCE_DIR}/scripts/group_sources.py ${sources}
                  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} OUTPUT_VARIABLE groups
                  COMMAND_ERROR_IS_FATAL ANY)
  foreach(source group IN ZIP_LISTS sources groups)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP group${group})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
endfunction()

# Adds the library capfs_${name} from the .cc and .proto files below src/${name}. The remaining
# arguments are its dependencies.
function(capfs_add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cc)
  file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src
       src/${name}/*.proto)
  foreach(proto_file IN LISTS proto_files)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${CAPFS_GENERATED_DIRECTORY}/${proto_file})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I src --cpp_out ${CAPFS_GENERATED_DIRECTORY} src/${proto_file}
      DEPENDS ${CAPFS_ALL_PROTO_FILES}
      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_source_files_properties(${stem}.cc PROPERTIES COMPILE_OPTIONS -w)
    list(APPEND sources ${stem}.cc ${stem}.h)
  endforeach()
  if(NOT sources)
    add_library(capfs_${name} INTERFACE)
    target_link_libraries(capfs_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(capfs_${name} STATIC ${sources})
  capfs_group_sources(capfs_${name})
  target_include_directories(capfs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(capfs_${name} SYSTEM PUBLIC ${CAPFS_GENERATED_DIRECTORY})
  target_link_libraries(capfs_${name} PUBLIC ${ARGN})
endfunction()

# Adds the GoogleTest program ${name}_test from the .cc files in the current directory. The
# remaining arguments are its dependencies. The caller may set additional_test_properties, and
# private_core_filter, a GoogleTest filter of the tests that get 4 cores of their own.
function(capfs_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  capfs_group_sources(${name}_test)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  # tests/runner limits the number of real clusters, and gives them their own cores.
  set(resource_properties)
  if(capfs_test_support IN_LIST ARGN)
    set(resource_properties RESOURCE_GROUPS clusters:1,disk_clusters:1)
  endif()
  set(options DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
              PROPERTIES TIMEOUT 600 LABELS ${name} ${resource_properties}
                         ${additional_test_properties})
  if(private_core_filter)
    gtest_discover_tests(${name}_test TEST_FILTER -${private_core_filter} ${options})
    gtest_discover_tests(${name}_test TEST_FILTER ${private_core_filter} ${options}
                         RUN_SERIAL TRUE PROCESSORS 4)
  else()
    gtest_discover_tests(${name}_test ${options})
  endif()
endfunction()
