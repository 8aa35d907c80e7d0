# Builds the importable package in <build directory>/python/firmdb.
option(FIRMDB_BUILD_PYTHON "Build the Python package" ON)
# An uninstrumented interpreter cannot load an instrumented module.
if(NOT FIRMDB_BUILD_PYTHON OR FIRMDB_SANITIZERS OR FIRMDB_FUZZ)
  return()
endif()

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/firmdb)
pybind11_add_module(firmdb_python NO_EXTRAS native/conversions.cpp native/module.cpp
                    native/reading_queue.cpp native/thread_exit.cpp)
target_link_libraries(firmdb_python PRIVATE firmdb_session)
# libpg_query defines symbols that libpq also has, and one process may load both.
target_link_options(firmdb_python PRIVATE LINKER:--exclude-libs,ALL)
# See native/thread_exit.cpp.
target_link_options(firmdb_python PRIVATE LINKER:--wrap=__gxx_personality_v0)
set_target_properties(firmdb_python PROPERTIES OUTPUT_NAME _native
                      LIBRARY_OUTPUT_DIRECTORY ${package_directory})

file(GLOB package_files CONFIGURE_DEPENDS firmdb/*.py firmdb/*.pyi firmdb/py.typed)
foreach(package_file ${package_files})
  get_filename_component(name ${package_file} NAME)
  configure_file(${package_file} ${package_directory}/${name} COPYONLY)
endforeach()

set(FIRMDB_PYTHON_INSTALL_DIR lib/python3/dist-packages CACHE STRING "Relative to the prefix")
install(TARGETS firmdb_python DESTINATION ${FIRMDB_PYTHON_INSTALL_DIR}/firmdb)
install(FILES ${package_files} DESTINATION ${FIRMDB_PYTHON_INSTALL_DIR}/firmdb)
