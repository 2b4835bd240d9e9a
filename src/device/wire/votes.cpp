#include "device/wire/votes.h"

#include "device/wire/fields.h"

namespace meshtime {
namespace {

enum Flag : unsigned {
  kGrant = 1,
  kParent = 2,
  kRegional = 4,
  kPlainRate = 8,
  kLaterFields = 16,
  kSeatUnit = 32
};
constexpr std::int64_t kMaxRound = std::int64_t{1} << 32U;
constexpr std::size_t kMostLaterBytes = 32;

// Fields that 0.5 passes on unread. Each time is in seconds before the grant's end, or 0 for none.
Bytes added_fields(const Vote& vote) {
  const auto& [binds, joined] = vote.earlier;
  Writer out;
  if (vote.grant && (binds || joined || !vote.later_fields.empty())) {
    out.natural(binds ? divide_down(vote.grant->until - *binds, kSecond) : 0);
    out.natural(joined ? divide_up(vote.grant->until - *joined, kSecond) : 0);
  }
  out.raw(vote.later_fields);
  return out.take();
}

bool read_added_fields(Reader in, Vote& vote) {
  for (auto* time : {&vote.earlier.bind_until, &vote.earlier.joined_until}) {
    const Nanos before = vote.grant ? in.natural(kMaxCounter / kSecond) * kSecond : 0;
    if (before > 0 && vote.grant) *time = vote.grant->until - before;
  }
  vote.later_fields.assign(in.rest().begin(), in.rest().end());
  return in.ok() && (vote.earlier.bind_until || vote.earlier.joined_until || !vote.later_fields.empty());
}

// A vote's times are written from the end of its grant.
void write_unsigned(Writer& out, const Vote& vote, MeshTime born) {
  const Bytes added = added_fields(vote);
  out.varint(vote.seat * kSeatUnit +
             (flag_if(vote.grant.has_value(), kGrant) | flag_if(vote.grant && vote.parent_until, kParent) |
              flag_if(vote.regional_ppb.has_value(), kRegional) | flag_if(vote.plain_rate, kPlainRate) |
              flag_if(!added.empty(), kLaterFields)));
  out.varint(vote.seating);
  out.natural(vote.round);
  if (const auto& grant = vote.grant) {
    out.natural((grant->until - born) / kSecond);
    write(out, *grant, grant->until);
    if (vote.parent_until) out.zigzag((*vote.parent_until - grant->until) / kSecond);
  } else {
    out.byte(static_cast<std::uint8_t>(vote.obstacle));
  }
  if (vote.regional_ppb) out.zigzag(*vote.regional_ppb);
  if (!added.empty()) out.sized(added);
}

Vote read_vote(Reader& in, MeshTime born) {
  const std::uint64_t head = in.varint(kMaxVoters * kSeatUnit - 1);
  Vote vote{.seating = static_cast<std::uint32_t>(in.varint(UINT32_MAX)),
            .seat = head / kSeatUnit,
            .round = in.natural(kMaxRound)};
  if ((head & kGrant) != 0) {
    const MeshTime until = born + in.natural(kMaxCounter / kSecond) * kSecond;
    if (vote.grant.emplace(read_grant(in, until)).until != until) in.fail();
    if ((head & kParent) != 0) vote.parent_until = until + in.zigzag(kMaxCounter / kSecond) * kSecond;
  } else {
    vote.obstacle = static_cast<Obstacle>(in.varint(static_cast<unsigned>(Obstacle::other_time)));
    if ((head & kParent) != 0) in.fail();
  }
  if ((head & kRegional) != 0) vote.regional_ppb = in.zigzag(kMaxTurnPpb);
  vote.plain_rate = (head & kPlainRate) != 0;
  if ((head & kLaterFields) != 0) {
    const ByteView later = in.sized();
    if (later.size() > kMostLaterBytes || !read_added_fields(Reader(later), vote)) in.fail();
  }
  vote.signature = in.array<sizeof(Signature)>();
  return vote;
}

}  // namespace

Bytes signed_bytes(const Vote& vote, const Datum& datum) {
  Writer out;
  out.raw(bytes_of("meshtime lease"));
  write_name(out, datum.group);
  write_unsigned(out, vote, datum.charter.born);
  return out.take();
}

std::size_t write(Writer& out, const VoteBatch& batch, MeshTime born, std::size_t room) {
  out.word(static_cast<std::uint16_t>(batch.group));
  out.natural(batch.distance);
  std::size_t count = 0;
  for (const Vote& vote : batch.votes) {
    Writer one;
    write_unsigned(one, vote, born);
    one.raw(vote.signature);
    if (count > 0 && out.view().size() + one.view().size() > room) break;
    out.raw(one.view());
    ++count;
  }
  return count;
}

std::optional<VoteBatch> decode_votes(ByteView body, const Datum& datum) {
  Reader in(body);
  VoteBatch batch{.group = in.word<std::uint16_t>(), .distance = in.natural(UINT16_MAX)};
  if (batch.group != short_name(datum.group)) return std::nullopt;
  while (!in.rest().empty() && batch.votes.size() < kMaxVoters)
    batch.votes.push_back(read_vote(in, datum.charter.born));
  return in.done() ? std::optional(std::move(batch)) : std::nullopt;
}

}  // namespace meshtime
