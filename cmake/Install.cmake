# Installation rules, the FirmDB CMake package and the Debian package.
include(CMakePackageConfigHelpers)

# A shared library that exports only include/firmdb/, so consumers need none of its dependencies.
add_library(firmdb_shared SHARED $<TARGET_OBJECTS:firmdb_base> $<TARGET_OBJECTS:firmdb_client>)
add_library(FirmDB::client ALIAS firmdb_shared)
set(exported_symbols ${PROJECT_SOURCE_DIR}/packaging/client-symbols.map)
set_target_properties(
  firmdb_shared
  PROPERTIES OUTPUT_NAME firmdb
             EXPORT_NAME client
             # The ABI version: raise both when a type in include/ changes its layout or vtable.
             VERSION 0.2.0
             SOVERSION 0.2
             LINK_DEPENDS ${exported_symbols})
target_compile_features(firmdb_shared INTERFACE cxx_std_20)
target_include_directories(firmdb_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(firmdb_shared PRIVATE firmdb_client)
target_link_options(firmdb_shared PRIVATE LINKER:--version-script=${exported_symbols})

install(TARGETS firmdb firmdb-bench firmdb-check)
install(TARGETS firmdb_shared EXPORT FirmDB INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/firmdb TYPE INCLUDE)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/FirmDB)
install(EXPORT FirmDB NAMESPACE FirmDB:: FILE FirmDBConfig.cmake DESTINATION ${package_directory})
write_basic_package_version_file(FirmDBConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/FirmDBConfigVersion.cmake DESTINATION ${package_directory})

install(PROGRAMS scripts/demo.sh TYPE BIN RENAME firmdb-demo)
install(PROGRAMS scripts/count-jobs.sh DESTINATION share/firmdb)
install(DIRECTORY bench/workloads examples DESTINATION share/firmdb USE_SOURCE_PERMISSIONS
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs/ DESTINATION share/doc/firmdb)
install(FILES packaging/firmdb-node@.service DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME firmdb)
set(CPACK_PACKAGE_CONTACT "FirmDB developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed real-time active database")
set(CPACK_PACKAGE_DESCRIPTION "The server, its tools, and the C++ and Python clients.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, python3, tzdata")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst)
include(CPack)
