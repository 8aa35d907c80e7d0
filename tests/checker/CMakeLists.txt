firmdb_add_test(checker firmdb_checker)
target_compile_definitions(checker_test
                           PRIVATE WORKLOAD_PATH="${CMAKE_CURRENT_SOURCE_DIR}/workload.toml")
