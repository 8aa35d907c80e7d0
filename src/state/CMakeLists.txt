firmdb_add_library(state firmdb_base absl::cord)
