firmdb_add_test(replication firmdb_replication firmdb_storage)
# The simulator's scheduler, process, disk and stalls, without its dependency on the whole engine.
foreach(part runtime/scheduler runtime/process runtime/disk faults/stalls)
  target_sources(replication_test PRIVATE ${PROJECT_SOURCE_DIR}/sim/${part}.cpp)
endforeach()
