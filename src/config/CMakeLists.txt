find_package(tomlplusplus REQUIRED GLOBAL)
firmdb_add_library(config firmdb_net tomlplusplus::tomlplusplus)
