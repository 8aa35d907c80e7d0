# The measurements in journal/windows.md.
find_package(mimalloc REQUIRED)
add_executable(window_benchmark EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(window_benchmark PRIVATE firmdb_sim_runtime firmdb_sim_faults mimalloc)
