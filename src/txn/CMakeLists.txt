firmdb_add_library(txn firmdb_participant firmdb_program PkgConfig::xxhash)
