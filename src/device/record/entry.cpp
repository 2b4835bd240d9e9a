#include "device/record/entry.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/record/cbor.h"
#include "device/record/label.h"

namespace meshtime {
namespace {

constexpr std::size_t kPayloadKeys = 9;
constexpr std::size_t terms_fields(bool first_version) { return first_version ? 11 : 14; }
constexpr std::size_t stamp_fields(bool first_version) { return first_version ? 11 : 13; }

template <class T>
void write_interval(CborWriter& out, const std::optional<Interval<T>>& interval) {
  if (interval) {
    out.array(2).integer(interval->earliest.ns).integer(interval->latest.ns);
  } else {
    out.null();
  }
}

template <class T>
std::optional<Interval<T>> read_interval(CborReader& in) {
  if (in.take_null()) return std::nullopt;
  in.array(2, 2);
  return Interval<T>{{in.integer()}, {in.integer()}};
}

void write_stamp(CborWriter& out, const Stamp& stamp, bool first_version) {
  const Answer& answer = stamp.answer;
  out.array(stamp_fields(first_version))
      .bytes(stamp.digest)
      .integer(answer.counter.ns)
      .array(stamp.parts.size());
  for (const std::uint8_t part : stamp.parts) out.natural(part);
  out.natural(static_cast<std::uint8_t>(answer.status)).natural(static_cast<std::uint8_t>(answer.reason));
  if (answer.time) {
    out.integer(answer.time->ns);
  } else {
    out.null();
  }
  write_interval(out, answer.interval);
  out.boolean(answer.anchored).natural(answer.group);
  write_interval(out, answer.group_interval);
  write_interval(out, answer.true_interval);
  if (!first_version) out.natural(answer.era).text(stamp.label);
}

Stamp read_stamp(CborReader& in, const Entry& entry) {
  const bool first_version = entry.version() == 1;
  in.array(stamp_fields(first_version), stamp_fields(first_version));
  Stamp stamp{.digest = in.fixed<32>()};
  Answer& answer = stamp.answer;
  answer.boot = entry.log.boot;
  answer.counter = {in.integer()};
  stamp.parts.resize(in.array(0, entry.parts.size()));
  for (std::uint8_t& part : stamp.parts) part = static_cast<std::uint8_t>(in.natural(entry.parts.size() - 1));
  answer.status = static_cast<Status>(in.natural(static_cast<std::uint8_t>(Status::synchronized)));
  answer.reason = static_cast<Reason>(in.natural(0xFF));
  if (!in.take_null()) answer.time = MeshTime{in.integer()};
  answer.interval = read_interval<MeshTime>(in);
  answer.anchored = in.boolean();
  answer.group = in.natural();
  answer.group_interval = read_interval<MeshTime>(in);
  answer.true_interval = read_interval<TrueTime>(in);
  if (first_version) return stamp;
  answer.era = static_cast<std::uint32_t>(in.natural(~0U));
  stamp.label = as_text(in.text());
  const std::string_view problem = label_problem(stamp.label);
  CborReader::require(problem.empty(), problem);
  return stamp;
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

Terms read_terms(CborReader& in, bool first_version) {
  in.array(terms_fields(first_version), terms_fields(first_version));
  Terms terms{.authority = in.fixed<32>(), .roster_version = static_cast<std::uint32_t>(in.natural(~0U))};
  terms.tolerated_faults = static_cast<int>(in.natural(1));
  terms.ratings = {in.integer(), in.integer(), in.integer(), in.integer(),
                   in.integer(), in.integer(), in.integer(), in.integer()};
  if (!first_version) {
    terms.binding = {in.fixed<32>(), static_cast<CalendarKind>(in.natural(0xFF)), in.integer()};
  }
  return terms;
}

ByteView read_capped(CborReader& in, std::size_t most) {
  const ByteView bytes = in.bytes();
  CborReader::require(bytes.size() <= most, "a part or note is too long");
  return bytes;
}

}  // namespace

Terms terms_of(const Roster& roster) {
  const MineRules& rules = roster.rules();
  return {roster.authority(), roster.version(), rules.ratings.of_bounds(), rules.tolerated_faults,
          RosterBinding{roster.head(), rules.calendar, rules.calendar_tick}};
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
  for (const Stamp& stamp : entry.stamps) write_stamp(out, stamp, entry.version() == 1);
  out.text("follows").array(entry.follows.size());
  for (const Head& head : entry.follows) out.array(3).natural(head.boot).natural(head.size).bytes(head.hash);
  return out.take();
}

Entry decode_payload(ByteView payload) {
  CborReader in(payload);
  in.map(payload.size());
  const std::uint64_t version = in.key("v").natural();
  if (version < 1 || version > kEntryVersion) {
    throw NotProven(
        fmt::format("the record has format {}, and this program reads 1 to {}", version, kEntryVersion));
  }
  Entry entry;
  in.key("log").array(3, 3);
  entry.log = {static_cast<DeviceId>(in.natural(~DeviceId{0})), in.natural(),
               static_cast<Stream>(in.natural(1))};
  entry.seq = in.key("seq").natural(kMaxSeq);
  entry.previous = in.key("prev").fixed<32>();
  entry.notes.resize(in.key("notes").array(0, kMaxNotes));
  for (Note& note : entry.notes) {
    in.array(2, 2);
    note.kind = static_cast<NoteKind>(in.natural(0xFF));
    const ByteView body = read_capped(in, kMaxNoteBytes);
    note.body.assign(body.begin(), body.end());
  }
  entry.parts.resize(in.key("parts").array(0, kMaxParts));
  for (SharedBytes& part : entry.parts) {
    const ByteView bytes = read_capped(in, kMaxPartBytes);
    part = std::make_shared<const Bytes>(bytes.begin(), bytes.end());
  }
  entry.terms = read_terms(in.key("terms"), version == 1);
  entry.stamps.resize(in.key("stamps").array(0, entry.log.stream == Stream::stamps ? kMaxStamps : 0));
  for (Stamp& stamp : entry.stamps) stamp = read_stamp(in, entry);
  entry.follows.resize(in.key("follows").array(0, kMaxFollows));
  for (Head& head : entry.follows) {
    in.array(3, 3);
    head = {in.natural(), in.natural(kMaxSeq + 1), in.fixed<32>()};
  }
  const Bytes again = encode_payload(entry);
  CborReader::require(std::equal(again.begin(), again.end(), payload.begin(), payload.end()),
                      "its payload is not in deterministic form");
  return entry;
}

Digest entry_hash(ByteView payload, const Scheme& scheme) {
  Writer leaf;
  leaf.reserve(payload.size() + 1);
  leaf.byte(0);
  leaf.raw(payload);
  return scheme.digest(leaf.view());
}

}  // namespace meshtime
