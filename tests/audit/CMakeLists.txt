firmdb_add_python_test(audit.checker checker)
firmdb_add_python_test(audit.feature_checker feature_checker)
firmdb_add_python_test(audit.flow_checker flow_checker)
firmdb_add_python_test(audit.meter_checker meter_checker)
firmdb_add_python_test(audit.recovery_checker recovery_checker)
firmdb_add_python_test(audit.worker_failure worker_failure)

if(TARGET firmdb_local_cluster)
  add_test(NAME audit.safety_under_faults
           COMMAND ${PROJECT_SOURCE_DIR}/audit/run.sh --sites 3 --replicas 3 --placements same_site
                   --rounds 1 --safety-only)
  set_tests_properties(audit.safety_under_faults PROPERTIES
                       ENVIRONMENT BUILD_DIR=${CMAKE_BINARY_DIR} TIMEOUT 600 RUN_SERIAL ON)
endif()
