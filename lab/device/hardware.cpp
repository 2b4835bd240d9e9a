#include "lab/device/hardware.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/base/error.h"
#include "host/provision/folder.h"
#include "lab/device/gauge.h"
#include "lab/device/udp.h"
#include "lab/world/chance.h"

namespace meshtime::lab::processes {
namespace {

constexpr Nanos kSpendingPeriod = 250 * kMillisecond;

}  // namespace

void tell(News news) {
  news.pid = getpid();
  while (::write(kNewsFd, &news, sizeof news) < 0 && errno == EINTR) {
  }
}

Hardware::Hardware(const Board& board, Mine& mine, DeviceNumber device, std::filesystem::path folder,
                   LiarFactory make_liar)
    : board_(&board),
      mine_(&mine),
      device_(device),
      folder_(std::move(folder)),
      make_liar_(std::move(make_liar)),
      started_(board.now()),
      latest_(started_),
      oscillator_(mine.scenario(), device),
      air_(board, mine, device, oscillator_, started_),
      feed_(mine.scenario(), device),
      on_battery_(lab::on_battery(mine.scenario(), device)) {
  const std::vector<DeviceNumber> anchors = anchor_devices(mine.scenario());
  if (std::find(anchors.begin(), anchors.end(), device) != anchors.end()) {
    next_pulse_ = Feed::next_pulse(started_);
  }
  if (const auto& power = mine.scenario().power; power && power->work_takes_time)
    processor_ = std::make_unique<Processor>(*power, oscillator_, started_);
  present();
}

Nanos Hardware::present() {
  // The clock comes first: were the process frozen after the script was read, it could miss an event.
  present_ = board_->now();
  if (board_->script().size() != script_read_) follow_script();
  return present_;
}

Counter Hardware::now() {
  // Until it has started, the calendar and the counter are read as of one instant.
  if (port_ != nullptr && !catching_up_) {
    present();
    skip_lost_time();
    on_time(air_.reachable(present_, timer()));
  }
  return counter(latest_);
}

std::optional<Counter> Hardware::reading_since(HostTime asked) {
  const Nanos wanted = board_->true_time(asked);
  const Nanos earlier = std::exchange(wanted_, 0);
  const Counter reading = now();
  if (latest_ >= wanted) return reading;
  wanted_ = earlier > latest_ ? std::min(earlier, wanted) : wanted;
  return std::nullopt;
}

void Hardware::skip_lost_time() {
  const bool was_frozen = board_->promise(device_).quiet_until == Promise::kAbsent;
  const Nanos to = was_frozen ? present_ : std::min(board_->pace().skipped_to.load(), present_);
  if (to > latest_) move_to(to);
}

void Hardware::move_to(Nanos at) {
  if (at >= next_spending_) {
    spend();
    const Scenario& scenario = mine_->scenario();
    next_spending_ = at + kSpendingPeriod;
    for (const Nanos edge : {scenario.settle, scenario.duration}) {
      if (edge > at) next_spending_ = std::min(next_spending_, edge);
    }
  }
  if (processor_) processor_->done_at();
  latest_ = std::max(latest_, at);
  if (processor_) processor_->begin(latest_);
}

Nanos Hardware::timer() {
  Counter due = port_->device().next_timer();
  if (liar_) due = std::min(due, liar_->parcels().empty() ? liar_->next_timer() : counter(latest_));
  // A timer that stays due must see time pass.
  Nanos at =
      std::max(std::min({instant_of(due), next_pulse_, next_cable_change()}), last_timer_ + kMicrosecond);
  // The loop itself sees to these, once the device's time is there.
  for (const Nanos stop : {wanted_, processor_ ? processor_->next_release() : kForever}) {
    if (stop > latest_) at = std::min(at, stop);
  }
  return at;
}

void Hardware::on_time(Nanos at) {
  const Lockstep& lockstep = air_.lockstep();
  const bool too_late = !lockstep.in_force() && present_ - at > lockstep.patience();
  move_to(too_late || active(Action::pause, at) != nullptr ? present_ : at);
}

void Hardware::on_timer() {
  last_timer_ = latest_;
  pulse();
  follow_cable();
  if (Liar* lying = liar(latest_)) {
    if (lying->next_timer() <= counter(latest_)) lying->on_timer(counter(latest_));
    send_lies();
    for (Parcel& parcel : std::exchange(lying->parcels(), {}))
      port_->device().inject(std::move(parcel), counter(latest_));
  }
  tell_exposure();
  port_->run_timer();
  port_->transmit();
}

void Hardware::tell_exposure() {
  if (port_ == nullptr || latest_ < next_exposure_ || latest_ > mine_->scenario().duration) return;
  next_exposure_ = latest_ + kExposurePeriod;
  const Nanos age = port_->device().log_report(counter(latest_)).exposed_for;
  tell({.kind = News::Kind::exposed, .device = device_, .at = latest_, .exposed_for = age});
}

void Hardware::follow_script() {
  const ByteView script = board_->script();
  Reader records(script.subspan(script_read_));
  if (script_read_ == 0) records.sized();  // The scenario.
  script_read_ = script.size();
  const Scenario& scenario = mine_->scenario();
  while (!records.rest().empty()) {
    const std::optional<Cue> cue = unpack<Cue>(records.sized());
    ensure(cue.has_value(), "the script holds cues");
    const bool chosen = cue->chosen.has(device_);
    if (!chosen && !cue->injected()) continue;
    const Event event = cue->event(scenario);
    if (!chosen && event.action != Action::cut) continue;
    const bool fresh = events_.insert_or_assign(cue->number, event).second;
    if (event.action == Action::cut) {
      mine_->set_cuts(with_injected(scenario, events_));
    } else if (fresh) {
      oscillator_.apply(event);
      air_.apply(event);
      feed_.apply(event);
    }
  }
}

const Event* Hardware::active(Action action, Nanos at) const {
  const Event* latest = nullptr;
  for (const auto& [number, event] : events_) {
    if (event.action == action && event.active(at)) latest = &event;
  }
  return latest;
}

Nanos Hardware::instant_of(Counter reading) const {
  if (reading == Counter::never()) return kForever;
  return oscillator_.when(started_, reading, latest_);
}

void Hardware::start(Port& port) {
  port_ = &port;
  port.device().set_taps(taps_for([this] { return liar(latest_); }, [this] { return counter(latest_); }));
  boot_ = port.answer(now()).boot;
  port.watch(air_.fd(), [this] { advance(true); });
  port.watch(bell_.fd(), [this] {
    bell_.silence();
    advance(false);
  });
  if (mine_->scenario().is_gateway(device_)) {
    const auto archived = [this](const ArchiveBatch& batch) {
      tell_custody(custody_of_archived(batch.rows, device_, latest_));
    };
    const std::string listen = endpoint_text(board_->bind_address(), board_->route(device_).port);
    cable_ =
        std::make_unique<Cable>(folder_, mine_->scenario().mirrored ? listen : "", port, *this, archived);
    follow_cable();
  }
  tell({.kind = News::Kind::listening, .device = device_, .at = started_, .boot = boot_});
}

void Hardware::before_sleep() { wake_ = board_->host_time(air_.rest(present(), timer())); }

void Hardware::advance(bool readable) {
  present();
  skip_lost_time();
  catching_up_ = true;
  air_.advance(present_, readable, *this);
  follow_cable();
  catching_up_ = false;
}

Nanos Hardware::next_cable_change() const {
  Nanos next = kForever;
  for (const auto& [number, event] : events_) {
    if (event.action == Action::gateway_down && event.to > cable_followed_)
      next = std::min(next, event.from > cable_followed_ ? event.from : event.to);
  }
  return next;
}

void Hardware::follow_cable() {
  cable_followed_ = latest_;
  if (cable_) cable_->follow(active(Action::gateway_down, latest_) == nullptr);
}

void Hardware::archive(ArchiveBatch&& batch) {
  if (cable_) cable_->archive(std::move(batch));
}

void Hardware::send_cable(const CableMessage& message) {
  const Scenario& scenario = mine_->scenario();
  if (!cable_ || !cable_->up() || message.to >= scenario.devices()) return;
  if (!cast_) cast_.emplace(scenario);
  air_.send_cable(cast_->number_of(message.to), message.bytes);
}

void Hardware::on_cable(ByteView bytes) {
  if (cable_ && cable_->up()) port_->device().on_cable(bytes, counter(latest_));
  port_->transmit();
}

void Hardware::pulse() {
  if (next_pulse_ > latest_) return;
  const Nanos at = Feed::next_pulse(latest_ - kSecond);  // A capture unit keeps only the last pulse.
  next_pulse_ = Feed::next_pulse(latest_);
  if (const auto reading = feed_.pulse(at)) port_->on_feed({counter(at), reading->time, reading->error});
  port_->transmit();
}

void Hardware::send(const OutgoingFrame& frame) {
  const Nanos now = latest_;
  if (Liar* lying = liar(now)) {
    lying->on_outgoing(frame, counter(now));
    send_lies();
  } else {
    air_.send({frame}, now);
  }
}

void Hardware::listen(std::vector<Listening>&& windows) {
  const Nanos now = latest_;
  air_.listen(liar(now) == nullptr ? std::move(windows) : sleepless(windows), now);
}

std::function<Counter()> Hardware::work_done_at() {
  if (!processor_) return nullptr;
  return [this] { return processor_->done_at(); };
}

void Hardware::pace(DeviceOutput& output, bool stopping) {
  if (processor_) processor_->pace(output, stopping ? kForever : present());
}

void Hardware::spend() {
  if (!on_battery_ && port_ != nullptr) port_->device().set_battery({Battery::Supply::mains});
  if (!on_battery_) return;
  Work work = std::exchange(unspent_, {});
  work += meter_.take();
  if (latest_ < mine_->scenario().settle || latest_ >= mine_->scenario().duration) work = {};
  work += air_.take_work(latest_);
  for (std::size_t part = 0; part < kWorkParts.size(); ++part) {
    count_up(board_->slot(device_).work.at(part), work.*kWorkParts.at(part));
    work.*kWorkParts.at(part) = board_->slot(device_).work.at(part);
  }
  if (const Scenario& scenario = mine_->scenario(); scenario.power && port_ != nullptr)
    port_->device().set_battery(
        gauge_after(work, std::min(latest_, scenario.duration) - scenario.settle, *scenario.power));
}

void Hardware::on_restart(BootId boot) {
  boot_ = boot;
  lie_ = nullptr;
  liar_.reset();
  tell({.kind = News::Kind::restarted, .device = device_, .at = latest_, .boot = boot});
}

void Hardware::on_arrival(ByteView frame, Nanos at, std::uint8_t channel) {
  const Counter current = counter(latest_);
  const Counter arrived = std::min(counter(at), current);  // A faulty counter can jump back.
  if (Liar* lying = liar(latest_)) {
    const bool passed = lying->on_frame(frame, arrived, current, channel);
    send_lies();
    if (!passed) return;
  }
  on_call();
  port_->on_frame(frame, arrived, channel);
  port_->transmit();
}

void Hardware::on_report(const FrameReport& report) {
  if (!report.stamped) {
    if (Liar* lying = liar(latest_); lying != nullptr && !lying->on_dropped(report.token, counter(latest_)))
      return;
    on_call();
    port_->on_dropped(report.token);
    return port_->transmit();
  }
  const Counter sent = counter(*report.stamped);
  if (Liar* lying = liar(latest_)) {
    const bool passed = lying->on_sent(report.token, sent, report.bytes);
    send_lies();
    if (!passed) return;
  }
  on_call();
  port_->on_sent(report.token, sent, report.bytes);
  port_->transmit();
}

void Hardware::on_disk_request(DiskRequest& request) {
  if (Liar* lying = liar(latest_)) lying->on_disk_request(request);
  unspent_ += writing_of(request);
  writes_.on_request(request);
}

void Hardware::tell_custody(std::span<const Custody> changes) const {
  constexpr Nanos kLastWrites = 60 * kSecond;
  // A mine that stays up is checked only to the end of its scenario.
  if (latest_ > mine_->scenario().duration + kLastWrites) return;
  for (const Custody& change : changes)
    tell({.kind = News::Kind::custody, .device = device_, .custody = change});
}

void Hardware::on_disk_result(DiskResult& result) {
  tell_custody(writes_.on_result(result, latest_));
  if (Liar* lying = liar(latest_)) lying->on_disk_result(result);
  on_call();
}

void Hardware::on_accusation(const Accusation& accusation) {
  tell({.kind = accusation.cleared ? News::Kind::flag_cleared : News::Kind::flag_raised,
        .verdict = static_cast<std::uint8_t>(accusation.verdict),
        .device = device_,
        .accused = accusation.accused,
        .at = latest_});
}

Liar* Hardware::liar(Nanos now) {
  const Event* lie = port_ == nullptr ? nullptr : active(Action::lie, now);
  if (lie == lie_) return liar_.get();
  lie_ = lie;
  liar_.reset();
  if (lie == nullptr) return nullptr;

  ensure(make_liar_ != nullptr, "a lab that tells lies has liars");
  const DeviceFiles files = load_device(folder_);
  const Cast cast(mine_->scenario());
  const Identity identity{files.device, boot_, files.key, files.roster, on_battery_};
  LiarSetup setup{.identity = identity,
                  .lie = static_cast<const Happening&>(*lie),
                  .now = counter(now),
                  .elapsed = now - lie->from,
                  .seed = chance(mine_->scenario().seed, Purpose::liar, device_, boot_).next(),
                  .calendar = oscillator_.calendar(now),
                  .report = [this](Counter at) { return port_->device().report(at); }};
  mine_->plan(now);
  for (const Link& link : mine_->links_from(device_, now)) setup.neighbours.push_back(cast.id_of(link.to));
  liar_ = make_liar_(setup);
  air_.listen({{{counter(now), Counter::never()}}}, now);
  return liar_.get();
}

void Hardware::send_lies() {
  for (AirFrame& frame : std::exchange(liar_->frames(), {})) air_.send(std::move(frame), latest_);
}

}  // namespace meshtime::lab::processes
