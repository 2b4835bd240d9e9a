#include "lab/liar/drainer.h"

#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

/// Each way asks for work that a sound device might need done, but without end. None moves any bound.
class Drainer final : public Forger {
 public:
  using Forger::Forger;

  bool on_frame(ByteView frame, Counter arrived, Counter now) override {
    if (!does(Way::forges_votes)) return true;
    if (auto batch = votes_in(frame, arrived)) votes_ = std::move(batch);
    // Just after a neighbour has spoken, others are listening.
    if (!votes_ || now < next_votes_ || !sender_of(frame, arrived)) return true;
    next_votes_ = now + kVotesGap;
    VoteBatch forged = *votes_;
    forged.distance = kUnknownDistance;
    for (Vote& vote : forged.votes) {
      vote.round += 2;
      vote.signature[0] = static_cast<std::uint8_t>(random().next());
    }
    send(std::move(forged));
    return true;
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
    count
  };
  static constexpr Nanos kVotesGap = 100 * kMillisecond;
  static constexpr std::uint64_t kRoundsToSpread = 3;

  [[nodiscard]] bool does(Way one) const {
    const bool mixes = one != Way::has_no_group && one != Way::seems_to_restart;
    return way<Way>() == one || (way<Way>() == Way::all_that_mix && mixes);
  }

  void edit_news(News& news, const Claim& /*claim*/) override {
    ++beacons_;
    if (does(Way::lacks_every_line)) news.position.followed = {};
    if (does(Way::has_no_group)) news.position.orphan = true;
    const auto own = own_place();
    if (!own || !does(Way::restates_its_line)) return;
    tell_own_line(news);
    news.position.followed[*own] = next_serial(beacons_ / kRoundsToSpread);
  }
  /// Each line differs from the last in as many bits as can be.
  void edit_own_line(Line& line) override {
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
    if (does(Way::seems_to_restart)) beacon.claim.boot ^= mix(beacons_ / 8);
    if (!does(Way::seems_to_restart) && !does(Way::lacks_every_line)) return;
    for (Echo& echo : beacon.echoes) {
      echo.need = Need::introduction;
      echo.holding = Holding::unknown;
      if (does(Way::seems_to_restart)) echo.holds = 0;
    }
  }

  std::uint64_t beacons_ = 0;
  std::optional<VoteBatch> votes_;
  Counter next_votes_;
};

}  // namespace

std::unique_ptr<Liar> make_drainer(const LiarSetup& setup) { return std::make_unique<Drainer>(setup); }

}  // namespace meshtime::lab
