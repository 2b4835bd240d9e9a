#include "device/wire/standing.h"

#include "common/base/codec.h"

namespace meshtime {
namespace {

constexpr unsigned kOrphan = 1, kHistory = 2, kLacksTime = 4, kHasRegional = 8;
constexpr std::int64_t kMaxNumber = std::int64_t{1} << 40U;

}  // namespace

Bytes encode(const Standing& standing) {
  Writer out;
  out.varint((standing.orphan ? kOrphan : 0U) | (standing.history ? kHistory : 0U) |
             (standing.lacks_time ? kLacksTime : 0U) | (standing.regional_ppb ? kHasRegional : 0U));
  out.natural(standing.newest);
  out.word(standing.votes);
  out.natural(standing.mine_until);
  out.byte(standing.reach);
  out.natural(standing.lead_s);
  if (standing.regional_ppb) out.zigzag(*standing.regional_ppb);
  return out.take();
}

Standing decode_standing(ByteView payload) {
  Reader in(payload);
  const std::uint64_t flags = in.varint(2 * kHasRegional - 1);
  Standing standing{.orphan = (flags & kOrphan) != 0,
                    .history = (flags & kHistory) != 0,
                    .lacks_time = (flags & kLacksTime) != 0,
                    .newest = in.natural(kMaxNumber),
                    .votes = in.word<std::uint32_t>(),
                    .mine_until = in.natural(kMaxNumber),
                    .reach = in.byte(),
                    .lead_s = in.natural(kMaxLeadSeconds)};
  if ((flags & kHasRegional) != 0) standing.regional_ppb = in.zigzag(kMaxInputPpb);
  return in.done() ? standing : Standing{};
}

}  // namespace meshtime
