firmdb_add_test(config firmdb_config)
