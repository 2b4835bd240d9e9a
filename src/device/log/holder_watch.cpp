#include "device/log/holder_watch.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Copy::Kind kNear = Copy::Kind::near;
constexpr std::size_t kMostAsking = 8;
/// A vehicle is always meeting somebody new, so it asks in haste only at first.
constexpr Nanos kVehicleHaste = 30 * kSecond;
constexpr Nanos kVehicleRest = 20 * kSecond;

}  // namespace

void HolderWatch::doubt(DeviceId neighbour) {
  const auto contact = contacts_.find({kNear, neighbour});
  if (contact == contacts_.end() || !contact->second.answered) return;
  contact->second.sure = false;
  contact->second.ask_at = context_.now;
}

void HolderWatch::tell(DeviceId issuer) {
  const auto contact = contacts_.find({kNear, issuer});
  if (contact == contacts_.end()) return;
  contact->second.to_tell = true;
  contact->second.ask_at = context_.now;
}

void HolderWatch::on_collected() {
  // A collector frees a device's logs one after another.
  for (auto& [key, contact] : contacts_) contact.ask_at = context_.now + kSecond / 2;
}

void HolderWatch::share(const Checkpoint& checkpoint) {
  for (const Copy& copy : store_.state(checkpoint.log).copies) {
    if (copy.kind != kNear || copy.held.end() < checkpoint.size || context_.peer(copy.device) == nullptr)
      continue;
    replicator_.start({.heading = net::Heading::to(copy.device),
                       .log = checkpoint.log,
                       .request = {.checkpoint = encode_checkpoint(checkpoint)},
                       .patience = 20 * kSecond},
                      [](const Replicator::Outcome&) {});
  }
}

int HolderWatch::copies_of(const LogId& log, Seq seq) const {
  const auto is_there = [&](const Copy& copy) {
    const auto contact = contacts_.find({kNear, copy.device});
    return copy.kind == kNear && copy.held.contains(seq) && contact != contacts_.end() &&
           contact->second.sure && context_.peer(copy.device) != nullptr;
  };
  return 1 + static_cast<int>(std::min(std::ranges::count_if(store_.state(log).copies, is_there),
                                       std::ptrdiff_t{kWantedReceipts}));
}

bool HolderWatch::holds_any(const Key& key) const {
  return std::ranges::any_of(store_.own_logs(), [&](const auto& log) {
    return log.second.copy_at(key.second, key.first) != nullptr;
  });
}

const Acknowledgement* HolderWatch::notice_for(const Key& key) const {
  for (const auto& [log, state] : store_.own_logs()) {
    const Copy* copy = state.copy_at(key.second, key.first);
    for (const Acknowledgement& notice : state.notices) {
      if (copy != nullptr && !(copy->held & RangeSet(notice.first, notice.end)).empty()) return &notice;
    }
  }
  return nullptr;
}

void HolderWatch::list_contacts() {
  const Uptime now = context_.now;
  const auto add = [&](const Key& key, const net::Path& way, Uptime ask_at) {
    if (contacts_.size() < kMaxContacts) contacts_.try_emplace(key, Contact{way, now, ask_at});
  };
  const bool vehicle = context_.is_vehicle(context_.self());
  for (const RadioPeer& peer : context_.peers()) {
    if (!peer.vehicle) add({kNear, peer.device}, {peer.device}, now);
  }
  for (const auto& [log, state] : store_.own_logs()) {
    for (const Copy& copy : state.copies) {
      const Key key(copy.kind, copy.device);
      // A vehicle leaves its holders behind as a matter of course.
      if (copy.kind == kNear && (!vehicle || context_.peer(copy.device) != nullptr))
        add(key, {copy.device}, now);
      const auto known = contacts_.find(key);
      if (known != contacts_.end()) known->second.ask_at.no_later_than(now + kAskEvery);
      if (copy.kind != Copy::Kind::far || vehicle) continue;
      if (known != contacts_.end()) known->second.way = copy.way;
      if (known != contacts_.end()) continue;
      add(key, copy.way,
          now + (notice_for(key) != nullptr ? kLongestWait
                                            : kAskEvery / 2 + context_.random.below(kAskEvery / 2)));
    }
  }
  for (auto next = contacts_.begin(); next != contacts_.end();) {
    const auto known = next++;
    if (!is_gone(known->first, known->second)) continue;
    if (!vehicle) give_up(known->first);
    contacts_.erase(known);
  }
}

bool HolderWatch::is_gone(const Key& key, Contact& contact) {
  if (key.first != kNear) return !contact.asking && !holds_any(key);
  if (context_.peer(key.second) != nullptr) {
    contact.in_reach = context_.now;
  } else if (contact.sure && holds_any(key)) {
    doubt(key.second);
  }
  const Nanos silence = std::min(context_.now - contact.in_reach, surroundings_.listened());
  if (contact.asking) return false;
  if (context_.is_vehicle(context_.self())) return silence >= kVehicleRest;
  return silence >= kGoneAfter && (context_.peers().size() >= kWantedReceipts || !holds_any(key));
}

void HolderWatch::give_up(const Key& key) {
  for (const auto& [log, state] : store_.own_logs()) store_.note_copy(log, {key.second, key.first});
}

void HolderWatch::run() {
  if (context_.now < look_at_ || !store_.loaded()) return;
  list_contacts();
  confirm_if_ready();
  auto asking = static_cast<std::size_t>(
      std::ranges::count_if(contacts_, [](const auto& one) { return one.second.asking; }));
  hurried_ = !context_.neighbours_asked || (!context_.head_confirmed && in_touch_since_);
  look_at_ = context_.now + (hurried_ ? kSecond / 5 : kSecond);
  const bool sparing = context_.is_vehicle(context_.self()) && surroundings_.listened() > kVehicleHaste &&
                       restorer_.restored() == 0;
  for (auto& [key, contact] : contacts_) {
    if (contact.asking || asking == kMostAsking || !contact.ask_at.due(context_.now) ||
        context_.now < contact.not_before || (key.first == kNear && context_.peer(key.second) == nullptr))
      continue;
    if (sparing && !holds_any(key)) {
      if (context_.now < stranger_at_) continue;
      stranger_at_ = context_.now + kVehicleRest;
    }
    ask(key, contact);
    ++asking;
  }
}

void HolderWatch::ask(const Key& key, Contact& contact) {
  const Acknowledgement* notice = contact.sure ? notice_for(key) : nullptr;
  Replicator::Job job{.heading = {.ahead = contact.way},
                      .priority = context_.neighbours_asked ? Priority::health : Priority::stamps,
                      .log = notice != nullptr ? notice->log : LogId{context_.self()},
                      .request = {.inventory = notice == nullptr, .shrunk = contact.to_tell},
                      .patience = key.first == kNear && notice == nullptr ? 2 * kSecond : 30 * kSecond};
  if (notice != nullptr) job.request.acknowledgement = encode_acknowledgement(*notice);
  contact.asking = true;
  const bool tells = std::exchange(contact.to_tell, false);
  contact.ask_at.clear();
  replicator_.start(std::move(job), [this, key, &contact, tells,
                                     inventory = notice == nullptr](const Replicator::Outcome& outcome) {
    contact.asking = false;
    look_at_ = context_.now;
    if (const Statement* said = outcome.by(key.second)) return on_answer(key, *said, inventory);
    contact.to_tell = contact.to_tell || tells;
    contact.ask_at = context_.now;
    contact.not_before =
        context_.now + ((key.first == kNear ? kSecond / 4 : kSecond) << std::min(2 * contact.silences, 12));
    if (++contact.silences == kMostSilences) give_up(key);
  });
}

void HolderWatch::on_answer(const Key& key, const Statement& statement, bool inventory) {
  Contact& contact = contacts_.at(key);
  const Acknowledgement* told = inventory ? nullptr : notice_for(key);
  bool lost = false;
  for (const auto& [log, state] : store_.own_logs()) {
    const auto listed = std::ranges::find(statement.logs, log, &LogHolding::log);
    if (listed == statement.logs.end() && (!inventory || statement.logs.size() == kMaxInventory)) continue;
    const RangeSet held = listed == statement.logs.end() ? RangeSet() : listed->held;
    const Copy* before = state.copy_at(key.second, key.first);
    lost = lost || (before != nullptr &&
                    !((before->held & state.stored) - held - safely_archived(state.copies)).empty());
    if (key.first == kNear && before == nullptr && state.copy_at(key.second, Copy::Kind::far) != nullptr)
      continue;
    store_.note_copy(log, {key.second, key.first, held, key.first == kNear ? net::Path() : contact.way});
  }
  for (const LogHolding& holding : statement.logs) {
    if (inventory && key.first == kNear && holding.log.device == context_.self())
      restorer_.add(key.second, holding, !contact.answered);
  }
  // It is told the next at once, unless it has failed to free the last.
  const Acknowledgement* next = notice_for(key);
  if (next != nullptr) contact.ask_at = context_.now + (next == told ? kGoneAfter / 10 : 0);
  contact.losses = lost ? contact.losses + 1 : 0;
  contact.not_before =
      context_.now + (inventory && next == nullptr ? kSecond << std::min(contact.losses, 12) : 0);
  contact.answered = contact.sure = true;
  contact.silences = 0;
}

void HolderWatch::confirm_if_ready() {
  const bool anybody = !context_.peers().empty();
  if (!anybody && !context_.time.answer(context_.time.counter()).time)
    in_touch_since_.reset();
  else if (!in_touch_since_)
    in_touch_since_ = context_.now;
  const Nanos in_touch = in_touch_since_ ? context_.now - *in_touch_since_ : 0;
  const bool all_answered = std::ranges::all_of(context_.peers(), [&](const RadioPeer& peer) {
    const auto contact = contacts_.find({kNear, peer.device});
    return contact == contacts_.end() || contact->second.answered;
  });
  const bool heard_all = surroundings_.knows_all() || context_.peers().size() + 1 >= context_.roster().size();
  if ((heard_all && all_answered) || in_touch >= kLongestWait) context_.neighbours_asked = true;
  // A neighbour whose beacons have not yet been heard has its chance.
  const bool ready =
      anybody && all_answered && in_touch >= 2 * context_.air.beacon_period() && !restorer_.lacks_a_head();
  if (ready || in_touch >= kLongestWait) context_.head_confirmed = true;
}

}  // namespace meshtime
