#include "device/record/brief.h"

#include "common/base/text.h"
#include "device/record/label.h"
#include "device/record/lean_bearing.h"

namespace meshtime {
namespace {

using FindPart = std::function<SharedBytes(const ShortTag&)>;

/// What the first stamp is compared with: the usual one, at the time of the stamp before.
Stamp usual_stamp(std::size_t part_count, const Predecessor& before) {
  Stamp stamp{
      .answer = {.reason = Reason::none, .counter = before.answer.counter, .time = before.answer.time},
      .label = before.label};
  while (stamp.parts.size() < part_count)
    stamp.parts.push_back(static_cast<std::uint8_t>(stamp.parts.size()));
  return stamp;
}

/// Of the mesh clock over the counter.
Nanos lead_of(const Answer& answer) {
  return answer.time ? wrapped_difference(answer.time->ns, answer.counter.ns) : 0;
}

/// Data of a digest's size takes no more bits than a digest.
void code_event(BitCoder& coder, Stamp& stamp) {
  const std::size_t size = stamp.data ? stamp.data->size() : sizeof(Digest);
  const bool is_usual = coder.flag(size == sizeof(Digest));
  if (is_usual && !coder.flag(stamp.data.has_value())) return coder.raw(stamp.digest);
  Bytes data = stamp.data.value_or(Bytes(sizeof(Digest)));
  is_usual ? coder.raw(data) : coder.sized(data, 5, kMaxDataBytes);
  stamp.digest = sha256(data);
  stamp.data = std::move(data);
}

void code_particulars(BitCoder& coder, Stamp& stamp, std::size_t part_count) {
  stamp.urgent = coder.flag(stamp.urgent);
  stamp.answer.reason = coder.natural(stamp.answer.reason, 0, 0xFF);
  stamp.parts.resize(coder.natural(stamp.parts.size(), 2, part_count));
  for (std::uint8_t& part : stamp.parts) part = coder.natural(part, 1, part_count - 1);
}

void code_stamp(BitCoder& coder, Stamp& stamp, const Stamp& last, std::size_t part_count) {
  Answer& answer = stamp.answer;
  if (coder.is_reading())
    stamp = {.answer = {.reason = last.answer.reason},
             .parts = last.parts,
             .label = last.label,
             .urgent = last.urgent};
  code_event(coder, stamp);
  if (coder.flag(stamp.urgent != last.urgent || answer.reason != last.answer.reason ||
                 stamp.parts != last.parts))
    code_particulars(coder, stamp, part_count);
  if (coder.flag(stamp.label != last.label)) {
    Bytes label(stamp.label.begin(), stamp.label.end());
    coder.sized(label, 4, kMaxLabelBytes);
    stamp.label = as_text(label);
    coder.require(label_problem(stamp.label).empty());
  }
  answer.counter.ns = coder.step(answer.counter.ns, last.answer.counter.ns, 30);
  if (coder.flag(answer.time.has_value()))
    answer.time =
        MeshTime{wrapped_sum(answer.counter.ns, coder.step(lead_of(answer), lead_of(last.answer), 15))};
}

void code_lists(BitCoder& coder, Entry& entry) {
  entry.follows.resize(coder.natural(entry.follows.size(), 0, kMaxFollows));
  for (Head& head : entry.follows) {
    head.boot = coder.bits(head.boot, 64);
    head.size = coder.natural(head.size, 8, kMaxSeq + 1);
    coder.raw(head.hash);
  }
  entry.notes.resize(coder.natural(entry.notes.size(), 0, kMaxNotes));
  for (Note& note : entry.notes) {
    note.kind = coder.natural(note.kind, 2, 0xFF);
    coder.sized(note.body, 5, kMaxNoteBytes);
  }
}

/// A writer is given `tags`, for the parts that the reader can `find`.
void code_parts(BitCoder& coder, Entry& entry, const Predecessor& before,
                std::span<const std::optional<ShortTag>> tags, const FindPart& find, const Roster& roster) {
  BearingCoder bearings(roster);
  bearings.turn_to(before.answer);
  for (const SharedBytes& part : before.parts) bearings.note(*part);
  bearings.turn_to(entry.stamps.empty() ? Answer{} : entry.stamps.back().answer);
  for (std::size_t i = 0; i < entry.parts.size() && coder.ok(); ++i) {
    SharedBytes& part = entry.parts[i];
    const auto same =
        std::ranges::find_if(before.parts, [&](const SharedBytes& old) { return part && *old == *part; });
    const std::optional<ShortTag> known = tags.empty() ? std::nullopt : tags[i];
    if (!before.parts.empty() && coder.flag(same != before.parts.end())) {
      part = before.parts[coder.natural(static_cast<std::size_t>(same - before.parts.begin()), 1,
                                        before.parts.size() - 1)];
    } else if (coder.flag(known.has_value())) {
      ShortTag tag = known.value_or(ShortTag{});
      coder.raw(tag);
      if (!part) part = find(tag);
      if (coder.require(part != nullptr)) bearings.note(*part);
    } else {
      part = bearings.code(coder, part);
    }
  }
}

/// The roster that the entry names; null on any failure.
RosterPtr code_entry(BitCoder& coder, Entry& entry, const Predecessor* before,
                     std::span<const std::optional<ShortTag>> tags, const FindPart& find,
                     const Roster& roster) {
  const Predecessor none;
  if (coder.flag(before != nullptr)) {
    if (before == nullptr || before->seq >= kMaxSeq) return nullptr;
    entry.seq = before->seq + 1;
    entry.terms.roster_version = before->roster_version;
    entry.previous = before->hash;
  } else {
    before = &none;
    entry.seq = coder.natural(entry.seq, 8, kMaxSeq);
    entry.terms.roster_version = coder.natural(entry.terms.roster_version, 2, ~0U);
    if (entry.seq > 0) coder.raw(entry.previous);
  }
  entry.format = coder.flag(entry.format == kEntryVersion) ? kEntryVersion : kEntryVersion - 1;
  coder.raw(entry.signature);
  code_lists(coder, entry);
  entry.parts.resize(coder.natural(entry.parts.size(), 2, kMaxParts));
  entry.stamps.resize(coder.natural(entry.stamps.size(), 1, kMaxStamps));
  const Stamp usual = usual_stamp(entry.parts.size(), *before);
  for (std::size_t i = 0; i < entry.stamps.size() && coder.ok(); ++i)
    code_stamp(coder, entry.stamps[i], i == 0 ? usual : entry.stamps[i - 1], entry.parts.size());
  const RosterPtr named = roster.at_version(entry.terms.roster_version);
  if (named) code_parts(coder, entry, *before, tags, find, *named);
  return coder.ok() ? named : nullptr;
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
    parts.reserve(stamp.parts.size());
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
std::optional<Entry> complete(Entry entry, const RosterPtr& named) {
  if (!named || !derive_answers(entry, *named)) return std::nullopt;
  entry.terms = terms_of(*named);
  return entry;
}

}  // namespace

Predecessor as_predecessor(const Entry& entry, const Digest& hash) {
  const Stamp last = entry.stamps.empty() ? Stamp{} : entry.stamps.back();
  return {entry.seq, hash, entry.terms.roster_version, last.answer, last.label, entry.parts};
}

std::optional<Bytes> write_brief(const Entry& entry, const Predecessor* before,
                                 const std::function<bool(std::size_t part)>& known, const Roster& roster) {
  const bool follows = before != nullptr && before->seq + 1 == entry.seq && before->hash == entry.previous &&
                       before->roster_version == entry.terms.roster_version;
  std::vector<std::optional<ShortTag>> tags(entry.parts.size());
  for (std::size_t part = 0; part < tags.size(); ++part) {
    if (known(part)) tags[part] = short_tag(tag_of(*entry.parts[part], roster.scheme()));
  }
  BitCoder coder;
  Entry written = entry;
  const RosterPtr named = code_entry(coder, written, follows ? before : nullptr, tags, {}, roster);
  const std::optional<Entry> again = complete(std::move(written), named);
  if (!again || again->terms != entry.terms || again->stamps != entry.stamps) return std::nullopt;
  return coder.take();
}

std::optional<Entry> read_brief(Reader& in, const LogId& log, const Predecessor* before, const FindPart& find,
                                const Roster& roster) {
  BitCoder coder(in.rest());
  Entry entry{.log = log};
  const RosterPtr named = code_entry(coder, entry, before, {}, find, roster);
  coder.finish(in);
  return complete(std::move(entry), named);
}

}  // namespace meshtime
