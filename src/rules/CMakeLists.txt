firmdb_add_library(rules firmdb_txn)
