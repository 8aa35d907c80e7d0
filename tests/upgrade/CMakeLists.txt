# Each archive is named after the commit that wrote its data.
foreach(commit 58258ad bb1686b 8232b59)
  firmdb_add_python_test(upgrade.from_${commit} upgrade FIRMDB_DATA_ARCHIVE=archives/${commit}.tar.xz)
endforeach()
