if(TARGET firmdb-postgres-driver)
  add_test(NAME postgres.comparison COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/comparison_test.py)
  set_property(TEST postgres.comparison PROPERTY ENVIRONMENT
               PYTHONPATH=${PROJECT_SOURCE_DIR}/bench/postgres
               POSTGRES_DRIVER=$<TARGET_FILE:firmdb-postgres-driver>)
endif()
