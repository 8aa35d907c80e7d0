# The measurements in journal/transport.md.
foreach(name layer_benchmark load_benchmark)
  add_executable(net_${name} EXCLUDE_FROM_ALL ${name}.cpp)
  target_link_libraries(net_${name} PRIVATE firmdb_net)
endforeach()
