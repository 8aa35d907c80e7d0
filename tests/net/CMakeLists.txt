firmdb_add_test(net firmdb_net)
