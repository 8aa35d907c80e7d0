# The program `firmdb` with the shard of sim/next_version. It is not installed.
add_executable(firmdb-next next_version.cpp $<TARGET_OBJECTS:firmdb>)
set_target_properties(firmdb-next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_link_libraries(firmdb-next PRIVATE firmdb_sim_next_version firmdb_cli)

if(TARGET firmdb_python)
  firmdb_add_python_test(next_version.rolling_upgrade rolling_upgrade
                         FIRMDB_NEXT=$<TARGET_FILE:firmdb-next>)
endif()
