# Adds the test `name`, which checks models/${model}.pml exhaustively with the macros in the
# remaining arguments, and passes if Spin prints `expected_output`.
function(capfs_add_model_test name model expected_output)
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/${name})
  file(MAKE_DIRECTORY ${directory})
  add_test(NAME ${name} WORKING_DIRECTORY ${directory}
           COMMAND spin ${ARGN} -run -O1 -DSAFETY -DNOREDUCE -m100000 -w22
                   ${PROJECT_SOURCE_DIR}/models/${model}.pml)
  set_tests_properties(${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION ${expected_output}
                       FAIL_REGULAR_EXPRESSION "too small|out of memory" TIMEOUT 600 LABELS model)
endfunction()
