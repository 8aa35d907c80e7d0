# Each suite starts a small cluster and uses it through one of the interfaces.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "An interpreter that has psycopg 3")
set(FIRMDB_JDBC_JAR /usr/share/java/postgresql.jar CACHE FILEPATH "The PostgreSQL JDBC driver")

set(suites sql_command postgres_tools psycopg)
if(TARGET firmdb_python)
  list(APPEND suites python_package)
endif()
set(environment FIRMDB_EXECUTABLE=$<TARGET_FILE:firmdb> FIRMDB_JDBC_JAR=${FIRMDB_JDBC_JAR}
    PYTHONPATH=${CMAKE_BINARY_DIR}/python)
foreach(suite ${suites})
  add_test(NAME interfaces.${suite} COMMAND ${Python_EXECUTABLE} -B -m unittest -v ${suite}_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(interfaces.${suite} PROPERTIES ENVIRONMENT "${environment}" TIMEOUT 300)
endforeach()
