// Three daemons: device 0 is fed by a bridge, device 1 by an NTP server, and device 2 serves NTP.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <atomic>
#include <deque>

#include "common/utc/utc.h"
#include "host/daemon/test_device.h"
#include "host/ipc/page.h"
#include "host/linux/stamped_socket.h"
#include "host/ntp/exchange.h"
#include "host/os/folder.h"
#include "tests/host/process.h"

namespace meshtime {
namespace {

using testing::HasSubstr;

const std::string daemon_program = MESHTIME_BIN_DIR "/meshtimed";
constexpr Nanos kAhead = 250 * kMillisecond;

/// True time in these tests: the raw clock, set a little ahead of the host's calendar.
TrueTime truth(RawTime raw = raw_now()) {
  static const Nanos offset = tai_from_posix(read_clock(CLOCK_REALTIME)) + kAhead - raw_now().ns;
  return {raw.ns + offset};
}

Descriptor loopback_socket() { return udp_listener(Address::parse("127.0.0.1", 0)); }

RosterPtr make_roster(const MineRules& rules) {
  const std::vector<RosterEntry> entries{{.key = test_key(0).public_key, .anchor = true},
                                         {.key = test_key(1).public_key, .anchor = true},
                                         {.key = test_key(2).public_key}};
  return open_roster(build_roster(test_key(99), rules, entries));
}

class Gateway : public testing::Test {
 protected:
  void SetUp() override {
    const std::array<Descriptor, 4> held{loopback_socket(), loopback_socket(), loopback_socket(),
                                         loopback_socket()};
    ntp_listen = Address::bound_to(held[3].get());
    const std::array<std::string, 3> roles{
        "[anchor]\nsocket = 'feed'",
        fmt::format("[anchor]\nntp = '{}'\nerror_us = 1", Address::bound_to(upstream.fd()).text()),
        fmt::format("[ntp_server]\nlisten = '{}'", ntp_listen.text())};
    const RosterPtr roster = make_roster(
        {.ratings = {.fixed_delay_ns = 0, .bit_rate = 0}, .tolerated_faults = 0, .frames_per_ks = 10'000});
    const auto address = [&](DeviceId device) { return Address::bound_to(held.at(device % 3).get()).text(); };
    for (DeviceId device = 0; device < 3; ++device) {
      devices.emplace_back(*roster, device)
          .folder.write(
              "d.toml",
              fmt::format("folder = '.'\n[radio]\nlisten = '{}'\npeers = ['{}', '{}']\n{}\n", address(device),
                          address(device + 1), address(device + 2), roles.at(device)));
    }
    surface = std::jthread([this](const std::stop_token& stop) { run_surface(stop); });
  }

  void TearDown() override {
    for (const auto& daemon : daemons) {
      if (daemon && HasFailure()) std::cerr << daemon->output() << '\n';
    }
  }

  void run_surface(const std::stop_token& stop) {
    for (int turn = 0; !stop.stop_requested(); ++turn) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      upstream.receive([&](const Datagram& request) {
        const Interval<TrueTime> now{truth(), truth()};
        const auto bounds = serving ? std::optional(now) : std::nullopt;
        ntp::Packet reply = ntp::reply_to(ntp::decode(request.bytes).value(), bounds, bounds).value();
        reply.reference_id = 0x47505300;  // GPS
        reply.stratum = serving ? 1 : 0;
        if (denying) {
          reply = {.mode = ntp::kServerMode, .reference_id = 0x44454E59, .origin = reply.origin};
          ++denied;
        }
        upstream.send(encode(reply), request.from);
      });
      if (!feeding || turn % 300 != 0) continue;
      const RawTime raw = raw_now();
      feed(fmt::format("pulse1 raw {} tai {} 1000\n", raw.ns, truth(raw).ns));
    }
  }

  void feed(const std::string& line) {
    try {
      send(connect_local(devices[0].folder.path / "feed", SOCK_DGRAM).get(), line.data(), line.size(), 0);
    } catch (const std::system_error&) {
      return;  // The daemon is not running.
    }
  }

  [[nodiscard]] std::string config(std::size_t device) const {
    return devices[device].folder.path / "d.toml";
  }
  void launch(std::size_t device, const std::string& variable = "NOTIFY_SOCKET=") {
    daemons.at(device).emplace(
        std::vector<std::string>{variable, daemon_program, "--config", config(device)});
    await("the daemon listens", [&] { return devices[device].report().roster_version > 0; });
  }
  void anchor_all() {
    for (std::size_t device = 0; device < 3; ++device) launch(device);
    await("all are anchored",
          [&] { return checked(0).anchored && checked(1).anchored && checked(2).anchored; });
  }

  /// An answer from `source`, whose every claim about true time is checked.
  static Answer check(const std::function<Answer()>& source) {
    const TrueTime before = truth();
    const Answer answer = source();
    const Interval<TrueTime> during{before, truth()};
    EXPECT_TRUE(!answer.true_interval || answer.true_interval->overlaps(during));
    EXPECT_TRUE(!answer.anchored ||
                during.overlaps({{answer.interval->earliest.ns}, {answer.interval->latest.ns}}));
    return answer;
  }
  Answer checked(std::size_t device) {
    return check([&] { return devices[device].now(); });
  }

  /// What `chronyd -Q` makes of device 2. It measures, and sets no clock.
  std::string ask_chrony() {
    Process finder({MESHTIME_SOURCE_DIR "/tests/host/find-chrony", MESHTIME_BIN_DIR "/../chrony"});
    if (finder.wait() != 0) throw std::runtime_error("cannot get chrony: " + finder.output());
    std::string root = finder.output();
    root.pop_back();
    root.erase(0, root.rfind('\n') + 1);
    const std::string address = ntp_listen.text();
    Process chronyd({root + "/usr/sbin/chronyd", "-Q", "-x", "-U", "-u", "root", "-t", "4",
                     fmt::format("server 127.0.0.1 port {} iburst minpoll -3 maxpoll -3",
                                 address.substr(address.find(':') + 1))});
    chronyd.wait();
    return chronyd.output();
  }

  ForeignClock wall{kKernelSlewPpb};
  StampedSocket upstream{loopback_socket(), wall};
  Address ntp_listen;
  std::deque<TestDevice> devices;
  std::array<std::optional<Process>, 3> daemons;
  std::atomic<bool> feeding = false;
  std::atomic<bool> serving = false;
  std::atomic<bool> denying = false;
  std::atomic<int> denied = 0;
  std::jthread surface;
};

TEST_F(Gateway, ClaimsNoTimeOverNtpUntilItHasAnAnchor) {
  launch(2);
  const std::string said = ask_chrony();
  EXPECT_THAT(said, HasSubstr("chronyd exiting"));
  EXPECT_THAT(said, testing::Not(HasSubstr("wrong by")));
}

TEST_F(Gateway, CarriesAnNtpServersTimeAcrossTheMeshToChrony) {
  serving = true;
  anchor_all();
  const std::string said = ask_chrony();
  const std::size_t place = said.find("wrong by ");
  ASSERT_NE(place, std::string::npos) << said;
  const Nanos ahead = posix_from_tai(truth().ns) - read_clock(CLOCK_REALTIME);
  EXPECT_NEAR(std::stod(said.substr(place + 9)), static_cast<double>(ahead) / kSecond, 0.05) << said;

  serving = false;
  const Nanos tight = checked(2).true_interval.value().width();
  await("the bound on true time has grown", [&] { return checked(2).true_interval.value().width() > tight; });
  await("the log says why",
        [&] { return daemons[1]->output().find("it is not synchronized") != std::string::npos; });
}

TEST_F(Gateway, StopsAskingAServerThatDeniesIt) {
  denying = true;
  launch(1);
  await("the log says why",
        [&] { return daemons[1]->output().find("not asked again") != std::string::npos; });
  std::this_thread::sleep_for(std::chrono::milliseconds(1500));
  EXPECT_EQ(denied, 1);
}

TEST_F(Gateway, ReadersStayRightWhileTheDaemonIsPausedKilledAndRestarted) {
  feeding = true;
  anchor_all();
  const ipc::PageReader page(devices[2].folder.path);
  MeshTime latest;
  const auto read = [&] {
    const Answer answer = check([&] { return page.now().value_or(Answer{}); });
    EXPECT_GE(answer.time.value_or(latest), latest);
    latest = answer.time.value_or(latest);
    return answer;
  };
  const auto lapses = [&] { return read().reason == Reason::daemon_silent; };
  const auto is_anchored = [&] { return read().anchored; };
  await("the page is anchored", is_anchored);
  daemons[2]->signal(SIGSTOP);
  await("the paused daemon's word ages", lapses);
  EXPECT_NE(read().status, Status::synchronized);
  daemons[2]->signal(SIGCONT);
  await("it is anchored again", is_anchored);

  const ipc::Stamped stamped = devices[2].stamp();
  ASSERT_EQ(stamped.error, "");
  daemons[2]->signal(SIGKILL);
  daemons[2]->wait();
  launch(2);
  EXPECT_EQ(devices[2].ask<ipc::Stamped>(ipc::Get{stamped.id}).record, stamped.record);
  await("the reader follows the new boot",
        [&] { return is_anchored() && read().boot != stamped.answer.boot; });
  // A wild frame from the pause, or a mishandled restart, would show as a flag.
  for (const TestDevice& device : devices) EXPECT_EQ(device.report().counters.flags_raised, 0);
}

TEST_F(Gateway, TakesOnlySoundPulses) {
  launch(0);
  feed(fmt::format("pulse1 raw {} tai {} 1000", raw_now().ns + 60 * kSecond, truth().ns));
  feed(fmt::format("pulse1 raw 1 tai {} 1000", truth().ns));
  feed("nonsense");
  feed(fmt::format("pulse1 realtime {} utc {} 1000", read_clock(CLOCK_REALTIME), posix_from_tai(truth().ns)));
  await("a pulse is taken", [&] { return devices[0].report().counters.feed_pulses > 0; });
  EXPECT_EQ(devices[0].report().counters.feed_pulses, 1);
  EXPECT_THAT(daemons[0]->output(), HasSubstr("in the future"));
  EXPECT_EQ(status(devices[0].folder.path / "feed").permissions(), std::filesystem::perms{0600});
}

TEST_F(Gateway, TellsSystemdItIsReadyAndShutsDownCleanly) {
  const TestFolder systemd;
  const Descriptor notices = bind_local(systemd.path / "notify", SOCK_DGRAM, 0600);
  launch(2, "NOTIFY_SOCKET=" + (systemd.path / "notify").string());
  std::array<char, 64> notice{};
  recv(notices.get(), notice.data(), notice.size() - 1, 0);
  EXPECT_STREQ(notice.data(), "READY=1");

  Process second({daemon_program, "--config", config(2)});
  EXPECT_EQ(second.wait(), 2);
  EXPECT_THAT(second.output(), HasSubstr("running daemon"));
  const auto memory = read_symlink(devices[2].folder.path / ipc::kPageFile);
  daemons[2]->signal(SIGTERM);
  EXPECT_EQ(daemons[2]->wait(), 0);
  EXPECT_FALSE(exists(memory));
}

TEST_F(Gateway, RefusesARosterThatCountsOnADelayWhichUdpLacks) {
  save_roster(devices[2].folder.path / kRosterFile, *make_roster({}));
  Process check({daemon_program, "--check", "--config", config(2)});
  EXPECT_EQ(check.wait(), 2);
  EXPECT_THAT(check.output(), HasSubstr("has_floor"));
}

}  // namespace
}  // namespace meshtime
