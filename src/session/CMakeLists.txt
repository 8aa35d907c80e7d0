firmdb_add_library(session firmdb_client firmdb_sql absl::cleanup)
