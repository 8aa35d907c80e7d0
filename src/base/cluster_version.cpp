// tests/next_version replaces this file, so it must define nothing else.
#include "base/cluster_version.h"

namespace firmdb {

VersionRange get_build_versions() { return {.min = 7, .max = 8}; }

}  // namespace firmdb
