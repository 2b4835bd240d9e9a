#include "lab/run/limits.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>
#include <limits>

#include "common/base/error.h"
#include "host/os/workers.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint64_t kMegabyte = 1'000'000;
constexpr std::uint64_t kSpare = 64;

// What one device needs, with some room.
constexpr std::uint64_t kTasksEach = 2;
constexpr std::uint64_t kMemoryEach = 3 * kMegabyte;
constexpr std::uint64_t kDiskEach = 2 * kMegabyte;
constexpr double kDiskEachStamp = 6'000;
constexpr double kCoresEach = 0.003;

/// The number at a place among a file's first words. A missing file, or `max`, sets no limit.
std::uint64_t number_in(const char* file, int place = 0) {
  std::ifstream words(file);
  for (std::string skipped; place > 0; --place) words >> skipped;
  std::uint64_t number = 0;
  return words >> number ? number : kUnlimited;
}

std::uint64_t less(std::uint64_t limit, std::uint64_t used) {
  return limit == kUnlimited || used == kUnlimited ? limit : limit - std::min(limit, used);
}

std::uint64_t raised(decltype(RLIMIT_NOFILE) resource) {
  rlimit limit{};
  if (getrlimit(resource, &limit) != 0) return kUnlimited;
  const rlimit wanted{limit.rlim_max, limit.rlim_max};
  return setrlimit(resource, &wanted) == 0 ? limit.rlim_max : limit.rlim_cur;
}

std::uint64_t available_memory() {
  std::ifstream words("/proc/meminfo");
  std::uint64_t kibibytes = 0;
  for (std::string word; words >> word;) {
    if (word == "MemAvailable:" && words >> kibibytes) return kibibytes * 1024;
  }
  return kUnlimited;
}

double cores_within_quota() {
  const auto cores = static_cast<double>(usable_cores());
  const std::uint64_t quota = number_in("/sys/fs/cgroup/cpu.max");
  if (quota == kUnlimited) return cores;
  const std::uint64_t period = number_in("/sys/fs/cgroup/cpu.max", 1);
  return std::min(cores, static_cast<double>(quota) / static_cast<double>(period));
}

}  // namespace

Capacity measure_capacity(const std::filesystem::path& folder) {
  struct sysinfo system {};
  sysinfo(&system);
  const char* ports = "/proc/sys/net/ipv4/ip_local_port_range";
  return {.open_files = raised(RLIMIT_NOFILE),
          .tasks = std::min(
              {raised(RLIMIT_NPROC), less(number_in("/proc/sys/kernel/pid_max"), system.procs),
               less(number_in("/proc/sys/kernel/threads-max"), system.procs),
               less(number_in("/sys/fs/cgroup/pids.max"), number_in("/sys/fs/cgroup/pids.current"))}),
          .memory_bytes = std::min(available_memory(), number_in("/sys/fs/cgroup/memory.max")),
          .disk_bytes = std::filesystem::space(folder).available,
          .free_ports = less(number_in(ports, 1), number_in(ports)),
          .cores = cores_within_quota()};
}

std::vector<std::string> check_capacity(const Capacity& capacity, const Plan& plan, std::size_t devices) {
  std::string shortfalls;
  const auto need = [&](std::uint64_t wanted, std::uint64_t there, const char* what, const char* cure) {
    if (wanted > there)
      shortfalls += fmt::format("\n  {} {}, and there are {}: {}", wanted, what, there, cure);
  };
  const Scenario& scenario = plan.scenario;
  const double stamps =
      scenario.stamps_per_s * static_cast<double>(scenario.duration) / kSecond / plan.host_count();
  const std::uint64_t disk = devices * kDiskEach + static_cast<std::uint64_t>(stamps * kDiskEachStamp);
  need(devices + kSpare, capacity.open_files, "open files", "raise the hard limit (ulimit -Hn)");
  need(devices * kTasksEach + kSpare, capacity.tasks, "processes and threads",
       "raise ulimit -Hu, kernel.pid_max or the cgroup's pids.max");
  need(devices * kMemoryEach / kMegabyte, capacity.memory_bytes / kMegabyte, "MB of memory",
       "share the mine between machines with --hosts");
  // A mine that stays up may be stopped long before its scenario ends.
  need((plan.stay_up ? devices * kDiskEach : disk) / kMegabyte, capacity.disk_bytes / kMegabyte, "MB of disk",
       "choose a folder on a larger disk");
  if (plan.hosts.empty())
    need(devices, capacity.free_ports, "UDP ports", "widen net.ipv4.ip_local_port_range");
  if (!shortfalls.empty()) throw BadInput(fmt::format("{} device processes need:{}", devices, shortfalls));

  const double cores = static_cast<double>(devices) * kCoresEach * plan.speed;
  if (cores <= capacity.cores) return {};
  return {
      fmt::format("{} devices at speed {:g} want about {:.0f} cores, and there are {:g}: frames and stamps "
                  "may be late, and intervals wider",
                  devices, plan.speed, cores, capacity.cores)};
}

}  // namespace meshtime::lab::processes
