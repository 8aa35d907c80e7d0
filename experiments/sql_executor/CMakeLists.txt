# The measurements in journal/symbolic-execution.md.
add_executable(sql_benchmark EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(sql_benchmark PRIVATE firmdb_sql)
firmdb_enable_lto(sql_benchmark)
