#include "device/wire/datum.h"

#include "device/wire/fields.h"

namespace meshtime {
namespace {

constexpr Nanos kLongestPiece = 60 * kSecond;
constexpr Nanos kMaxAge = Nanos{1} << 57U;
constexpr int kMostLaterFields = 8;
constexpr Nanos kNearby = Nanos{1} << 50U;

// The number of members lies between the first of these and the rest.
enum CharterFlag : unsigned { kHasParent = 1, kMemberUnit = 2, kIsFork = 16, kHasGuards = 32 };
enum ForkFlag : unsigned { kForkAnchored = 1, kForkOnTruth = 2 };
enum BoundFlag : unsigned { kExact = 1, kGranted = 2, kAnchoredBefore = 4, kAnchored = 8 };
enum OtherFlag : unsigned {
  kMineWide = 1,
  kOnTruth = 2,
  kQuorate = 4,
  kAsks = 8,
  kFirstTurn = 16,
  kLeaving = 32,
  kPedigreeUnit = 64,
  kObstacleUnit = 512,
  kHasSeam = 4096,
  kHasBridge = 8192,
  kHasLaterFields = 16384
};
enum GrantFlag : unsigned { kEnds = 1, kUnanchored = 2, kEnded = 4, kAfterParent = 8 };

void write_seconds(Writer& out, Nanos span) { out.zigzag(span / kSecond); }
Nanos read_seconds(Reader& in) { return in.zigzag(kNearby / kSecond) * kSecond; }

// About what the member's counter read at that time. A bridge is written from this.
std::int64_t microseconds_at(const Line& line, MeshTime time) {
  const std::int64_t seconds = (line.knee - time) / kSecond;
  return (line.counter - seconds * (kSecond - line.slope_ppb)) / kMicrosecond;
}

Bridge read_bridge(Reader& in, const Line& line, MeshTime born) {
  const Nanos ago = in.natural(Bridge::kLongestAgo / kSecond) * kSecond;
  const Nanos earliest =
      (microseconds_at(line, born - ago) + in.zigzag(kNearby / kMicrosecond)) * kMicrosecond;
  return {ago, {earliest, earliest + in.natural(kNearby / kMicrosecond) * kMicrosecond}};
}

Bytes read_later_fields(Reader& in) {
  Writer fields;
  for (int count = 0; count < kMostLaterFields && !in.rest().empty(); ++count)
    fields.varint(in.varint(UINT32_MAX));
  return fields.take();
}

void write_fork(Writer& out, const Fork& fork, std::size_t members) {
  out.natural(fork.ago / kSecond);
  out.natural(fork.error / kMicrosecond);
  out.natural(fork.notice_ppb / kPpm);
  out.varint(flag_if(fork.anchored, kForkAnchored) | flag_if(fork.on_truth, kForkOnTruth));
  for (std::size_t m = 0; m < members; ++m) out.zigzag(fork.slopes_ppb[m] / Fork::kSlopeUnitPpb);
}

Fork read_fork(Reader& in, std::size_t members) {
  Fork fork{.ago = in.natural(Fork::kLongestAgo / kSecond) * kSecond,
            .error = in.natural(kNearby / kMicrosecond) * kMicrosecond,
            .notice_ppb = in.natural(kMaxRatePpb / kPpm) * kPpm};
  const std::uint64_t flags = in.varint(kForkAnchored | kForkOnTruth);
  fork.anchored = (flags & kForkAnchored) != 0;
  fork.on_truth = (flags & kForkOnTruth) != 0;
  for (std::size_t m = 0; m < members; ++m)
    fork.slopes_ppb[m] = in.zigzag(kMaxRatePpb / Fork::kSlopeUnitPpb) * Fork::kSlopeUnitPpb;
  return fork;
}

void read_guards(Reader& in, Charter& charter) {
  while (charter.guards.size() < kGuards) {
    const auto guard = static_cast<DeviceId>(in.varint(kMaxDevices));
    if ((charter.guarded() && guard <= charter.guards.back()) ||
        std::ranges::count(charter.members, guard, &Member::device) != 0)
      in.fail();
    charter.guards.push_back(guard);
  }
  charter.term = in.natural(kLongestTerm / kSecond) * kSecond;
  if (charter.term == 0 || charter.members.size() != kMaxMembers) in.fail();
}

}  // namespace

std::optional<std::size_t> Charter::index_of(const Member& member) const {
  for (std::size_t m = 0; m < members.size(); ++m) {
    if (is_member(m, member)) return m;
  }
  return std::nullopt;
}

void write(Writer& out, const Charter& charter) {
  out.varint(charter.members.size() * kMemberUnit | flag_if(charter.parent != 0, kHasParent) |
             flag_if(charter.fork.has_value(), kIsFork) | flag_if(charter.guarded(), kHasGuards));
  for (const Member& member : charter.members) {
    out.varint(member.device);
    if (!charter.fork) out.word(member.boot);
  }
  out.varint(charter.era);
  out.natural(charter.born.ns / kSecond);
  if (charter.parent != 0) write_name(out, charter.parent);
  out.word(charter.map);
  out.natural(charter.generation);
  out.byte(charter.reach);
  if (charter.fork) write_fork(out, *charter.fork, charter.members.size());
  for (const DeviceId guard : charter.guards) out.varint(guard);
  if (charter.guarded()) out.natural(charter.term / kSecond);
}

Charter read_charter(Reader& in, Names names) {
  Charter charter;
  const std::uint64_t head = in.varint(2 * kHasGuards - 1);
  const std::size_t count = head % kIsFork / kMemberUnit;
  const bool is_fork = (head & kIsFork) != 0;
  const bool has_parent = (head & kHasParent) != 0;
  if (count == 0 || count > kMaxMembers || (is_fork && !has_parent)) in.fail();
  charter.members.resize(std::min(count, kMaxMembers));
  for (std::size_t m = 0; m < charter.members.size(); ++m) {
    charter.members[m] = {.device = static_cast<DeviceId>(in.varint(kMaxDevices)),
                          .boot = is_fork ? 0 : in.word<BootId>()};
    if (m > 0 && charter.members[m].device <= charter.members[m - 1].device) in.fail();
  }
  charter.era = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  charter.born.ns = in.natural(kMaxSeconds) * kSecond;
  if (has_parent) charter.parent = names == Names::whole ? read_name(in) : in.word<std::uint64_t>();
  if (has_parent && charter.parent == 0) in.fail();
  charter.map = in.word<std::uint32_t>();
  charter.generation = in.natural(UINT32_MAX);
  charter.reach = in.byte();
  if (is_fork) charter.fork = read_fork(in, charter.members.size());
  if ((head & kHasGuards) != 0) read_guards(in, charter);
  return charter;
}

GroupId group_of(const Charter& charter, const Roster& roster) {
  Writer out;
  out.raw(bytes_of("meshtime group"));
  write_name(out, roster.era().name);
  write(out, charter);
  const Name name = name_from(roster.scheme().digest(out.view()));
  return {name.high | 1U, name.low | 1U};  // A half that is 0 means none.
}

void write(Writer& out, Seam seam) { out.natural(static_cast<std::int64_t>(seam)); }

Seam read_seam(Reader& in) {
  const Seam seam{in.natural(2 * kMaxSeconds)};
  if (seam == Seam{}) in.fail();
  return seam;
}

void write(Writer& out, const Grant& grant, MeshTime near) {
  const bool ended = grant.exact_from == MeshTime{};
  const bool ends = !ended && grant.exact_from != MeshTime::never();
  out.varint(flag_if(ends, kEnds) | flag_if(ended, kEnded) | flag_if(grant.unanchored, kUnanchored) |
             flag_if(grant.after_parent, kAfterParent));
  write_seconds(out, grant.until - near);
  out.natural(grant.margin / kMicrosecond);
  if (ends) out.zigzag((grant.exact_from - near) / kMillisecond);
}

Grant read_grant(Reader& in, MeshTime near) {
  const std::uint64_t flags = in.varint(kAfterParent | kEnded | kUnanchored);
  if ((flags & kEnded) != 0 && (flags & kEnds) != 0) in.fail();
  Grant grant{.until = near + read_seconds(in),
              .margin = in.natural(kNearby / kMicrosecond) * kMicrosecond,
              .unanchored = (flags & kUnanchored) != 0,
              .after_parent = (flags & kAfterParent) != 0};
  if ((flags & kEnded) != 0) grant.exact_from = {};
  if ((flags & kEnds) != 0) grant.exact_from = near + in.zigzag(kNearby / kMillisecond) * kMillisecond;
  return grant;
}

void write_bounds(Writer& out, const Line& line, MeshTime born) {
  out.varint(flag_if(line.exact_until.has_value(), kExact) | flag_if(line.grant.has_value(), kGranted) |
             flag_if(line.anchored_before, kAnchoredBefore) | flag_if(line.anchored, kAnchored));
  out.natural((line.knee - born) / kSecond);
  out.zigzag(line.counter - (line.knee - born));
  out.natural(line.before / kSecond);
  out.natural(line.after / kSecond);
  out.zigzag(line.slope_ppb);
  out.zigzag(line.slope_before_ppb - line.slope_ppb);
  out.natural(line.notice_ppb / kPpm);
  if (line.exact_until) write_seconds(out, *line.exact_until - line.knee);
  if (line.grant) write(out, *line.grant, line.knee);
  out.varint(line.seating);
  if (!line.anchored) write_seconds(out, line.unanchored_until - line.knee);
}

Line read_bounds(Reader& in, MeshTime born) {
  const std::uint64_t flags = in.varint(2 * kAnchored - 1);
  Line line{.knee = born + in.natural(kMaxAge / kSecond) * kSecond};
  line.counter = (line.knee - born) + in.zigzag(kMaxCounter);
  line.before = in.natural(kLongestPiece / kSecond) * kSecond;
  line.after = in.natural(kLongestPiece / kSecond) * kSecond;
  line.slope_ppb = in.zigzag(kMaxRatePpb);
  line.slope_before_ppb = line.slope_ppb + in.zigzag(2 * kMaxRatePpb);
  line.notice_ppb = in.natural(kMaxRatePpb / kPpm) * kPpm;
  if ((flags & kExact) != 0) line.exact_until = line.knee + read_seconds(in);
  if ((flags & kGranted) != 0) line.grant = read_grant(in, line.knee);
  line.seating = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  line.anchored_before = (flags & kAnchoredBefore) != 0;
  line.anchored = (flags & kAnchored) != 0;
  line.unanchored_until = line.knee + (line.anchored ? 0 : read_seconds(in));
  return line;
}

void write(Writer& out, const Line& line, MeshTime born) {
  write_bounds(out, line, born);
  out.varint(line.serial);
  out.varint(flag_if(line.mine_wide.has_value(), kMineWide) | flag_if(line.on_truth, kOnTruth) |
             flag_if(line.quorate, kQuorate) | flag_if(line.asks, kAsks) |
             flag_if(line.first_turn_ppb.has_value(), kFirstTurn) | flag_if(line.leaving, kLeaving) |
             static_cast<unsigned>(line.pedigree) * kPedigreeUnit |
             static_cast<unsigned>(line.obstacle) * kObstacleUnit | flag_if(line.seam != Seam{}, kHasSeam) |
             flag_if(line.bridge.has_value(), kHasBridge) |
             flag_if(!line.later_fields.empty(), kHasLaterFields));
  if (line.first_turn_ppb) out.zigzag(*line.first_turn_ppb);
  if (const auto& bounds = line.mine_wide) {
    const Interval<MeshTime> rounded = rounded_mark(*bounds);
    out.zigzag((rounded.earliest - line.knee) / kMarkUnit);
    out.natural(rounded.width() / kMarkUnit);
  }
  out.varint(line.seats_silent);
  out.zigzag(line.correction_ppb);
  out.zigzag(line.turn_ppb);
  out.natural(line.leeway_ppb / kPpm);
  out.varint(line.reach);
  if (line.seam != Seam{}) write(out, line.seam);
  if (const auto& bridge = line.bridge) {
    out.natural(bridge->ago / kSecond);
    out.zigzag(bridge->counter.earliest / kMicrosecond - microseconds_at(line, born - bridge->ago));
    out.natural(bridge->counter.width() / kMicrosecond);
  }
  out.raw(line.later_fields);
}

Line read_line(Reader& in, MeshTime born) {
  Line line = read_bounds(in, born);
  line.serial = in.byte();
  if (line.serial < 1 || line.serial > 15) in.fail();
  const std::uint64_t flags = in.varint(2 * kHasLaterFields - 1);
  if ((flags & kFirstTurn) != 0) line.first_turn_ppb = in.zigzag(kMaxRatePpb);
  if ((flags & kMineWide) != 0) {
    const MeshTime earliest = line.knee + in.zigzag(kMaxCounter / kMarkUnit) * kMarkUnit;
    line.mine_wide = {earliest, earliest + in.natural(kMaxCounter / kMarkUnit) * kMarkUnit};
  }
  line.on_truth = (flags & kOnTruth) != 0;
  line.pedigree = static_cast<Pedigree>(flags % kObstacleUnit / kPedigreeUnit);
  if (line.pedigree > Pedigree::kept) in.fail();
  line.obstacle = static_cast<Obstacle>(flags % kHasSeam / kObstacleUnit);
  if (line.obstacle > Obstacle::other_time) in.fail();
  line.quorate = (flags & kQuorate) != 0;
  line.asks = (flags & kAsks) != 0;
  line.leaving = (flags & kLeaving) != 0;
  line.seats_silent = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  line.correction_ppb = in.zigzag(2 * kMaxRatePpb);
  line.turn_ppb = in.zigzag(kMaxTurnPpb);
  line.leeway_ppb = in.natural(kMaxRatePpb / kPpm) * kPpm;
  line.reach = static_cast<std::uint8_t>(in.varint(kUnknownReach));
  if ((flags & kHasSeam) != 0) line.seam = read_seam(in);
  if ((flags & kHasBridge) != 0) line.bridge = read_bridge(in, line, born);
  if ((flags & kHasLaterFields) != 0) line.later_fields = read_later_fields(in);
  return line;
}

}  // namespace meshtime
