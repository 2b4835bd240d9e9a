// The other end of `ChildService`: how a program that meshtimed starts reports to it, and ends with it.
#pragma once

#include <unistd.h>

#include <csignal>
#include <exception>
#include <string>

namespace meshtime {

/// Standard input is a socket to the daemon. It writes a line there, which is empty if `start` has set the
/// service going and otherwise says why not. The process ends when the daemon closes that.
[[noreturn]] void serve_daemon(const auto& start) {
  const auto tell = [](const std::string& line) {
    return write(STDIN_FILENO, line.data(), line.size()) >= 0;
  };
  try {
    (void)std::signal(SIGPIPE, SIG_IGN);
    const auto service = start();
    char ignored = 0;
    _exit(tell("\n") && read(STDIN_FILENO, &ignored, 1) == 0 ? 0 : 1);
  } catch (const std::exception& error) {
    tell(error.what());
    _exit(2);
  }
}

}  // namespace meshtime
