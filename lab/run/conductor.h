// Runs one host's share of a mine as processes, and keeps its logbook.
#pragma once

#include <memory>

#include "lab/run/control.h"
#include "lab/run/plan.h"

namespace meshtime::lab::processes {

/// For the main thread, before any other has been made: it takes SIGINT, SIGTERM and SIGCHLD until its
/// devices have stopped. No device process outlives it, however it ends. Errors are BadInput or
/// std::system_error.
class Conductor {
 public:
  /// Checks the machine and prepares the folder. A mine that stays up, or an unfinished share of a mine on
  /// several hosts, goes on from what the folder holds.
  explicit Conductor(Plan plan);
  ~Conductor();
  Conductor(const Conductor&) = delete;
  Conductor& operator=(const Conductor&) = delete;

  /// Its calls are served during `run`.
  Control& control();
  /// True if it ran to the scenario's end and read the disks back; false if a signal stopped it.
  bool run();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace meshtime::lab::processes
