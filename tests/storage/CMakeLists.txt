firmdb_add_test(storage firmdb_storage firmdb_test_support)
add_subdirectory(${PROJECT_SOURCE_DIR}/experiments/log_sync log_sync)
