#include "storage/write_ring.h"

#include <sys/uio.h>

namespace firmdb::storage {

std::unique_ptr<WriteRing> WriteRing::try_create() {
  io_uring ring{};
  // With this flag, a completion does not interrupt a running thread.
  if (::io_uring_queue_init(1, &ring, IORING_SETUP_COOP_TASKRUN) != 0) {
    return nullptr;
  }
  return std::unique_ptr<WriteRing>(new WriteRing(ring));
}

WriteRing::~WriteRing() {
  io_uring_cqe* completion = nullptr;
  while (is_writing_ && ::io_uring_wait_cqe(&ring_, &completion) == -EINTR) {
  }
  ::io_uring_queue_exit(&ring_);
}

bool WriteRing::start_write(const File& file, std::uint64_t offset, ByteView bytes) {
  // The entry of a refused submission stays in the queue, whose only slot it occupies.
  io_uring_sqe* const request = ::io_uring_get_sqe(&ring_);
  if (request == nullptr) {
    return false;
  }
  ::io_uring_prep_write(request, file.get_descriptor(), bytes.data(), bytes.size(), offset);
  request->rw_flags = RWF_DSYNC;
  // Otherwise the submitter starts the write, and runs its flush too if the device has completed
  // the write by then: journal/log-storage.md.
  ::io_uring_sqe_set_flags(request, IOSQE_ASYNC);
  is_writing_ = ::io_uring_submit(&ring_) == 1;
  return is_writing_;
}

std::optional<int> WriteRing::take_result() {
  io_uring_cqe* completion = nullptr;
  if (::io_uring_peek_cqe(&ring_, &completion) != 0) {
    return std::nullopt;
  }
  const int result = completion->res;
  ::io_uring_cqe_seen(&ring_, completion);
  is_writing_ = false;
  return result;
}

}  // namespace firmdb::storage
