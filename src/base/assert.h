// Assertions that stay enabled in release builds. Use them for bugs, never for bad input.
#pragma once

namespace firmdb {

[[noreturn]] void fail_assertion(const char* condition, const char* file, int line);

}  // namespace firmdb

#define FIRMDB_ASSERT(condition) \
  ((condition) ? static_cast<void>(0) : ::firmdb::fail_assertion(#condition, __FILE__, __LINE__))
