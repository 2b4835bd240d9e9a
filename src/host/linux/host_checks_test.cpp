#include "host/linux/host_checks.h"

#include <gmock/gmock.h>

#include "host/os/test_folder.h"

namespace meshtime {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class HostChecks : public testing::Test {
 protected:
  void link(const std::string& name) const {
    create_directories((root.path / name).parent_path());
    create_symlink(root.path, root.path / name);
  }
  [[nodiscard]] auto found() const { return check_host({.calendar = CalendarKind::battery}, root.path); }

  TestFolder root;
};

TEST_F(HostChecks, NameWhatSetsTheChipAtShutdownIfTheRosterReliesOnIt) {
  link("etc/rc0.d/K01fake-hwclock");
  EXPECT_THAT(found(), IsEmpty());
  link("etc/rc0.d/K01hwclock.sh");
  EXPECT_THAT(found(), ElementsAre(HasSubstr("K01hwclock.sh")));
  EXPECT_THAT(check_host({}, root.path), IsEmpty());
  link("run/systemd/system");
  EXPECT_THAT(found(), IsEmpty());
  link("etc/systemd/system/shutdown.target.wants/hwclock-save.service");
  EXPECT_THAT(found(), ElementsAre(HasSubstr("hwclock-save.service")));
}

TEST_F(HostChecks, NameASuspendThatDoesNotStopTheDaemon) {
  create_directories(root.path / "sys/power");
  root.write("sys/power/state", "\n");
  EXPECT_THAT(found(), IsEmpty());
  root.write("sys/power/state", "freeze mem\n");
  link("etc/systemd/system/sleep.target.wants/meshtimed-sleep.service");
  EXPECT_THAT(found(), ElementsAre(HasSubstr("suspended")));
  link("run/systemd/system");
  EXPECT_THAT(found(), IsEmpty());
}

}  // namespace
}  // namespace meshtime
