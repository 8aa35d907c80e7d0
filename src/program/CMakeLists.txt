find_package(PkgConfig REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
firmdb_add_library(program firmdb_base absl::time PkgConfig::xxhash)
