option(FIRMDB_BUILD_TESTS "Build the tests" ON)
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter for the package and tests")
option(FIRMDB_LTO "Link the programs with ThinLTO if the compiler is Clang and lld exists" ON)
option(FIRMDB_FUZZ "Build the libFuzzer targets in tests/fuzz (requires Clang)" OFF)
set(FIRMDB_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -fno-semantic-interposition)
if(FIRMDB_SANITIZERS)
  add_compile_options(-fsanitize=${FIRMDB_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FIRMDB_SANITIZERS})
endif()
if(FIRMDB_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
  add_link_options(-fsanitize=fuzzer-no-link)
endif()

if(CMAKE_CXX_COMPILER_ID STREQUAL Clang AND NOT CMAKE_EXE_LINKER_FLAGS MATCHES -fuse-ld)
  include(CheckLinkerFlag)
  check_linker_flag(CXX -fuse-ld=lld FIRMDB_HAS_LLD)
endif()
if(FIRMDB_HAS_LLD)
  add_link_options(-fuse-ld=lld)
endif()
# An object file then has both machine code and bitcode. Only firmdb_enable_lto() targets link the
# bitcode, so the many test programs link quickly.
if(FIRMDB_LTO AND FIRMDB_HAS_LLD AND NOT FIRMDB_SANITIZERS AND NOT FIRMDB_FUZZ
   AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 18)
  set(FIRMDB_LTO_FLAGS -flto=thin -ffat-lto-objects)
  add_compile_options(${FIRMDB_LTO_FLAGS})
endif()
