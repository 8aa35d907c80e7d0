firmdb_add_test(connect firmdb_connect_c37118 firmdb_connect_mqtt firmdb_test_support)

# The demo measures only after ten commands have arrived. Its exit code depends on the host's speed.
add_test(NAME connect.demo
         COMMAND ${Python_EXECUTABLE} ${PROJECT_SOURCE_DIR}/examples/connectors/run_demo.py
                 --firmdb $<TARGET_FILE:firmdb> --replicas 1 --seconds 2)
set_property(TEST connect.demo PROPERTY PASS_REGULAR_EXPRESSION "Rows: [1-9].*Commands: ")
