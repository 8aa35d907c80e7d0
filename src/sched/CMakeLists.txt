firmdb_add_library(sched firmdb_base)
