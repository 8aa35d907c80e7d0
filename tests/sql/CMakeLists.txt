firmdb_add_test(sql firmdb_sql)
target_compile_definitions(sql_test PRIVATE FIRMDB_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
