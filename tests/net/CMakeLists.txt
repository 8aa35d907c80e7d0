firmdb_add_test(net firmdb_net)

foreach(name layer_benchmark load_benchmark)
  add_executable(net_${name} EXCLUDE_FROM_ALL benchmark/${name}.cpp)
  set_target_properties(net_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  target_link_libraries(net_${name} PRIVATE firmdb_net)
endforeach()
