# Each suite starts a small cluster and uses it through one of the interfaces.
set(FIRMDB_JDBC_JAR /usr/share/java/postgresql.jar CACHE FILEPATH "The PostgreSQL JDBC driver")

set(suites sql_command postgres_tools psycopg cluster_option session_settings python_drivers)
list(APPEND suites join_check large_table login driver_values statement_description)
if(TARGET firmdb_python)
  list(APPEND suites python_package python_exit unreachable_site alter_table lost_site event_log)
  list(APPEND suites python_robustness cluster_file_reload replaced_table backup commit_report)
  list(APPEND suites history)
  list(APPEND suites python_feed client_limit returning shards lost_shard)
endif()
foreach(suite ${suites})
  firmdb_add_python_test(interfaces.${suite} ${suite} FIRMDB_JDBC_JAR=${FIRMDB_JDBC_JAR})
endforeach()
