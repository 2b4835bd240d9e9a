#include "host/linux/host_checks.h"

#include <glob.h>

#include <fstream>

#include "host/os/medium.h"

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

bool has_systemd(const fs::path& root) {
  std::error_code none;
  return fs::exists(root / "run/systemd/system", none);
}

// Debian's hwclock.sh does nothing under systemd, and fake-hwclock writes only a file.
std::string setter_of_chips(const fs::path& root) {
  return first_match(root / (has_systemd(root)
                                 ? "etc/systemd/system/*.wants/{hwclock*,save-hwclock*,*systohc*}"
                                 : "etc/{rc[06].d/K??hwclock*,runlevels/*/hwclock}"));
}

}  // namespace

// Other init systems mostly do, in scripts of any name, and a container cannot see its host's.
bool may_set_chips_at_shutdown(const fs::path& root) {
  return !has_systemd(root) || !setter_of_chips(root).empty();
}

std::vector<std::string> check_folder(const fs::path& folder) {
  if (!is_seen_in_memory(folder)) return {};
  return {folder.string() + " is kept in memory, so a reboot loses its records. Only a trial allows that"};
}

std::vector<std::string> check_host(const MineRules& rules, const fs::path& root) {
  std::vector<std::string> found;
  std::error_code none;
  const bool systemd = has_systemd(root);
  const fs::path units = root / "etc/systemd/system";
  const std::string setter = setter_of_chips(root);
  if (rules.calendar == CalendarKind::battery && !setter.empty()) {
    found.push_back(setter +
                    " may set the calendar chip at shutdown. Disable it: a mine with no feed would come back "
                    "from a reboot as wide as its chips and its hosts' clocks differ");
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
