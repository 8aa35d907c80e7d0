#include "server/control_signals.h"

#include <csignal>

namespace firmdb::server {
namespace {

sigset_t make_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) {
    sigaddset(&signals, signal_number);
  }
  return signals;
}

}  // namespace

void block_control_signals() {
  const sigset_t signals = make_signal_set();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

ControlSignal wait_for_control_signal(Duration timeout) {
  const sigset_t signals = make_signal_set();
  const timespec interval{timeout.count() / 1'000'000, timeout.count() % 1'000'000 * 1000};
  const int signal_number = ::sigtimedwait(&signals, nullptr, &interval);
  if (signal_number < 0) {
    return ControlSignal::kNone;
  }
  return signal_number == SIGHUP ? ControlSignal::kReload : ControlSignal::kStop;
}

}  // namespace firmdb::server
