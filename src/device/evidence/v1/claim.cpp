#include "device/evidence/v1/claim.h"

#include "device/roster/roster.h"

namespace meshtime::v1 {
namespace {

constexpr std::uint8_t kClaimVersion = 1;
constexpr unsigned kHasFollowed = 1, kHasFormer = 2, kHasTruth = 4;
constexpr std::int64_t kMaxOriginLag = std::int64_t{1} << 40U;

void write_ruler(Writer& out, const RulerClaim& ruler, Nanos at) {
  out.zigzag(ruler.bounds.earliest - at);
  out.varint(static_cast<std::uint64_t>(ruler.bounds.width()));
  out.zigzag(
      std::clamp((ruler.bounds.earliest >> kOriginShift) - ruler.origin, -kMaxOriginLag, kMaxOriginLag));
}

RulerClaim read_ruler(Reader& in, Nanos at) {
  RulerClaim ruler;
  ruler.bounds.earliest = at + in.zigzag(kMaxTime + kMaxCounter);
  ruler.bounds.latest = ruler.bounds.earliest + in.natural(kMaxCounter);
  ruler.origin = (ruler.bounds.earliest >> kOriginShift) - in.zigzag(kMaxOriginLag);
  if (!RulerClaim::fits(ruler.bounds)) in.fail();
  return ruler;
}

void write_datum(Writer& out, const DatumClaim& datum, Nanos at) {
  out.word(datum.group.high);
  unsigned mask = 0;
  for (std::size_t r = 0; r < kMaxMembers; ++r) mask |= datum.rulers[r] ? 1U << r : 0U;
  out.varint(mask);
  for (const auto& ruler : datum.rulers) {
    if (ruler) write_ruler(out, *ruler, at);
  }
}

void read_datum(Reader& in, Nanos at, DatumClaim& datum) {
  datum.group = in.word<std::uint64_t>();
  if (datum.group == kTrueTime) in.fail();
  const std::uint64_t mask = in.varint((1U << kMaxMembers) - 1);
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    if ((mask >> r & 1U) != 0) datum.rulers[r] = read_ruler(in, at);
  }
}

}  // namespace

void write(Writer& out, const Claim& claim) {
  out.byte(static_cast<std::uint8_t>(unsigned{kClaimVersion} << 4U | (claim.followed ? kHasFollowed : 0U) |
                                     (claim.former ? kHasFormer : 0U) | (claim.truth ? kHasTruth : 0U)));
  out.varint(claim.device);
  out.word(claim.boot);
  out.zigzag(claim.at);
  if (claim.followed) write_datum(out, *claim.followed, claim.at);
  if (claim.former) write_datum(out, *claim.former, claim.at);
  if (claim.truth) write_ruler(out, *claim.truth, claim.at);
}

Claim read_claim(Reader& in) {
  Claim claim;
  const unsigned head = in.byte();
  if (head >> 3U != kClaimVersion * 2U) in.fail();
  claim.device = static_cast<DeviceId>(in.varint(kMaxDevices));
  claim.boot = in.word<BootId>();
  claim.at = in.zigzag(kMaxCounter);
  if ((head & kHasFollowed) != 0) read_datum(in, claim.at, claim.followed.emplace());
  if ((head & kHasFormer) != 0) read_datum(in, claim.at, claim.former.emplace());
  if ((head & kHasTruth) != 0) claim.truth = read_ruler(in, claim.at);
  return claim;
}

Bytes beacon_signed_bytes(ByteView encoded_claim, const std::array<std::uint8_t, 16>& rest) {
  constexpr std::string_view kContext = "meshtime beacon";
  Writer out;
  out.reserve(kContext.size() + encoded_claim.size() + rest.size());
  out.raw(bytes_of(kContext));
  out.raw(encoded_claim);
  out.raw(rest);
  return out.take();
}

void write(Writer& out, const Statement& statement) {
  write(out, statement.claim);
  out.raw(statement.rest);
  out.raw(statement.signature);
}

Statement read_statement(Reader& in) {
  return {.claim = v1::read_claim(in), .rest = in.array<16>(), .signature = in.array<64>()};
}

Bytes signed_bytes(const Statement& statement) {
  Writer claim;
  write(claim, statement.claim);
  return v1::beacon_signed_bytes(claim.view(), statement.rest);
}

}  // namespace meshtime::v1
