find_package(CLI11 REQUIRED)
firmdb_add_library(cli firmdb_backup firmdb_client firmdb_connect_c37118 firmdb_connect_mqtt
                   firmdb_dashboard firmdb_gateway firmdb_launcher firmdb_recovery firmdb_server
                   CLI11::CLI11)

add_executable(firmdb main.cpp)
target_compile_definitions(firmdb PRIVATE FIRMDB_VERSION="${PROJECT_VERSION}")
target_link_libraries(firmdb PRIVATE firmdb_cli)
