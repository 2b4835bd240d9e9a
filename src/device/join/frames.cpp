#include "device/join/frames.h"

#include "device/mac/frames.h"
#include "device/roster/format.h"

namespace meshtime::join {
namespace {

enum class Kind : std::uint8_t { knock, word, offer, want, piece, succession };
using Code = std::uint32_t;
constexpr std::size_t kMaxBytes = roster_format::kMaxFileBytes;
constexpr std::size_t kMaxPieceBytes = 65'000;

Writer begin(Kind kind, std::uint32_t name) {
  Writer out;
  out.byte(kKnockByte);
  out.byte(static_cast<std::uint8_t>(kind));
  out.word(name);
  return out;
}

Bytes sealed(Writer& out, const SharedKey& key, const Scheme& scheme) {
  out.word(static_cast<Code>(scheme.mac(key, out.view().subspan(1))));
  return out.take();
}

}  // namespace

std::uint32_t tag_of(const PublicKey& key) {
  std::uint32_t tag = 2'166'136'261;  // FNV-1a
  for (const std::uint8_t byte : key) tag = (tag ^ byte) * 16'777'619;
  return tag;
}

Frame decode(ByteView body) {
  Reader in(body);
  const auto kind = static_cast<Kind>(in.byte());
  const auto name = in.word<std::uint32_t>();
  const auto number = [&](std::size_t most) { return static_cast<std::uint32_t>(in.varint(most)); };
  Frame frame;
  if (kind == Kind::knock) frame = Knock{name, in.array<sizeof(PublicKey)>(), in.byte()};
  if (kind == Kind::word)
    frame = Word{name, static_cast<Word::Says>(number(static_cast<std::size_t>(Word::Says::other_mine)))};
  if (kind == Kind::offer) {
    const Offer offer{name, in.word<std::uint32_t>(), in.array<sizeof(PublicKey)>(), number(kMaxBytes),
                      number(kMaxPieceBytes)};
    if (offer.piece_bytes < kMinFrameBytes - kPieceOverhead) in.fail();
    frame = offer;
  }
  if (kind == Kind::want) frame = Want{name, number(kMaxBytes), number(kMaxBytes), in.word<std::uint16_t>()};
  if (kind == Kind::piece)
    frame = Piece{name, number(kMaxBytes), number(kMaxBytes), in.raw(in.rest().size() - sizeof(Code))};
  if (kind == Kind::succession)
    frame = Succession{name, in.array<sizeof(Succession::Mark)>(), in.array<sizeof(Signature)>()};
  return in.ok() ? frame : Frame{};
}

bool is_authentic(ByteView body, const SharedKey& key, const Scheme& scheme) {
  Reader in(body);
  const auto code = static_cast<Code>(scheme.mac(key, in.raw(body.size() - sizeof(Code))));
  return in.word<Code>() == code && in.ok();
}

Bytes encode(const Knock& knock) {
  Writer out = begin(Kind::knock, knock.mine);
  out.raw(knock.key);
  out.byte(knock.channel);
  return out.take();
}

Bytes encode(const Word& word) {
  Writer out = begin(Kind::word, word.newcomer);
  out.byte(static_cast<std::uint8_t>(word.says));
  return out.take();
}

std::vector<Succession::Mark> successions_in(const Roster& roster) {
  std::vector<Succession::Mark> marks;
  for (std::uint32_t version = roster_format::kFirstVersion + 1; version <= roster.version(); ++version) {
    const ByteView section = roster.section(version);
    if (Reader in(section); roster_format::read_update(in).value.change == roster_format::Change::successor)
      marks.push_back(Reader(sha256(section)).array<sizeof(Succession::Mark)>());
  }
  return marks;
}

Bytes signed_bytes(const Succession& succession, const PublicKey& newcomer) {
  Writer out;
  out.raw(bytes_of("meshtime succession"));
  out.raw(succession.update);
  out.raw(newcomer);
  return out.take();
}

Bytes encode(const Succession& succession) {
  Writer out = begin(Kind::succession, succession.witness);
  out.raw(succession.update);
  out.raw(succession.signature);
  return out.take();
}

Bytes encode(const Offer& offer) {
  Writer out = begin(Kind::offer, offer.ticket);
  out.word(offer.newcomer);
  out.raw(offer.sponsor);
  out.varint(offer.roster_bytes);
  out.varint(offer.piece_bytes);
  return out.take();
}

Bytes encode(const Want& want, const SharedKey& key, const Scheme& scheme) {
  Writer out = begin(Kind::want, want.ticket);
  out.varint(want.train);
  out.varint(want.held);
  out.word(want.ahead);
  return sealed(out, key, scheme);
}

Bytes encode(const Piece& piece, const SharedKey& key, const Scheme& scheme) {
  Writer out = begin(Kind::piece, piece.ticket);
  out.varint(piece.train);
  out.varint(piece.offset);
  out.raw(piece.bytes);
  return sealed(out, key, scheme);
}

}  // namespace meshtime::join
