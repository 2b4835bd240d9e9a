#include "host/daemon/alarm_board.h"

#include <algorithm>

#include "common/base/text.h"
#include "device/record/bit_coder.h"
#include "device/record/tries.h"
#include "host/daemon/alarm_proof.h"
#include "verify/standing.h"

namespace meshtime {
namespace {

enum Kind : std::uint8_t { kPiece, kList };
constexpr std::size_t kDatagramBytes = 1000;
constexpr std::size_t kDatagramsForAList = 48;
constexpr std::size_t kMostPieces = 128;
/// Of one gateway's. It is more than any burst has.
constexpr std::size_t kMostAwaitedPieces = 8 * kMostPieces;
constexpr Nanos kCostOfTelling = 2 * kSecond;
constexpr Nanos kToldAtOnce = 16;
constexpr Nanos kSaveAgesEvery = 3600 * kSecond;

std::optional<Nanos> time_between(const Answer& then, const Answer& now) {
  if (then.time && now.time && then.era == now.era)
    return std::max<Nanos>(wrapped_difference(now.time->ns, then.time->ns), 0);
  if (!then.true_interval || !now.true_interval) return std::nullopt;
  return std::max<Nanos>(wrapped_difference(now.true_interval->earliest.ns, then.true_interval->latest.ns),
                         0);
}

/// Null unless the entry was signed under a version of this very history.
RosterPtr bound_roster(const std::shared_ptr<const Entry>& entry, const Roster& roster) {
  if (!entry) return nullptr;
  const Terms& terms = entry->terms;
  return terms.binding ? roster.find(terms.roster_version, terms.binding->digest)
                       : named_roster(*entry, roster);
}

}  // namespace

void AlarmBoard::write(Writer& out, const Posted& alarm, HostTime now) {
  out.sized(bytes_of(to_string(alarm.id)));
  out.sized(bytes_of(alarm.label));
  out.varint(alarm.data ? alarm.data->size() + 1 : 0);
  if (alarm.data) out.raw(*alarm.data);
  out.natural(std::min<Nanos>((now - alarm.arrived) / kMillisecond, INT32_MAX));
  out.natural(alarm.delay ? *alarm.delay / kMillisecond + 1 : 0);
}

AlarmBoard::Key AlarmBoard::key_of(const Posted& alarm) {
  Writer named;
  write(named, {alarm.id, alarm.label, alarm.data}, {});
  return Reader(sha256(named.view())).word<Key>();
}

std::vector<Bytes> AlarmBoard::pieces_of(const Posted& alarm, HostTime now) {
  const ByteView proof = *alarm.proof;
  std::vector<Bytes> pieces;
  for (std::size_t first = 0; first < proof.size(); first += kDatagramBytes) {
    Writer out;
    out.byte(kPiece);
    out.word(key_of(alarm));
    out.varint(alarm.id.index);
    out.natural((now - alarm.arrived) / kMillisecond);
    out.varint((proof.size() - 1) / kDatagramBytes);
    out.varint(pieces.size());
    out.raw(proof.subspan(first, std::min(kDatagramBytes, proof.size() - first)));
    pieces.push_back(out.take());
  }
  return pieces;
}

AlarmBoard::Partial& AlarmBoard::partial_from(DeviceId from, Key key, std::size_t count) {
  std::list<Partial>& partials = partial_[from];
  const auto known = std::ranges::find_if(
      partials, [&](const Partial& one) { return one.key == key && one.pieces.size() == count; });
  if (known != partials.end()) {
    partials.splice(partials.begin(), partials, known);
    return partials.front();
  }
  std::size_t awaited = count;
  partials.remove_if([&](const Partial& one) { return (awaited += one.pieces.size()) > kMostAwaitedPieces; });
  return partials.emplace_front(Partial{key, std::vector<Bytes>(count)});
}

std::vector<AlarmBoard::Key> AlarmBoard::post_all(const std::shared_ptr<const Entry>& entry,
                                                  const SharedBytes& proof, const Roster& roster,
                                                  const std::function<Answer()>& present, HostTime now) {
  std::vector<Key> keys;
  for (std::size_t index = 0; entry && index < entry->stamps.size(); ++index) {
    if (!entry->stamps[index].urgent) continue;
    if (const auto key = post(posted(entry, index, proof, present(), now), roster)) keys.push_back(*key);
  }
  return keys;
}

void AlarmBoard::take_piece(DeviceId from, Reader in, const Roster& roster,
                            const std::function<Answer()>& present, HostTime now) {
  const auto key = in.word<Key>();
  in.varint();            // Its index. The proof is as good for the other alarms of its entry.
  in.natural(INT32_MAX);  // However long the sender has had it, it is news here.
  const std::size_t count = in.varint(kMostPieces - 1) + 1;
  const std::size_t place = in.varint(count - 1);
  const auto known = alarms_.find(key);
  if (!in.ok() || in.rest().size() > kDatagramBytes || gone_.contains(key) ||
      (known != alarms_.end() && known->second.proof))
    return;
  Partial& partial = partial_from(from, key, count);
  partial.pieces[place].assign(in.rest().begin(), in.rest().end());
  if (std::ranges::any_of(partial.pieces, [](const Bytes& piece) { return piece.empty(); })) return;
  Writer proof;
  for (const Bytes& piece : partial.pieces) proof.raw(piece);
  partial_[from].pop_front();
  const SharedBytes whole = std::make_shared<const Bytes>(proof.take());
  post_all(open(*whole, roster), whole, roster, present, now);
}

AlarmBoard::Posted AlarmBoard::posted(std::shared_ptr<const Entry> entry, std::size_t index,
                                      SharedBytes proof, const Answer& present, HostTime now) {
  const Stamp& stamp = entry->stamps[index];
  return {{entry->log, entry->seq, index},     stamp.label,      stamp.data,      now,
          time_between(stamp.answer, present), std::move(proof), std::move(entry)};
}

std::shared_ptr<const Entry> AlarmBoard::open(ByteView proof, const Roster& roster) const {
  std::shared_ptr<const Entry> entry = open_alarm_proof(proof, roster);
  for (const RosterPtr& rival : rivals_) entry = entry ? entry : open_alarm_proof(proof, *rival);
  return entry;
}

void AlarmBoard::name(Posted& alarm, const Roster& roster, const inquiry::Whereabouts& whereabouts) const {
  // Its number may be another device's by now, so only the entry says whose it is.
  const RosterPtr then = bound_roster(alarm.entry, roster);
  const auto knows_it = [&](const RosterPtr& rival) { return bound_roster(alarm.entry, *rival) != nullptr; };
  const auto rival = then ? rivals_.end() : std::ranges::find_if(rivals_, knows_it);
  // The roster that named it may have come by the cable, before a restart.
  if (!then && rival == rivals_.end() && !alarm.name.empty()) return;
  alarm.issuer = alarm.id.log.device;
  alarm.name = std::to_string(alarm.issuer);
  if (!alarm.entry) return;
  const Entry& entry = *alarm.entry;
  if (rival != rivals_.end()) {
    name(alarm, **rival, {**rival, alarm.issuer});
    std::optional<DeviceId> here;
    for (const KeyTerm& term : (*rival)->keys(alarm.issuer))
      here = here || term.heir ? here : roster.holder(term.key);
    // A device that only the other branch has must not mark the one that has its number here.
    alarm.issuer = here.value_or(kMaxDevices + alarm.issuer);
    if (here && is_revoked(roster, roster, *here) && !is_revoked(**rival, entry)) alarm.name += " [revoked]";
    return;
  }
  const RosterEntry listed = (then ? *then : roster).entry(alarm.issuer).value_or(RosterEntry{});
  alarm.issuer = inquiry::issuer_now(entry, roster);
  alarm.name = listed.name.empty() ? std::to_string(alarm.issuer) : listed.name;
  if (is_revoked(roster, entry)) alarm.name += " [revoked]";
  alarm.place = then ? whereabouts.of(entry, entry.stamps[alarm.id.index].answer) : listed.place;
}

std::optional<AlarmBoard::Key> AlarmBoard::post(Posted alarm, const Roster& roster) {
  const Key key = key_of(alarm);
  const auto known = alarms_.find(key);
  // Old ones come again whenever an archive is filled anew, and the gateway may then have no time.
  if (known == alarms_.end() && alarm.delay >= kKeptFor && !gone_.contains(key)) {
    note_gone(key);
    ++changes_;
  }
  if (known == alarms_.end() ? gone_.contains(key) : known->second.entry != nullptr) return std::nullopt;
  Posted& kept = alarms_.try_emplace(key, alarm).first->second;
  kept.proof = std::move(alarm.proof);
  kept.entry = std::move(alarm.entry);
  name(kept, roster, {roster, kept.id.log.device});
  if (known != alarms_.end()) return std::nullopt;
  kept.save_at_age = ipc::Alarm::kNewsFor;
  ++arrived_;
  ++changes_;
  shed_excess();
  return alarms_.contains(key) ? std::optional(key) : std::nullopt;
}

/// Orders alarms by how little they tell: first those of the device that has most, under its commonest label.
class AlarmBoard::Worth {
 public:
  explicit Worth(const std::map<Key, Posted>& alarms) {
    for (const auto& [key, alarm] : alarms) {
      ++of_device_[alarm.issuer];
      ++of_label_[{alarm.issuer, alarm.label}];
    }
  }
  [[nodiscard]] auto of(const Posted& alarm) const {
    return std::tuple(-of_device_.at(alarm.issuer), -of_label_.at({alarm.issuer, alarm.label}),
                      alarm.arrived - alarm.delay.value_or(0), alarm.id);
  }

 private:
  std::unordered_map<DeviceId, int> of_device_;
  std::map<std::pair<DeviceId, std::string_view>, int> of_label_;
};

void AlarmBoard::shed_excess() {
  if (alarms_.size() <= kMaxAlarms) return;
  const Worth worth(alarms_);
  note_gone(
      std::ranges::min_element(alarms_, {}, [&](const auto& each) { return worth.of(each.second); })->first);
}

void AlarmBoard::note_gone(Key key) {
  alarms_.erase(key);
  if (gone_.insert(key).second) gone_in_order_.push_back(key);
  if (gone_.size() <= kMaxGone) return;
  gone_.erase(gone_in_order_.front());
  gone_in_order_.pop_front();
}

void AlarmBoard::take(const ArchiveBatch& batch, const Roster& roster, const std::function<Answer()>& present,
                      HostTime now) {
  for (Bytes& found : alarm_proofs_in(batch)) {
    const SharedBytes proof = std::make_shared<const Bytes>(std::move(found));
    const auto entry = open_alarm_proof(*proof, roster);
    for (const Key key : post_all(entry, proof, roster, present, now)) {
      HostTime& paid_at = paid_at_[entry->log.device];
      if (paid_at - now >= kCostOfTelling * kToldAtOnce) continue;
      paid_at = std::max(paid_at, now) + kCostOfTelling;
      untold_.push_back(key);
    }
  }
}

void AlarmBoard::recall(Bytes proof, const Roster& roster, const Answer& present, HostTime now,
                        bool was_there) {
  const SharedBytes shared = std::make_shared<const Bytes>(std::move(proof));
  const auto entry = open(*shared, roster);
  if (!entry) unopened_.push_back(*shared);
  if (unopened_.size() > kMaxAlarms) unopened_.pop_front();
  for (std::size_t index = 0; entry && index < entry->stamps.size(); ++index) {
    Posted alarm = posted(entry, index, shared, present, now);
    if (!entry->stamps[index].urgent) continue;
    if (was_there && !was_restored_ && alarm.delay && alarm.delay < kKeptFor) {
      alarm.arrived = now - std::exchange(*alarm.delay, 0);
    } else if (was_there && !was_restored_ && entry->era.number < roster.era().number) {
      alarm.arrived = now - ipc::Alarm::kNewsFor;
    }
    post(std::move(alarm), roster);
  }
}

void AlarmBoard::set_rivals(std::vector<RosterPtr> rivals) {
  const auto head = [](const RosterPtr& each) { return each->head(); };
  if (!std::ranges::equal(rivals, rivals_, {}, head, head)) reviewed_head_ = {};
  rivals_ = std::move(rivals);
}

void AlarmBoard::review(const Roster& roster, const Answer& present, HostTime now) {
  const bool is_new_roster = std::exchange(reviewed_head_, roster.head()) != roster.head();
  if (is_new_roster) {
    for (Bytes& proof : std::exchange(unopened_, {})) recall(std::move(proof), roster, present, now, false);
  }
  std::map<DeviceId, inquiry::Whereabouts> whereabouts;
  std::map<SharedBytes, std::shared_ptr<const Entry>> opened;
  for (auto next = alarms_.begin(); next != alarms_.end();) {
    auto& [key, alarm] = *next++;
    if (is_new_roster) {
      // An entry's era has no name until the roster holds the version that it was signed under.
      if (alarm.proof && (!alarm.entry || !alarm.delay)) {
        auto& entry = opened[alarm.proof];
        if (!entry) entry = open(*alarm.proof, roster);
        if (entry && alarm.id.index < entry->stamps.size()) alarm.entry = entry;
      }
      const DeviceId number = alarm.id.log.device;
      name(alarm, roster, whereabouts.try_emplace(number, roster, number).first->second);
    }
    if (!alarm.entry || (alarm.delay && !alarm.restored)) continue;
    const std::optional<Nanos> since = time_between(alarm.entry->stamps[alarm.id.index].answer, present);
    if (!since) continue;
    const Nanos raised_ago = std::min(*since, 2 * kKeptFor);
    if (!alarm.delay) {
      alarm.delay = std::max<Nanos>(raised_ago - (now - alarm.arrived), 0);
      ++changes_;
    }
    alarm.arrived = std::min(alarm.arrived, now - (raised_ago - *alarm.delay));
    alarm.restored = false;
    if (alarm.delay >= kKeptFor) note_gone(key);
  }
}

void AlarmBoard::take(const Bulletin& bulletin, const Roster& roster, const std::function<Answer()>& present,
                      HostTime now) {
  Reader in(bulletin.bytes);
  const std::uint8_t kind = in.byte();
  if (kind == kPiece) take_piece(bulletin.gateway, in, roster, present, now);
  if (kind == kList) answer_list(bulletin.gateway, in, now);
}

void AlarmBoard::answer_list(DeviceId to, Reader in, HostTime now) {
  const auto first = in.word<Key>();
  const auto last = in.word<Key>();
  std::set<Key> held;
  while (!in.rest().empty()) held.insert(in.word<Key>());
  std::vector<const Posted*> lacking;
  for (auto each = alarms_.lower_bound(first); in.ok() && each != alarms_.end() && each->first <= last;
       ++each) {
    if (each->second.proof && !held.contains(each->first)) lacking.push_back(&each->second);
  }
  if (lacking.empty()) return;
  const Worth worth(alarms_);
  std::ranges::sort(lacking, {}, [&](const Posted* each) { return worth.of(*each); });
  // One that the other cannot check, as its roster is behind, must not keep the rest from it.
  if (random_.below(4) == 0)
    std::rotate(lacking.begin(), lacking.begin() + random_.below(std::ssize(lacking)), lacking.end());
  // A long list comes in parts, and a flood in the first must leave room for the best of each other.
  const std::size_t most =
      std::clamp(replies_.size() + kDatagramsForAList / 3, kDatagramsForAList, 4 * kDatagramsForAList);
  for (; replies_.size() < most && !lacking.empty(); lacking.pop_back()) {
    for (Bytes& piece : pieces_of(*lacking.back(), now)) replies_.push_back({to, std::move(piece)});
  }
}

void AlarmBoard::add_lists(DeviceId to, std::vector<Bulletin>& bulletins) const {
  auto next = alarms_.begin();
  for (Key first = 0;; first = next->first) {
    Writer keys;
    for (; next != alarms_.end() && keys.view().size() < kDatagramBytes; ++next) {
      if (next->second.proof) keys.word(next->first);
    }
    Writer out;
    out.byte(kList);
    out.word(first);
    out.word<Key>(next == alarms_.end() ? UINT64_MAX : next->first - 1);
    out.raw(keys.view());
    bulletins.push_back({to, out.take()});
    if (next == alarms_.end()) return;
  }
}

std::vector<Bulletin> AlarmBoard::run(const std::vector<DeviceId>& in_touch, HostTime now) {
  std::vector<Bulletin> bulletins = std::exchange(replies_, {});
  for (const Key key : std::exchange(untold_, {})) {
    if (!alarms_.contains(key)) continue;
    for (const Bytes& piece : pieces_of(alarms_.at(key), now)) {
      for (const DeviceId gateway : in_touch) bulletins.push_back({gateway, piece});
    }
  }
  if (now < list_at_) return bulletins;
  list_at_ = now + kListEvery;
  for (auto next = alarms_.begin(); next != alarms_.end();) {
    auto& [key, alarm] = *next++;
    const Nanos age = now - alarm.arrived;
    if (age < std::min(alarm.save_at_age, kKeptFor)) continue;
    // So that a start with no time does not take it for news, or keep it much too long.
    alarm.save_at_age =
        age < ipc::Alarm::kNewsFor ? ipc::Alarm::kNewsFor : age + kSaveAgesEvery - now.ns % kSaveAgesEvery;
    ++changes_;
    if (age >= kKeptFor) note_gone(key);
  }
  std::erase_if(paid_at_, [&](const auto& each) { return each.second <= now; });
  if (!in_touch.empty()) add_lists(in_touch[random_.next() % in_touch.size()], bulletins);
  return bulletins;
}

Nanos AlarmBoard::listed_age(const Posted& alarm, HostTime now) const {
  const Nanos age = now - alarm.arrived;
  const Nanos most = age < ipc::Alarm::kNewsFor ? ipc::Alarm::kNewsFor - kSecond : kKeptFor;
  return alarm.restored ? std::max(age, std::min(age + since_saved_, most)) : age;
}

ipc::Alarms AlarmBoard::list(HostTime now) const {
  ipc::Alarms all{.arrived = arrived_};
  std::vector<const Posted*> newest_first;
  newest_first.reserve(alarms_.size());
  for (const auto& [key, alarm] : alarms_) newest_first.push_back(&alarm);
  std::ranges::sort(newest_first, std::greater(), [&](const Posted* each) {
    return std::tuple(-listed_age(*each, now), each->arrived, each->id);
  });
  for (const Posted* alarm : newest_first) {
    // Its event may have come long before its stamp.
    const bool is_undated = alarm->entry && may_be_a_retry(*alarm->entry, alarm->id.index);
    all.alarms.push_back({to_string(alarm->id), alarm->issuer, alarm->name, alarm->place, alarm->label,
                          alarm->data, listed_age(*alarm, now), is_undated ? std::nullopt : alarm->delay});
  }
  return all;
}

Bytes AlarmBoard::save(HostTime now) const {
  Writer out;
  out.zigzag(0);
  Writer gone;
  for (const Key key : gone_in_order_) gone.word(key);
  out.sized(gone.view());
  std::multimap<StampId, const Posted*> by_id;
  for (const auto& [key, alarm] : alarms_) by_id.emplace(alarm.id, &alarm);
  const Posted* last = nullptr;
  for (const auto& [id, alarm] : by_id) {
    write(out, *alarm, now);
    const SharedBytes& proof = alarm->proof;
    const bool is_shared = last != nullptr && last->id.log == id.log && last->id.seq == id.seq &&
                           last->proof && proof && *last->proof == *proof;
    const bool fits =
        proof && out.view().size() + proof->size() + kMaxAlarms * kDatagramBytes <= kMaxSavedBytes;
    out.sized(fits && !is_shared ? ByteView(*proof) : ByteView());
    out.varint(alarm->issuer);
    out.sized(bytes_of(alarm->name));
    out.sized(bytes_of(alarm->place));
    last = alarm;
  }
  return out.take();
}

void AlarmBoard::restore(ByteView saved, HostTime now, Nanos date, Nanos since_saved) {
  Reader in(saved);
  // Up to 0.5, the file began with the host's date instead, and was saved only when an alarm came. So that
  // date alone can keep old ones from ringing. It drops none.
  const Nanos saved_on = in.zigzag(INT64_MAX / kMillisecond) * kMillisecond;
  const bool lists_the_gone = saved_on == 0;
  if (!lists_the_gone)
    now = now - std::clamp<Nanos>(wrapped_difference(date, saved_on), 0, ipc::Alarm::kNewsFor);
  if (lists_the_gone) {
    since_saved_ = std::clamp<Nanos>(since_saved, 0, kKeptFor);
    for (Reader gone(in.sized()); gone.rest().size() >= sizeof(Key);) note_gone(gone.word<Key>());
  }
  for (Posted last; !in.rest().empty() && alarms_.size() < kMaxAlarms;) {
    const std::optional<StampId> id = parse_stamp_id(as_text(in.sized()));
    Posted alarm{.id = id.value_or(StampId{}), .label = std::string(as_text(in.sized())), .restored = true};
    if (const std::size_t size = in.varint(kMaxDataBytes + 1); size > 0) {
      const ByteView data = in.raw(size - 1);
      alarm.data.emplace(data.begin(), data.end());
    }
    alarm.arrived = now - in.natural(INT32_MAX) * kMillisecond;
    if (const Nanos delay = in.natural(INT32_MAX); delay > 0) alarm.delay = (delay - 1) * kMillisecond;
    if (const ByteView proof = in.sized(); !proof.empty()) {
      alarm.proof = std::make_shared<const Bytes>(proof.begin(), proof.end());
    } else if (alarm.id.log == last.id.log && alarm.id.seq == last.id.seq) {
      alarm.proof = last.proof;
    }
    if (lists_the_gone) {
      alarm.issuer = static_cast<DeviceId>(in.varint(2 * kMaxDevices));
      alarm.name = as_text(in.sized());
      alarm.place = as_text(in.sized());
      if (printable(alarm.name + alarm.place) != alarm.name + alarm.place) alarm.name = alarm.place = "";
    }
    if (in.ok() && id && label_problem(alarm.label).empty()) alarms_.try_emplace(key_of(alarm), alarm);
    last = std::move(alarm);
  }
  was_restored_ = in.ok() && lists_the_gone;
  reviewed_head_ = {};
}

}  // namespace meshtime
