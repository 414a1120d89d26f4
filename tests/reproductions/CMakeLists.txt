# scripts/test.sh runs the scripts themselves after CTest, because they depend on real timeouts.
add_test(NAME ReproductionRunnerTest COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_all_test.py)
# It creates mount namespaces, which would keep the mounts of concurrent tests alive.
set_tests_properties(ReproductionRunnerTest PROPERTIES LABELS reproductions RUN_SERIAL TRUE)
