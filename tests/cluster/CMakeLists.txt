find_package(nlohmann_json REQUIRED)
firmdb_add_test(cluster firmdb_session firmdb_test_support nlohmann_json::nlohmann_json)
target_compile_definitions(cluster_test PRIVATE FIRMDB_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
