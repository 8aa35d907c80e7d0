set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "An interpreter that has Selenium")

foreach(suite browser endpoints)
  add_test(NAME dashboard.${suite} COMMAND ${Python_EXECUTABLE} -B -m unittest -v ${suite}_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(dashboard.${suite} PROPERTIES TIMEOUT 300 ENVIRONMENT
                       "FIRMDB_EXECUTABLE=$<TARGET_FILE:firmdb>;PYTHONPATH=../interfaces")
endforeach()
firmdb_add_test(dashboard firmdb_dashboard)
