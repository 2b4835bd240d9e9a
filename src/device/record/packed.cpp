#include "device/record/packed.h"

#include <algorithm>
#include <limits>

#include "common/base/text.h"
#include "device/record/bit_coder.h"
#include "device/record/label.h"

namespace meshtime {
namespace {

constexpr std::int64_t kLargest = std::numeric_limits<std::int64_t>::max();

// The flags of a packed stamp.
constexpr unsigned kHasTime = 1U;
constexpr unsigned kHasInterval = 2U;
constexpr unsigned kHasGroupInterval = 4U;
constexpr unsigned kHasTrueInterval = 8U;
constexpr unsigned kAnchored = 16U;
constexpr unsigned kNewState = 32U;
constexpr unsigned kNewGroup = 64U;
constexpr unsigned kNewParts = 128U;
// Version 1 lacks these, and writes its flags as one byte.
constexpr unsigned kNewEra = 256U;
constexpr unsigned kNewLabel = 512U;
// Version 2 lacks these.
constexpr unsigned kHasData = 1024U;
constexpr unsigned kUrgent = 2048U;

void write_follows_and_notes(Writer& out, const Entry& entry) {
  out.varint(entry.follows.size());
  for (const Head& head : entry.follows) {
    out.word(head.boot);
    out.varint(head.size);
    out.raw(head.hash);
  }
  out.varint(entry.notes.size());
  for (const Note& note : entry.notes) {
    out.byte(static_cast<std::uint8_t>(note.kind));
    out.sized(note.body);
  }
}

void read_follows_and_notes(Reader& in, Entry& entry) {
  entry.follows.resize(in.varint(kMaxFollows));
  for (Head& followed : entry.follows) followed = {in.word<BootId>(), in.varint(kMaxSeq + 1), in.array<32>()};
  entry.notes.resize(in.varint(kMaxNotes));
  for (Note& note : entry.notes) {
    note.kind = static_cast<NoteKind>(in.byte());
    const ByteView body = in.raw(in.varint(kMaxNoteBytes));
    note.body.assign(body.begin(), body.end());
  }
}

std::vector<std::uint8_t> read_part_indexes(Reader& in, std::size_t part_count) {
  const ByteView parts = in.raw(in.varint(part_count));
  if (std::any_of(parts.begin(), parts.end(), [&](std::uint8_t part) { return part >= part_count; }))
    in.fail();
  return {parts.begin(), parts.end()};
}

std::string read_label(Reader& in) {
  const std::string_view label = as_text(in.raw(in.varint(kMaxLabelBytes)));
  if (!label_problem(label).empty()) in.fail();
  return std::string(label);
}

/// Codes each time of a stamp as its distance from the time before it, less that distance in the last stamp.
/// Within an entry those distances hardly change.
class TimeCoder {
 public:
  enum Slot : std::uint8_t { counter = 0, time = 1, interval = 2, group_interval = 4, true_interval = 6 };

  void write(Writer& out, std::size_t slot, Nanos value) {
    const Nanos step = wrapped_difference(value, slot == counter ? 0 : before_);
    out.zigzag(wrapped_difference(step, steps_.at(slot)));
    steps_.at(slot) = step;
    before_ = value;
  }

  Nanos read(Reader& in, std::size_t slot) {
    steps_.at(slot) = wrapped_sum(steps_.at(slot), read_wrapped(in));
    return before_ = wrapped_sum(steps_.at(slot), slot == counter ? 0 : before_);
  }

  template <class T>
  void write(Writer& out, Slot slot, const std::optional<Interval<T>>& edges) {
    if (!edges) return;
    write(out, slot, edges->earliest.ns);
    write(out, slot + 1U, edges->latest.ns);
  }

  template <class T>
  void read(Reader& in, Slot slot, bool present, std::optional<Interval<T>>& edges) {
    edges.reset();
    if (present) edges = Interval<T>{{read(in, slot)}, {read(in, slot + 1U)}};
  }

 private:
  std::array<Nanos, 8> steps_{};
  Nanos before_ = 0;
};

void write_stamp(Writer& out, const Stamp& stamp, const Stamp& last, TimeCoder& times, bool first_version) {
  const Answer& answer = stamp.answer;
  const bool new_state = answer.status != last.answer.status || answer.reason != last.answer.reason;
  const unsigned flags = (answer.time ? kHasTime : 0) | (answer.interval ? kHasInterval : 0) |
                         (answer.group_interval ? kHasGroupInterval : 0) |
                         (answer.true_interval ? kHasTrueInterval : 0) | (answer.anchored ? kAnchored : 0) |
                         (new_state ? kNewState : 0) |
                         (answer.group.high != last.answer.group.high ? kNewGroup : 0) |
                         (stamp.parts != last.parts ? kNewParts : 0) |
                         (answer.era.number != last.answer.era.number ? kNewEra : 0) |
                         (stamp.label != last.label ? kNewLabel : 0) | (stamp.data ? kHasData : 0) |
                         (stamp.urgent ? kUrgent : 0);
  first_version ? out.byte(static_cast<std::uint8_t>(flags)) : out.varint(flags);
  stamp.data ? out.sized(*stamp.data) : out.raw(stamp.digest);
  if (new_state) out.varint(static_cast<unsigned>(answer.reason) * 4 + static_cast<unsigned>(answer.status));
  if ((flags & kNewGroup) != 0) out.word(answer.group.high);
  if ((flags & kNewParts) != 0) out.sized(stamp.parts);
  if ((flags & kNewEra) != 0) out.varint(answer.era.number);
  if ((flags & kNewLabel) != 0) out.sized(bytes_of(stamp.label));
  times.write(out, TimeCoder::counter, answer.counter.ns);
  if (answer.time) times.write(out, TimeCoder::time, answer.time->ns);
  times.write(out, TimeCoder::interval, answer.interval);
  times.write(out, TimeCoder::group_interval, answer.group_interval);
  times.write(out, TimeCoder::true_interval, answer.true_interval);
}

/// Turns the last stamp into the next.
void read_stamp(Reader& in, Stamp& stamp, const Entry& entry, TimeCoder& times) {
  Answer& answer = stamp.answer;
  const std::uint64_t flags =
      entry.version() == 1 ? in.byte() : in.varint(2 * (entry.version() == 2 ? kNewLabel : kUrgent) - 1);
  if ((flags & kHasData) != 0) {
    const ByteView data = in.raw(in.varint(kMaxDataBytes));
    stamp.data.emplace(data.begin(), data.end());
    stamp.digest = sha256(data);
  } else {
    stamp.data.reset();
    stamp.digest = in.array<32>();
  }
  stamp.urgent = (flags & kUrgent) != 0;
  if ((flags & kNewState) != 0) {
    const std::uint64_t state = in.varint(0x3FF);
    if (state % 4 > static_cast<unsigned>(Status::synchronized)) in.fail();
    answer.status = static_cast<Status>(state % 4);
    answer.reason = static_cast<Reason>(state / 4);
  }
  if ((flags & kNewGroup) != 0) answer.group = in.word<std::uint64_t>();
  if ((flags & kNewParts) != 0) stamp.parts = read_part_indexes(in, entry.parts.size());
  if ((flags & kNewEra) != 0) answer.era.number = static_cast<std::uint32_t>(in.varint(~0U));
  if ((flags & kNewLabel) != 0) stamp.label = read_label(in);
  answer.anchored = (flags & kAnchored) != 0;
  answer.counter = {times.read(in, TimeCoder::counter)};
  answer.time.reset();
  if ((flags & kHasTime) != 0) answer.time = MeshTime{times.read(in, TimeCoder::time)};
  times.read(in, TimeCoder::interval, (flags & kHasInterval) != 0, answer.interval);
  times.read(in, TimeCoder::group_interval, (flags & kHasGroupInterval) != 0, answer.group_interval);
  times.read(in, TimeCoder::true_interval, (flags & kHasTrueInterval) != 0, answer.true_interval);
}

std::array<std::int64_t*, 8> fields_of(Ratings& rated) {
  return {&rated.offset_ppb, &rated.shock_ppb,      &rated.wander_ppb_s, &rated.vehicle_wander_ppb_s,
          &rated.tick_ns,    &rated.fixed_delay_ns, &rated.bit_rate,     &rated.max_frame_bytes};
}

std::optional<Terms> unpack_terms(ByteView packed) {
  Reader in(packed);
  Terms terms{.authority = in.array<32>(), .roster_version = static_cast<std::uint32_t>(in.varint(~0U))};
  terms.tolerated_faults = static_cast<int>(in.varint(1));
  for (std::int64_t* field : fields_of(terms.ratings)) *field = in.natural(kLargest);
  if (!in.rest().empty())
    terms.binding = {in.array<32>(), static_cast<CalendarKind>(in.byte()), in.natural(kLargest)};
  return in.done() ? std::optional(terms) : std::nullopt;
}

PackedHead read_head(Reader& in) {
  if (in.varint(kEntryVersion) == 0) in.fail();
  PackedHead head{.log = read_log_id(in), .seq = in.varint(kMaxSeq)};
  head.tags.resize(1 + in.varint(kMaxParts));
  for (Tag& tag : head.tags) tag = in.array<sizeof(Tag)>();
  head.previous = in.array<sizeof(Digest)>();
  head.signature = in.array<sizeof(Signature)>();
  return head;
}

/// All that follows the head.
void read_body(Reader& in, Entry& entry) {
  read_follows_and_notes(in, entry);
  entry.stamps.resize(in.varint(entry.log.stream == Stream::stamps ? kMaxStamps : 0));
  TimeCoder times;
  Stamp running{.answer = {.boot = entry.log.boot}};
  for (Stamp& stamp : entry.stamps) {
    read_stamp(in, running, entry, times);
    stamp = running;
  }
}

}  // namespace

Tag tag_of(ByteView blob, const Scheme& scheme) {
  const Digest digest = scheme.digest(blob);
  return Reader(digest).array<sizeof(Tag)>();
}

Bytes pack_terms(const Terms& terms) {
  Writer out;
  out.raw(terms.authority);
  out.varint(terms.roster_version);
  out.varint(static_cast<std::uint64_t>(terms.tolerated_faults));
  Ratings rated = terms.ratings;
  for (const std::int64_t* field : fields_of(rated)) out.varint(static_cast<std::uint64_t>(*field));
  if (const auto& binding = terms.binding) {
    out.raw(binding->digest);
    out.byte(static_cast<std::uint8_t>(binding->calendar));
    out.natural(binding->calendar_tick);
  }
  return out.take();
}

Bytes pack_entry(const Entry& entry, std::span<const Blob> blobs) {
  Writer out;
  out.reserve(224 + 56 * entry.stamps.size());
  out.byte(entry.version());
  write_log_id(out, entry.log);
  out.varint(entry.seq);
  out.varint(entry.parts.size());
  for (const Blob& blob : blobs) out.raw(blob.tag);
  out.raw(entry.previous);
  out.raw(entry.signature);
  write_follows_and_notes(out, entry);
  out.varint(entry.stamps.size());
  TimeCoder times;
  const Stamp none;
  const Stamp* last = &none;
  for (const Stamp& stamp : entry.stamps) {
    write_stamp(out, stamp, *last, times, entry.version() == 1);
    last = &stamp;
  }
  return out.take();
}

std::optional<PackedHead> peek_packed(ByteView packed) {
  Reader in(packed);
  PackedHead head = read_head(in);
  return in.ok() ? std::optional(std::move(head)) : std::nullopt;
}

bool is_urgent(ByteView packed) {
  Reader in(packed);
  const PackedHead head = read_head(in);
  // Earlier versions have no alarms.
  if (!in.ok() || packed[0] < 3) return false;
  Entry entry{.log = head.log};
  entry.terms.binding.emplace();
  entry.parts.resize(head.tags.size() - 1);
  entry.format = packed[0];
  read_body(in, entry);
  return in.done() && entry.is_urgent();
}

std::optional<Entry> unpack_entry(ByteView packed, std::span<const Blob> blobs) {
  Reader in(packed);
  const PackedHead head = read_head(in);
  const auto unfit = [](const Blob& blob) { return !blob.bytes || blob.bytes->size() > kMaxPartBytes; };
  if (!in.ok() || blobs.size() != head.tags.size() || std::any_of(blobs.begin(), blobs.end(), unfit))
    return std::nullopt;
  const auto terms = unpack_terms(*blobs[0].bytes);
  if (!terms) return std::nullopt;

  Entry entry{.log = head.log, .seq = head.seq, .previous = head.previous, .terms = *terms};
  for (const Blob& part : blobs.subspan(1)) entry.parts.push_back(part.bytes);
  entry.signature = head.signature;
  entry.format = std::max<std::uint8_t>(packed[0], 2);
  read_body(in, entry);
  return in.done() && packed[0] == entry.version() ? std::optional(std::move(entry)) : std::nullopt;
}

}  // namespace meshtime
