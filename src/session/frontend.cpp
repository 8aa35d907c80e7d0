#include "session/frontend.h"

#include <fmt/format.h>

#include "session/sql_error.h"

namespace firmdb::session {

void append_copy_data(std::string& data, std::string_view chunk) {
  if (data.size() + chunk.size() > kMaxCopyBytes) {
    throw SqlError(sqlstate::kLimitExceeded,
                   fmt::format("COPY input exceeds {} MiB; split the file", kMaxCopyBytes >> 20U));
  }
  data += chunk;
}

}  // namespace firmdb::session
