find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(nettle REQUIRED IMPORTED_TARGET GLOBAL nettle>=3.8)
firmdb_add_library(net firmdb_base absl::function_ref OpenSSL::SSL PkgConfig::nettle
                   Threads::Threads)
