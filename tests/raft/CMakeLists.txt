capfs_add_test(raft capfs_raft capfs_sim_world)

# Checks models/replica_restart.pml exhaustively with the macros in the remaining arguments, and
# passes if Spin prints `expected_output`.
function(add_restart_model_test name expected_output)
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/model_${name})
  file(MAKE_DIRECTORY ${directory})
  add_test(NAME ReplicaRestartModel.${name} WORKING_DIRECTORY ${directory}
           COMMAND spin ${ARGN} -run -O1 -DSAFETY -DNOREDUCE -m1000 -w22
                   ${PROJECT_SOURCE_DIR}/models/replica_restart.pml)
  set_tests_properties(ReplicaRestartModel.${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION ${expected_output}
                       FAIL_REGULAR_EXPRESSION "too small|out of memory" TIMEOUT 600 LABELS model)
endfunction()

set(three_replicas -DMAX_RESTART_COUNT=2)
set(five_replicas -DREPLICA_COUNT=5 -DCANDIDATE_COUNT=2 -DRESTARTABLE_SET=4 -DMAX_CAMPAIGN_COUNT=2)
set(safety_violation "assertion violated.*leader_entries")

add_restart_model_test(ThreeReplicas "errors: 0" ${three_replicas})
add_restart_model_test(FiveReplicas "errors: 0" ${five_replicas})
foreach(safeguard QUERY EXCLUDING_SELF MIN_LOG ABSTENTION)
  add_restart_model_test(FailsWithout_${safeguard} ${safety_violation} ${three_replicas}
                         -DWITHOUT_${safeguard})
endforeach()
foreach(safeguard EPOCHS ROUNDS)
  add_restart_model_test(FailsWithout_${safeguard} ${safety_violation} ${five_replicas}
                         -DWITHOUT_${safeguard})
endforeach()
add_restart_model_test(FailsWithout_ANSWERS_WHILE_WAITING "assertion violated.*is_waiting"
                       ${three_replicas} -DWITHOUT_ANSWERS_WHILE_WAITING)
