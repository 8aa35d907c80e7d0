firmdb_add_test(bench firmdb_bench_cli firmdb_sql firmdb_test_support)
target_compile_definitions(bench_test PRIVATE
                           FIRMDB_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workloads")
add_dependencies(bench_test firmdb-bench)

# A sanitizer replaces the allocator, whose calls the cost benchmark counts.
if(NOT FIRMDB_SANITIZERS)
  firmdb_add_python_test(bench.simulated_cost simulated_cost
                         FIRMDB_SIMBENCH=$<TARGET_FILE:firmdb-simbench>)
  firmdb_add_python_test(bench.simulated_faults simulated_faults
                         FIRMDB_SIMBENCH=$<TARGET_FILE:firmdb-simbench>)
endif()
