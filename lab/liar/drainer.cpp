#include "lab/liar/drainer.h"

#include "device/groups/lease/line_ration.h"
#include "device/mac/frames.h"
#include "device/timekeeper/dense_trails.h"
#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

/// Each way asks for work that a sound device might need done, but without end. None moves any bound.
class Drainer final : public Forger {
 public:
  using Forger::Forger;

  bool on_message(DeviceId /*from*/, MessageKind kind, ByteView body) override {
    if (auto batch = votes_in(kind, body)) votes_ = std::move(batch);
    return true;
  }
  /// Just after a beacon, its readers are still listening.
  bool on_frame(ByteView frame, Counter /*arrived*/, Counter /*now*/, std::uint8_t channel) override {
    if (!std::holds_alternative<TurnFrame>(decode_frame(frame))) return true;
    if (does(Way::calls_in_false_names))
      frames().push_back({{.bytes = false_call(victim()), .channel = channel}});
    if (does(Way::fakes_trains)) {
      const AnswerFrame answer{.from = any_neighbour().value_or(0),
                               .to = self().device,
                               .stays = UINT8_MAX,
                               .mine = mine_tag(roster())};
      if (random().below(kMessagesInARound) == 0)
        frames().push_back({{.bytes = encode(answer), .channel = channel}});
      if (random().below(kMessagesInARound) == 0)
        frames().push_back({{.bytes = false_encore(), .channel = channel}});
    }
    return true;
  }
  void on_outgoing(OutgoingFrame frame, Counter now) override {
    Frame decoded = decode_frame(frame.bytes);
    if (auto* turn = std::get_if<TurnFrame>(&decoded); turn != nullptr && does(Way::floods_neighbours)) {
      turn->announces = true;
      frame.bytes = encode(*turn);
    }
    if (auto* turn = std::get_if<TurnFrame>(&decoded); turn != nullptr && does(Way::fakes_trains)) {
      turn->demand = Demand::time;
      frame.bytes = encode(*turn);
    }
    // Its own radio knows when and where each neighbour listens.
    if (const auto* piece = std::get_if<PieceFrame>(&decoded);
        piece != nullptr && piece->kind == MessageKind::uplink && does(Way::calls_in_false_names))
      frame.bytes = false_call(piece->to);
    if (auto* piece = std::get_if<PieceFrame>(&decoded);
        piece != nullptr && piece->kind == MessageKind::record && does(Way::fakes_trains)) {
      piece->index += random().next() % kPiecesAhead;
      piece->last = false;
      piece->follow = kManyFollow;
      frame.bytes = encode(*piece);
    }
    if (auto* answer = std::get_if<AnswerFrame>(&decoded); answer != nullptr && does(Way::fakes_trains)) {
      answer->held = random().next() % (answer->held + 1);
      answer->ahead = static_cast<std::uint16_t>(random().below(1 << kPiecesAhead));
      answer->stays = UINT8_MAX;
      frame.bytes = with_preface(Bytes(random().next() % 4), encode(*answer));
    }
    Forger::on_outgoing(std::move(frame), now);
  }

 private:
  enum class Way : std::uint8_t {
    restates_its_line,  ///< As a member, so that the whole mine relays it.
    lacks_every_line,
    has_no_group,
    ousts_neighbours,
    flaps_busy_slots,
    seems_to_restart,
    forges_votes,
    all_that_mix,
    floods_neighbours,
    calls_in_false_names,
    spends_its_ration,  ///< On as many lines as it can, each as short as can be.
    fakes_trains,  ///< They never end. It also tells all to keep quiet and to make way, and forges encores.
    count
  };
  static constexpr std::size_t kFloodBytes = 1'000;
  static constexpr std::size_t kMessagesInARound = 8;
  static constexpr std::size_t kForgeries = 8;
  static constexpr std::uint64_t kRoundsToSpread = 3;

  [[nodiscard]] bool does(Way one) const {
    const bool mixes = one != Way::has_no_group && one != Way::seems_to_restart &&
                       one != Way::restates_its_line && one != Way::fakes_trains;
    return way<Way>() == one || (way<Way>() == Way::all_that_mix && mixes);
  }

  /// One neighbour gets it all.
  [[nodiscard]] std::optional<DeviceId> victim() const {
    const std::vector<DeviceId>& near = setup().neighbours;
    return near.empty() ? std::nullopt : std::optional(near[setup().seed % near.size()]);
  }
  /// A piece in another device's name, which asks its receiver to stay on. That is mostly a real neighbour's.
  Bytes false_call(std::optional<DeviceId> to) {
    const auto stranger = static_cast<DeviceId>(random().next() % roster().size());
    return encode(PieceFrame{.from = random().below(4) == 0 ? stranger : any_neighbour().value_or(0),
                             .to = to,
                             .priority = Priority::groups,
                             .serial = static_cast<std::uint8_t>(random().below(kSerials)),
                             .follow = kManyFollow,
                             .mine = mine_tag(roster())});
  }
  /// A spare in a neighbour's name, which would spoil the beacon that it is joined to.
  Bytes false_encore() {
    const auto parts = static_cast<std::uint8_t>(1 + random().below(Pace::kEncores));
    const EncoreFrame::Name name{static_cast<std::uint8_t>(random().below(4)), parts};
    return encode(EncoreFrame{any_neighbour().value_or(0), name, parts, Bytes(1 + random().next() % 70, 1)});
  }
  /// Each vote costs its receiver the check of a signature.
  void forge_votes() {
    if (!votes_ || votes_->votes.empty() || datum() == nullptr) return;
    VoteBatch forged = *votes_;
    forged.votes.resize(kForgeries, forged.votes.front());
    for (Vote& vote : forged.votes) {
      vote.round = votes_->votes.front().round + 2;
      vote.signature[0] = static_cast<std::uint8_t>(random().next());
    }
    send(forged, victim());
  }

  [[nodiscard]] std::uint8_t restated(std::uint8_t serial) const {
    return next_serial(serial + restatements_ + 14);
  }
  /// It keeps the account that its followers keep.
  void spend_ration(News& news, std::size_t own) {
    if (!datum()->lines[own]) return;
    if (beacons_ % kRoundsToSpread == 0 && ration_.has_spare(now())) ++restatements_;
    Line line = *datum()->lines[own];
    line.serial = restated(line.serial);
    if (last_told_ && line != *last_told_) ration_.take(line, *last_told_, datum()->charter.born, now());
    last_told_ = line;
    tell_own_line(news);
    news.position.followed[own] = line.serial;
  }

  void edit_news(News& news, const Claim& /*claim*/) override {
    ++beacons_;
    for (std::size_t n = 0; n < kMessagesInARound; ++n) {
      if (does(Way::fakes_trains)) send(MessageKind::record, Bytes(kFloodBytes), victim());
      if (does(Way::forges_votes)) forge_votes();
      if (does(Way::floods_neighbours)) send(MessageKind::map, Bytes(kFloodBytes), victim());
      if (does(Way::calls_in_false_names)) send(MessageKind::uplink, Bytes(1), victim());
    }
    if (does(Way::lacks_every_line)) news.position.followed = {};
    if (does(Way::has_no_group)) news.position.orphan = true;
    const auto own = own_place();
    if (own && does(Way::spends_its_ration)) spend_ration(news, *own);
    if (!own || !does(Way::restates_its_line)) return;
    tell_own_line(news);
    news.position.followed[*own] = next_serial(beacons_ / kRoundsToSpread);
  }
  /// Each line differs from the last in as many bits as can be.
  void edit_own_line(Line& line) override {
    if (does(Way::spends_its_ration)) line.serial = restated(line.serial);
    if (!does(Way::restates_its_line)) return;
    Random noise(beacons_ / kRoundsToSpread);
    const auto wide = [&] { return noise.below(Nanos{1} << 40U); };
    line.serial = next_serial(beacons_ / kRoundsToSpread);
    line.seats_silent = static_cast<std::uint32_t>(noise.next());
    line.mine_wide = Interval<MeshTime>{line.knee - wide(), line.knee + wide()};
    line.turn_ppb = wide();
    line.first_turn_ppb = noise.below(kMaxRatePpb);
  }
  void edit_beacon(Beacon& beacon) override {
    const std::vector<DeviceId>& near = setup().neighbours;
    if (does(Way::has_no_group) && beacon.claim.followed) beacon.claim.followed->group = random().next() | 1U;
    if (does(Way::ousts_neighbours) && !near.empty()) beacon.ousted = near[beacons_ % near.size()];
    if (does(Way::flaps_busy_slots)) {
      beacon.depth = 0;
      beacon.busy = beacons_ / 8 % 2 == 0 ? UINT32_MAX : 0;
    }
    if (does(Way::floods_neighbours)) {
      if (const auto time = group_time(beacon.claim)) {
        const std::int64_t round = time->ns / kDenseGap;
        beacon.extras = {
            TrailCall{TrailCall::kMostHops, {round, round + TrailCall::kMostRounds / 2}}.extra()};
      }
      beacon.timing.encores = true;
      beacon.timing.moves_by = random().below(Pace(roster().rules()).period);
      for (Echo& echo : beacon.echoes) echo.lacks_group = true;
    }
    if (does(Way::seems_to_restart)) beacon.claim.boot ^= mix(beacons_ / 8);
    if (!does(Way::seems_to_restart) && !does(Way::lacks_every_line)) return;
    for (Echo& echo : beacon.echoes) {
      echo.need = Need::introduction;
      echo.holding.reset();
      if (does(Way::seems_to_restart)) echo.holds = 0;
    }
  }

  std::uint64_t beacons_ = 0;
  std::uint64_t restatements_ = 0;
  LineRation ration_;
  std::optional<Line> last_told_;
  std::optional<VoteBatch> votes_;
};

}  // namespace

std::unique_ptr<Liar> make_drainer(const LiarSetup& setup) { return std::make_unique<Drainer>(setup); }

}  // namespace meshtime::lab
