find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

firmdb_add_library(checker firmdb_record nlohmann_json::nlohmann_json)

add_executable(firmdb-check main.cpp)
target_link_libraries(firmdb-check PRIVATE firmdb_checker CLI11::CLI11)
