firmdb_add_test(sched firmdb_sched)
