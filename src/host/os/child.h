// The other end of `ChildService`: how a program that meshtimed starts reports to it, and ends with it.
#pragma once

#include <unistd.h>

#include <chrono>
#include <csignal>
#include <stdexcept>
#include <string>
#include <thread>

#include "host/os/briefing.h"

namespace meshtime {

/// The child of a daemon that was killed keeps its address for a moment, until it has ended too.
auto start_in_its_turn(const auto& start) {
  const auto until = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    try {
      return start();
    } catch (const std::runtime_error&) {
      if (std::chrono::steady_clock::now() > until) throw;
    }
  }
}

/// Standard input is a socket to the daemon. It writes a line there, which is empty if `start` has set the
/// service going and otherwise says why not. The process ends when the daemon closes that.
[[noreturn]] void serve_daemon(const auto& start, Briefings& briefings) {
  const auto tell = [](const std::string& line) {
    return write(STDIN_FILENO, line.data(), line.size()) >= 0;
  };
  try {
    (void)std::signal(SIGPIPE, SIG_IGN);
    const auto service = start_in_its_turn(start);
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
