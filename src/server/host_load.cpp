#include "server/host_load.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace firmdb::server {
namespace {

constexpr std::size_t kSlotCount = 512;
constexpr std::int32_t kSlotLifetimeMs = 200;

std::uint32_t to_wrapping_ms(MonotonicTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / std::chrono::milliseconds(1));
}

/// Returns MAP_FAILED also for another user's object, which that user could truncate.
void* map_shared_memory(const std::string& name, std::size_t byte_count) {
  const int descriptor = ::shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    return MAP_FAILED;
  }
  struct stat status{};
  const bool is_usable = ::fstat(descriptor, &status) == 0 && status.st_uid == ::geteuid() &&
                         ::posix_fallocate(descriptor, 0, static_cast<off_t>(byte_count)) == 0;
  void* const address =
      is_usable ? ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)
                : MAP_FAILED;
  ::close(descriptor);
  return address;
}

}  // namespace

// Another node may have read the clock later than the caller.
bool HostLoad::Slot::is_current(MonotonicTime now) const {
  const auto age_ms = static_cast<std::int32_t>(to_wrapping_ms(now) - published_at_ms);
  return published_at_ms != 0 && age_ms > -kSlotLifetimeMs && age_ms < kSlotLifetimeMs;
}

HostLoad::HostLoad(const std::string& name) {
  static_assert(std::atomic<Slot>::is_always_lock_free);
  if (void* address = map_shared_memory(name, kSlotCount * sizeof(Slot)); address != MAP_FAILED) {
    slots_ = {static_cast<std::atomic<Slot>*>(address), kSlotCount};
  }
}

HostLoad::~HostLoad() {
  if (!slots_.empty()) {
    ::munmap(slots_.data(), slots_.size_bytes());
  }
}

void HostLoad::publish_load(NodeLoad load, MonotonicTime now) {
  Slot previous = std::exchange(
      own_value_, {to_wrapping_ms(now), static_cast<std::uint16_t>(load.cpu),
                   static_cast<std::uint16_t>(std::clamp(load.run_share, 0.0, 1.0) * 1000)});
  if (own_slot_ != nullptr && own_slot_->compare_exchange_strong(previous, own_value_)) {
    return;
  }
  const auto claimed = std::ranges::find_if(slots_, [&](std::atomic<Slot>& slot) {
    Slot value = slot;
    return !value.is_current(now) && slot.compare_exchange_strong(value, own_value_);
  });
  own_slot_ = claimed == slots_.end() ? nullptr : &*claimed;
}

std::vector<NodeLoad> HostLoad::list_other_loads(MonotonicTime now) const {
  std::vector<NodeLoad> loads;
  for (const std::atomic<Slot>& slot : slots_) {
    if (const Slot value = slot; &slot != own_slot_ && value.is_current(now)) {
      loads.push_back({value.cpu, value.run_permille / 1000.0});
    }
  }
  return loads;
}

}  // namespace firmdb::server
