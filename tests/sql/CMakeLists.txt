firmdb_add_test(sql firmdb_sql)
target_compile_definitions(sql_test PRIVATE FIRMDB_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

add_executable(sql_benchmark EXCLUDE_FROM_ALL benchmark/main.cpp)
target_link_libraries(sql_benchmark PRIVATE firmdb_sql)
firmdb_enable_lto(sql_benchmark)
