firmdb_add_library(program firmdb_base absl::time)
