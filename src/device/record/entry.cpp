#include "device/record/entry.h"

#include "device/evidence/evidence.h"
#include "device/record/cbor.h"

namespace meshtime {
namespace {

constexpr std::size_t kPayloadKeys = 9;

template <class T>
void write_interval(CborWriter& out, const std::optional<Interval<T>>& interval) {
  if (interval) {
    out.array(2).integer(interval->earliest.ns).integer(interval->latest.ns);
  } else {
    out.null();
  }
}

void write_stamp(CborWriter& out, const Stamp& stamp, std::uint8_t version) {
  const Answer& answer = stamp.answer;
  out.array(stamp_fields(version)).bytes(stamp.digest).integer(answer.counter.ns).array(stamp.parts.size());
  for (const std::uint8_t part : stamp.parts) out.natural(part);
  out.natural(static_cast<std::uint8_t>(answer.status)).natural(static_cast<std::uint8_t>(answer.reason));
  if (answer.time) {
    out.integer(answer.time->ns);
  } else {
    out.null();
  }
  write_interval(out, answer.interval);
  out.boolean(answer.anchored).natural(answer.group.high);
  write_interval(out, answer.group_interval);
  write_interval(out, answer.true_interval);
  if (version >= 2) out.natural(answer.era.number).text(stamp.label);
  if (version >= 3) (stamp.data ? out.bytes(*stamp.data) : out.null()).boolean(stamp.urgent);
}

void write_terms(CborWriter& out, const Terms& terms) {
  const Ratings& rated = terms.ratings;
  out.array(terms_fields(!terms.binding))
      .bytes(terms.authority)
      .natural(terms.roster_version)
      .integer(terms.tolerated_faults);
  out.integer(rated.offset_ppb).integer(rated.shock_ppb).integer(rated.wander_ppb_s);
  out.integer(rated.vehicle_wander_ppb_s).integer(rated.tick_ns).integer(rated.fixed_delay_ns);
  out.integer(rated.bit_rate).integer(rated.max_frame_bytes);
  if (const auto& binding = terms.binding) {
    out.bytes(binding->digest).natural(static_cast<std::uint8_t>(binding->calendar));
    out.integer(binding->calendar_tick);
  }
}

}  // namespace

bool Entry::is_urgent() const { return std::ranges::any_of(stamps, &Stamp::urgent); }

Terms terms_of(const Roster& roster) {
  const MineRules& rules = roster.rules();
  return {roster.authority(), roster.version(), rules.ratings.of_bounds(), rules.tolerated_faults,
          RosterBinding{roster.head(), rules.calendar, rules.calendar_tick}};
}

bool name_timescales(Entry& entry, const Roster& newest) {
  const auto& binding = entry.terms.binding;
  const RosterPtr roster = binding ? newest.find(entry.terms.roster_version, binding->digest)
                                   : newest.at_version(entry.terms.roster_version);
  if (!roster) return false;
  entry.era = roster->era().id();
  for (Stamp& stamp : entry.stamps) stamp.answer.era = era_beside(entry, stamp.answer.era.number);
  for (const SharedBytes& part : entry.parts) {
    const GroupId group = group_in(*part, *roster);
    for (Stamp& stamp : entry.stamps) {
      if (stamp.answer.group.high == group.high &&
          std::ranges::any_of(stamp.parts, [&](std::uint8_t used) { return entry.parts[used] == part; }))
        stamp.answer.group = group;
    }
  }
  return true;
}

EraId era_beside(const Entry& entry, std::uint32_t number) {
  return number == entry.era.number ? entry.era : EraId{number};
}

// The keys are in the order of RFC 8949 section 4.2.1: shorter first, then by their bytes.
Bytes encode_payload(const Entry& entry) {
  std::size_t size = 256 + 160 * entry.stamps.size();
  for (const SharedBytes& part : entry.parts) size += part->size() + 3;
  CborWriter out;
  out.reserve(size);
  out.map(kPayloadKeys).text("v").natural(entry.version());
  out.text("log").array(3).natural(entry.log.device).natural(entry.log.boot);
  out.natural(static_cast<std::uint8_t>(entry.log.stream));
  out.text("seq").natural(entry.seq).text("prev").bytes(entry.previous);
  out.text("notes").array(entry.notes.size());
  for (const Note& note : entry.notes)
    out.array(2).natural(static_cast<std::uint8_t>(note.kind)).bytes(note.body);
  out.text("parts").array(entry.parts.size());
  for (const SharedBytes& part : entry.parts) out.bytes(*part);
  write_terms(out.text("terms"), entry.terms);
  out.text("stamps").array(entry.stamps.size());
  for (const Stamp& stamp : entry.stamps) write_stamp(out, stamp, entry.version());
  out.text("follows").array(entry.follows.size());
  for (const Head& head : entry.follows) out.array(3).natural(head.boot).natural(head.size).bytes(head.hash);
  return out.take();
}

Digest entry_hash(ByteView payload, const Scheme& scheme) {
  Writer leaf;
  leaf.reserve(payload.size() + 1);
  leaf.byte(0);
  leaf.raw(payload);
  return scheme.digest(leaf.view());
}

}  // namespace meshtime
