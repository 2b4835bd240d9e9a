#include "device/wire/beacon_reader.h"

#include "device/wire/beacon_layout.h"

namespace meshtime {
namespace {

using namespace layout;  // NOLINT(google-build-using-namespace): these are this file's own constants.

/// Keeps every number in range, and remembers if one was not.
class Fields : public BitReader {
 public:
  Fields(ByteView bytes, std::size_t from, const BeaconFormat& format)
      : BitReader(bytes, from), period_(format.period / kTimeUnit) {}

  std::int64_t within(std::int64_t value, std::int64_t least, std::int64_t most) {
    absurd = absurd || value < least || value > most;
    return std::clamp(value, least, most);
  }
  std::int64_t around(std::int64_t value, std::int64_t most) { return within(value, -most, most); }
  std::int64_t offset(unsigned order) {
    const std::int64_t rounds = around(integer(kRounds), kMaxOffset / period_);
    return rounds * period_ + around(integer(order), period_);
  }
  unsigned count() {
    return static_cast<unsigned>(within(integer(kCount), 1 - kUsualCount, 64 - kUsualCount) + kUsualCount);
  }

  bool absurd = false;
  unsigned shift = 0;  ///< Of the last rulers read.

 private:
  std::int64_t period_;
};

Tip read_tip(Fields& in, unsigned shift) {
  if (!in.flag()) return {};
  const Nanos unit = tip_unit(shift);
  const Nanos by = in.within(in.within(in.natural(kTip), 0, kLargestTip) + 1, 0, kLargestTip / unit) * unit;
  return {static_cast<std::uint32_t>(by), static_cast<std::uint8_t>(in.bits(kSourceTagBits))};
}

void read_gains(Fields& in, const Reference::Part& guess, RulerClaims& claims, Reference::Part& part) {
  const auto count = static_cast<unsigned>(in.within(in.natural(kGainCount), 0, 64));
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    auto& claim = claims[r];
    if (!claim) continue;
    const std::int64_t gain =
        count == 0 ? guess.gains[r] : nearest_with(in.bits(count), count, guess.gains[r]);
    part.gains[r] = static_cast<std::int16_t>(gain);
    claim->gain = static_cast<std::int16_t>(in.around(gain, kMaxGain));
  }
}

void read_extras(Fields& in, std::size_t end_bit, std::vector<BeaconExtra>& extras) {
  extras.clear();
  while (in.position() < end_bit && extras.size() < kMaxExtras && in.flag()) {
    BeaconExtra& extra = extras.emplace_back();
    extra.kind = static_cast<BeaconExtra::Kind>(in.within(in.natural(kExtraKind), 0, UINT8_MAX));
    extra.body.resize(static_cast<std::size_t>(in.within(in.natural(kExtraSize), 0, UINT8_MAX)));
    for (std::uint8_t& byte : extra.body) byte = static_cast<std::uint8_t>(in.bits(8));
  }
}

RulerClaims read_rulers(Fields& in, std::size_t rulers, const Reference::Part& guess, std::int64_t at,
                        Reference::Part& part) {
  constexpr std::int64_t kWidest = kMaxCounter / kTimeUnit;
  const std::uint64_t present = in.bits(static_cast<unsigned>(rulers));
  const unsigned count = present != 0 ? in.count() : 0;
  const unsigned shift = in.shift =
      present != 0 ? static_cast<unsigned>(in.within(in.natural(kShift), 0, kMaxShift)) : 0;
  const std::int64_t unit = std::int64_t{1} << shift;
  RulerClaims claims;
  std::optional<std::pair<std::int64_t, std::int64_t>> first;
  bool lags_differ = false;
  for (std::size_t r = 0; r < rulers; ++r) {
    if ((present >> (rulers - 1 - r) & 1U) == 0) continue;
    const std::int64_t middle = nearest_with(in.bits(count), count, guess.middles[r] >> shift);
    part.middles[r] = static_cast<std::int64_t>(static_cast<std::uint64_t>(middle) << shift);
    const std::int64_t width = in.within(
        first ? first->first + in.integer(order_at(kWidthStep, shift)) : in.natural(order_at(kWidth, shift)),
        0, kWidest / unit);
    const std::int64_t lag = in.around(
        first ? first->second + (lags_differ ? in.integer(kLagStep) : 0) : in.integer(kLag), kMaxLag);
    if (!first) lags_differ = rulers > 1 && in.flag();
    if (!first) first = {width, lag};
    const std::int64_t low = at + (in.around(middle, kMaxTime / 2 / unit) - width / 2) * unit;
    const Nanos earliest = in.within(low, -kWidest, kMaxTime / kTimeUnit - width * unit) * kTimeUnit;
    claims[r] = RulerClaim{{earliest, earliest + width * unit * kTimeUnit}, (earliest >> kOriginShift) - lag};
  }
  const Tips tips = present != 0 ? Tips{read_tip(in, shift), read_tip(in, shift)} : Tips{};
  for (auto& claim : claims) {
    if (claim) claim->tips = tips;
  }
  if (present != 0 && in.flag()) read_gains(in, guess, claims, part);
  return claims;
}

// Absent if no guess passes the check.
std::optional<DatumClaim> read_checked(Fields& in, std::span<const Reference::Part> guesses, std::int64_t at,
                                       const Scheme& scheme, Reference::Part& part) {
  const std::uint64_t check = in.bits(kSaltBits + kCheckBits);
  for (const Reference::Part& guess : guesses) {
    if (guess.subject == kTrueTime) continue;
    Fields trial = in;
    part = {guess.subject};
    const RulerClaims rulers = read_rulers(trial, kMaxMembers, {guess.subject, guess.middles}, at, part);
    if (check_of(part, check >> kCheckBits, at, scheme) != check) continue;
    in = trial;
    return DatumClaim{part.subject, rulers};
  }
  const bool absurd = in.absurd;
  read_rulers(in, kMaxMembers, {}, at, part);
  in.absurd = absurd;
  part = {};
  return std::nullopt;
}

/// What a beacon's content is read with, and into.
struct Rebuilding {
  const Knowledge& knowledge;
  const Scheme& scheme;
  Reference& reference;
  std::array<bool, kTruthPart> checked{};
};

std::optional<DatumClaim> read_datum(Fields& in, const Reference& held, std::int64_t at, std::size_t index,
                                     Rebuilding& work) {
  Reference::Part& part = work.reference.parts[index];
  auto naming = static_cast<Naming>(in.bits(kNamingBits));
  if (naming == Naming::absent) return std::nullopt;
  if (naming == Naming::by_check && in.flag()) naming = Naming::in_full;
  if (naming == Naming::by_check) {
    const auto& [told, followed, former] = work.knowledge.guesses;
    const auto claim = read_checked(in, std::array{held.parts[0], held.parts[1], told, followed, former}, at,
                                    work.scheme, part);
    work.checked[index] = true;
    work.reference.whole = work.reference.whole && claim;
    return claim;
  }
  const Reference::Part guess = naming == Naming::in_full ? Reference::Part{GroupId{in.bits(64), in.bits(64)}}
                                : naming == Naming::as_last ? held.last_group()
                                                            : held.parts[0];
  part.subject = guess.subject;
  in.absurd = in.absurd || part.subject == kTrueTime;
  return DatumClaim{part.subject, read_rulers(in, kMaxMembers, guess, at, part)};
}

// False if it refers to a beacon that the reader does not hold.
bool read_content(Fields& in, const Outline& outline, const BeaconFormat& format, Beacon& beacon,
                  Rebuilding& work) {
  const Reference* earlier = work.knowledge.held;
  Reference& reference = work.reference;
  static constexpr Reference kNothing;
  const auto attempt = static_cast<std::uint8_t>(in.bits(kAttemptBits));
  beacon.attempt = attempt == kNoAttempt ? std::nullopt : std::optional(attempt);
  const bool in_full = in.flag();
  if (!in_full && earlier == nullptr) return false;
  const Reference& held = in_full ? kNothing : *earlier;
  reference = {in_full ? in.bits(64) : held.boot};
  reference.sequence = in_full
                           ? static_cast<std::uint64_t>(in.within(in.natural(kHighSequence), 0, kMaxLag))
                                     << kSequenceBits |
                                 outline.low_sequence
                           : held.sequence + low_bits(outline.low_sequence - held.sequence, kSequenceBits);
  const unsigned count = in.count();
  reference.at =
      nearest_with(in.bits(count), count, in_full ? 0 : expected_at(held, reference.sequence, format));
  const std::int64_t at = in.around(reference.at, kMaxCounter / kTimeUnit);
  const std::int64_t ahead =
      in.flag() ? in.within(format.period / kAheadUnit + in.integer(kAhead), 0, kMaxAhead / kAheadUnit) : 0;

  beacon.sequence = reference.sequence;
  beacon.sent = {};
  const std::int64_t timestamps = in.within(in.natural(kSentCount), 0, std::ssize(beacon.sent));
  for (auto& sent : std::span(beacon.sent).first(static_cast<std::size_t>(timestamps))) {
    if (in.flag()) sent = (at + (in.flag() ? in.offset(kSentTime) : 0)) * kTimeUnit;
  }
  reference.depth = !in.flag() ? held.depth : in.flag() ? in.natural(kDepth) : kUnknownDepth;
  beacon.depth = in.within(reference.depth, 0, kUnknownDepth);
  beacon.depth_in_former = in.flag();
  beacon.alarm = in.flag() ? static_cast<std::int64_t>(in.bits(kAlarmBits)) + 1 : 0;
  beacon.busy.reset();
  if (in.flag()) beacon.busy = static_cast<std::uint32_t>(in.bits(kBusySlots));
  beacon.ousted.reset();
  if (in.flag()) beacon.ousted = static_cast<DeviceId>(in.within(in.natural(kDevice), 0, kMaxDevices));
  beacon.named.resize(in.bits(kNamedBits));
  for (DeviceId& device : beacon.named)
    device = static_cast<DeviceId>(in.within(in.natural(kDevice), 0, kMaxDevices));
  beacon.claim = {.device = outline.device,
                  .boot = reference.boot,
                  .at = at * kTimeUnit,
                  .followed = read_datum(in, held, at, 0, work),
                  .ahead = ahead * kAheadUnit};
  const unsigned followed_shift = in.shift;
  beacon.claim.former = read_datum(in, held, at, 1, work);
  beacon.claim.truth = read_rulers(in, 1, held.parts[kTruthPart], at, reference.parts[kTruthPart])[0];
  for (const auto& [lean, shift] :
       {std::pair(&beacon.leans.datum, followed_shift), {&beacon.leans.truth, in.shift}})
    *lean = in.flag()
                ? in.around(in.integer(order_at(kLean, shift)), kMaxOffset >> shift) * (kTimeUnit << shift)
                : 0;
  beacon.payload.resize(static_cast<std::size_t>(in.within(in.natural(kPayloadSize), 0, kMaxPayloadBytes)));
  for (std::size_t n = 0; n < beacon.payload.size(); ++n) {
    const bool kept = n < held.payload.size();
    beacon.payload[n] =
        in_full || !kept || in.flag() ? static_cast<std::uint8_t>(in.bits(8)) : held.payload[n];
    if (kept) reference.payload[n] = beacon.payload[n];
  }
  read_extras(in, 8 * outline.mac_byte, beacon.extras);
  return true;
}

}  // namespace

std::optional<Outline> outline_of(ByteView body, DeviceId reader, const BeaconFormat& format) {
  Fields in(body, 0, format);
  Outline outline;
  if (in.flag()) in.bits(64);
  outline.device = static_cast<DeviceId>(in.within(in.natural(kDevice), 0, kMaxDevices));
  outline.low_sequence = static_cast<std::uint8_t>(in.bits(kSequenceBits));
  outline.timing.in_turn = in.flag();
  outline.timing.encores = outline.timing.in_turn && in.flag();
  outline.timing.aside = !outline.timing.in_turn && in.flag();
  outline.timing.sequel = !outline.timing.in_turn && in.flag();
  outline.timing.slot = in.within(in.natural(kSlot), 0, kMaxSlots) - 1;
  if (in.flag()) outline.timing.stays_in = in.within(in.natural(kSlot), 0, kMaxSlots);
  if (in.flag())
    outline.timing.phase = in.within(in.natural(kPhase), 0, format.period / kPhaseUnit) * kPhaseUnit;
  if (in.flag())
    outline.timing.moves_by = in.within(in.natural(kPhase), 0, format.period / kPhaseUnit) * kPhaseUnit;
  if (in.flag()) outline.timing.shunned = static_cast<std::uint8_t>(in.bits(kShunnedBits));

  const std::uint8_t own_tag = tag_of(reader, outline.low_sequence);
  std::size_t macs = 0;
  const std::int64_t echoes = in.within(in.natural(kEchoCount), 0, kMaxEchoes);
  for (std::int64_t left = echoes; left > 0; --left) {
    Outline::Entry entry{.mac_offset = macs};
    const bool usual = in.flag();
    entry.need = usual ? Need::nothing : std::min(static_cast<Need>(in.bits(kNeedBits)), Need::nothing);
    if (usual || in.flag()) entry.holding = in.within(in.natural(kHolding), 0, UINT8_MAX);
    entry.lacks_group = !usual && in.flag();
    entry.chosen = usual || in.flag();
    entry.is_short = usual || in.flag();
    const auto named = static_cast<DeviceId>(
        entry.is_short ? in.bits(kTagBits) : static_cast<std::uint64_t>(in.natural(kDevice)));
    entry.time = entry.is_short
                     ? static_cast<std::int64_t>(in.bits(format.short_time_bits - format.echo_shift)
                                                 << format.echo_shift)
                     : in.offset(kEchoTime);
    entry.echoed = in.bits(kEchoedBits);
    macs += mac_bytes(entry.is_short);
    outline.tags[entry.is_short ? named : tag_of(named, outline.low_sequence)] = true;
    if (entry.is_short ? named == own_tag && !outline.entry : named == reader) outline.entry = entry;
  }
  if (!in.ok() || in.absurd || (in.position() + 7) / 8 + macs > body.size()) return std::nullopt;
  outline.content_bit = in.position();
  outline.mac_byte = body.size() - macs;
  return outline;
}

Outline with_sequel(Outline turn, std::size_t turn_bytes, const Outline& sequel) {
  turn.entry = sequel.entry;
  turn.tags |= sequel.tags;
  turn.sequel_mac_byte = turn_bytes + sequel.mac_byte;
  return turn;
}

Opened open_beacon(ByteView body, const Outline& outline, const Knowledge& knowledge,
                   const BeaconFormat& format, const Scheme& scheme, Beacon& beacon, Reference& reference) {
  const ByteView covered = body.first(outline.mac_byte);
  Fields in(covered, outline.content_bit, format);
  Rebuilding work{knowledge, scheme, reference};
  if (!outline.entry || !read_content(in, outline, format, beacon, work)) return Opened::unproven;

  const Outline::Entry& entry = *outline.entry;
  const std::int64_t at = beacon.claim.at / kTimeUnit;
  const std::int64_t received =
      entry.is_short ? nearest_with(static_cast<std::uint64_t>(entry.time), format.short_time_bits,
                                    knowledge.expected_echo / kTimeUnit)
                     : at + entry.time;
  Echo echo{.device = knowledge.reader,
            .sequence = knowledge.echoed_sequence,
            .name = knowledge.echoed_name,
            .received = (at + in.around(received - at, 2 * kMaxOffset)) * kTimeUnit,
            .holding = entry.holding,
            .lacks_group = entry.lacks_group,
            .need = entry.need,
            .chosen = entry.chosen,
            .is_short = entry.is_short,
            .key = knowledge.key};
  const std::size_t macs = outline.sequel_mac_byte.value_or(outline.mac_byte);
  const std::uint64_t mac = BitReader(body.subspan(macs + entry.mac_offset))
                                .bits(static_cast<unsigned>(8 * mac_bytes(entry.is_short)));
  Reference rebuilt = reference;
  for (std::size_t part = 0; part < kTruthPart; ++part) {
    if (work.checked[part]) rebuilt.parts[part] = {};
  }
  if (mac != Macs(body.first(macs), rebuilt).of(echo, received, scheme)) return Opened::unproven;
  beacon.timing = outline.timing;
  beacon.echoes.assign(1, echo);
  return in.ok() && !in.absurd && (in.position() + 7) / 8 == covered.size() ? Opened::sound : Opened::absurd;
}

}  // namespace meshtime
