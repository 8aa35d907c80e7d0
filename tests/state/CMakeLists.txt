firmdb_add_test(state firmdb_state)
