# The audit's binding of the launcher, built beside the Python package.
if(NOT TARGET firmdb_python)
  return()
endif()

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)
pybind11_add_module(firmdb_local_cluster NO_EXTRAS local_cluster_module.cpp)
target_link_libraries(firmdb_local_cluster PRIVATE firmdb_launcher)
target_link_options(firmdb_local_cluster PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(firmdb_local_cluster PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/python)
