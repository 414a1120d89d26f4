add_test(NAME TestRunnerTest COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/runner_test.py)
set_tests_properties(TestRunnerTest PROPERTIES LABELS runner)
