#include "inquiry/judge/starts.h"

#include <fmt/core.h>

#include "inquiry/names.h"
#include "inquiry/order.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

bool is_signed_by(const PublicKey& key, const Entry& entry, const Roster& roster) {
  return roster.scheme().verify(key, signed_bytes(entry.log.device, encode_payload(entry)), entry.signature);
}

}  // namespace

/// A device may give a false time for a moment after a fault, and be restarted before it can mend.
bool Starts::is_settled(BootId boot, Counter reading) const {
  const Stretches& counter = counters_.of(boot);
  const auto stretch = counter.around(reading);
  return stretch && (*stretch == counter.unbroken.front() || stretch->width() >= kFlagDelay);
}

void Starts::take(const Entry& entry) {
  Start& start = starts_[entry.log.boot];
  const DeviceId issuer = issuer_now(entry, *archive_.roster());
  const auto mark = [&](const Answer& answer) {
    if (answer.counter < Counter{}) return;  // It was captured before this start.
    if (!answer.interval || !in_range(answer.interval) || !is_settled(entry.log.boot, answer.counter)) return;
    start.era = answer.era;
    if (!start.running_by || answer.interval->latest < start.running_by->time)
      start.running_by = {answer.interval->latest, entry.log, entry.seq, issuer};
    if (!start.running_until || answer.interval->earliest > start.running_until->time)
      start.running_until = {answer.interval->earliest, entry.log, entry.seq, issuer};
  };
  for (const Stamp& stamp : entry.stamps) mark(stamp.answer);
  for (const Trail& trail : trails_in(entry)) mark(trail.answer);
}

Bytes Starts::seen_of(BootId boot) const { return to_kept(starts_.at(boot)); }

void Starts::take_again(BootId boot, ByteView seen) {
  Start then;
  from_kept(seen, then);
  Start& start = starts_[boot];
  if (!start.running_by) start.era = then.era;
  if (then.running_by && (!start.running_by || then.running_by->time < start.running_by->time))
    start.running_by = then.running_by;
  if (then.running_until && (!start.running_until || then.running_until->time > start.running_until->time))
    start.running_until = then.running_until;
}

void Starts::attest(BootId boot, Seq size) { starts_[boot].entries = std::max(starts_[boot].entries, size); }

void Starts::report_overlaps(Rows& volume, const Report& report) const {
  const Verifier verifier(archive_.roster());
  const auto genuine = [&](const Mark& mark) {
    const auto entry = volume.entry(mark.log, mark.seq);
    return entry && is_signed(verifier, *entry);
  };
  // Whether one device was surely running as the first before it had stopped as the second.
  const auto began_before_end = [](const Start& first, const Start& second) {
    return first.running_by && second.running_until &&
           first.running_by->issuer == second.running_until->issuer &&
           first.running_by->time < second.running_until->time;
  };
  const auto sound = [&](const Start& start) {
    return start.running_by && start.running_until && genuine(*start.running_by) &&
           genuine(*start.running_until);
  };
  // A thief can sign a second history, which is no fault unless the authority answers for both.
  const Roster& roster = *archive_.roster();
  const std::vector<LogCover> covers = roster.covers(device_);
  const auto stands = [&](BootId boot) {
    return !is_revoked(roster, roster, starts_.at(boot).running_by.value().issuer) ||
           std::ranges::count(covers, boot, &LogCover::boot) > 0;
  };
  // A unit that was replaced while it was cut off runs on under its own key.
  const auto share_a_key = [&](const Start& one, const Start& other) {
    const auto has_signed = [&](const KeyTerm& term, const Start& start) {
      return std::ranges::any_of(
          std::array{start.running_by.value(), start.running_until.value()}, [&](const Mark& mark) {
            return is_signed_by(term.key, volume.entry(mark.log, mark.seq).value(), roster);
          });
    };
    return std::ranges::any_of(roster.keys(device_), [&](const KeyTerm& term) {
      return has_signed(term, one) && has_signed(term, other);
    });
  };
  for (const auto& [boot, start] : starts_) {
    std::optional<BootId> rival;
    const auto gravity = [&](BootId other) {
      return std::pair(share_a_key(start, starts_.at(other)), stands(boot) && stands(other));
    };
    for (const auto& [other_boot, other] : starts_) {
      if (boot == other_boot || start.era != other.era || !began_before_end(start, other) ||
          !began_before_end(other, start) || !sound(start) || !sound(other))
        continue;
      if (!rival || gravity(other_boot) > gravity(*rival)) rival = other_boot;
      if (gravity(*rival) == std::pair(true, stands(boot))) break;
    }
    if (!rival) continue;
    const auto [is_clone, both_stand] = gravity(*rival);
    report({{device_, boot},
            0,
            std::max<Seq>(start.entries, 1) - 1,
            std::nullopt,
            is_clone && both_stand ? FindingKind::overlap : FindingKind::key,
            fmt::format(
                "{} {}",
                is_clone ? kRanBeside
                         : "another unit, with another of the device's keys, ran at the same time as start",
                to_hex(*rival))});
  }
}

}  // namespace meshtime::inquiry
