firmdb_add_test(base firmdb_base)
