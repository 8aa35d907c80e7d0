find_package(nlohmann_json REQUIRED)
firmdb_add_library(dashboard firmdb_gateway firmdb_launcher nlohmann_json::nlohmann_json)

# Embeds each file of page/ as a raw string literal. Editing one reruns the configuration.
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
set(initializers "")
foreach(page_file ${page_files})
  get_filename_component(name ${page_file} NAME)
  file(READ ${page_file} content)
  string(APPEND initializers "{\"/${name}\", R\"page_file(${content})page_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@initializers@" @ONLY)
target_include_directories(firmdb_dashboard PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
