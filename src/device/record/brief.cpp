#include "device/record/brief.h"

#include "device/evidence/evidence.h"
#include "device/record/entry_fields.h"

namespace meshtime {
namespace {

// The first byte: these flags, and the number of parts above them.
constexpr unsigned kFollows = 1U, kHasLists = 2U, kManyStamps = 4U, kPartCountShift = 4U;
// The flags of a stamp.
constexpr unsigned kHasTime = 1U, kNewReason = 2U, kNewParts = 4U, kNewLabel = 8U, kStampFlags = 15U;

/// What the first stamp is compared with: the usual one, at the time of the stamp before.
Stamp usual_stamp(std::size_t part_count, const Predecessor* before) {
  Stamp stamp{.answer = {.reason = Reason::none}};
  if (before != nullptr)
    stamp.answer = {.reason = Reason::none, .counter = before->answer.counter, .time = before->answer.time};
  while (stamp.parts.size() < part_count)
    stamp.parts.push_back(static_cast<std::uint8_t>(stamp.parts.size()));
  return stamp;
}

/// Of the mesh clock over the counter.
Nanos lead_of(const Answer& answer) {
  return answer.time ? wrapped_difference(answer.time->ns, answer.counter.ns) : 0;
}

void write_stamps(Writer& out, const Entry& entry, const Stamp& usual) {
  const Stamp* last = &usual;
  Nanos lead = lead_of(usual.answer);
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
      const Nanos before = std::exchange(lead, lead_of(answer));
      out.zigzag(wrapped_difference(lead, before));
    }
    last = &stamp;
  }
}

void read_stamps(Reader& in, Entry& entry, Stamp running) {
  Answer& answer = running.answer;
  Nanos lead = lead_of(answer);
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
bool derive_answers(Entry& entry, const Roster& roster) {
  std::vector<PartPtr> opened;
  for (const SharedBytes& part : entry.parts) {
    if (!part) return false;
    const auto [read, problem] = read_part(*part, roster);
    if (problem) return false;
    opened.push_back(read);
  }
  for (Stamp& stamp : entry.stamps) {
    std::vector<PartPtr> parts;
    for (const std::uint8_t part : stamp.parts) parts.push_back(opened.at(part));
    const Answer stated = stamp.answer;
    const auto [derived, problem] =
        answer_from(parts, {entry.log.device, entry.log.boot, stated.counter, stated.time}, roster);
    if (problem) return false;
    stamp.answer = derived;
    stamp.answer.reason = stated.reason;
  }
  return true;
}

/// Adds the terms and the bounds.
std::optional<Entry> complete(Entry entry, const Roster& roster) {
  const RosterPtr named = roster.at_version(entry.terms.roster_version);
  if (!named || !derive_answers(entry, *named)) return std::nullopt;
  entry.terms = terms_of(*named);
  return entry;
}

}  // namespace

Predecessor as_predecessor(const Entry& entry, const Digest& hash) {
  return {entry.seq, hash, entry.terms.roster_version,
          entry.stamps.empty() ? Answer{} : entry.stamps.back().answer};
}

std::optional<Bytes> write_brief(const Entry& entry, const Predecessor* before,
                                 const std::function<bool(std::size_t part)>& known, const Roster& roster) {
  const std::optional<Entry> again = complete(entry, roster);
  if (!again || again->terms != entry.terms || again->stamps != entry.stamps) return std::nullopt;
  const bool follows = before != nullptr && before->seq + 1 == entry.seq && before->hash == entry.previous &&
                       before->roster_version == entry.terms.roster_version;
  const bool has_lists = !entry.follows.empty() || !entry.notes.empty();
  Writer out;
  out.byte(static_cast<std::uint8_t>((follows ? kFollows : 0) | (has_lists ? kHasLists : 0) |
                                     (entry.stamps.size() != 1 ? kManyStamps : 0) |
                                     entry.parts.size() << kPartCountShift));
  if (!follows) {
    out.varint(entry.seq);
    out.varint(entry.terms.roster_version);
    if (entry.seq > 0) out.raw(entry.previous);
  }
  out.raw(entry.signature);
  if (has_lists) write_follows_and_notes(out, entry);
  for (std::size_t part = 0; part < entry.parts.size(); ++part) {
    const Bytes& bytes = *entry.parts[part];
    const bool named = known(part);
    out.varint(named ? 0 : bytes.size() + 1);
    named ? out.raw(ByteView(tag_of(bytes, roster.scheme())).first(sizeof(ShortTag))) : out.raw(bytes);
  }
  if (entry.stamps.size() != 1) out.varint(entry.stamps.size());
  write_stamps(out, entry, usual_stamp(entry.parts.size(), follows ? before : nullptr));
  return out.take();
}

std::optional<Entry> read_brief(Reader& in, const LogId& log, const Predecessor* before,
                                const std::function<SharedBytes(const ShortTag&)>& find,
                                const Roster& roster) {
  const unsigned flags = in.byte();
  Entry entry{.log = log};
  if ((flags & kFollows) == 0) {
    before = nullptr;
    entry.seq = in.varint(kMaxSeq);
    entry.terms.roster_version = static_cast<std::uint32_t>(in.varint(~0U));
    if (entry.seq > 0) entry.previous = in.array<32>();
  } else if (before != nullptr && before->seq < kMaxSeq) {
    entry.seq = before->seq + 1;
    entry.terms.roster_version = before->roster_version;
    entry.previous = before->hash;
  } else {
    return std::nullopt;
  }
  entry.signature = in.array<64>();
  if ((flags & kHasLists) != 0) read_follows_and_notes(in, entry);
  entry.parts.resize(flags >> kPartCountShift);
  for (SharedBytes& part : entry.parts) {
    const std::uint64_t size = in.varint(kMaxPartBytes + 1);
    const ByteView carried = size == 0 ? ByteView() : in.raw(size - 1);
    part = size == 0 ? find(in.array<sizeof(ShortTag)>())
                     : std::make_shared<const Bytes>(carried.begin(), carried.end());
  }
  entry.stamps.resize((flags & kManyStamps) != 0 ? in.varint(kMaxStamps) : 1);
  read_stamps(in, entry, usual_stamp(entry.parts.size(), before));
  return in.ok() ? complete(std::move(entry), roster) : std::nullopt;
}

}  // namespace meshtime
