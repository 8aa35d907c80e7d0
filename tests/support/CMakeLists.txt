firmdb_add_library(test_support firmdb_launcher GTest::gtest)
target_compile_definitions(firmdb_test_support PRIVATE FIRMDB_PROGRAM="$<TARGET_FILE:firmdb>")
add_dependencies(firmdb_test_support firmdb)
