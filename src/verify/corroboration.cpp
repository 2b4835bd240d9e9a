#include "verify/corroboration.h"

#include <fmt/format.h>

#include <map>

#include "device/record/testimony.h"
#include "device/roster/signed_roster.h"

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

/// The second least of what different witnesses said, or what the only one did.
class SecondLeast {
 public:
  void add(DeviceId witness, Nanos value) {
    Nanos& least = said_.try_emplace(witness, value).first->second;
    least = std::min(least, value);
  }

  [[nodiscard]] std::size_t witnesses() const { return said_.size(); }
  [[nodiscard]] std::optional<Nanos> value() const {
    std::vector<Nanos> values;
    for (const auto& [witness, value] : said_) values.push_back(value);
    std::sort(values.begin(), values.end());
    return values.empty() ? std::nullopt : std::optional(values[values.size() > 1 ? 1 : 0]);
  }

 private:
  std::map<DeviceId, Nanos> said_;
};

template <class T>
class SecondBest {
 public:
  void add(DeviceId witness, const std::optional<Interval<T>>& said) {
    if (!said) return;
    negated_earliest_.add(witness, -said->earliest.ns);
    latest_.add(witness, said->latest.ns);
  }

  [[nodiscard]] std::optional<Interval<T>> bounds() const {
    const auto earliest = negated_earliest_.value();
    const auto latest = latest_.value();
    if (!earliest || !latest || -*earliest > *latest) return std::nullopt;
    return Interval<T>{{-*earliest}, {*latest}};
  }

 private:
  SecondLeast negated_earliest_, latest_;
};

class Hearing {
 public:
  Hearing(const Entry& entry, std::size_t index)
      : entry_(entry), index_(index), stated_(entry.stamps.at(index).answer) {}

  void object(DeviceId witness, const std::string& objection) {
    if (objection.empty()) return;
    if (found_.contradicting.empty()) found_.first_objection = {witness, objection};
    found_.contradicting.insert(witness);
  }

  void hear(const Receipt& receipt) {
    const DeviceId holder = receipt.holder;
    const bool same_era = receipt.era == stated_.era.number;
    ReadingBounds said = bounds_at_stamp(receipt, entry_, index_);
    if (!same_era) said.interval.reset();
    found_.holders.insert(holder);
    object(holder, clash(stated_, said));
    static constexpr std::optional<Interval<MeshTime>> kNone;
    const auto& held = same_era ? receipt.interval : kNone;
    if (held) existed_by_.add(holder, held->latest.ns);
    if (held && stated_.interval && held->latest < stated_.interval->earliest) {
      found_.postdated = true;
      object(holder, "held it before its stated time");
    }
    if (said.age && *said.age < 0) object(holder, "held it before the issuer's counter had that reading");
    const auto most = std::max({overrun(stated_.interval, held, 0),
                                overrun(stated_.group_interval, said.group_interval, said.age),
                                overrun(stated_.true_interval, said.true_interval, said.age)});
    if (most) overrun_.add(holder, *most);
    mesh_.add(holder, said.interval);
    group_.add(holder, said.group_interval);
    truth_.add(holder, said.true_interval);
    const bool states_any = stated_.interval || stated_.group_interval || stated_.true_interval;
    if (states_any && (said.interval || !stated_.interval) &&
        (said.group_interval || !stated_.group_interval) && (said.true_interval || !stated_.true_interval)) {
      found_.vouching.insert(holder);
    }
  }

  Corroboration finish() {
    for (const DeviceId witness : found_.contradicting) found_.vouching.erase(witness);
    found_.bounds = {mesh_.bounds(), group_.bounds(), truth_.bounds()};
    if (const auto latest = existed_by_.value()) found_.existed_by = MeshTime{*latest};
    found_.most_backdated = overrun_.value();
    found_.dating = overrun_.witnesses();
    return std::move(found_);
  }

 private:
  const Entry& entry_;
  std::size_t index_;
  const Answer& stated_;
  Corroboration found_;
  SecondBest<MeshTime> mesh_, group_;
  SecondBest<TrueTime> truth_;
  SecondLeast existed_by_, overrun_;
};

}  // namespace

std::string Corroboration::dispute(const Roster& roster) const {
  if (contradicting.empty()) return {};
  const std::string first = describe_device(roster, first_objection.first) + " " + first_objection.second;
  if (!refutes()) return first + ", so either it or the issuer was faulty";
  return fmt::format("its time is contradicted by what {} signed: {}",
                     describe_devices(roster, contradicting), first);
}

std::string Corroboration::lateness() const {
  if (!most_backdated || *most_backdated <= kUsualAge) return {};
  return fmt::format(
      "neighbours first saw it up to {} after its stated time, and that delay is the issuer's word",
      in_seconds(*most_backdated));
}

Corroboration corroborate(const Entry& entry, std::size_t index, const Digest& hash,
                          std::span<const Receipt> receipts, std::span<const v1::WitnessClaim> claims) {
  Hearing hearing(entry, index);
  for (const Receipt& receipt : receipts) {
    if (receipt.hash == hash) {
      hearing.hear(receipt);
    } else {
      hearing.object(receipt.holder, "was given another entry under this id");
    }
  }
  for (const auto& [witness, said] : claims) {
    hearing.object(witness, clash(entry.stamps.at(index).answer,
                                  {said.interval, said.group_interval, said.true_interval}));
  }
  return hearing.finish();
}

}  // namespace meshtime
