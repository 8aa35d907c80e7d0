if(NOT TARGET firmdb_python)
  return()
endif()

# create-archive.sh wrote format 2 with commit 5550092, 3 with 825fe29, 4 with 974354f, and 5 with
# 58365e87. Its CHECKPOINT_LOG_BYTES was 4096 for `checkpoints` and 33554432 for `logs`.
foreach(format format2 format3 format4 format5)
  foreach(name checkpoints logs)
    firmdb_add_python_test(upgrade.from_${format}_${name} upgrade
                           FIRMDB_DATA_ARCHIVE=archives/${format}-${name}.tar.xz)
  endforeach()
  firmdb_add_python_test(upgrade.operations_on_${format} operations
                         FIRMDB_DATA_ARCHIVE=archives/${format}-checkpoints.tar.xz)
  # Written with write_rule_data.py and a CHECKPOINT_LOG_BYTES of 65536.
  firmdb_add_python_test(upgrade.rule_state_of_${format} rule_state
                         FIRMDB_DATA_ARCHIVE=archives/${format}-rules.tar.xz)
endforeach()
firmdb_add_python_test(upgrade.old_directories old_directory)
# Written with write_event_data.py and a CHECKPOINT_LOG_BYTES of 4096.
foreach(format format4 format5)
  firmdb_add_python_test(upgrade.events_of_${format} events
                         FIRMDB_DATA_ARCHIVE=archives/${format}-events.tar.xz)
endforeach()
