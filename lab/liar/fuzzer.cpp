#include "lab/liar/fuzzer.h"

#include <algorithm>

#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

/// Goes through the fields of each part of a message in a fixed order, and changes those whose turn it is.
class Fuzzer final : public Forger {
 public:
  explicit Fuzzer(const LiarSetup& setup) : Forger(setup), absurd_(setup.lie.how == Lie::garbage) {}

  void on_outgoing(OutgoingFrame frame, Counter now) override {
    if (absurd_ && random().below(4) == 0) damage(frame.bytes);
    Forger::on_outgoing(std::move(frame), now);
  }
  bool on_parcel(Parcel& parcel) override {
    if (parcel.kind == MessageKind::votes) return Forger::on_parcel(parcel);
    if (begin(Part::other_message, 1) && turn()) damage(parcel.body);
    return true;
  }

 private:
  enum class Part : std::uint8_t {
    beacon,
    position,
    own_line,
    relayed_line,
    charter,
    vote,
    batch,
    other_message,
    count
  };

  void damage(Bytes& bytes) {
    if (bytes.empty()) return;
    std::uint8_t& byte = bytes[random().next() % bytes.size()];
    byte = static_cast<std::uint8_t>(byte + (absurd_ ? random().next() : 1));
    if (absurd_ && random().below(4) == 0) bytes.resize(1 + random().next() % bytes.size());
  }

  /// Starts on a part with this many fields. False if none of them is to change.
  bool begin(Part part, std::uint64_t fields) {
    constexpr auto kParts = static_cast<std::uint64_t>(Part::count);
    until_turn_ = static_cast<std::int64_t>(setup().variant() / kParts % fields);
    return absurd_ || setup().variant() % kParts == static_cast<std::uint64_t>(part);
  }
  bool turn() { return absurd_ ? random().below(4) == 0 : until_turn_-- == 0; }

  [[nodiscard]] std::int64_t moved(std::int64_t value, std::int64_t least, std::int64_t most,
                                   std::int64_t step) {
    if (!absurd_) return std::clamp(value + step, least, most);
    const std::int64_t kind = random().below(4);
    return kind == 0 ? least
           : kind == 1
               ? most
               : std::clamp(value + (random().below(most / 2 + 1) >> random().below(60)), least, most);
  }
  /// A step of the lie's offset, which may be nanoseconds or parts per billion.
  [[nodiscard]] std::int64_t fine() const { return offset_or(20 * kMicrosecond); }
  /// A step of one, or of more for a large offset, in the offset's direction.
  [[nodiscard]] std::int64_t coarse() const {
    return (fine() < 0 ? -1 : 1) + std::clamp<Nanos>(fine() / kMillisecond, -200, 200);
  }

  template <class Number>
  void count(Number& field, std::int64_t most, std::int64_t least = 0) {
    if (turn()) field = static_cast<Number>(moved(static_cast<std::int64_t>(field), least, most, coarse()));
  }
  void rate(std::int64_t& ppb) {
    if (turn()) ppb = moved(ppb, -kMaxRatePpb, kMaxRatePpb, fine());
  }
  void seconds(Nanos& field, Nanos least) {
    constexpr Nanos kFurthest = 1'000 * kSecond;
    if (turn()) field = moved(field, least, field + kFurthest, coarse() * kSecond) / kSecond * kSecond;
  }
  void flag(bool& field) { field = field != turn(); }
  /// The same step for every reading that `each` passes on.
  template <class Each>
  void readings(Each each) {
    constexpr Nanos kFurthest = Nanos{1} << 45U;
    if (!turn()) return;
    const Nanos by = moved(0, -kFurthest, kFurthest, fine());
    each([by](Nanos& reading) { reading = std::max<Nanos>(reading + by, 0); });
  }

  /// Each moves an edge that is taken at another instant than the claim's.
  void edit_departure(Beacon& beacon) {
    Claim& claim = beacon.claim;
    const std::int64_t which = random().below(4);
    if (which == 0) beacon.attempt = kLastAttempt;
    if (which == 1)
      claim.ahead = moved(claim.ahead / kAheadUnit, 0, kMaxAhead / kAheadUnit, coarse()) * kAheadUnit;
    if (which == 2)
      beacon.extras.push_back({static_cast<BeaconExtra::Kind>(random().below(3)),
                               Bytes(2, static_cast<std::uint8_t>(random().next()))});
    for_each_ruler(claim, [&](RulerClaim& ruler) {
      ruler.gain =
          static_cast<std::int16_t>(moved(ruler.gain.value_or(0), -kMaxGain, kMaxGain, 8 * coarse()));
    });
  }

  void edit_beacon(Beacon& beacon) override {
    if (!begin(Part::beacon, 14)) return;
    Claim& claim = beacon.claim;
    readings([&](auto move) { move(claim.at); });
    readings([&](auto move) {
      for (auto& sent : beacon.sent)
        if (sent) move(*sent);
    });
    readings([&](auto move) {
      for (Echo& echo : beacon.echoes) move(echo.received);
    });
    readings([&](auto move) {
      if (!beacon.echoes.empty()) move(beacon.echoes.front().received);
    });
    readings([&](auto move) {
      for_each_ruler(claim, [&](RulerClaim& ruler) {
        move(ruler.bounds.earliest);
        move(ruler.bounds.latest);
      });
    });
    readings(
        [&](auto move) { for_each_ruler(claim, [&](RulerClaim& ruler) { move(ruler.bounds.earliest); }); });
    readings(
        [&](auto move) { for_each_ruler(claim, [&](RulerClaim& ruler) { move(ruler.bounds.latest); }); });
    if (turn()) for_each_ruler(claim, [&](RulerClaim& ruler) { ruler.origin += 8 * coarse(); });
    if (turn()) beacon.leans = {beacon.leans.datum + fine(), beacon.leans.truth + fine()};
    count(beacon.depth, kUnknownDepth);
    count(beacon.timing.slot, kMaxSlots - 1, kNoSlot);
    flag(beacon.timing.in_turn);
    if (turn()) edit_departure(beacon);
    if (turn()) beacon.busy = ~beacon.busy.value_or(0);
  }

  void edit_news(News& news, const Claim& /*claim*/) override {
    for (Telling& telling : news.tellings) {
      if (!telling.charter || !begin(Part::charter, 4)) continue;
      count(telling.charter->generation, 1 << 20);
      count(telling.charter->reach, kUnknownReach);
      count(telling.charter->map, UINT32_MAX);
      if (turn()) ++telling.charter->members.back().boot;
    }
    if (!begin(Part::position, 8)) return;
    Position& position = news.position;
    flag(position.orphan);
    flag(position.history);
    count(position.rank, UINT8_MAX);
    if (turn()) {
      for (std::uint8_t& serial : position.followed)
        serial = static_cast<std::uint8_t>((serial + 300 + coarse()) % 15 + 1);
    }
    count(position.distance, kUnknownDistance);
    count(position.reach, kUnknownReach);
    count(position.lead_s, kMaxLeadSeconds, kUsualLeadSeconds);
    if (position.regional_ppb) rate(*position.regional_ppb);
  }

  void edit_line(Line& line, Part part) {
    if (!begin(part, 19)) return;
    readings([&](auto move) { move(line.counter); });
    count(line.serial, 15, 1);
    seconds(line.knee.ns, line.knee.ns);
    seconds(line.before, 0);
    seconds(line.after, 0);
    rate(line.slope_ppb);
    rate(line.slope_before_ppb);
    if (turn()) line.notice_ppb = moved(line.notice_ppb / kPpm, 0, kMaxRatePpb / kPpm, 4 * coarse()) * kPpm;
    if (turn()) line.leeway_ppb = moved(line.leeway_ppb / kPpm, 0, kMaxRatePpb / kPpm, 4 * coarse()) * kPpm;
    if (turn()) line.exact_until = line.exact_until.value_or(line.knee) + coarse() * kSecond;
    if (turn()) line.unanchored_until = line.unanchored_until + coarse() * kSecond;
    flag(line.anchored);
    flag(line.quorate);
    flag(line.asks);
    count(line.seating, UINT16_MAX);
    count(line.pedigree, static_cast<std::int64_t>(Pedigree::kept));
    rate(line.correction_ppb);
    rate(line.turn_ppb);
    count(line.reach, kUnknownReach);
  }
  void edit_own_line(Line& line) override { edit_line(line, Part::own_line); }
  void edit_relayed_line(Line& line) override { edit_line(line, Part::relayed_line); }

  void edit_own_vote(Vote& vote) override {
    if (!begin(Part::vote, 6)) return;
    count(vote.round, 1 << 20);
    count(vote.seating, UINT16_MAX);
    flag(vote.plain_rate);
    if (turn()) vote.regional_ppb = vote.regional_ppb.value_or(0) + fine();
    if (!vote.grant) return;
    seconds(vote.grant->until.ns, vote.grant->until.ns - 60 * kSecond);
    if (turn()) vote.grant->margin += std::abs(fine()) / kMicrosecond * kMicrosecond;
  }

  void edit_batch(VoteBatch& batch) override {
    if (!begin(Part::batch, 3)) return;
    count(batch.distance, kUnknownDistance);
    count(batch.votes.front().seat, kMaxVoters - 1);
    count(batch.votes.front().round, 1 << 20);
  }

  bool absurd_;
  std::int64_t until_turn_ = 0;
};

}  // namespace

std::unique_ptr<Liar> make_fuzzer(const LiarSetup& setup) { return std::make_unique<Fuzzer>(setup); }

}  // namespace meshtime::lab
