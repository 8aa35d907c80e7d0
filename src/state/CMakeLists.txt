find_package(PkgConfig REQUIRED)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)

firmdb_add_library(state firmdb_base firmdb_program absl::cord PkgConfig::lz4 PkgConfig::xxhash)
