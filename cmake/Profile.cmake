# Profile-guided optimization with Clang 19 or later: journal/profile-guided-optimization.md.
# A function that has changed since `make profile` is optimized as if it had no profile.
set(FIRMDB_PROFILE use CACHE STRING "use, generate or none")

if(FIRMDB_LTO_FLAGS AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 19
   AND NOT FIRMDB_PROFILE STREQUAL none)
  # The profile names a file's functions without the directory of the checkout.
  add_compile_options("SHELL:-mllvm -static-func-full-module-prefix=false")
  if(FIRMDB_PROFILE STREQUAL generate)
    add_compile_options(-fprofile-generate)
    add_link_options(-fprofile-generate)
  else()
    set(archive ${CMAKE_CURRENT_LIST_DIR}/profile.tar.xz)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
    # A new profile changes the compiler's arguments, so that everything is compiled again.
    file(MD5 ${archive} checksum)
    set(directory ${CMAKE_BINARY_DIR}/profile-${checksum})
    file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${directory})
    add_compile_options(-fprofile-use=${directory}/firmdb.profdata -Wno-backend-plugin)
  endif()
endif()
