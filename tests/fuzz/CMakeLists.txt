# Each *_fuzzer.cpp defines LLVMFuzzerTestOneInput. scripts/fuzz.sh seeds <name>_fuzzer from
# corpus/<name>/ and passes <name>.dict, if they exist.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
get_property(libraries GLOBAL PROPERTY FIRMDB_LIBRARIES)
list(REMOVE_ITEM libraries firmdb_cli firmdb_server firmdb_test_support)

add_custom_target(fuzzers)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  if(FIRMDB_FUZZ)
    add_executable(${name} ${source})
    set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzz)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    # Gives clang-tidy a compile command for the source.
    add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})
  endif()
  target_link_libraries(${name} PRIVATE ${libraries})
  add_dependencies(fuzzers ${name})
endforeach()
