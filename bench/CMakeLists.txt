firmdb_add_subdirectories(*)
