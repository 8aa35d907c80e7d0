find_package(CLI11 REQUIRED)
firmdb_add_library(bench_simulation firmdb_driver firmdb_report firmdb_sim_faults)

add_executable(firmdb-simbench main.cpp)
target_link_libraries(firmdb-simbench PRIVATE firmdb_bench_simulation firmdb_bench_cli CLI11::CLI11)
target_link_options(firmdb-simbench PRIVATE LINKER:--wrap=_Znwm)
