find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
firmdb_add_library(server firmdb_config firmdb_net firmdb_shard firmdb_storage
                   nlohmann_json::nlohmann_json spdlog::spdlog)

# A sanitizer must supply the allocator itself.
if(NOT FIRMDB_SANITIZERS)
  find_package(mimalloc REQUIRED)
  target_link_libraries(firmdb_server PRIVATE mimalloc)
  target_compile_definitions(firmdb_server PUBLIC FIRMDB_USE_MIMALLOC)
endif()
