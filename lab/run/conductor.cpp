#include "lab/run/conductor.h"

#include <fmt/core.h>
#include <poll.h>

#include "common/base/error.h"
#include "device/timekeeper/report.h"
#include "lab/device/surroundings.h"
#include "lab/device/udp.h"
#include "lab/run/console.h"
#include "lab/run/lag_watch.h"
#include "lab/run/progress.h"
#include "lab/run/recovery.h"
#include "lab/run/share.h"
#include "lab/run/signals.h"
#include "lab/run/ticker.h"
#include "lab/world/cast.h"

namespace meshtime::lab::processes {
namespace {

// Spans of host time.
constexpr Nanos kTick = 50 * kMillisecond;
constexpr Nanos kStartDelay = 100 * kMillisecond;
constexpr Nanos kLastReplies = 5 * kSecond;
constexpr Nanos kStopPatience = 2 * kSecond;
constexpr Nanos kQuickestIdleRounds = kSecond;
constexpr Nanos kSlowSync = 5 * kSecond;  ///< In true time.

/// Requests between two looks at the replies, so that a round adds little to a stamp's wait.
constexpr int kRequestsAtOnce = 16;

Ferry ferry_of(const Share& share) {
  const Plan& plan = share.plan;
  Ferry::Service service{.self = plan.self, .delay = share.board.true_span(plan.delay)};
  for (const Host& host : plan.hosts) service.ferries.push_back(endpoint(host.address, host.ferry_port()));
  return {share.board, plan.scenario,
          bind_udp(share.board.bind_address(), plan.hosts[plan.self].ferry_port()), service};
}

}  // namespace

class Conductor::Impl {
 public:
  explicit Impl(Plan plan)
      : share_(std::move(plan)),
        scenario_(share_.plan.scenario),
        board_(share_.board),
        cast_(scenario_),
        progress_(share_.plan.quiet),
        logbook_(share_.folder.path() / kLogbookFile, share_.history.sound_bytes),
        fleet_(scenario_, board_, share_.folder, logbook_, share_.devices),
        clients_(scenario_, board_, share_.folder, logbook_, share_.devices),
        rounds_(scenario_),
        stamps_(scenario_),
        stage_(parts(), share_.plan.self == 0, share_.history.decided, share_.history.shared),
        console_(parts(), stage_, share_.devices) {
    if (share_.plan.host_count() == 1) return;
    peers_.emplace(share_.plan, share_.resumed(), stage_, clients_, logbook_);
    ferry_.emplace(ferry_of(share_));
  }

  Control& control() { return console_; }

  bool run() {
    std::vector<Custody> unlogged = find_unlogged();
    const std::optional<Epoch> epoch = load() ? meet() : std::nullopt;
    if (epoch) {
      open(*epoch);
      for (Custody& change : std::exchange(unlogged, {})) {
        change.at = board_.now();
        logbook_.add(entry::Kept{change});
      }
      while (!signals_.stop_wanted() && (share_.plan.stay_up || !played_out())) play();
    }
    const bool complete = epoch && !signals_.stop_wanted();
    close(epoch.has_value(), complete);
    return complete;
  }

 private:
  Stage::Parts parts() {
    return {&share_.mine, &board_, &logbook_, &fleet_, &clients_, &stamps_, &share_.folder};
  }

  /// Without it, a stamp that was archived just before a power cut would seem never to have been.
  [[nodiscard]] std::vector<Custody> find_unlogged() const {
    if (!share_.history.opened || share_.history.closed) return {};
    const auto gateway = std::ranges::find_first_of(share_.devices, scenario_.gateways);
    return unlogged_custody(share_.folder.path(), gateway == share_.devices.end() ? 0 : *gateway);
  }

  /// Starts every process, so that all can be switched on at one instant. False if a signal came first.
  bool load() {
    while (fleet_.loaded() < share_.devices.size() && !signals_.stop_wanted()) {
      wait(fleet_.start_some() ? host_now() : host_now() + kTick);
      if (progress_.due())
        progress_.show(fmt::format("{} of {} processes started", fleet_.loaded(), share_.devices.size()));
    }
    return !signals_.stop_wanted();
  }

  std::optional<Epoch> meet() {
    if (!peers_) return share_.resumed().value_or(new_epoch(kStartDelay));
    for (HostTime next = host_now(); !peers_->epoch() && !signals_.stop_wanted(); wait(next)) {
      if (host_now() < next) continue;
      next = host_now() + kTick;
      peers_->tick(false);
      if (progress_.due()) progress_.show("waiting for " + peers_->awaited());
    }
    return peers_->epoch();
  }

  void set_clock(Epoch epoch) {
    origin_ = epoch.origin;
    share_.folder.publish_clock(origin_, share_.plan.speed);
    board_.set_clock(epoch.run, origin_);
  }

  void open(Epoch epoch) {
    const Plan& plan = share_.plan;
    first_origin_ = epoch.origin;
    set_clock(epoch);
    const Nanos now = std::max<Nanos>(board_.now(), 0);
    logbook_.add(entry::Opened{Source::of(scenario_), epoch.run, plan.speed, plan.self, plan.host_count(),
                               DeviceSet::of(share_.devices), now});
    stage_.catch_up(now);
    for (; rounds_.next() < std::min(now, scenario_.duration); rounds_.pop()) ++round_;
    while (stamps_.next() < std::min(now, scenario_.duration)) stamps_.pop();
    publish_vehicles(board_, share_.mine, now);
    opened_ = true;
    board_.open();
    ticker_.emplace(board_, scenario_, share_.devices, logbook_);
    if (ferry_) ticker_->drive(*ferry_);
    progress_.say(fmt::format("{} device processes are running in {}{}", share_.devices.size(),
                              plan.folder.string(),
                              now > 0 ? fmt::format(", from {} s", now / kSecond) : ""));
  }

  /// After the scenario's end, rounds serve only the live page.
  [[nodiscard]] Nanos next_round() const {
    if (rounds_.next() < scenario_.duration) return rounds_.next();
    return share_.plan.stay_up ? std::max(scenario_.duration, next_idle_round_) : kForever;
  }
  [[nodiscard]] Nanos next_stamp() const {
    return stamps_.next() < scenario_.duration ? stamps_.next() : kForever;
  }
  [[nodiscard]] Nanos next_action() const {
    return share_.plan.stay_up || stage_.next_action() < scenario_.duration ? stage_.next_action() : kForever;
  }
  [[nodiscard]] Nanos next_due() const { return std::min({next_round(), next_stamp(), next_action()}); }
  [[nodiscard]] bool played_out() const {
    return next_due() == kForever && board_.now() >= scenario_.duration;
  }

  void play() {
    if (const auto epoch = peers_ ? peers_->epoch() : std::nullopt; epoch && epoch->origin < origin_)
      set_clock(*epoch);
    const Nanos now = board_.now();
    skip_missed_rounds(now);
    stage_.decide(now);
    for (int left = kRequestsAtOnce; left > 0 && next_action() <= std::min(now, next_stamp()); --left)
      stage_.act();
    for (int left = kRequestsAtOnce; left > 0 && next_stamp() <= std::min(now, next_action()); --left) {
      const StampOrder order = stamps_.pop();
      if (fleet_.running(order.device, order.at)) clients_.stamp(order);
    }
    for (int left = kRequestsAtOnce; left > 0 && next_round() <= std::min(now, next_action()); --left)
      ask(now);
    const bool starting = fleet_.start_some();
    if (host_now() >= next_tick_) tick(now);
    wait(starting ? host_now() : std::min(next_tick_, board_.host_time(next_due())));
  }

  /// The answers would not be of the same time as those of other hosts, so these rounds had none.
  void skip_missed_rounds(Nanos now) {
    const Nanos missed = std::min(now - board_.true_span(kHostSilence), scenario_.duration);
    for (; asked_ == 0 && rounds_.next() < missed; rounds_.pop(), ++round_) {
      for (const DeviceNumber device : share_.devices) {
        if (fleet_.running(device, rounds_.next())) clients_.miss(device, round_, rounds_.next());
      }
    }
  }

  void ask(Nanos now) {
    const DeviceNumber device = share_.devices[asked_];
    if (fleet_.running(device, now)) clients_.ask(device, round_, fleet_.frozen(device));
    if (++asked_ < share_.devices.size()) return;
    asked_ = 0;
    ++round_;
    if (rounds_.next() < scenario_.duration) rounds_.pop();
    skip_missed_rounds(now);
    next_idle_round_ = now + std::max(scenario_.sample, board_.true_span(kQuickestIdleRounds));
  }

  void tick(Nanos now) {
    next_tick_ = host_now() + kTick;
    if (now >= scenario_.settle) fleet_.start_metering();
    clients_.expire();
    lag_.look();
    fleet_.take_start_requests();
    console_.serve();
    if (peers_) peers_->tick(stage_.wants_answers(now));
    if (host_now() >= next_tally_) {
      tally();
      publish_vehicles(board_, share_.mine, std::max<Nanos>(now, 0));
    }
    if (now < 0 || !progress_.due()) return;
    const std::string end = share_.plan.stay_up ? "" : fmt::format(" of {}", scenario_.duration / kSecond);
    progress_.show(fmt::format("{}{} s: {}, {} stamps{}", now / kSecond, end,
                               describe_round(clients_.latest()), clients_.stamps_issued(),
                               lag_.now_behind()));
  }

  void tally() {
    next_tally_ = host_now() + kSecond;
    entry::Tally sums{board_.now(), read_clock(CLOCK_REALTIME)};
    for (const DeviceNumber device : share_.devices) {
      for (std::size_t i = 0; i < kCounts; ++i) sums.counts.at(i) += board_.slot(device).counts.at(i);
    }
    logbook_.add(sums);
    if (const auto spell = lag_.take_spell()) logbook_.add(*spell);
    if (const Nanos took = board_.true_span(logbook_.take_longest_sync()); took >= kSlowSync)
      logbook_.add(entry::SlowDisk{took});
  }

  void log_spending() {
    entry::Aired aired;
    for (const DeviceNumber device : share_.devices) {
      for (std::size_t i = 0; i < AirCounts::kSize; ++i)
        aired.counts.all.at(i) += board_.slot(device).air.at(i);
      entry::Spent spent{device};
      for (std::size_t i = 0; i < kWorkParts.size(); ++i)
        spent.work.*kWorkParts.at(i) = board_.slot(device).work.at(i);
      if (on_battery(scenario_, device)) logbook_.add(spent);
    }
    logbook_.add(aired);
  }

  /// Sleeps until there is input or it is time, and handles the input.
  void wait(HostTime until) {
    std::array<pollfd, 4> inputs = {{{clients_.fd(), POLLIN, 0},
                                     {fleet_.news_fd(), POLLIN, 0},
                                     {signals_.fd(), POLLIN, 0},
                                     {peers_ ? peers_->fd() : -1, POLLIN, 0}}};
    const Nanos left = std::max<Nanos>(until - host_now(), 0);
    const timespec timeout{.tv_sec = left / kSecond, .tv_nsec = left % kSecond};
    if (ppoll(inputs.data(), inputs.size(), &timeout, nullptr) <= 0) return;
    if (inputs[0].revents != 0) clients_.take_replies();
    if (inputs[1].revents != 0) take_news();
    if (inputs[2].revents != 0) take_signals();
    if (inputs[3].revents != 0 && peers_) peers_->take_messages();
  }

  void take_news() {
    for (const News& news : fleet_.take_news()) {
      if (news.kind == News::Kind::listening) clients_.attach(news);
      if (news.kind == News::Kind::custody) logbook_.add(entry::Kept{news.custody});
      if (news.kind == News::Kind::exposed)
        logbook_.add(entry::Exposed{news.at, news.device, news.exposed_for});
      if (news.kind == News::Kind::restarted) {
        clients_.on_restart(news);
        console_.drop_flags(news.device);
      }
      const bool raised = news.kind == News::Kind::flag_raised;
      // A device that was enrolled after the mine was made has no number.
      if ((!raised && news.kind != News::Kind::flag_cleared) || news.accused >= scenario_.devices()) continue;
      const std::string_view reason = raised ? name(static_cast<Verdict>(news.verdict)) : "";
      console_.note_flag({news.at, news.device, cast_.number_of(news.accused), std::string(reason)});
    }
  }

  void take_signals() {
    signals_.take();
    for (const DeviceNumber device : fleet_.reap()) {
      if (!opened_)
        throw BadInput("a device could not start: see " + (share_.folder.of(device) / kLogFile).string());
      clients_.detach(device);
      console_.drop_flags(device);
    }
  }

  void close(bool opened, bool complete) {
    console_.close();
    if (opened && peers_) peers_->tick(false);
    if (opened) fleet_.log_costs();
    // A stamp that was ordered near the end may need neighbours on other hosts, so those stay up too.
    const HostTime deadline = host_now() + kLastReplies;
    while (complete && (peers_ || clients_.awaited() > 0) && host_now() < deadline) wait(host_now() + kTick);
    clients_.give_up();
    // A run ends as in a power cut, so that only what was synced can be recovered.
    fleet_.stop(share_.plan.stay_up ? SIGTERM : SIGKILL, kStopPatience);
    ticker_.reset();
    if (opened) tally();
    if (opened) log_spending();
    if (const std::string lag = lag_.ever_behind(share_.plan.self); !lag.empty())
      logbook_.add(entry::Note{lag});
    if (first_origin_ - origin_ > kMillisecond) {
      logbook_.add(entry::Note{
          fmt::format("host {} moved its true time on by {} ms in all, to keep up with the others",
                      share_.plan.self, (first_origin_ - origin_) / kMillisecond)});
    }
    // A host's logbook may be all that is gathered from it.
    const bool reads_back = complete || (opened && peers_ && !share_.plan.stay_up);
    progress_.say(reads_back ? "reading the records back from the disks" : "stopped");
    if (reads_back) {
      signals_.release();
      log_recovery();
    }
    if (opened) logbook_.add(entry::Closed{reads_back});
    logbook_.close();
  }

  void log_recovery() {
    const Recovery recovery = recover_records(share_.folder.path());
    for (const std::string& problem : recovery.problems) logbook_.add(entry::Note{problem});
    entry::Recovered some;
    for (const std::uint64_t record : recovery.records) {
      some.records.push_back(record);
      if (some.records.size() == ipc::FieldReader::kMaxItems) logbook_.add(std::exchange(some, {}));
    }
    logbook_.add(some);
  }

  Signals signals_;
  Share share_;
  const Scenario& scenario_;
  Board& board_;
  Cast cast_;
  Progress progress_;
  Logbook logbook_;
  Fleet fleet_;
  Clients clients_;
  RoundSchedule rounds_;
  StampSchedule stamps_;
  Stage stage_;
  Console console_;
  std::optional<Peers> peers_;
  std::optional<Ferry> ferry_;
  std::optional<Ticker> ticker_;
  LagWatch lag_{board_, scenario_, share_.devices};
  bool opened_ = false;
  std::uint32_t round_ = 0;
  std::size_t asked_ = 0;  ///< Devices so far in this round.
  Nanos next_idle_round_ = 0;
  HostTime first_origin_;
  HostTime origin_;
  HostTime next_tick_;
  HostTime next_tally_;
};

Conductor::Conductor(Plan plan) : impl_(std::make_unique<Impl>(std::move(plan))) {}
Conductor::~Conductor() = default;
Control& Conductor::control() { return impl_->control(); }
bool Conductor::run() { return impl_->run(); }

}  // namespace meshtime::lab::processes
