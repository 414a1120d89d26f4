capfs_add_test(files capfs_metadata capfs_sim_world)

include(../support/model_test.cmake)
capfs_add_model_test(CapabilityModel.IsSafe capabilities "errors: 0")
foreach(safeguard WAIT_FOR_ACKNOWLEDGEMENT FLUSH_BEFORE_ACKNOWLEDGEMENT RELEASE_SEQUENCE INTENT
                  EARLY_INTENT_REDUCTION FENCE LEASE_FROM_SEND_TIME RENEWAL_REFUSAL TIMER_RESTART
                  LEADER_CONFIRMATION STAGE_SUSPENSION STAGE_INTENT_CHECK
                  STAGE_REQUEST_CHECK STAGE_LEASE_CHECK DROP_AFTER_LAST_COMMIT)
  capfs_add_model_test(CapabilityModel.FailsWithout_${safeguard} capabilities
                       "pan:1: assertion violated" -DWITHOUT_${safeguard})
endforeach()
capfs_add_model_test(CapabilityModel.IsSafeWithDeferredRevokes capabilities "errors: 0"
                     -DDEFERRED_REVOKES -DMAX_REQUEST_COUNT=2)
capfs_add_model_test(CapabilityModel.FailsWithout_WAIT_FOR_ADMISSION capabilities
                     "pan:1: assertion violated" -DDEFERRED_REVOKES -DWITHOUT_WAIT_FOR_ADMISSION)
capfs_add_model_test(LeaseHandoverModel.IsSafe lease_handover "errors: 0")
foreach(safeguard TERM_CHECK RENEWAL_CHECK END_OF_TERM)
  capfs_add_model_test(LeaseHandoverModel.FailsWithout_${safeguard} lease_handover
                       "pan:1: assertion violated" -DWITHOUT_${safeguard})
endforeach()
capfs_add_model_test(UnloggedGrantModel.IsSafe unlogged_grants "errors: 0")
foreach(safeguard LEADER_MEMORY INHERITED_SCOPES DECLARATION REQUESTER_AS_HOLDER REVOKE_CHECK
                  SERIAL_CHECK EVENT_CHECK RELEASE_CHECK)
  capfs_add_model_test(UnloggedGrantModel.FailsWithout_${safeguard} unlogged_grants
                       "pan:1: assertion violated" -DWITHOUT_${safeguard})
endforeach()
capfs_add_model_test(SubscriptionModel.IsSafe subscriptions "errors: 0")
foreach(safeguard SEPARATE_MAP FINAL_CHECK LATE_ANNOUNCEMENT_CHECK LATE_FILL_CHECK FEED_ID EXPIRY)
  capfs_add_model_test(SubscriptionModel.FailsWithout_${safeguard} subscriptions
                       "pan:1: assertion violated" -DWITHOUT_${safeguard})
endforeach()
capfs_add_model_test(WriteOnceModel.IsSafe write_protection "errors: 0")
foreach(safeguard SEAL WAIT_FOR_CLOSE REOPEN_REQUEST)
  capfs_add_model_test(WriteOnceModel.FailsWithout_${safeguard} write_protection
                       "pan:1: assertion violated" -DWITHOUT_${safeguard})
endforeach()
capfs_add_model_test(ProgramModel.IsSafe write_protection "errors: 0" -DPROGRAM)
foreach(safeguard EXECUTE_BIT OPEN_WRITER_BIT)
  capfs_add_model_test(ProgramModel.FailsWithout_${safeguard} write_protection
                       "pan:1: assertion violated" -DPROGRAM -DWITHOUT_${safeguard})
endforeach()

# The sanitizers replace jemalloc, which the benchmarks need.
if(NOT CAPFS_SANITIZERS)
  foreach(benchmark state_benchmark shard_benchmark)
    add_executable(${benchmark} benchmark/${benchmark}.cc requests.cc)
    target_include_directories(${benchmark} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${benchmark} PRIVATE PkgConfig::JEMALLOC)
  endforeach()
  target_link_libraries(state_benchmark PRIVATE capfs_metadata)
  target_link_libraries(shard_benchmark PRIVATE capfs_bench)
endif()
