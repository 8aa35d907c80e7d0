cmake_minimum_required(VERSION 3.25)
project(FirmDB VERSION 0.1.0 LANGUAGES CXX)

include(GNUInstallDirs)
include(cmake/Options.cmake)
include(cmake/Profile.cmake)
include(cmake/Targets.cmake)

find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(Threads REQUIRED)
include(cmake/PrecompiledHeaders.cmake)

firmdb_add_subdirectories(src/* sim bench python audit experiments/*)
firmdb_enable_lto(firmdb firmdb-bench)
include(cmake/Install.cmake)

if(FIRMDB_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  firmdb_add_subdirectories(tests/*)
endif()
