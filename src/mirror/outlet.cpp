#include "mirror/outlet.h"

#include <fmt/core.h>
#include <poll.h>

#include <list>
#include <thread>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "host/os/address_list.h"
#include "host/os/host_clock.h"
#include "host/provision/folder.h"
#include "host/provision/known_rosters.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/remains.h"
#include "inquiry/intake/retirement.h"
#include "inquiry/intake/sources_file.h"
#include "mirror/cargo.h"
#include "mirror/channel.h"
#include "mirror/relief.h"

namespace meshtime::mirror {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kLookEvery{25};
constexpr Nanos kLongestWait = 3 * kSecond;
/// A mirror may be slow to store an answer. Meanwhile it must not keep retired files open.
constexpr std::chrono::seconds kLetGoAfter(20);
constexpr std::chrono::minutes kHangUpAfter(10);

/// Less than a caller's patience, and more than a daemon needs to catch up after its start.
constexpr Nanos kWaitForRosters = 17 * kSecond;

/// The rosters that the daemon knows. Safe from any thread.
class Rosters {
 public:
  explicit Rosters(Briefings& briefings) : briefings_(briefings) {}

  /// Throws std::runtime_error if it has yet to say.
  KnownRosters now() {
    for (const HostTime until = host_now() + kWaitForRosters; !briefings_.latest();) {
      if (host_now() > until)
        throw std::runtime_error("its daemon has yet to say which roster is the newest");
      std::this_thread::sleep_for(kLookEvery);
    }
    const std::lock_guard lock(mutex_);
    if (const auto bytes = briefings_.latest(); bytes != bytes_) {
      known_ = KnownRosters::decode(*bytes);
      bytes_ = bytes;
    }
    return known_.value();
  }

 private:
  Briefings& briefings_;
  std::mutex mutex_;
  std::shared_ptr<const Bytes> bytes_;
  std::optional<KnownRosters> known_;
};

/// A full disk may not have taken the update that ended its first key.
DeviceFiles load_gateway(const fs::path& folder, const KnownRosters& known) {
  DeviceFiles files = load_device(folder);
  if (files.next_key && !known.admit(files.key.public_key, &RosterEntry::gateway) &&
      known.admit(files.next_key->public_key, &RosterEntry::gateway))
    files.key = *files.next_key;
  return files;
}

/// One mirror's questions.
class Session {
 public:
  Session(const Descriptor& socket, const Outlet& outlet, Rosters& rosters, Register& known)
      : outlet_(outlet),
        rosters_(rosters),
        known_(known),
        roster_mark_(archive::FileMark::of(outlet.folder / kRosterFile)),
        device_(load_gateway(outlet.folder, rosters.now())),
        channel_(socket, device_.key, Channel::Role::answers) {}

  /// `admit` is called once the key is proven, and may throw to refuse. It ends only by throwing.
  void serve(const std::function<void()>& admit) {
    for (bool first = true;; first = false) {
      if (!first && !channel_.await(kLetGoAfter)) {
        relief_ = {};
        archive_.reset();
        if (!channel_.await(kHangUpAfter)) throw std::runtime_error("it has stopped asking");
      }
      const Bytes question = channel_.receive(kMostAskBytes);
      Haul haul;
      try {
        require_collector();
        if (first) admit();
        haul = answer(decode_ask(question));
      } catch (const std::runtime_error& error) {
        channel_.send(encode(Haul{.refusal = error.what()}));
        throw;
      }
      channel_.send(encode(haul));
    }
  }

 private:
  void require_collector() {
    // A daemon that is paused has yet to read what has been installed.
    const auto mark = archive::FileMark::of(outlet_.folder / kRosterFile);
    if (std::exchange(roster_mark_, mark) != mark) device_.roster = roster_or_its_copy(outlet_.folder);
    KnownRosters known = rosters_.now();
    known.learn(device_.roster);
    if (archive_) known.learn(archive_->roster());
    if (known.all() == admitted_by_) return;
    if (!known.admit(channel_.peer(), &RosterEntry::collector))
      throw std::runtime_error("the key is no collector's in its roster");
    admitted_by_ = known.all();
    roster_ = known.newest();
  }

  /// Its failure, as on a full disk, must not stop the news.
  Haul relieve(const Ask& ask) try {
    return relief_.answer(*archive_, *roster_, outlet_.retention, known_, channel_.peer(), ask);
  } catch (const std::runtime_error& error) {
    relief_ = {};
    return {.at_end = true, .problem = std::string("cannot be relieved: ") + error.what()};
  }

  void follow_sources() try {
    const auto mark = archive::FileMark::of(outlet_.archive / inquiry::kSourcesFile);
    if (mark == sources_mark_) return;
    archive_->refresh();
    shortfall_ = inquiry::Arrears(*archive_).shortfall_of(device_.device);
    sources_mark_ = mark;
  } catch (const BadInput&) {
    shortfall_.reset();  // A list that cannot be read must not stop the news.
  }

  Haul answer(const Ask& ask) {
    // A question with no roster is only for that.
    const bool is_for_news = ask.roster_version > 0 && !ask.relieves;
    if (is_for_news) known_.hear(*roster_, channel_.peer(), ask);
    if (!archive_) archive_ = std::make_unique<inquiry::Archive>(outlet_.archive, device_.roster);
    archive_->refresh();
    for (const HostTime until = host_now() + kLongestWait;
         ask.waits && archive_->snapshot()->cursor() == ask.after && host_now() < until; archive_->refresh())
      std::this_thread::sleep_for(kLookEvery);
    follow_sources();
    require_collector();
    Haul haul = ask.relieves ? relieve(ask) : load(*archive_, ask.after, ask.wants_tries);
    if (const archive::SnapshotPtr now = archive_->snapshot();
        is_for_news && (haul.at_end || haul.skips) &&
        std::exchange(retired_, now->retired()) != now->retired()) {
      haul.retired = inquiry::retired_places(*now);
      haul.retired_until = inquiry::end_of_retired(*now);
    }
    if (is_for_news && (haul.at_end || haul.skips)) haul.shortfall = shortfall_;
    if (haul.cursor.count == archive_->snapshot()->count())
      haul.reached = inquiry::reach_of(*archive_)[device_.device];
    // Even a shorter one, as only the mirror can tell whether that is of another history.
    if (const Roster& roster = *roster_;
        roster.head() != ask.roster_head &&
        (ask.roster_version == 0 || std::exchange(sent_head_, roster.head()) != roster.head()))
      haul.roster = roster_bytes(roster);
    if (std::string list = read_address_list(outlet_.folder); !ask.relieves && list != addresses_)
      haul.addresses = addresses_ = std::move(list);
    return haul;
  }

  const Outlet& outlet_;
  Rosters& rosters_;
  Register& known_;
  archive::FileMark roster_mark_;
  DeviceFiles device_;
  Channel channel_;
  std::vector<RosterPtr> admitted_by_;
  RosterPtr roster_;  ///< The newest of those.
  std::unique_ptr<inquiry::Archive> archive_;
  RangeSet retired_;  ///< As last told.
  archive::FileMark sources_mark_;
  std::optional<inquiry::Shortfall> shortfall_;  ///< By that list.
  Digest sent_head_{};
  Relief relief_;
  std::string addresses_;  ///< As last sent.
};

struct Caller {
  enum State : std::uint8_t { stranger, admitted, gone };

  Descriptor socket;
  std::string host;
  std::atomic<State> state = stranger;
  bool cut_off = false;
  std::jthread thread;
};

void make_room(std::list<Caller>& callers) {
  std::vector<Caller*> strangers;
  for (Caller& each : callers) {
    if (each.state == Caller::stranger && !each.cut_off) strangers.push_back(&each);
  }
  if (strangers.size() <= kMostStrangers) return;
  Caller* crowded = *std::ranges::max_element(strangers, {}, [&](const Caller* one) {
    return std::ranges::count(strangers, one->host, &Caller::host);
  });
  crowded->cut_off = true;
  shutdown(crowded->socket.get(), SHUT_RDWR);
}

}  // namespace

void run_outlet(const Descriptor& listener, const Outlet& outlet, Briefings& briefings) {
  Rosters rosters(briefings);
  Register known(outlet.folder, outlet.archive);
  std::atomic<std::size_t> mirrors = 0;
  const auto serve = [&](Caller& caller) {
    try {
      Session(caller.socket, outlet, rosters, known).serve([&] {
        caller.state = Caller::admitted;
        if (++mirrors > kMostMirrors)
          throw std::runtime_error(fmt::format("it serves {} mirrors already", kMostMirrors));
      });
    } catch (const std::exception&) {
      shutdown(caller.socket.get(), SHUT_WR);
    }
    if (caller.state.exchange(Caller::gone) != Caller::admitted) return;
    --mirrors;
    known.save_soon();
  };
  for (std::list<Caller> callers;;) {
    pollfd call{.fd = listener.get(), .events = POLLIN};
    const bool is_called = poll(&call, 1, callers.empty() ? -1 : 1000) > 0;
    callers.remove_if([](const Caller& each) { return each.state == Caller::gone; });
    if (!is_called) continue;
    Address from{.size = sizeof(sockaddr_storage)};
    // Those that are cut off take a moment to end.
    Descriptor socket(
        callers.size() > 2 * kMostStrangers + kMostMirrors
            ? -1
            : accept4(listener.get(), reinterpret_cast<sockaddr*>(&from.storage), &from.size, SOCK_CLOEXEC));
    if (!socket) {
      std::this_thread::sleep_for(kLookEvery);
      continue;
    }
    Caller& caller = callers.emplace_back();
    caller.socket = std::move(socket);
    caller.host = from.host();
    caller.thread = std::jthread(serve, std::ref(caller));
    make_room(callers);
  }
}

}  // namespace meshtime::mirror
