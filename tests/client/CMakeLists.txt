firmdb_add_test(client firmdb_client)
