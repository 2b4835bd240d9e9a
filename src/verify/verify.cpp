#include "verify/verify.h"

#include <fmt/format.h>

#include "common/base/error.h"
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

void require_unrefuted(const Corroboration& corroboration, const Roster& roster) {
  if (corroboration.refuted) throw NotProven(corroboration.dispute(roster));
}

/// The receipts that count for the record. It adds a caution for the first that does not.
std::vector<Receipt> sound_receipts(VerifiedRecord& record, std::span<const Receipt> receipts,
                                    const Roster& newest) {
  std::vector<Receipt> sound;
  std::string first_problem;
  for (const Receipt& receipt : receipts) {
    const bool here = receipt.log == record.entry.log && receipt.seq == record.entry.seq;
    const std::string problem = !here                             ? "it is for another record"
                                : verify_receipt(receipt, newest) ? ""
                                                                  : "its signature is false";
    if (problem.empty()) sound.push_back(receipt);
    if (!problem.empty() && first_problem.empty())
      first_problem = fmt::format("the receipt of {} was set aside: {}",
                                  describe_device(newest, receipt.holder), problem);
  }
  record.caution += (record.caution.empty() || first_problem.empty() ? "" : "; ") + first_problem;
  return sound;
}

void note_ended_keys(VerifiedRecord& record, const Roster& newest) {
  const std::set<DeviceId>& ended = record.corroboration.ended;
  if (ended.empty()) return;
  record.caution += fmt::format(
      "{}{} signed receipts with keys that had ended before its date; either they had not yet heard, or "
      "somebody else holds those keys",
      record.caution.empty() ? "" : "; ", describe_devices(newest, ended));
}

}  // namespace

RosterPtr Verifier::roster_of(const Entry& entry) const {
  if (entry.terms.authority != newest_->authority()) {
    throw NotProven("the record names another mine's authority than the roster's");
  }
  RosterPtr roster = named_roster(entry, *newest_);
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
  std::string caution = judge_signature(entry, payload, *roster, *newest_);
  check_terms(entry.terms, *roster);
  if (entry.seq == 0 && entry.previous != Digest{}) throw NotProven("a log's first entry links to another");
  return {entry_hash(payload, roster->scheme()), std::move(caution),
          is_revoked(*newest_, *roster, entry.log.device)};
}

std::vector<PartPtr> Verifier::open_parts(const Entry& entry, std::size_t index) {
  const RosterPtr roster = roster_of(entry);
  std::vector<PartPtr> opened;
  for (const std::uint8_t part : entry.stamps.at(index).parts) {
    const Bytes& bytes = *entry.parts.at(part);
    std::pair key{roster->head(), std::string(bytes.begin(), bytes.end())};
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
  if (!claims.empty()) require_unrefuted(corroborate(entry, index, {}, {}, *newest_, claims), *newest_);
  return claims;
}

VerifiedRecord Verifier::verify(ByteView record, std::span<const Receipt> receipts) {
  Record decoded = decode_record(record);
  name_timescales(decoded.entry, *newest_);
  SignatureCheck checked = check_signature(decoded.entry);
  if (decoded.entry.stamps.empty())
    throw NotProven("this entry of a log is soundly signed, but holds no stamp");
  const std::vector<v1::WitnessClaim> claims = check_stamp(decoded.entry, decoded.index);
  VerifiedRecord verified{std::move(decoded), std::move(checked)};
  const std::vector<Receipt> sound = sound_receipts(verified, receipts, *newest_);
  verified.corroboration =
      corroborate(verified.entry, verified.index, verified.hash, sound, *newest_, claims);
  require_unrefuted(verified.corroboration, *newest_);
  note_ended_keys(verified, *newest_);
  return verified;
}

VerifiedRecord verify_record(ByteView record, RosterPtr newest, std::span<const Receipt> receipts) {
  return Verifier(std::move(newest)).verify(record, receipts);
}

}  // namespace meshtime
