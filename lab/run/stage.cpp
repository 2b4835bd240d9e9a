#include "lab/run/stage.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "host/provision/mine.h"
#include "lab/describe/describe.h"

namespace meshtime::lab::processes {
namespace {

// Spans of host time.
constexpr Nanos kLead = 2 * kSecond;
constexpr Nanos kSharedLead = 500 * kMillisecond;
constexpr Nanos kLeastLead = 20 * kMillisecond;
constexpr Nanos kFirstHostPatience = 5 * kSecond;

constexpr std::uint32_t kCuesEachEvent = 1U << 16U;

bool needs_answers(const Event& event) { return event.choice.needs_answers(); }

bool bends_counter(Action action) {
  return action == Action::heat || action == Action::shock || action == Action::clock_fault;
}

bool needs_old_disk(const Event& event) {
  return event.action == Action::kill && event.disk == DiskFate::old;
}

}  // namespace

Stage::Stage(Parts parts, bool first_host, const std::vector<Cue>& decided, std::vector<Cue> shared)
    : parts_(parts),
      scenario_(&parts.mine->scenario()),
      first_host_(first_host),
      cast_(*scenario_),
      director_(*parts.mine),
      decide_at_(scenario_->events.size()),
      shared_(std::move(shared)) {
  director_.set_voters(cast_.voters(*load_roster(parts.folder->path() / kRosterFile)));
  for (const Cue& cue : decided) known_[cue.number] = cue;
  for (const Cue& cue : shared_) {
    if (cue.injected() || !known_.contains(cue.number)) known_[cue.number] = cue;
  }
  // Events are decided in order, so one that needs an old disk brings forward those before it.
  Nanos at = kForever;
  for (std::size_t i = decide_at_.size(); i-- > 0;) {
    const Event& event = scenario_->events[i];
    const Nanos lead = parts.board->true_span(needs_answers(event) ? kSharedLead : kLead);
    decide_at_[i] = at = std::min(at, event.from - lead - (needs_old_disk(event) ? event.disk_age : 0));
  }
}

void Stage::catch_up(Nanos now) {
  joined_ = now;
  decide(now);
  for (const auto& [number, cue] : known_) {
    if (cue.injected()) publish(cue);
  }
  while (next_action() < now) act();
  open_ = true;
}

void Stage::decide(Nanos now) {
  while (next_ < decide_at_.size() && decide_at_[next_] <= now && decide_next(now)) ++next_;
  if (open_) follow_rotas(now);
}

void Stage::follow_rotas(Nanos now) {
  for (auto& [number, rota] : rotas_) {
    if (rota.next() > now || !parts_.fleet->has(rota.device())) continue;
    if (!parts_.fleet->stop_cleanly(rota.device()) && !rota.overdue(now)) continue;
    const auto own = static_cast<std::uint32_t>(kFirstOutageCue + number * kCuesEachEvent + rota.turn);
    const DeviceSet chosen = DeviceSet::of(std::array{rota.device()});
    const Event outage = rota.stopped(now);
    publish({own, "do = 'kill'", outage.from, outage.to, chosen});
  }
}

std::vector<Stage::Turn> Stage::turns() const {
  std::vector<Turn> turns;
  for (const auto& [number, rota] : rotas_) {
    if (rota.turn > 0 && rota.turn < rota.devices.size())
      turns.push_back({number, static_cast<std::uint32_t>(rota.turn), rota.due});
  }
  return turns;
}

void Stage::take_turn(const Turn& turn) {
  const auto rota = rotas_.find(turn.cue);
  if (rota == rotas_.end() || turn.turn <= rota->second.turn) return;
  rota->second.turn = turn.turn;
  // Its device has the full allowance, however late the news.
  rota->second.due = std::max(turn.due, parts_.board->now());
}

bool Stage::wants_answers(Nanos now) const {
  const Nanos horizon = now + parts_.board->true_span(kLead);
  for (std::size_t i = next_; i < decide_at_.size() && decide_at_[i] <= horizon; ++i) {
    if (needs_answers(scenario_->events[i])) return true;
  }
  return false;
}

bool Stage::decide_next(Nanos now) {
  const Event& event = scenario_->events[next_];
  parts_.mine->plan(event.from);
  Cue cue{.number = next_, .from = event.from, .to = event.to};
  if (needs_answers(event) && !known_.contains(next_)) {
    if (first_host_) {
      take_shared(choose_aside(cue));
    } else if (now < event.from + parts_.board->true_span(kFirstHostPatience)) {
      return false;
    } else {
      parts_.logbook->add(
          entry::Note{fmt::format("a host missed event {}: the first host was silent", next_)});
    }
  }
  if (const auto known = known_.find(next_); known != known_.end()) cue = known->second;
  // The director's draws depend on how many events it has seen, so it sees even those already decided.
  cue.chosen = DeviceSet::of(director_.choose(needs_answers(event) ? cue.resolved(*scenario_) : event));
  publish(std::move(cue));
  return true;
}

Cue Stage::choose_aside(Cue cue) {
  std::vector<DeviceAnswer> answers;
  const std::vector<Clients::Latest>& latest = parts_.clients->latest();
  for (DeviceNumber device = 0; device < latest.size(); ++device) {
    if (director_.running(device, cue.from)) answers.push_back({device, latest[device].answer});
  }
  parts_.mine->plan(cue.from);
  cue.chosen = DeviceSet::of(Director(director_).choose(cue.event(*scenario_), answers));
  return cue;
}

void Stage::take_shared(const Cue& cue) {
  shared_.push_back(cue);
  known_[cue.number] = cue;
  parts_.logbook->add(entry::Shared{cue});
  if (cue.injected() && open_) publish(cue);
}

Nanos Stage::soon() const {
  if (!first_host_) throw BadInput("only the first host in the list takes such orders");
  return parts_.board->now() + parts_.board->true_span(kSharedLead);
}

std::uint32_t Stage::inject(const std::string& toml) {
  const auto first = static_cast<std::uint32_t>(scenario_->events.size());
  const auto end = known_.lower_bound(kFirstOutageCue);
  Cue cue{.number = end == known_.begin() ? first : std::max(first, std::prev(end)->first + 1), .text = toml};
  const Event event = parse_injected(toml, *scenario_);
  cue.from = soon();
  if (event.to != kForever) cue.to = cue.from + event.to;
  take_shared(choose_aside(cue));
  return cue.number;
}

void Stage::end(std::uint32_t number) {
  const auto event = events_.find(number);
  if (event == events_.end() || !cue(number).injected() ||
      (event->second.action != Action::cut && event->second.action != Action::lie)) {
    throw BadInput(fmt::format("event {} is not a cut or a lie that was injected", number));
  }
  Cue cue = known_.at(number);
  cue.to = std::min(cue.to, soon());
  take_shared(cue);
}

void Stage::publish(Cue cue) {
  Event event = cue.event(*scenario_);
  const Nanos late = parts_.board->now() + parts_.board->true_span(kLeastLead) - cue.from;
  // A counter that has been read cannot be changed, so a late event must start late.
  if (open_ && late > 0 && bends_counter(event.action)) {
    event.from = cue.from += late;
    if (cue.to != kForever) event.to = cue.to += late;
    parts_.logbook->add(
        entry::Note{fmt::format("event {} began {} ms late", cue.number, late / kMillisecond)});
  }
  parts_.board->append(pack(cue));
  parts_.logbook->add(cue);
  known_[cue.number] = cue;
  const bool fresh = events_.insert_or_assign(cue.number, event).second;
  if (cue.injected() && event.action == Action::cut)
    parts_.mine->set_cuts(with_injected(*scenario_, events_));
  if (fresh) schedule(cue, event);
}

void Stage::schedule(const Cue& cue, const Event& event) {
  const std::vector<DeviceNumber> chosen = cue.chosen.list();
  for (const DeviceNumber device : chosen) parts_.clients->apply(device, event);
  if (event.action == Action::burst) parts_.stamps->add_burst(event, chosen);
  const Happening& happening = event;
  if (event.action == Action::stop)
    rotas_[cue.number] = {happening, chosen, 0, std::max(event.from, joined_)};
  // The outages that an earlier start logged are turns that have been taken.
  if (event.clean)
    take_turn({(cue.number - kFirstOutageCue) / kCuesEachEvent, cue.number % kCuesEachEvent + 1, event.to});
  if (event.to <= joined_) return;

  Fleet* fleet = parts_.fleet;
  const auto for_all = [&](Nanos at, auto action) {
    if (at == kForever) return;
    actions_.emplace(at, [chosen, action] { std::for_each(chosen.begin(), chosen.end(), action); });
  };
  if (event.action == Action::pause) {
    for_all(event.from, [fleet](DeviceNumber device) { fleet->freeze(device); });
    for_all(event.to, [fleet](DeviceNumber device) { fleet->thaw(device); });
  }
  if (event.action == Action::new_era)
    for_all(event.from, [this, at = event.from](DeviceNumber device) { begin_era(device, at); });
  for (const Nanos at : {event.from, event.to}) {
    if ((event.action == Action::rotate || event.action == Action::revoke) && at != kForever)
      actions_.emplace(at, [this, happening, chosen, at] { change_keys(happening, chosen, at); });
  }
  if (event.action != Action::kill) return;
  const std::uint32_t kill = cue.number;
  for (const DeviceNumber device : needs_old_disk(event) ? chosen : std::vector<DeviceNumber>{}) {
    // One action each, so that replies are read between the copies.
    actions_.emplace(event.from - event.disk_age, [=] { fleet->keep_old_disk(device, kill); });
  }
  for_all(event.from, [=](DeviceNumber device) { fleet->power_off(device, kill, happening); });
  for_all(event.to, [fleet](DeviceNumber device) { fleet->power_on(device); });
}

// Every host signs the same update, so that each can verify the records on its own disks.
void Stage::begin_era(DeviceNumber device, Nanos at) {
  meshtime::Mine authority(parts_.folder->path());
  if (authority.roster().era().date < kStart + at) {
    RosterPtr next = cast_.new_era(authority.roster(), director_.reachable(device, at), at);
    if (!next) return parts_.logbook->add(entry::Note{no_era_note(device)});
    director_.set_voters(cast_.voters(*next));
    authority.commit(std::move(next));
  }
  parts_.clients->offer_roster(device, updates_of(authority.roster()));
}

void Stage::change_keys(const Happening& event, std::vector<DeviceNumber> chosen, Nanos at) {
  meshtime::Mine authority(parts_.folder->path());
  RosterPtr next = cast_.change_keys(authority.roster(), event, chosen, at);
  if (!next) return;
  for (const DeviceNumber device : chosen) {
    const std::filesystem::path folder = parts_.folder->of(device);
    if (event.action != Action::rotate || at != event.from || !is_directory(folder)) continue;
    std::filesystem::remove(folder / kNextKeyFile);
    write_key(folder / kNextKeyFile, cast_.newest_key(device, *next));
  }
  authority.commit(std::move(next));
  for (const DeviceNumber courier : director_.couriers(chosen, at))
    parts_.clients->offer_roster(courier, updates_of(authority.roster()));
}

void Stage::act() { actions_.extract(actions_.begin()).mapped()(); }

}  // namespace meshtime::lab::processes
