// Whether this machine can hold a share of a mine.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "lab/run/plan.h"

namespace meshtime::lab::processes {

struct Capacity {
  std::uint64_t open_files = 0;
  std::uint64_t tasks = 0;  ///< Processes and threads that can still be made.
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_bytes = 0;
  std::uint64_t free_ports = 0;  ///< The size of the range that the kernel gives out.
  double cores = 0;
};

/// Also raises this process's soft limits to its hard ones.
Capacity measure_capacity(const std::filesystem::path& folder);

/// Throws BadInput, naming every shortfall and its cure. Returns warnings about what would only slow the run.
std::vector<std::string> check_capacity(const Capacity& capacity, const Plan& plan, std::size_t devices);

}  // namespace meshtime::lab::processes
