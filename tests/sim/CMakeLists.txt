firmdb_add_test(sim firmdb_sim)

add_test(NAME sim.quick_seeds COMMAND firmdb-sim --seeds 1..200 --jobs 2)
set_tests_properties(sim.quick_seeds PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.dense_faults COMMAND firmdb-sim --variant dense_faults --seeds 1..30 --jobs 2)
set_tests_properties(sim.dense_faults PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.contended_guards
         COMMAND firmdb-sim --variant contended_guards --seeds 1..30 --jobs 2)
set_tests_properties(sim.contended_guards PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.wide_sheds COMMAND firmdb-sim --variant wide_sheds --seeds 1..20 --jobs 2)
set_tests_properties(sim.wide_sheds PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.speculative_guards
         COMMAND firmdb-sim --variant speculative_guards --seeds 1..20 --jobs 2)
set_tests_properties(sim.speculative_guards PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.live_sensors COMMAND firmdb-sim --variant live_sensors --seeds 1..20 --jobs 2)
set_tests_properties(sim.live_sensors PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.protection_schemes
         COMMAND firmdb-sim --variant protection_schemes --seeds 1..30 --jobs 2)
set_tests_properties(sim.protection_schemes PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.signals COMMAND firmdb-sim --variant signals --seeds 1..20 --jobs 2)
set_tests_properties(sim.signals PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.retries COMMAND firmdb-sim --variant retries --seeds 1..30 --jobs 2)
set_tests_properties(sim.retries PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.history COMMAND firmdb-sim --variant history --seeds 1..10 --jobs 2)
set_tests_properties(sim.history PROPERTIES PROCESSORS 2 TIMEOUT 1200)
add_test(NAME sim.sensor_retirement
         COMMAND firmdb-sim --variant sensor_retirement --seeds 1..10 --jobs 2)
set_tests_properties(sim.sensor_retirement PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.partitions COMMAND firmdb-sim --variant partitions --seeds 1..30 --jobs 2)
set_tests_properties(sim.partitions PROPERTIES PROCESSORS 2 TIMEOUT 1200)

add_test(NAME sim.locks_released_while_home_sheds COMMAND firmdb-sim --seeds 3029539 --sharded-ratio 0)

add_test(NAME sim.determinism_across_processes
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/compare_hashes.sh $<TARGET_FILE:firmdb-sim> 1..20)

firmdb_add_python_test(sim.mutations_apply mutations PYTHONPATH=${PROJECT_SOURCE_DIR}/sim/mutations)
# A reader commits at a timestamp of a site whose clock was ahead, and its home then loses power.
add_test(NAME sim.session_order_after_a_clock_step
         COMMAND firmdb-sim --seeds 43052852 --sharded-ratio 0)

add_test(NAME sim.membership COMMAND firmdb-sim --variant membership --seeds 1..30 --jobs 2)
add_test(NAME sim.upgrade COMMAND firmdb-sim --variant upgrade --seeds 1..30 --jobs 2)
add_test(NAME sim.catalog_moves COMMAND firmdb-sim --variant catalog_moves --seeds 1..30 --jobs 2)
add_test(NAME sim.unwritten_sites COMMAND firmdb-sim --variant unwritten_sites --seeds 1..15 --jobs 2)
add_test(NAME sim.site_recovery COMMAND firmdb-sim --variant site_recovery --seeds 1..30 --jobs 2)
