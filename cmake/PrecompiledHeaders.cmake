# Shares one precompiled header among the libraries and another among the tests.
# It shortens a clean build (journal/build.md), and the Makefile turns it on. It is off by default
# because it hides a missing #include and defeats ccache.
option(FIRMDB_PRECOMPILE_HEADERS "Precompile the third-party headers (Clang only)" OFF)

if(FIRMDB_PRECOMPILE_HEADERS AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  set(common_headers
      <absl/container/btree_map.h> <absl/container/flat_hash_map.h>
      <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h> <boost/mp11/algorithm.hpp>
      <boost/pfr/core.hpp> <fmt/format.h> <nlohmann/json.hpp> <algorithm> <chrono> <filesystem>
      <fstream> <functional> <future> <random> <ranges> <thread> <variant>)
  file(CONFIGURE OUTPUT empty.cpp CONTENT "")
  foreach(kind library test)
    add_library(${kind}_headers OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/empty.cpp)
    target_link_libraries(${kind}_headers PRIVATE Boost::headers fmt::fmt)
    target_precompile_headers(${kind}_headers PRIVATE ${common_headers})
  endforeach()
  target_link_libraries(test_headers PRIVATE $<TARGET_NAME_IF_EXISTS:GTest::gmock>)
  target_precompile_headers(test_headers PRIVATE <gmock/gmock.h>)
endif()

# `kind` is library or test.
function(firmdb_reuse_headers target kind)
  if(TARGET ${kind}_headers)
    target_precompile_headers(${target} REUSE_FROM ${kind}_headers)
  endif()
endfunction()
