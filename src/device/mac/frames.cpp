#include "device/mac/frames.h"

#include <bit>

#include "common/base/codec.h"

namespace meshtime {
namespace {

// In the first byte, the place of the highest set bit gives the kind, and that kind's flags follow.
constexpr unsigned kOtherVersions = 0x80 | 0x20;
constexpr unsigned kTurn = 0x40;
constexpr unsigned kDemandShift = 4;
constexpr unsigned kLaterKinds = 0x10;
constexpr unsigned kPiece = 0x08;
constexpr unsigned kAnswer = 0x04;
constexpr unsigned kMiddle = 0x02;
constexpr unsigned kEncore = 0x01;
constexpr unsigned kPreface = 0x00;
constexpr unsigned kTwoBits = 0x03;
constexpr unsigned kAnnounces = 0x04;
constexpr unsigned kSleeps = 0x08;
constexpr unsigned kThreeBits = 0x07;
constexpr unsigned kKindShift = 5;
constexpr std::size_t kFewPiecesBytes = 4 * (kMinFrameBytes - 11);  // Their indexes take one byte.

void put(Writer& out, unsigned bits) { out.byte(static_cast<std::uint8_t>(bits)); }
std::uint8_t take(unsigned byte, unsigned mask) { return static_cast<std::uint8_t>(byte & mask); }
unsigned bit(bool set, unsigned which) { return set ? which : 0; }
DeviceId read_device(Reader& in) { return static_cast<DeviceId>(in.varint(kMaxDevices)); }
std::size_t varint_bytes(DeviceId number) { return (std::bit_width(number | 1U) + 6U) / 7U; }

Priority read_class(unsigned number, Reader& in) {
  if (number >= kPriorities) in.fail();
  return static_cast<Priority>(number);
}

PieceFrame read_piece(unsigned head, Reader& in) {
  PieceFrame frame{.priority = read_class(head & kThreeBits, in), .mine = in.word<MineTag>()};
  frame.from = read_device(in);
  if (const DeviceId to = read_device(in); to != 0) frame.to = to - 1;
  const unsigned name = in.byte();
  const std::size_t place = in.varint(kMaxMessageBytes);
  frame.kind = static_cast<MessageKind>(name >> kKindShift);
  frame.serial = take(name, kSerials - 1U);
  frame.index = place / 32;
  frame.follow = static_cast<std::uint8_t>(place / 4 % 8);
  frame.goes_on = (place & 2U) != 0;
  frame.last = place % 2 != 0;
  frame.bytes = in.rest();
  return frame;
}

EncoreFrame read_encore(Reader& in) {
  const unsigned place = in.byte();
  const EncoreFrame::Name name{take(place >> 6U, kTwoBits), take(place >> 4U, kTwoBits),
                               take(place >> 2U, kTwoBits)};
  const EncoreFrame frame{read_device(in), name, take(place, kTwoBits), in.rest()};
  if (frame.part > name.parts || name.padding >= name.parts || frame.bytes.empty()) in.fail();
  return frame;
}

AnswerFrame read_answer(unsigned head, Reader& in) {
  AnswerFrame frame{.sleeps = (head & 1U) != 0, .more = (head & 2U) != 0, .mine = in.word<MineTag>()};
  frame.from = read_device(in);
  frame.to = read_device(in);
  const unsigned name = in.byte();
  frame.serial = take(name, kSerials - 1U);
  frame.priority = read_class(name >> kKindShift, in);
  const std::size_t state = in.varint(kMaxMessageBytes);
  frame.held = state / 2;
  frame.refused = state % 2 != 0;
  if (!in.rest().empty()) frame.stays = in.byte();
  if (!in.rest().empty()) frame.ahead = static_cast<std::uint16_t>(in.varint((1U << kPiecesAhead) - 1));
  return frame;
}

ByteView without_preface(ByteView frame) {
  if (frame.size() < 2 || frame[0] != kPreface) return frame;
  return frame.subspan(std::min<std::size_t>(2U + frame[1], frame.size()));
}

}  // namespace

MineTag mine_tag(const Roster& roster) { return Reader(roster.authority()).word<MineTag>(); }

bool is_other_version(ByteView frame) {
  return !frame.empty() && (std::bit_floor(unsigned{frame[0]}) & kOtherVersions) != 0;
}

std::optional<ByteView> knock_body(ByteView frame) {
  frame = without_preface(frame);
  return !frame.empty() && frame[0] == kKnockByte ? std::optional(frame.subspan(1)) : std::nullopt;
}

Frame decode_frame(ByteView frame) {
  frame = without_preface(frame);
  if (is_other_version(frame)) return {};
  Reader in(frame);
  const unsigned head = in.byte();
  Frame decoded;
  if (head >= kTurn) {
    decoded = TurnFrame{take(head, kTwoBits),
                        (head & kAnnounces) != 0,
                        (head & kSleeps) != 0,
                        in.word<std::uint16_t>(),
                        in.rest(),
                        Demand{take(head >> kDemandShift, kTwoBits)}};
  } else if ((head & kLaterKinds) != 0 || head == kKnockByte) {
    return {};
  } else if ((head & kPiece) != 0) {
    decoded = read_piece(head, in);
  } else if ((head & kAnswer) != 0) {
    decoded = read_answer(head, in);
  } else if ((head & kMiddle) != 0) {
    decoded = MiddleFrame{in.rest()};
  } else if ((head & kEncore) != 0) {
    decoded = read_encore(in);
  }
  return in.ok() ? decoded : Frame{};
}

Bytes encode(const TurnFrame& frame) {
  Writer out;
  out.reserve(kTurnHeaderBytes + frame.beacon.size());
  put(out, kTurn | static_cast<unsigned>(frame.demand) << kDemandShift | frame.attempt |
               bit(frame.announces, kAnnounces) | bit(frame.sleeps, kSleeps));
  out.word(frame.phase);
  out.raw(frame.beacon);
  return out.take();
}

Bytes encode(const MiddleFrame& frame) {
  Writer out;
  put(out, kMiddle);
  out.raw(frame.bytes);
  return out.take();
}

Bytes encode(const EncoreFrame& frame) {
  Writer out;
  put(out, kEncore);
  put(out, ((frame.name.serial * 4U + frame.name.parts) * 4 + frame.name.padding) * 4 + frame.part);
  out.varint(frame.from);
  out.raw(frame.bytes);
  return out.take();
}

Bytes encode(const PieceFrame& frame) {
  Writer out;
  out.reserve(piece_header_bytes(frame.from, frame.to) + frame.bytes.size());
  put(out, kPiece | static_cast<unsigned>(frame.priority));
  out.word(frame.mine);
  out.varint(frame.from);
  out.varint(frame.to ? *frame.to + 1 : 0);
  put(out, static_cast<unsigned>(frame.kind) << kKindShift | frame.serial);
  out.varint(32 * frame.index + std::size_t{4} * frame.follow + bit(frame.goes_on, 2) + bit(frame.last, 1));
  out.raw(frame.bytes);
  return out.take();
}

Bytes encode(const AnswerFrame& frame) {
  Writer out;
  out.reserve(kAnswerBytes);
  put(out, kAnswer | bit(frame.sleeps, 1) | bit(frame.more, 2));
  out.word(frame.mine);
  out.varint(frame.from);
  out.varint(frame.to);
  put(out, static_cast<unsigned>(frame.priority) << kKindShift | frame.serial);
  out.varint(2 * frame.held + bit(frame.refused, 1));
  if (frame.stays != 0 || frame.ahead != 0) out.byte(frame.stays);
  if (frame.ahead != 0) out.varint(frame.ahead);
  return out.take();
}

Bytes with_preface(ByteView fields, ByteView frame) {
  Writer out;
  put(out, kPreface);
  put(out, static_cast<unsigned>(fields.size()));
  out.raw(fields);
  out.raw(frame);
  return out.take();
}

std::size_t piece_header_bytes(DeviceId from, std::optional<DeviceId> to, std::size_t message_bytes) {
  return (message_bytes > kFewPiecesBytes ? 4 : 3) + sizeof(MineTag) + varint_bytes(from) +
         varint_bytes(to ? *to + 1 : 0);
}

}  // namespace meshtime
