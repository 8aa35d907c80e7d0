firmdb_add_test(engine firmdb_shedding firmdb_sim_faults firmdb_sim_workloads)
target_compile_definitions(engine_test PRIVATE FIRMDB_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
target_sources(engine_test PRIVATE ../support/temporary_directory.cpp)
