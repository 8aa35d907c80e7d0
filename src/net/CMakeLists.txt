find_package(OpenSSL 3 REQUIRED)
firmdb_add_library(net firmdb_base absl::function_ref OpenSSL::SSL Threads::Threads)
