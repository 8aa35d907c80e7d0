firmdb_add_test(replication firmdb_replication firmdb_storage)
# The simulator's scheduler, process and disk, without its dependency on the whole engine.
foreach(part scheduler process disk)
  target_sources(replication_test PRIVATE ${PROJECT_SOURCE_DIR}/sim/runtime/${part}.cpp)
endforeach()
