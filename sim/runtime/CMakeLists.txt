find_package(PkgConfig REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

firmdb_add_library(sim_runtime firmdb_client firmdb_net firmdb_sim_next_version PkgConfig::xxhash)
