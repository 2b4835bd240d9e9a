#include "verify/corroboration.h"

#include <fmt/format.h>

#include <map>

#include "device/record/testimony.h"
#include "device/roster/signed_roster.h"
#include "verify/neighbourhoods.h"
#include "verify/standing.h"

namespace meshtime {
namespace {

/// The difference of two times that came from outside, which may lie anywhere.
Nanos distance(Nanos from, Nanos to) {
  Nanos difference = 0;
  if (!__builtin_sub_overflow(to, from, &difference)) return difference;
  return to > from ? std::numeric_limits<Nanos>::max() : std::numeric_limits<Nanos>::min();
}

std::string in_seconds(Nanos span) { return fmt::format("{:.6f} s", static_cast<double>(span) / kSecond); }

template <class T>
std::string clash(std::string_view scale, const std::optional<Interval<T>>& stated,
                  const std::optional<Interval<T>>& said) {
  if (!stated || !said || stated->overlaps(*said)) return {};
  const bool later = said->earliest > stated->latest;
  const Nanos gap =
      later ? distance(stated->latest.ns, said->earliest.ns) : distance(said->latest.ns, stated->earliest.ns);
  return fmt::format("puts its {} at least {} {}", scale, in_seconds(gap), later ? "later" : "earlier");
}

std::string clash(const Answer& stated, const ReadingBounds& said) {
  std::string found = clash("mesh time", stated.interval, said.interval);
  if (found.empty()) found = clash("group time", stated.group_interval, said.group_interval);
  if (found.empty()) found = clash("true time", stated.true_interval, said.true_interval);
  return found;
}

/// How long after the end of the stated interval a holder can have got the entry, which was `age` after
/// `said`.
template <class T>
std::optional<Nanos> overrun(const std::optional<Interval<T>>& stated, const std::optional<Interval<T>>& said,
                             std::optional<Nanos> age) {
  if (!stated || !said || !age) return std::nullopt;
  return std::max<Nanos>(0, distance(stated->latest.ns, distance(-*age, said->latest.ns)));
}

/// Whether two witnesses count together.
using Pairing = std::function<bool(DeviceId, DeviceId)>;

/// An upper bound, from what each witness said of it.
class Ceiling {
 public:
  void add(DeviceId witness, Nanos value) {
    Nanos& least = said_.try_emplace(witness, value).first->second;
    least = std::min(least, value);
  }

  /// The least that both of some pair allow. A lone witness is paired with itself.
  [[nodiscard]] std::optional<Nanos> value(const Pairing& is_pair) const {
    std::optional<Nanos> least;
    for (const auto& [higher, value] : said_) {
      for (const auto& [lower, other] : said_) {
        if (other <= value && (lower != higher || said_.size() == 1) && is_pair(lower, higher))
          least = std::min(least.value_or(value), value);
      }
    }
    return least;
  }

 private:
  std::map<DeviceId, Nanos> said_;
};

/// On one scale, from the stamp's counter reading until witnesses had its record.
template <class T>
class Span {
 public:
  void add(DeviceId witness, const std::optional<Interval<T>>& reading, std::optional<Nanos> age,
           const std::optional<Interval<T>>& held = std::nullopt) {
    if (!reading) return;
    negated_earliest_.add(witness, -reading->earliest.ns);
    if (held) {
      latest_.add(witness, held->latest.ns);
    } else if (age) {
      latest_.add(witness, distance(-*age, reading->latest.ns));
    }
  }

  [[nodiscard]] std::optional<Interval<T>> bounds(const Pairing& is_pair) const {
    const auto earliest = negated_earliest_.value(is_pair);
    const auto latest = latest_.value(is_pair);
    if (!earliest || !latest || -*earliest > *latest) return std::nullopt;
    return Interval<T>{{-*earliest}, {*latest}};
  }

 private:
  Ceiling negated_earliest_, latest_;
};

struct Objection {
  enum Weight : std::uint8_t {
    late_key,  ///< See `is_by_known_key`.
    receipt,
    relied_on,  ///< The issuer itself gave this witness's signed claim as its neighbour's.
  };

  DeviceId witness = 0;
  Weight weight = receipt;
  std::string words;
  bool postdates = false;
};

class Hearing {
 public:
  Hearing(const Entry& entry, std::size_t index, const Roster& named, const Roster& newest)
      : entry_(entry),
        index_(index),
        stated_(entry.stamps.at(index).answer),
        named_(named),
        newest_(newest),
        survey_(named, newest) {}

  void hear(const v1::WitnessClaim& claim) {
    const auto& [witness, said] = claim;
    object({witness, Objection::relied_on,
            clash(stated_, {said.interval, said.group_interval, said.true_interval})});
  }

  void hear(const Receipt& receipt, const Digest& hash) {
    const DeviceId holder = receipt.holder;
    // Whoever has the key of a device that was already shut out has no say.
    if (named_.entry(holder).value_or(RosterEntry{}).revoked) return;
    const auto weight = is_by_known_key(receipt, named_, newest_) ? Objection::receipt : Objection::late_key;
    if (receipt.hash != hash) return object({holder, weight, "was given another entry under this id"});
    const bool same_era = receipt.era == stated_.era.number;
    ReadingBounds said = bounds_at_stamp(receipt, entry_, index_);
    if (!same_era) said.interval.reset();
    static constexpr std::optional<Interval<MeshTime>> kNone;
    const auto& held = same_era ? receipt.interval : kNone;
    found_.holders.insert(holder);
    object({holder, weight, clash(stated_, said)});
    if (held && stated_.interval && held->latest < stated_.interval->earliest)
      object({holder, weight, "held it before its stated time", true});
    if (said.age && *said.age < 0)
      object({holder, weight, "held it before the issuer's counter had that reading"});
    if (weight == Objection::receipt) count(holder, said, held);
  }

  void note_ended_key(DeviceId holder) { ended_.insert(holder); }

  Corroboration finish() {
    for (const Objection& each : objections_) found_.vouching.erase(each.witness);
    for (const DeviceId first : found_.vouching) {
      for (const DeviceId second : found_.vouching)
        found_.vouched = found_.vouched || may_vouch(first, second);
    }
    if (!found_.vouched && survey_.one_is_sound(found_.vouching)) found_.ended = ended_;
    found_.refuted =
        objectors(Objection::relied_on).size() > 1 || survey_.one_is_sound(objectors(Objection::receipt));
    if (!found_.refuted) dismiss_strangers();
    found_.contradicting = objectors(Objection::late_key);
    if (!objections_.empty()) found_.first_objection = {objections_[0].witness, objections_[0].words};
    found_.postdated = std::ranges::any_of(objections_, &Objection::postdates);

    const Pairing is_pair = [&](DeviceId first, DeviceId second) {
      return !found_.vouched || may_vouch(first, second);
    };
    found_.bounds = {mesh_.bounds(is_pair), group_.bounds(is_pair), truth_.bounds(is_pair)};
    if (const auto latest = existed_by_.value(is_pair)) found_.existed_by = MeshTime{*latest};
    found_.most_backdated = overrun_.value(is_pair);
    return std::move(found_);
  }

 private:
  /// An issuer chooses the roster that it names, so it can bring discarded keys back to life.
  [[nodiscard]] bool may_vouch(DeviceId first, DeviceId second) const {
    return !(ended_.contains(first) && ended_.contains(second)) && survey_.one_is_sound(first, second);
  }

  void object(Objection objection) {
    if (!objection.words.empty()) objections_.push_back(std::move(objection));
  }

  void count(DeviceId holder, const ReadingBounds& said, const std::optional<Interval<MeshTime>>& held) {
    if (held) existed_by_.add(holder, held->latest.ns);
    const auto most = std::max({overrun(stated_.interval, held, 0),
                                overrun(stated_.group_interval, said.group_interval, said.age),
                                overrun(stated_.true_interval, said.true_interval, said.age)});
    if (most) overrun_.add(holder, *most);
    mesh_.add(holder, said.interval, said.age, held);
    group_.add(holder, said.group_interval, said.age);
    truth_.add(holder, said.true_interval, said.age);
    const bool states_any = stated_.interval || stated_.group_interval || stated_.true_interval;
    if (states_any && (said.interval || !stated_.interval) &&
        (said.group_interval || !stated_.group_interval) && (said.true_interval || !stated_.true_interval)) {
      found_.vouching.insert(holder);
    }
  }

  [[nodiscard]] std::set<DeviceId> objectors(Objection::Weight least) const {
    std::set<DeviceId> witnesses;
    for (const Objection& each : objections_) {
      if (each.weight >= least) witnesses.insert(each.witness);
    }
    return witnesses;
  }

  /// The issuer may have been moved since the survey, unless a neighbour from the survey still bears it out.
  void dismiss_strangers() {
    const DeviceId issuer = entry_.log.device;
    const auto is_neighbour = [&](DeviceId each) { return survey_.one_is_sound(issuer, each); };
    std::erase_if(objections_, [&](const Objection& each) {
      return survey_.are_apart(issuer, each.witness) && std::ranges::any_of(found_.vouching, is_neighbour);
    });
  }

  const Entry& entry_;
  std::size_t index_;
  const Answer& stated_;
  const Roster& named_;
  const Roster& newest_;
  Neighbourhoods survey_;
  Corroboration found_;
  std::vector<Objection> objections_;
  std::set<DeviceId> ended_;
  Span<MeshTime> mesh_, group_;
  Span<TrueTime> truth_;
  Ceiling existed_by_, overrun_;
};

}  // namespace

std::string Corroboration::dispute(const Roster& roster) const {
  if (contradicting.empty()) return {};
  const std::string first = describe_device(roster, first_objection.first) + " " + first_objection.second;
  if (contradicting.size() == 1) return first + ", so either it or the issuer was faulty";
  return fmt::format("its time is {} by what {} signed: {}{}", refuted ? "contradicted" : "disputed",
                     describe_devices(roster, contradicting), first,
                     refuted ? "" : ". The roster does not show that one of them must have been sound");
}

std::string Corroboration::lateness() const {
  if (!most_backdated || *most_backdated <= kUsualAge) return {};
  return fmt::format(
      "neighbours first saw it up to {} after its stated time, and that delay is the issuer's word",
      in_seconds(*most_backdated));
}

Corroboration corroborate(const Entry& entry, std::size_t index, const Digest& hash,
                          std::span<const Receipt> receipts, const Roster& newest,
                          std::span<const v1::WitnessClaim> claims, bool ended_keys_vouch) {
  const RosterPtr named = named_roster(entry, newest);
  if (!named) return {};
  Hearing hearing(entry, index, *named, newest);
  for (const Receipt& receipt : receipts) {
    hearing.hear(receipt, hash);
    if (!ended_keys_vouch && is_by_ended_key(receipt, entry.stamps[index].answer, newest))
      hearing.note_ended_key(receipt.holder);
  }
  for (const v1::WitnessClaim& claim : claims) hearing.hear(claim);
  return hearing.finish();
}

}  // namespace meshtime
