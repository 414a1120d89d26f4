add_test(NAME ReproductionRunnerTest COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_all_test.py)
set_tests_properties(ReproductionRunnerTest PROPERTIES LABELS runner)

# One test for each script. docs/testing.md describes the comment lines that set its properties.
file(GLOB scripts CONFIGURE_DEPENDS *.py)
list(FILTER scripts EXCLUDE REGEX "/(harness|run_all|run_all_test|support_[^/]*)\\.py$")
foreach(script IN LISTS scripts)
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME ${name} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_all.py ${name}
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  file(STRINGS ${script} markers REGEX "^# (Slow|Serial|Cores): ")
  set(properties)
  if(markers MATCHES "# Slow: ")
    list(APPEND properties COST 1)
  endif()
  if(markers MATCHES "# Cores: ([0-9]+)")
    list(APPEND properties RUN_SERIAL TRUE PROCESSORS ${CMAKE_MATCH_1})
  elseif(markers MATCHES "# Serial: ")
    list(APPEND properties RUN_SERIAL TRUE)
  endif()
  set_tests_properties(${name} PROPERTIES LABELS reproductions RESOURCE_GROUPS clusters:1
                       SKIP_REGULAR_EXPRESSION "The reproductions need root" ${properties})
endforeach()
