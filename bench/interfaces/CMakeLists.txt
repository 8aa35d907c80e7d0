add_executable(firmdb-time-client main.cpp)
target_link_libraries(firmdb-time-client PRIVATE firmdb_session)
