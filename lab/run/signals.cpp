#include "lab/run/signals.h"

#include <sys/signalfd.h>
#include <unistd.h>

namespace meshtime::lab::processes {

Signals::Signals() {
  const struct sigaction with_stops {};
  sigaction(SIGCHLD, &with_stops, nullptr);
  sigemptyset(&blocked_);
  for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&blocked_, signal);
  pthread_sigmask(SIG_BLOCK, &blocked_, nullptr);
  source_ = Descriptor(signalfd(-1, &blocked_, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!source_) throw_errno("cannot wait for signals");
}

void Signals::take() {
  for (signalfd_siginfo signal{}; read(fd(), &signal, sizeof signal) == sizeof signal;) {
    if (signal.ssi_signo != SIGCHLD) stop_wanted_ = true;
  }
}

void Signals::release() {
  take();
  pthread_sigmask(SIG_UNBLOCK, &blocked_, nullptr);
}

}  // namespace meshtime::lab::processes
