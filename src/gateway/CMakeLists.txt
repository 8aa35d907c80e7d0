find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(spdlog REQUIRED)
firmdb_add_library(gateway firmdb_session nlohmann_json::nlohmann_json OpenSSL::SSL spdlog::spdlog)
