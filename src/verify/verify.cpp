#include "verify/verify.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "common/base/wide.h"
#include "device/roster/signed_roster.h"
#include "verify/standing.h"

namespace meshtime {
namespace {

/// The name of the first field in which two answers differ, `reason` aside; empty if there is none.
std::string_view first_difference(const Answer& stated, const Answer& derived) {
  if (stated.status != derived.status) return "status";
  if (stated.time != derived.time) return "time";
  if (stated.interval != derived.interval) return "interval";
  if (stated.anchored != derived.anchored) return "anchored mark";
  if (stated.group.high != derived.group.high) return "group";
  if (stated.group_interval != derived.group_interval) return "group interval";
  if (stated.true_interval != derived.true_interval) return "bound on true time";
  if (stated.interval && stated.era.number != derived.era.number) return "era";
  return {};
}

void check_terms(const Terms& stated, const Roster& roster) {
  Terms terms = terms_of(roster);
  if (!stated.binding) terms.binding.reset();
  if (stated.binding && terms.binding && stated.binding->digest != terms.binding->digest) {
    throw NotProven(
        fmt::format("this roster's version {} is not the one that the record was signed under: the authority "
                    "has signed two",
                    stated.roster_version));
  }
  if (stated != terms) throw NotProven("the record's ratings are not the roster's");
}

/// A new era may start this far ahead of the last.
constexpr Nanos kEraLead = 660 * kSecond;

/// With no true time, that is a hint and no proof. Where the revocation has no date in the stamp's era,
/// `lead` is allowed for each era.
bool seems_to_follow_revocation(const Entry& entry, const Roster& newest, Nanos lead) {
  const auto dates = revoked_by(newest, entry.log.device, TrueTime::never()).value_or(KeyTerm{}).other_dates;
  return std::ranges::any_of(entry.stamps, [&](const Stamp& stamp) {
    const Answer& answer = stamp.answer;
    if (answer.true_interval || !answer.interval) return false;
    if (dates && dates->era == answer.era.number && dates->effective != MeshTime::never())
      return answer.interval->earliest >= dates->effective;
    const Wide made = answer.interval->earliest.ns - Wide{answer.era.number} * lead;
    return made > 0 && revoked_by(newest, entry.log.device, TrueTime{static_cast<Nanos>(made)});
  });
}

void require_unrefuted(const Corroboration& corroboration, const Roster& roster) {
  if (corroboration.refutes()) throw Contradicted(corroboration.dispute(roster));
}

/// The receipts that count for the record. It adds a caution for the first that does not.
std::vector<Receipt> sound_receipts(VerifiedRecord& record, std::span<const Receipt> receipts,
                                    const Roster& newest) {
  std::vector<Receipt> sound;
  std::string first_problem;
  for (const Receipt& receipt : receipts) {
    const bool here = receipt.log == record.entry.log && receipt.seq == record.entry.seq;
    const std::string problem =
        here ? judge_receipt(receipt, newest, is_anchored(record.entry)).value_or("its signature is false")
             : "it is for another record";
    if (problem.empty()) sound.push_back(receipt);
    if (!problem.empty() && first_problem.empty())
      first_problem = fmt::format("the receipt of {} was set aside: {}",
                                  describe_device(newest, receipt.holder), problem);
  }
  record.caution += (record.caution.empty() || first_problem.empty() ? "" : "; ") + first_problem;
  return sound;
}

}  // namespace

void require_standing(const Entry& entry, const SignatureCheck& checked, std::span<const Receipt> receipts,
                      const Roster& newest) {
  if (!checked.revoked) return;
  // An update may have been signed at any time if it has no date, or one from before there was a roster.
  const auto& dated = checked.revoked->end_signed;
  const Nanos signed_at =
      (dated && *dated >= newest.sealed() - kKeyDateSlack ? *dated : TrueTime::never()).ns;
  const bool anchored = is_anchored(entry);
  std::set<DeviceId> in_time;
  for (const Receipt& receipt : receipts) {
    const auto& [mesh, group, truth, age] = receipt.reading;
    const bool early = (anchored && receipt.interval && receipt.interval->latest.ns < signed_at) ||
                       (truth && age && truth->latest.ns + *age < signed_at);
    if (early && receipt.hash == checked.hash && judge_receipt(receipt, newest, anchored) == "")
      in_time.insert(receipt.holder);
  }
  if (std::ssize(in_time) > newest.rules().tolerated_faults) return;
  throw NotProven(
      describe_revocation(*checked.revoked, entry.log.device) +
      "; that reaches back to this record, and neither a seal nor its receipts place it before the update");
}

bool may_follow_revocation(const Entry& entry, std::size_t holders, const Roster& newest) {
  const auto last = revoked_by(newest, entry.log.device, TrueTime::never());
  if (last && mesh_time_follows_signing(entry, *last)) return true;
  // The clock of an authority that signs before there was a roster dates nothing.
  if (!last || (last->end_signed && *last->end_signed < newest.sealed() - kKeyDateSlack)) return false;
  return std::cmp_less_equal(holders, newest.rules().tolerated_faults) &&
         seems_to_follow_revocation(entry, newest, kEraLead);
}

bool may_follow_revocation(const Entry& entry, std::span<const Receipt> receipts, const Roster& newest) {
  if (!may_follow_revocation(entry, 0, newest)) return false;
  const Digest hash = entry_hash(encode_payload(entry), newest.scheme());
  std::set<DeviceId> holders;
  for (const Receipt& receipt : receipts) {
    if (receipt.hash == hash && judge_receipt(receipt, newest, is_anchored(entry)) == "")
      holders.insert(receipt.holder);
  }
  return may_follow_revocation(entry, holders.size(), newest);
}

RosterPtr Verifier::roster_of(const Entry& entry) const {
  if (entry.terms.authority != newest_->authority()) {
    throw NotProven("the record names another mine's authority than the roster's");
  }
  RosterPtr roster = newest_->at_version(entry.terms.roster_version);
  if (!roster) {
    throw NotProven(
        fmt::format("the record was signed under roster version {}, and this roster is version {}",
                    entry.terms.roster_version, newest_->version()));
  }
  return roster;
}

SignatureCheck Verifier::check_signature(const Entry& entry) const {
  const RosterPtr roster = roster_of(entry);
  const Bytes payload = encode_payload(entry);
  std::optional<TrueTime> made;
  std::optional<TrueTime> made_by;
  for (const Stamp& stamp : entry.stamps) {
    made = std::max(made, earliest_instant(stamp.answer));
    if (const auto latest = latest_instant(stamp.answer))
      made_by = std::min(made_by.value_or(*latest), *latest);
  }
  std::string caution =
      judge_signature(*newest_, roster->version(), entry.log.device, signed_bytes(entry.log.device, payload),
                      entry.signature, made, made_by);
  if (seems_to_follow_revocation(entry, *newest_, 0))
    caution += "; by the mine's clock, which may be far from UTC, it was made after then";
  check_terms(entry.terms, *roster);
  if (entry.seq == 0 && entry.previous != Digest{}) throw NotProven("a log's first entry links to another");
  return {entry_hash(payload, roster->scheme()), std::move(caution),
          revoked_by(*newest_, entry.log.device, made)};
}

std::vector<PartPtr> Verifier::open_parts(const Entry& entry, std::size_t index) {
  const RosterPtr roster = roster_of(entry);
  std::vector<PartPtr> opened;
  for (const std::uint8_t part : entry.stamps.at(index).parts) {
    const Bytes& bytes = *entry.parts.at(part);
    std::pair key{roster->version(), std::string(bytes.begin(), bytes.end())};
    auto found = fresh_.find(key);
    if (found == fresh_.end()) {
      const auto old = stale_.find(key);
      PartPtr value = old != stale_.end() ? old->second : open_part(bytes, *roster);
      if (fresh_.size() >= kMaxCachedParts / 2) stale_ = std::exchange(fresh_, {});
      found = fresh_.emplace(std::move(key), std::move(value)).first;
    }
    opened.push_back(found->second);
  }
  return opened;
}

std::vector<v1::WitnessClaim> Verifier::check_stamp(const Entry& entry, std::size_t index) {
  const Answer& stated = entry.stamps.at(index).answer;
  const Reading reading{entry.log.device, entry.log.boot, stated.counter, stated.time};
  const std::vector<PartPtr> parts = open_parts(entry, index);
  const Answer derived = derive_answer(parts, reading, *roster_of(entry));
  if (const std::string_view field = first_difference(stated, derived); !field.empty()) {
    throw NotProven(fmt::format("the record's {} is not the one that its evidence gives", field));
  }
  std::vector<v1::WitnessClaim> claims = v1::witness_claims(parts, reading);
  require_unrefuted(corroborate(entry, index, {}, {}, claims), *newest_);
  return claims;
}

VerifiedRecord Verifier::verify(ByteView record, std::span<const Receipt> receipts, bool spared) {
  Record decoded = decode_record(record);
  name_timescales(decoded.entry, *newest_);
  SignatureCheck checked = check_signature(decoded.entry);
  if (!spared) require_standing(decoded.entry, checked, receipts, *newest_);
  if (decoded.entry.stamps.empty())
    throw NotProven("this entry of a log is soundly signed, but holds no stamp");
  const std::vector<v1::WitnessClaim> claims = check_stamp(decoded.entry, decoded.index);
  VerifiedRecord verified{std::move(decoded), std::move(checked)};
  verified.corroboration = corroborate(verified.entry, verified.index, verified.hash,
                                       sound_receipts(verified, receipts, *newest_), claims);
  for (const DeviceId witness : verified.corroboration.contradicting) {
    if (revoked_by(*newest_, witness, TrueTime::never())) verified.corroboration.revoked.insert(witness);
  }
  require_unrefuted(verified.corroboration, *newest_);
  return verified;
}

VerifiedRecord verify_record(ByteView record, RosterPtr newest, std::span<const Receipt> receipts) {
  return Verifier(std::move(newest)).verify(record, receipts);
}

}  // namespace meshtime
