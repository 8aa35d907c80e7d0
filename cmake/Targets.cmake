# Adds every directory that matches one of the glob patterns and has a CMakeLists.txt.
function(firmdb_add_subdirectories)
  foreach(pattern ${ARGN})
    file(GLOB list_files CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list_file ${list_files})
      get_filename_component(directory ${list_file} DIRECTORY)
      add_subdirectory(${directory})
    endforeach()
  endforeach()
endfunction()

# Builds the current directory's sources, except main.cpp, as the static library firmdb_<name>.
# The remaining arguments are its dependencies.
function(firmdb_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(firmdb_${name} STATIC ${sources})
  set_target_properties(firmdb_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(firmdb_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include
                             ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(firmdb_${name} PUBLIC ${ARGN})
  firmdb_reuse_headers(firmdb_${name} library)
  set_property(GLOBAL APPEND PROPERTY FIRMDB_LIBRARIES firmdb_${name})
endfunction()

# Builds the current directory's sources as the GoogleTest program <name>_test.
# The remaining arguments are its dependencies.
function(firmdb_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  # -fPIC matches the precompiled header.
  target_compile_options(${name}_test PRIVATE -fno-lto -fPIC)
  firmdb_reuse_headers(${name}_test test)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 120)
endfunction()

# Adds the test <name>, which runs the current directory's unittest module <module>_test.py.
# The remaining arguments are environment variables, as NAME=VALUE.
function(firmdb_add_python_test name module)
  set(module_path tests/interfaces examples/grid audit bench/postgres)
  list(TRANSFORM module_path PREPEND ${PROJECT_SOURCE_DIR}/)
  string(JOIN : module_path ${CMAKE_BINARY_DIR}/python ${module_path})
  add_test(NAME ${name} COMMAND ${Python_EXECUTABLE} -m unittest -v ${module}_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_property(TEST ${name} PROPERTY TIMEOUT 300)
  set_property(TEST ${name} PROPERTY ENVIRONMENT FIRMDB_EXECUTABLE=$<TARGET_FILE:firmdb>
               PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=${module_path} ${ARGN})
endfunction()

# Links the given targets with link-time optimization, if it is available.
function(firmdb_enable_lto)
  foreach(target ${ARGN})
    target_link_options(${target} PRIVATE ${FIRMDB_LTO_FLAGS})
  endforeach()
endfunction()
