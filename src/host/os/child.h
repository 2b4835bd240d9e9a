// The other end of `ChildService`: how a program that meshtimed starts reports to it, and ends with it.
#pragma once

#include <unistd.h>

#include <csignal>
#include <exception>
#include <string>

#include "host/os/briefing.h"

namespace meshtime {

/// Standard input is a socket to the daemon. It writes a line there, which is empty if `start` has set the
/// service going and otherwise says why not. The process ends when the daemon closes that.
[[noreturn]] void serve_daemon(const auto& start, Briefings& briefings) {
  const auto tell = [](const std::string& line) {
    return write(STDIN_FILENO, line.data(), line.size()) >= 0;
  };
  try {
    (void)std::signal(SIGPIPE, SIG_IGN);
    const auto service = start();
    if (tell("\n")) briefings.follow();
    _exit(0);
  } catch (const std::exception& error) {
    tell(error.what());
    _exit(2);
  }
}

[[noreturn]] void serve_daemon(const auto& start) {
  Briefings unheeded;
  serve_daemon(start, unheeded);
}

}  // namespace meshtime
