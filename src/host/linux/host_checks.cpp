#include "host/linux/host_checks.h"

#include <glob.h>

#include <fstream>

namespace meshtime {
namespace {

namespace fs = std::filesystem;

/// Empty if there is none.
std::string first_match(const fs::path& pattern) {
  glob_t found{};
  const bool any = glob(pattern.c_str(), GLOB_BRACE, nullptr, &found) == 0;  // NOLINT(concurrency-mt-unsafe)
  std::string first = any ? found.gl_pathv[0] : "";
  globfree(&found);
  return first;
}

bool can_sleep(const fs::path& root) {
  std::string state;
  return static_cast<bool>(std::ifstream(root / "sys/power/state") >> state);
}

}  // namespace

std::vector<std::string> check_host(const MineRules& rules, const fs::path& root) {
  std::vector<std::string> found;
  std::error_code none;
  const bool systemd = fs::exists(root / "run/systemd/system", none);
  const fs::path units = root / "etc/systemd/system";
  // Debian's hwclock.sh does nothing under systemd, and fake-hwclock writes only a file.
  const std::string setter = systemd ? first_match(units / "*.wants/{hwclock*,save-hwclock*,*systohc*}")
                                     : first_match(root / "etc/{rc[06].d/K??hwclock*,runlevels/*/hwclock}");
  if (rules.calendar == CalendarKind::battery && !setter.empty()) {
    found.push_back(setter +
                    " may set the calendar chip at shutdown. Disable it: if most hosts do that, a mine with "
                    "no feed comes back from a reboot shifted, and nothing can tell");
  }
  const bool stopped_first =
      systemd && (fs::is_symlink(units / "sleep.target.wants/meshtimed-sleep.service", none) ||
                  fs::read_symlink(units / "sleep.target", none) == "/dev/null");
  if (can_sleep(root) && !stopped_first) {
    found.emplace_back(
        "this host can be suspended, and nothing is seen to stop the daemon first, so it could give a wrong "
        "time for a moment as it wakes. Never suspend it, or enable meshtimed-sleep.service, as enabling "
        "meshtimed does");
  }
  return found;
}

}  // namespace meshtime
