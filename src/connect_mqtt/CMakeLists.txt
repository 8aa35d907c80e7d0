find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(mosquitto REQUIRED IMPORTED_TARGET GLOBAL libmosquitto>=2.0)
firmdb_add_library(connect_mqtt firmdb_connect absl::cleanup
                   nlohmann_json::nlohmann_json PkgConfig::mosquitto)
