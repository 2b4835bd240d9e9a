#include "verify/standing.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "common/utc/utc.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

/// Why a key cannot have signed something dated from `made` to `made_by`, or empty if it can.
std::string judge_key_dates(const KeyTerm& term, DeviceId device, std::optional<TrueTime> made,
                            std::optional<TrueTime> made_by) {
  if (term.began && made_by &&
      std::min(*made_by, TrueTime::never() - kKeyDateSlack) + kKeyDateSlack < *term.began) {
    return fmt::format(
        "it is dated before {}, when the key of device {} that signed it came in, so one of those dates is "
        "false",
        format_utc(term.began->ns), device);
  }
  // An authority cannot strike out a witness by revoking it afterwards.
  if (!term.ended || !made || made < std::max(term.ended, term.end_signed)) return {};
  return fmt::format("it is dated after {}, when the key of device {} that signed it was {}",
                     format_utc(term.ended->ns), device, term.revoked ? "revoked" : "retired");
}

}  // namespace

std::optional<TrueTime> earliest_instant(const Answer& answer) {
  return answer.true_interval ? std::optional(answer.true_interval->earliest) : std::nullopt;
}

std::optional<TrueTime> latest_instant(const Answer& answer) {
  return answer.true_interval ? std::optional(answer.true_interval->latest) : std::nullopt;
}

std::string judge_signature(const Roster& newest, std::uint32_t version, DeviceId device, ByteView message,
                            const Signature& signature, std::optional<TrueTime> made,
                            std::optional<TrueTime> made_by) {
  const RosterPtr named = newest.at_version(version);
  if (!named) {
    throw NotProven(fmt::format("it names roster version {}, and this roster file ends at version {}",
                                version, newest.version()));
  }
  const std::vector<KeyTerm> held = newest.keys(device);
  for (const KeyTerm& term : held) {
    if (!is_live(*named, device, term.key) || !newest.scheme().verify(term.key, message, signature)) continue;
    std::string too_early = judge_key_dates(term, device, std::nullopt, made_by);
    if (!term.ended) return too_early;
    if (!too_early.empty()) return too_early;
    // A revocation dates from the end of the newest key, even if this one was retired before.
    if (term.revoked) {
      return describe_revocation(held.front(), device) +
             (revoked_by(newest, device, made)
                  ? "; that reaches back to this record, which stands only on a seal under an earlier "
                    "roster, "
                    "or on its receipts"
                  : "; whoever holds it could have backdated this, so rely on it only with a neighbour's "
                    "receipt or an archive from before then");
    }
    if (made < term.ended) return {};
    return fmt::format(
        "device {} signed with a key that was retired from {}; either it had not yet heard, or somebody else "
        "holds that key",
        device, format_utc(term.ended->ns));
  }
  throw NotProven(fmt::format("the signature is not device {}'s in roster version {}", device, version));
}

std::optional<KeyTerm> revoked_by(const Roster& newest, DeviceId device, std::optional<TrueTime> made) {
  const std::vector<KeyTerm> held = newest.keys(device);
  if (held.empty() || !held.front().revoked || made < held.front().ended) return std::nullopt;
  return held.front();
}

bool mesh_time_follows_signing(const Entry& entry, const KeyTerm& last) {
  const std::optional<OtherDates>& dates = last.other_dates;
  return dates && std::ranges::any_of(entry.stamps, [&](const Stamp& stamp) {
           const Answer& answer = stamp.answer;
           return answer.interval && answer.era.number == dates->era &&
                  answer.interval->earliest > dates->signed_at;
         });
}

std::string describe_revocation(const KeyTerm& last, DeviceId device) {
  return fmt::format("device {}'s key was revoked from {}{}", device,
                     format_utc(last.ended.value_or(TrueTime{}).ns),
                     last.end_signed ? ", by an update signed at " + format_utc(last.end_signed->ns) : "");
}

bool is_anchored(const Entry& entry) {
  return std::ranges::any_of(entry.stamps, [](const Stamp& stamp) { return stamp.answer.anchored; });
}

std::optional<std::string> judge_receipt(const Receipt& receipt, const Roster& newest, bool anchored) {
  if (receipt.holder == receipt.log.device) return std::nullopt;
  Answer dated{.true_interval = receipt.reading.true_interval};
  if (!dated.true_interval && anchored && receipt.interval)
    dated.true_interval = {{receipt.interval->earliest.ns}, {receipt.interval->latest.ns}};
  const Bytes message = signed_bytes(receipt);
  for (const KeyTerm& term : newest.keys(receipt.holder)) {
    if (newest.scheme().verify(term.key, message, receipt.signature))
      return judge_key_dates(term, receipt.holder, earliest_instant(dated), latest_instant(dated));
  }
  return std::nullopt;
}

std::string judge_witness(const Roster& newest, DeviceId device, std::optional<TrueTime> made) {
  const auto last = revoked_by(newest, device, made);
  return last ? fmt::format("it relies on device {}, but {}", device, describe_revocation(*last, device))
              : "";
}

}  // namespace meshtime
