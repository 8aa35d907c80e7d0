if(TARGET firmdb_python)
  firmdb_add_python_test(examples.grid grid)
  firmdb_add_python_test(examples.tutorial tutorial)
endif()
