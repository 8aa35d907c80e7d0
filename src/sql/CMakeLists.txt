find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_library(PG_QUERY_LIBRARY pg_query REQUIRED)

firmdb_add_library(sql firmdb_program absl::cleanup nlohmann_json::nlohmann_json OpenSSL::Crypto
                   ${PG_QUERY_LIBRARY})
