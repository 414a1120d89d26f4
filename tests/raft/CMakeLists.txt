capfs_add_test(raft capfs_raft capfs_sim_world)

include(../support/model_test.cmake)

function(add_restart_model_test name expected_output)
  capfs_add_model_test(ReplicaRestartModel.${name} replica_restart ${expected_output} ${ARGN})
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

set(two_old_disks -DREPLICA_COUNT=5 -DCANDIDATE_COUNT=2 -DMAX_CAMPAIGN_COUNT=2 -DRESTARTABLE_SET=12
                  -DMAX_RESTART_COUNT=2 -DMAX_OLD_DISK_COUNT=2 -DDELAYED_SET=0 -DFAULTS_AFTER_COMMIT)
add_restart_model_test(TwoOldDisks "errors: 0" ${two_old_disks})
add_restart_model_test(FailsWithout_VERIFIED_ANSWERS ${safety_violation} ${two_old_disks}
                       -DWITHOUT_VERIFIED_ANSWERS)
