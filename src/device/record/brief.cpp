#include "device/record/brief.h"

#include "common/base/error.h"
#include "device/evidence/evidence.h"
#include "device/record/entry_fields.h"

namespace meshtime {
namespace {

// The first byte: these flags, and the number of parts above them.
constexpr unsigned kNoBoot = 1U, kNoPrevious = 2U, kHasLists = 4U, kManyStamps = 8U, kPartCountShift = 4U;
// The flags of a stamp.
constexpr unsigned kHasTime = 1U, kNewReason = 2U, kNewParts = 4U, kNewLabel = 8U, kStampFlags = 15U;

bool is_omitted(const Omitted& omitted, std::size_t part) { return (omitted.parts >> part & 1U) != 0; }

/// What the first stamp is compared with: the usual one.
Stamp usual_stamp(std::size_t part_count) {
  Stamp stamp{.answer = {.reason = Reason::none}};
  while (stamp.parts.size() < part_count)
    stamp.parts.push_back(static_cast<std::uint8_t>(stamp.parts.size()));
  return stamp;
}

void write_stamps(Writer& out, const Entry& entry) {
  const Stamp usual = usual_stamp(entry.parts.size());
  const Stamp* last = &usual;
  Nanos lead = 0;  // Of the mesh clock over the counter.
  for (const Stamp& stamp : entry.stamps) {
    const Answer& answer = stamp.answer;
    const unsigned flags =
        (answer.time ? kHasTime : 0) | (answer.reason != last->answer.reason ? kNewReason : 0) |
        (stamp.parts != last->parts ? kNewParts : 0) | (stamp.label != last->label ? kNewLabel : 0);
    out.byte(static_cast<std::uint8_t>(flags));
    out.raw(stamp.digest);
    if ((flags & kNewReason) != 0) out.byte(static_cast<std::uint8_t>(answer.reason));
    if ((flags & kNewParts) != 0) out.sized(stamp.parts);
    if ((flags & kNewLabel) != 0) out.sized(bytes_of(stamp.label));
    out.zigzag(wrapped_difference(answer.counter.ns, last->answer.counter.ns));
    if (answer.time) {
      const Nanos before = std::exchange(lead, wrapped_difference(answer.time->ns, answer.counter.ns));
      out.zigzag(wrapped_difference(lead, before));
    }
    last = &stamp;
  }
}

void read_stamps(Reader& in, Entry& entry) {
  Stamp running = usual_stamp(entry.parts.size());
  Answer& answer = running.answer;
  Nanos lead = 0;
  for (Stamp& stamp : entry.stamps) {
    const std::uint64_t flags = in.varint(kStampFlags);
    running.digest = in.array<32>();
    if ((flags & kNewReason) != 0) answer.reason = static_cast<Reason>(in.byte());
    if ((flags & kNewParts) != 0) running.parts = read_part_indexes(in, entry.parts.size());
    if ((flags & kNewLabel) != 0) running.label = read_label(in);
    answer.counter.ns = wrapped_sum(answer.counter.ns, read_wrapped(in));
    answer.time.reset();
    if ((flags & kHasTime) != 0) {
      lead = wrapped_sum(lead, read_wrapped(in));
      answer.time = MeshTime{wrapped_sum(answer.counter.ns, lead)};
    }
    stamp = running;
  }
}

/// Gives each stamp the answer that its reading and evidence lead to. False if they lead to none.
bool derive_answers(Entry& entry, const Roster& roster) try {
  std::vector<PartPtr> opened;
  for (const SharedBytes& part : entry.parts) {
    if (!part) return false;
    opened.push_back(open_part(*part, roster));
  }
  for (Stamp& stamp : entry.stamps) {
    std::vector<PartPtr> parts;
    for (const std::uint8_t part : stamp.parts) parts.push_back(opened.at(part));
    const Answer stated = stamp.answer;
    stamp.answer =
        derive_answer(parts, {entry.log.device, entry.log.boot, stated.counter, stated.time}, roster);
    stamp.answer.reason = stated.reason;
  }
  return true;
} catch (const NotProven&) {
  return false;
}

bool comes_back(const Entry& entry, const Roster& roster) {
  const auto again = complete({entry}, roster);
  return again && again->terms == entry.terms && again->stamps == entry.stamps;
}

}  // namespace

std::optional<Bytes> write_brief(const Entry& entry, const Omitted& omitted, const Roster& roster) {
  if (entry.log.stream != Stream::stamps || !comes_back(entry, roster)) return std::nullopt;
  const bool no_previous = omitted.previous || entry.seq == 0;
  const bool has_lists = !entry.follows.empty() || !entry.notes.empty();
  Writer out;
  out.byte(static_cast<std::uint8_t>(
      (omitted.boot ? kNoBoot : 0) | (no_previous ? kNoPrevious : 0) | (has_lists ? kHasLists : 0) |
      (entry.stamps.size() != 1 ? kManyStamps : 0) | entry.parts.size() << kPartCountShift));
  if (!omitted.boot) out.word(entry.log.boot);
  out.varint(entry.seq);
  out.varint(entry.terms.roster_version);
  if (!no_previous) out.raw(entry.previous);
  out.raw(entry.signature);
  if (has_lists) write_follows_and_notes(out, entry);
  for (std::size_t part = 0; part < entry.parts.size(); ++part) {
    const Bytes& bytes = *entry.parts[part];
    const bool named = is_omitted(omitted, part);
    out.varint(named ? 0 : bytes.size() + 1);
    named ? out.raw(tag_of(bytes, roster.scheme())) : out.raw(bytes);
  }
  if (entry.stamps.size() != 1) out.varint(entry.stamps.size());
  write_stamps(out, entry);
  return out.take();
}

std::optional<Brief> read_brief(ByteView bytes, DeviceId issuer) {
  Reader in(bytes);
  const unsigned flags = in.byte();
  Brief brief{.omitted = {.boot = (flags & kNoBoot) != 0}};
  Entry& entry = brief.entry;
  entry.log = {issuer, brief.omitted.boot ? 0 : in.word<BootId>()};
  entry.seq = in.varint(kMaxSeq);
  entry.terms.roster_version = static_cast<std::uint32_t>(in.varint(~0U));
  if ((flags & kNoPrevious) == 0) entry.previous = in.array<32>();
  brief.omitted.previous = (flags & kNoPrevious) != 0 && entry.seq > 0;
  entry.signature = in.array<64>();
  if ((flags & kHasLists) != 0) read_follows_and_notes(in, entry);
  entry.parts.resize(flags >> kPartCountShift);
  brief.tags.resize(entry.parts.size());
  for (std::size_t part = 0; part < entry.parts.size(); ++part) {
    if (const std::uint64_t size = in.varint(kMaxPartBytes + 1); size > 0) {
      const ByteView carried = in.raw(size - 1);
      entry.parts[part] = std::make_shared<const Bytes>(carried.begin(), carried.end());
    } else {
      brief.tags[part] = in.array<sizeof(Tag)>();
      brief.omitted.parts |= static_cast<std::uint16_t>(1U << part);
    }
  }
  entry.stamps.resize((flags & kManyStamps) != 0 ? in.varint(kMaxStamps) : 1);
  read_stamps(in, entry);
  return in.done() ? std::optional(std::move(brief)) : std::nullopt;
}

std::optional<Entry> complete(Brief brief, const Roster& roster) {
  const RosterPtr named = roster.at_version(brief.entry.terms.roster_version);
  if (!named || !derive_answers(brief.entry, *named)) return std::nullopt;
  brief.entry.terms = terms_of(*named);
  return std::move(brief.entry);
}

}  // namespace meshtime
