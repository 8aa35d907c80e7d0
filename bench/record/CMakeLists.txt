firmdb_add_library(record firmdb_workload Threads::Threads)
