firmdb_add_test(site firmdb_site)
