#include "verify/standing.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "common/utc/utc.h"
#include "device/record/record.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

/// How far the authority's clock may be from true time without remark.
constexpr Nanos kKeyDateSlack = 600 * kSecond;

bool is_well_before(TrueTime first, TrueTime second) {
  return std::min(first, TrueTime::never() - kKeyDateSlack) + kKeyDateSlack < second;
}

/// The authority's dates are in true time, and mesh time may be any distance from that.
std::string anachronism(const Entry& entry, const KeyTerm& term) {
  for (const Stamp& stamp : entry.stamps) {
    const auto& made = stamp.answer.true_interval;
    if (made && term.began && is_well_before(made->latest, *term.began)) {
      return fmt::format(
          "it is dated before {}, when the key of device {} that signed it came in, so one of those dates is "
          "false",
          format_utc(term.began->ns), entry.log.device);
    }
    if (made && term.ended && !term.revoked && is_well_before(*term.ended, made->earliest)) {
      return fmt::format(
          "device {} signed with a key that was retired from {}; either it had not yet heard, or somebody "
          "else holds that key",
          entry.log.device, format_utc(term.ended->ns));
    }
  }
  return {};
}

}  // namespace

RosterPtr named_roster(const Entry& entry, const Roster& newest) {
  const auto& binding = entry.terms.binding;
  const RosterPtr bound = binding ? newest.find(entry.terms.roster_version, binding->digest) : nullptr;
  return bound ? bound : newest.at_version(entry.terms.roster_version);
}

bool is_revoked(const Roster& newest, const Roster& then, DeviceId device) {
  return std::ranges::any_of(newest.keys(device), [&](const KeyTerm& term) {
    return term.revoked && term.key == then.entry(device).value_or(RosterEntry{}).key;
  });
}

bool is_revoked(const Roster& newest, const Entry& entry) {
  const RosterPtr named = named_roster(entry, newest);
  return is_revoked(newest, named ? *named : newest, entry.log.device);
}

std::string describe_disowned(DeviceId device) {
  return fmt::format(
      "device {} was revoked, and nothing here shows that the authority covers this entry, so a thief may "
      "have made it",
      device);
}

std::string judge_signature(const Entry& entry, ByteView payload, const Roster& named, const Roster& newest) {
  const DeviceId device = entry.log.device;
  const Bytes message = signed_bytes(device, payload);
  for (const KeyTerm& term : newest.keys(device)) {
    if (is_live(named, device, term.key) && newest.scheme().verify(term.key, message, entry.signature))
      return anachronism(entry, term);
  }
  throw NotProven(
      fmt::format("the signature is not device {}'s in roster version {}", device, named.version()));
}

bool is_by_known_key(const Receipt& receipt, const Roster& named, const Roster& newest) {
  const std::vector<KeyTerm> held = newest.keys(receipt.holder);
  return held.size() == 1 ? is_live(named, receipt.holder, held[0].key)
                          : named.verify(receipt.holder, signed_bytes(receipt), receipt.signature);
}

bool is_by_ended_key(const Receipt& receipt, const Answer& stated, const Roster& newest) {
  if (!stated.true_interval && !stated.time) return false;
  const TrueTime date = stated.true_interval ? stated.true_interval->earliest : TrueTime{stated.time->ns};
  return std::ranges::any_of(newest.keys(receipt.holder), [&](const KeyTerm& term) {
    return term.ended && !term.heir && is_well_before(*term.ended, date) &&
           newest.scheme().verify(term.key, signed_bytes(receipt), receipt.signature);
  });
}

}  // namespace meshtime
