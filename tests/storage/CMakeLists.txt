firmdb_add_test(storage firmdb_storage)
add_subdirectory(${PROJECT_SOURCE_DIR}/experiments/log_sync log_sync)
