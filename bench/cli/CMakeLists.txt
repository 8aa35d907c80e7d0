find_package(CLI11 REQUIRED)
find_package(OpenSSL REQUIRED)
firmdb_add_library(bench_cli firmdb_backup firmdb_deploy firmdb_driver firmdb_increments
                   firmdb_overload firmdb_report firmdb_shedding CLI11::CLI11 OpenSSL::SSL)

add_executable(firmdb-bench main.cpp)
target_link_libraries(firmdb-bench PRIVATE firmdb_bench_cli CLI11::CLI11)
