# Only `make compare` needs libpq.
find_package(PostgreSQL QUIET)
if(NOT PostgreSQL_FOUND)
  return()
endif()
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

firmdb_add_library(postgres firmdb_schema firmdb_score PostgreSQL::PostgreSQL)

add_executable(firmdb-postgres-driver main.cpp)
target_link_libraries(firmdb-postgres-driver PRIVATE firmdb_postgres CLI11::CLI11
                                                     nlohmann_json::nlohmann_json)
