find_package(CLI11 REQUIRED)

firmdb_add_subdirectories(*)
firmdb_add_library(sim firmdb_sim_checks)

add_executable(firmdb-sim main.cpp)
target_link_libraries(firmdb-sim PRIVATE firmdb_sim CLI11::CLI11)
if(NOT FIRMDB_SANITIZERS)
  find_package(mimalloc REQUIRED)
  target_link_libraries(firmdb-sim PRIVATE mimalloc)
endif()
