if(NOT TARGET firmdb_python)
  return()
endif()

set(environment FIRMDB_EXECUTABLE=$<TARGET_FILE:firmdb> PYTHONDONTWRITEBYTECODE=1
    PYTHONPATH=${CMAKE_BINARY_DIR}/python:../interfaces:../../examples/grid)
foreach(suite grid tutorial)
  add_test(NAME examples.${suite} COMMAND ${Python_EXECUTABLE} -m unittest -v ${suite}_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(examples.${suite} PROPERTIES ENVIRONMENT "${environment}" TIMEOUT 300)
endforeach()
