#include <fmt/core.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/record/cbor.h"
#include "device/record/label.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kSign1TagByte = 0xD2;

template <class T>
std::optional<Interval<T>> read_interval(CborReader& in) {
  if (in.take_null()) return std::nullopt;
  in.array(2, 2);
  return Interval<T>{{in.integer()}, {in.integer()}};
}

Stamp read_stamp(CborReader& in, const Entry& entry) {
  in.array(stamp_fields(entry.version()), stamp_fields(entry.version()));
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
  if (entry.version() == 1) return stamp;
  answer.era.number = static_cast<std::uint32_t>(in.natural(~0U));
  stamp.label = as_text(in.text());
  const std::string_view problem = label_problem(stamp.label);
  CborReader::require(problem.empty(), problem);
  if (entry.version() == 2) return stamp;
  if (!in.take_null()) {
    const ByteView data = in.bytes();
    CborReader::require(data.size() <= kMaxDataBytes, "a stamp carries more than 256 bytes");
    CborReader::require(sha256(data) == stamp.digest,
                        "a stamp's digest is not that of the data that it carries");
    stamp.data.emplace(data.begin(), data.end());
  }
  stamp.urgent = in.boolean();
  return stamp;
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

Entry decode_payload(ByteView payload) {
  CborReader in(payload);
  in.map(payload.size());
  const std::uint64_t version = in.key("v").natural();
  if (version < 1 || version > kEntryVersion) {
    throw NotProven(
        fmt::format("the record has format {}, and this program reads 1 to {}", version, kEntryVersion));
  }
  Entry entry{.format = static_cast<std::uint8_t>(version)};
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

Record decode_record(ByteView bytes) {
  if (bytes.empty() || bytes[0] != kSign1TagByte) {
    throw BadInput("this is not a record: it does not start as a COSE_Sign1 message does");
  }
  if (bytes.size() > kMaxRecordBytes) throw BadInput("this is not a record: it is larger than 512 KiB");
  // libcbor 0.8 refuses this tag, so it is taken off first.
  CborReader in(bytes.subspan(1));
  in.array(4, 4);
  in.bytes();
  Record record;
  if (in.map(1) == 1) {
    in.integer();
    in.array(2, 2);
    record.index = in.natural(kMaxStamps);
    in.text();
  }
  const ByteView payload = in.bytes();
  record.entry = decode_payload(payload);
  record.entry.signature = in.fixed<64>();
  const Bytes again = encode_record(record.entry, payload, record.index);
  CborReader::require(record.index < std::max<std::size_t>(1, record.entry.stamps.size()) &&
                          std::equal(again.begin(), again.end(), bytes.begin(), bytes.end()),
                      "its headers do not match its payload, or bytes follow it");
  return record;
}

}  // namespace meshtime
