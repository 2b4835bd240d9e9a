#include "device/evidence/v1/certificate.h"

namespace meshtime::v1 {
namespace {

constexpr std::uint8_t kCertificateVersion = 1;
constexpr unsigned kBinding = 1, kAnchored = 2, kTracking = 4;
constexpr std::int64_t kMaxNumber = std::int64_t{1} << 40U;
constexpr Nanos kMaxSpan = 3'600 * kSecond;

Writer signed_about(std::string_view context, const Digest& certificate) {
  Writer out;
  out.raw(bytes_of(context));
  out.raw(certificate);
  return out;
}

void write_news(Writer& out, const Vote& vote) {
  out.varint(vote.seat * 2 + (vote.regional_ppb ? 1 : 0));
  if (vote.regional_ppb) out.zigzag(*vote.regional_ppb);
  out.natural(vote.half_width_us);
}

}  // namespace

void write(Writer& out, const Charter& charter) {
  out.varint(charter.members.size());
  for (const Member& member : charter.members) {
    out.varint(member.device);
    out.word(member.boot);
  }
  out.word(charter.birth);
  out.word(charter.map);
  out.natural(charter.generation);
  out.byte(charter.reach);
}

Charter read_charter(Reader& in) {
  Charter charter;
  charter.members.resize(in.varint(kMaxMembers));
  if (charter.members.empty()) in.fail();
  for (std::size_t m = 0; m < charter.members.size(); ++m) {
    charter.members[m] = {.device = static_cast<DeviceId>(in.varint(kMaxDevices)), .boot = in.word<BootId>()};
    if (m > 0 && charter.members[m].device <= charter.members[m - 1].device) in.fail();
  }
  charter.birth = in.word<std::uint64_t>();
  charter.map = in.word<std::uint32_t>();
  charter.generation = in.natural(kMaxNumber);
  charter.reach = in.byte();
  return charter;
}

GroupId group_of(const Charter& charter, const Scheme& scheme) {
  Writer out;
  write(out, charter);
  const Digest digest = scheme.digest(out.view());
  return Reader(digest).word<std::uint64_t>() | 1U;  // Never kTrueTime.
}

void write(Writer& out, const Certificate& certificate) {
  out.byte(kCertificateVersion);
  write(out, certificate.charter);
  out.natural(certificate.number);
  out.natural(certificate.from.ns);
  out.natural(certificate.span());
  for (const Line& line : certificate.lines) {
    out.zigzag(line.from);
    out.zigzag(line.until - line.from - certificate.span());
  }
  out.varint((certificate.binding ? kBinding : 0U) | (certificate.anchored_from ? kAnchored : 0U) |
             (certificate.tracking ? kTracking : 0U));
  if (certificate.anchored_from) out.natural(certificate.anchored_from->ns);
  out.varint(certificate.seating);
  out.natural(certificate.support);
  out.zigzag(certificate.slew_ppb);
  out.zigzag(certificate.turn_ppb);
  out.byte(certificate.reach);
}

Certificate read_certificate(Reader& in) {
  Certificate certificate;
  if (in.byte() != kCertificateVersion) in.fail();
  certificate.charter = v1::read_charter(in);
  certificate.number = in.natural(kMaxNumber);
  certificate.from.ns = in.natural(kMaxTime);
  certificate.until = certificate.from + in.natural(kMaxSpan);
  certificate.lines.resize(certificate.charter.members.size());
  for (Line& line : certificate.lines) {
    line.from = in.zigzag(kMaxCounter);
    line.until = line.from + certificate.span() + in.zigzag(kMaxSpan);
  }
  const std::uint64_t flags = in.varint(2 * kTracking - 1);
  certificate.binding = (flags & kBinding) != 0;
  certificate.tracking = (flags & kTracking) != 0;
  if ((flags & kAnchored) != 0) certificate.anchored_from = MeshTime{in.natural(kMaxTime)};
  certificate.seating = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  certificate.support = in.natural(kMaxVoters);
  certificate.slew_ppb = in.zigzag(kMaxRatePpb);
  certificate.turn_ppb = in.zigzag(kMaxRatePpb);
  certificate.reach = in.byte();
  return certificate;
}

Digest digest_of(const Certificate& certificate, const Scheme& scheme) {
  Writer out;
  write(out, certificate);
  return scheme.digest(out.view());
}

Bytes endorsement_bytes(const Digest& certificate) {
  return signed_about("meshtime endorsement", certificate).take();
}

Bytes vote_bytes(const Digest& certificate, const Vote& vote) {
  Writer out = signed_about("meshtime vote", certificate);
  write_news(out, vote);
  return out.take();
}

std::vector<Endorsement> read_endorsements(Reader& in, std::size_t members) {
  std::vector<Endorsement> endorsements(in.varint(members));
  for (std::size_t e = 0; e < endorsements.size(); ++e) {
    endorsements[e] = {.member = in.varint(members - 1), .signature = in.array<64>()};
    if (e > 0 && endorsements[e].member <= endorsements[e - 1].member) in.fail();
  }
  return endorsements;
}

std::vector<Vote> read_votes(Reader& in) {
  std::vector<Vote> votes(in.varint(kMaxVoters));
  for (std::size_t v = 0; v < votes.size(); ++v) {
    const std::uint64_t head = in.varint(2 * kMaxVoters - 1);
    votes[v].seat = head / 2;
    if (head % 2 != 0) votes[v].regional_ppb = in.zigzag(kMaxRatePpb);
    votes[v].half_width_us = in.natural(kMaxVoteHalfWidthUs);
    votes[v].signature = in.array<64>();
    if (v > 0 && votes[v].seat <= votes[v - 1].seat) in.fail();
  }
  return votes;
}

}  // namespace meshtime::v1
