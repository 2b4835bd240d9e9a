#include "device/transport/transport.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/error.h"
#include "common/base/random.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kVersion = 0x40;
constexpr std::uint8_t kVersionMask = 0xE0;
constexpr std::uint8_t kFragment = 0x10;
constexpr std::uint8_t kMoreFollow = 0x08;
constexpr std::uint8_t kKindMask = 0x07;
constexpr std::size_t kLeastFirstPiece = 64;
constexpr std::size_t kMaxFragments = kOldMaxMessageBytes / (kOldMinFrameBytes - kFragmentOverhead) + 1;
constexpr std::size_t kPieceUpkeep = 64;

/// Names a message by its content. It catches mixed-up fragments; signatures catch forged ones.
std::uint32_t tag_of(ByteView body) {
  std::uint64_t state = body.size();
  for (std::size_t at = 0; at < body.size(); at += 8) {
    Reader word(body.subspan(at));
    std::uint64_t value = 0;
    for (const std::uint8_t next : word.raw(std::min<std::size_t>(8, body.size() - at))) {
      value = (value << 8U) | next;
    }
    state = mix(state ^ value);
  }
  return static_cast<std::uint32_t>(state);
}

}  // namespace

bool is_old_other_version(ByteView frame) { return !frame.empty() && (frame[0] & kVersionMask) != kVersion; }

std::optional<MessageKind> frame_kind(ByteView frame) {
  if (frame.empty() || (frame[0] & kVersionMask) != kVersion) return std::nullopt;
  const auto kind = static_cast<MessageKind>(frame[0] & kKindMask);
  if (kind > MessageKind::uplink) return std::nullopt;
  return kind;
}

bool more_follow(ByteView frame) { return frame_kind(frame) && (frame[0] & kMoreFollow) != 0; }

void set_more_follow(Bytes& frame, bool more) {
  frame[0] = static_cast<std::uint8_t>((frame[0] & ~kMoreFollow) | (more ? kMoreFollow : 0));
}

std::vector<Bytes> split_message(MessageKind kind, ByteView body, std::size_t max_frame_bytes) {
  ensure(body.size() <= kOldMaxMessageBytes && max_frame_bytes >= kOldMinFrameBytes, "a message fits its frames");
  const auto head = static_cast<std::uint8_t>(kVersion | static_cast<std::uint8_t>(kind));
  const bool whole = body.size() < max_frame_bytes;
  const std::size_t room = whole ? max_frame_bytes : max_frame_bytes - kFragmentOverhead;
  const std::size_t count = whole ? 1 : (body.size() + room - 1) / room;
  const std::uint32_t tag = whole ? 0 : tag_of(body);

  std::vector<Bytes> frames;
  frames.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    const ByteView piece = body.subspan(index * room, std::min(room, body.size() - index * room));
    Writer frame;
    frame.reserve(piece.size() + kFragmentOverhead);
    frame.byte(whole ? head : head | kFragment);
    if (!whole) {
      frame.word(tag);
      frame.varint(count);
      frame.varint(index);
    }
    frame.raw(piece);
    set_more_follow(frames.emplace_back(frame.take()), index + 1 < count);
  }
  return frames;
}

std::optional<Received> Reassembler::add(ByteView frame, Counter arrived) {
  const auto kind = frame_kind(frame);
  if (!kind) return std::nullopt;
  if ((frame[0] & kFragment) != 0) return add_fragment(*kind, frame, arrived);
  if (frame.size() > kOldMaxMessageBytes + 1) return std::nullopt;
  return Received{*kind, frame.subspan(1), {arrived, frame.size()}};
}

std::optional<Received> Reassembler::add_fragment(MessageKind kind, ByteView frame, Counter arrived) {
  Reader in(frame.subspan(1));
  const auto tag = in.word<std::uint32_t>();
  const std::size_t count = in.varint(kMaxFragments);
  const std::size_t index = in.varint(kMaxFragments);
  const ByteView bytes = in.rest();
  if (!in.ok() || count < 2 || index >= count || bytes.size() > kOldMaxMessageBytes) return std::nullopt;
  if (bytes.size() < (index == 0 ? kLeastFirstPiece : 1)) return std::nullopt;

  make_room(arrived);
  auto partial = std::find_if(partials_.begin(), partials_.end(), [&](const Partial& other) {
    return other.tag == tag && other.kind == kind && other.count == count;
  });
  if (partial == partials_.end()) {
    if (partials_.size() == kMaxPartials) drop(partials_.begin());
    partial =
        partials_.insert(partials_.end(), {.kind = kind, .tag = tag, .count = count, .started = arrived});
  }
  auto& pieces = partial->pieces;
  const auto place = std::partition_point(pieces.begin(), pieces.end(),
                                          [&](const Piece& piece) { return piece.index < index; });
  if (place != pieces.end() && place->index == index) return std::nullopt;
  pieces.insert(place, {index, Bytes(bytes.begin(), bytes.end())});
  if (index == 0) partial->first = {arrived, frame.size()};
  partial->held += bytes.size() + kPieceUpkeep;
  held_ += bytes.size() + kPieceUpkeep;
  if (pieces.size() < count) return std::nullopt;

  whole_.clear();
  for (const Piece& piece : pieces) whole_.insert(whole_.end(), piece.bytes.begin(), piece.bytes.end());
  const Arrival arrival = partial->first;
  drop(partial);
  if (whole_.size() > kOldMaxMessageBytes || tag_of(whole_) != tag) return std::nullopt;
  return Received{kind, whole_, arrival};
}

void Reassembler::make_room(Counter now) {
  const auto stale = [&](const Partial& partial) { return std::abs(now - partial.started) > kPatience; };
  while (!partials_.empty() && (stale(partials_.front()) || held_ > kMaxHeldBytes)) drop(partials_.begin());
}

void Reassembler::drop(std::vector<Partial>::iterator partial) {
  held_ -= partial->held;
  partials_.erase(partial);
}

}  // namespace meshtime
