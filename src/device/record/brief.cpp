#include "device/record/brief.h"

#include <numeric>

#include "common/base/text.h"
#include "device/record/label.h"

namespace meshtime {
namespace {

/// Rates are only for guesses, which need be good only where the numbers are usual.
constexpr Nanos kLongestStep = 1000 * kSecond;

/// Gives each stamp the answer that its reading and evidence lead to. False if they lead to none.
bool derive_answers(Entry& entry, const Roster& roster) {
  std::vector<PartPtr> opened;
  for (const SharedBytes& part : entry.parts) {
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

}  // namespace

void BriefCoder::code_event(BitCoder& coder, Stamp& stamp) {
  if (!coder.flag(stamp.data.has_value(), has_data_)) return coder.raw(stamp.digest);
  Bytes data = stamp.data.value_or(Bytes());
  data.resize(data_bytes_ = coder.count(data.size(), data_bytes_, data_size_, kMaxDataBytes));
  coder.raw(data);
  stamp.digest = sha256(data);
  stamp.data = std::move(data);
}

void BriefCoder::code_stamp(BitCoder& coder, Stamp& stamp, StampModel& model) {
  Answer& answer = stamp.answer;
  code_event(coder, stamp);
  if (coder.flag(stamp.urgent != last_.urgent || answer.reason != last_.answer.reason, model.differs)) {
    last_.urgent = coder.flag(stamp.urgent);
    last_.answer.reason = coder.natural(answer.reason, 2, 0xFF);
  }
  if (coder.flag(stamp.label != last_.label, relabels_)) {
    Bytes label(stamp.label.begin(), stamp.label.end());
    coder.sized(label, 3, kMaxLabelBytes);
    last_.label = as_text(label);
    coder.require(label_problem(last_.label).empty());
  }
  stamp.urgent = last_.urgent;
  stamp.label = last_.label;
  answer.reason = last_.answer.reason;
  answer.counter.ns = coder.step(answer.counter.ns, last_.answer.counter.ns, model.counter);
  const Nanos step = std::clamp(
      wrapped_difference(answer.counter.ns, std::exchange(last_.answer.counter, answer.counter).ns),
      -kLongestStep, kLongestStep);
  if (!coder.flag(answer.time.has_value(), has_time_)) return;
  const Nanos lead = coder.step(wrapped_difference(answer.time.value_or(MeshTime{}).ns, answer.counter.ns),
                                wrapped_sum(lead_, step * gain_ppb_ / kSecond), model.lead);
  answer.time = MeshTime{wrapped_sum(answer.counter.ns, lead)};
  const Nanos gained = wrapped_difference(lead, std::exchange(lead_, lead));
  if (step > 10 * kMillisecond && -step / 1000 < gained && gained < step / 1000)
    gain_ppb_ = gained * kSecond / step;
}

void BriefCoder::code_lists(BitCoder& coder, Entry& entry) {
  entry.follows.resize(coder.natural(entry.follows.size(), 0, kMaxFollows));
  for (Head& head : entry.follows) {
    head.boot = coder.bits(head.boot, 64);
    head.size = coder.natural(head.size, 8, kMaxSeq + 1);
    coder.raw(head.hash);
  }
  entry.notes.resize(coder.count(entry.notes.size(), 0, notes_, kMaxNotes));
  for (Note& note : entry.notes) {
    note.kind = coder.natural(note.kind, 2, 0xFF);
    coder.sized(note.body, 5, kMaxNoteBytes);
  }
}

bool BriefCoder::code(BitCoder& coder, Entry& entry, const CommonParts& common, const Roster& roster) {
  if (next_ > 0 && coder.flag(entry.seq == next_ && entry.previous == hash_, follows_)) {
    entry.seq = next_;
    entry.previous = hash_;
  } else {
    entry.seq = static_cast<Seq>(
        coder.step(static_cast<std::int64_t>(entry.seq), static_cast<std::int64_t>(next_), skip_));
    if (entry.seq > 0) coder.raw(entry.previous);
  }
  next_ = entry.seq + 1;
  if (coder.flag(entry.terms.roster_version != roster_version_, Odds{4}))
    roster_version_ = coder.natural(entry.terms.roster_version, 2, ~0U);
  const RosterPtr named = roster.at_version(roster_version_);
  if (!named || entry.seq > kMaxSeq) return false;
  entry.terms = terms_of(*named);
  entry.format = coder.flag(entry.format == kEntryVersion, Odds{252}) ? kEntryVersion : kEntryVersion - 1;
  coder.raw(entry.signature);
  code_lists(coder, entry);
  entry.stamps.resize(coder.count(entry.stamps.size(), 1, count_, kMaxStamps));
  for (std::size_t i = 0; i < entry.stamps.size() && coder.ok(); ++i)
    code_stamp(coder, entry.stamps[i], stamps_.at(i == 0 ? 0 : 1));
  parts_.code(coder, entry.parts, entry.stamps.empty() ? Answer{} : entry.stamps.back().answer, common,
              *named);

  std::vector<std::uint8_t> used(entry.parts.size());
  std::iota(used.begin(), used.end(), 0);
  for (Stamp& stamp : entry.stamps) {
    if (coder.flag(stamp.parts != used, kSeldom)) {
      used = stamp.parts;
      used.resize(coder.natural(used.size(), 2, entry.parts.size()));
      for (std::uint8_t& part : used) part = coder.natural(part, 1, entry.parts.size() - 1);
    }
    stamp.parts = used;
  }
  return coder.ok() && derive_answers(entry, *named);
}

bool BriefCoder::write(BitCoder& coder, const Entry& entry, const CommonParts& common, const Roster& roster) {
  Entry again = entry;
  return code(coder, again, common, roster) && again.terms == entry.terms && again.stamps == entry.stamps &&
         again.format == entry.format && (entry.seq > 0 || entry.previous == Digest{});
}

std::optional<Entry> BriefCoder::read(BitCoder& coder, const LogId& log, const CommonParts& common,
                                      const Roster& roster) {
  Entry entry{.log = log};
  return code(coder, entry, common, roster) ? std::optional(std::move(entry)) : std::nullopt;
}

}  // namespace meshtime
