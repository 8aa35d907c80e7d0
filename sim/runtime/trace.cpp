#include "sim/runtime/trace.h"

#include <xxhash.h>

#include "base/milliseconds.h"

namespace firmdb::sim {

std::string format_time(WallTime time) {
  return fmt::format("{:.3f}", Milliseconds(std::max(time, WallTime{}) - kStartTime).count());
}

void Trace::record_message(ByteView message) {
  const auto time = static_cast<std::uint64_t>((scheduler_.get_time() - kStartTime).count());
  hash_ = XXH3_64bits_withSeed(message.data(), message.size(), hash_ + time);
}

}  // namespace firmdb::sim
