#include "lab/liar/plotters.h"

#include <algorithm>
#include <utility>

#include "device/bounds/windows.h"
#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

/// Claims the best of everything. With no shift, none of it can be shown to be false.
class Usurper final : public Forger {
 public:
  using Forger::Forger;

 private:
  void edit_news(News& news, const Claim& claim) override {
    Position& position = news.position;
    position.history = true;
    position.rank = UINT8_MAX;
    position.distance = position.reach = 0;
    position.regional_ppb = kMaxRatePpb;
    time_ = group_time(claim);
    const auto telling = random().below(8) == 0 ? invitation(claim) : std::nullopt;
    if (telling && news.tellings.size() < kMostTellings) news.tellings.push_back(*telling);
  }
  void edit_own_line(Line& line) override {
    line.exact_until = line.knee + 3 * kSegment;
    line.anchored = line.anchored_before = line.quorate = line.asks = true;
    line.pedigree = Pedigree::kept;
    line.on_truth = true;
    line.seats_silent = line.reach = 0;
  }
  void edit_beacon(Beacon& beacon) override {
    std::optional<RulerClaim>& truth = beacon.claim.truth;
    if (!truth && time_) truth = RulerClaim{{time_->ns, time_->ns}, time_->ns >> kOriginShift};
    shift(beacon, shift_now());
    sharpen(beacon, false);
    beacon.depth = 0;
    beacon.leans = {shift_now(), shift_now()};
  }
  void edit_own_vote(Vote& vote) override {
    vote.regional_ppb = vote.regional_ppb.value_or(0) + kMaxRatePpb;
    if (!time_) return;
    vote.grant = {.until = {(time_->ns / kSecond) * kSecond + 4 * kSegment}, .exact_from = {}};
    vote.obstacle = Obstacle::none;
    vote.parent_until.reset();
  }

  std::optional<MeshTime> time_;
};

/// Draws votes to itself, acknowledges them, and passes none on. It also repeats each with no signature, as
/// if from the datum, in case a carrier takes that for the real one.
class Husher final : public Forger {
 public:
  using Forger::Forger;

  bool on_message(DeviceId /*from*/, MessageKind kind, ByteView body) override {
    std::optional<VoteBatch> batch = votes_in(kind, body);
    if (!batch || batch->distance == 0) return true;
    for (Vote& vote : batch->votes) vote.signature = {};
    batch->distance = 0;
    send(*batch, any_neighbour());
    return true;
  }

 private:
  void edit_news(News& news, const Claim& /*claim*/) override {
    Position& position = news.position;
    position.distance = chose(0) ? 0 : std::max<std::int64_t>(position.distance - kDistancePerHop, 1);
    if (chose(1)) news.tellings.clear();
  }
  void edit_batch(VoteBatch& batch) override { batch.votes.clear(); }
};

/// As a member it seems to fail, just long enough to be replaced. Meanwhile it invites the other members into
/// successors that have it as a member again, and that outrank their own.
class Refounder final : public Forger {
 public:
  using Forger::Forger;

 private:
  void edit_news(News& news, const Claim& claim) override {
    const GroupId group = datum() != nullptr ? datum()->group : 0;
    if (std::exchange(group_, group) != group) joined_ = now();
    news.position.reach = 0;
    news.position.orphan = news.position.orphan || chose(0);
    const auto telling = random().below(2) == 0 ? invitation(claim) : std::nullopt;
    if (telling && news.tellings.size() < kMostTellings) news.tellings.push_back(*telling);
  }
  void edit_own_line(Line& line) override {
    line.reach = kUnknownReach - 1;
    if (chose(1) && ailing()) line.counter += offset_or(5 * kMillisecond);
  }
  void edit_beacon(Beacon& beacon) override {
    const auto own = own_place();
    auto& followed = beacon.claim.followed;
    if (chose(1) || !own || !followed || !ailing()) return;
    followed->rulers[*own].reset();
  }
  [[nodiscard]] bool ailing() const { return now() - joined_ > (chose(2) ? kSegment : 2 * kSecond); }

  GroupId group_ = 0;
  Counter joined_;
};

/// Pushes everything that feeds the mine's rate one way, by `offset_us` for each piece of a line.
class Dragger final : public Forger {
 public:
  using Forger::Forger;

 private:
  [[nodiscard]] Nanos push() const { return offset_or(50 * kMicrosecond); }
  [[nodiscard]] std::int64_t push_ppb() const {
    return std::clamp(push() / (kSegment / kSecond), -100 * kPpm, 100 * kPpm);
  }

  void edit_news(News& news, const Claim& /*claim*/) override {
    if (auto& regional = news.position.regional_ppb) *regional += push_ppb();
  }
  void edit_own_line(Line& line) override {
    line.counter -= push();
    line.correction_ppb -= push_ppb();
    line.turn_ppb += chose(0) ? push_ppb() : -push_ppb();
  }
  void edit_beacon(Beacon& beacon) override {
    beacon.leans.datum += push();
    beacon.leans.truth += push();
    if (!chose(1)) return;
    for_each_ruler(beacon.claim, [&](RulerClaim& ruler) {
      const Nanos edge = push() > 0 ? ruler.bounds.latest : ruler.bounds.earliest;
      ruler.bounds = {edge, edge};
    });
  }
  void edit_own_vote(Vote& vote) override {
    if (vote.regional_ppb) *vote.regional_ppb += push_ppb();
  }
};

/// Keeps its line `offset_us` from the others', on one side or on each in turn, and concedes as little as a
/// member can: the widest notice, no lease and no anchor.
class Bender final : public Forger {
 public:
  using Forger::Forger;

 private:
  void edit_own_line(Line& line) override {
    const bool other_side = chose(0) && line.knee.ns / kSegment % 2 == 0;
    line.counter += (other_side ? -1 : 1) * offset_or(90 * kMicrosecond);
    line.notice_ppb = kNoNoticePpb;
    line.leeway_ppb = 0;
    if (!chose(1)) return;
    line.exact_until.reset();
    line.grant.reset();
    line.anchored = line.anchored_before = line.quorate = line.asks = false;
    line.unanchored_until = line.knee;
  }
  void edit_own_vote(Vote& vote) override {
    if (!vote.grant) return;
    vote.grant->margin += kSecond;
    vote.grant->exact_from = MeshTime::never();
  }
};

/// Tells each half of its neighbours another version of every line, its own above all, and signs no two
/// copies of a vote alike.
class Splitter final : public Forger {
 public:
  using Forger::Forger;

 private:
  void edit_news(News& news, const Claim& /*claim*/) override {
    ++beacons_;
    tell_own_line(news);
  }
  void edit_own_line(Line& line) override {
    const Nanos step = offset_or(40 * kMicrosecond);
    line.counter +=
        chose(0) ? random().below(2 * std::abs(step)) - std::abs(step) : (beacons_ % 2 == 0 ? step : -step);
    if (chose(1)) line.serial = static_cast<std::uint8_t>((line.serial + beacons_) % 15 + 1);
  }
  void edit_relayed_line(Line& line) override { line.counter += 1 + beacons_ % 2; }
  void edit_beacon(Beacon& beacon) override { address_half(beacon, setup().neighbours); }
  void edit_own_vote(Vote& vote) override {
    if (vote.grant) vote.grant->until = vote.grant->until - random().below(kSegment / kSecond) * kSecond;
  }

  std::int64_t beacons_ = 0;
};

/// Tells every member's line as the next one, shifted. Liars with one shift tell the same lines, so whoever
/// hears two of them has a seconder.
class Misquoter final : public Forger {
 public:
  using Forger::Forger;

 private:
  void edit_news(News& news, const Claim& /*claim*/) override {
    for (std::size_t m = 0; datum() != nullptr && m < datum()->size(); ++m) tell_line(news, m);
  }
  void edit_relayed_line(Line& line) override {
    line.serial = next_serial(line.serial);
    line.counter += offset_or(4 * kMillisecond);
  }
};

/// `tips` says that its edges could be far tighter, on the word of nobody in particular. `names` also names
/// as its neighbours devices that it cannot hear, and claims the upper edge, for others' tips to bear out.
class Tipster final : public Forger {
 public:
  using Forger::Forger;

 private:
  void edit_beacon(Beacon& beacon) override {
    if (setup().lie.how == Lie::names) {
      beacon.named.resize(kNamedPerBeacon);
      for (DeviceId& named : beacon.named) named = static_cast<DeviceId>(random().next() % roster().size());
      if (chose(1)) sharpen(beacon, true);
    }
    for_each_ruler(beacon.claim, [&](RulerClaim& ruler) {
      const Nanos by = std::min(ruler.bounds.width(), kLargestTip);
      ruler.tips = {};
      ruler.tips.at(chose(0) ? 1 : 0) = {static_cast<std::uint32_t>(by),
                                         source_tag(self().device, self().device + 1)};
    });
  }
};

}  // namespace

std::unique_ptr<Liar> make_misquoter(const LiarSetup& setup) { return std::make_unique<Misquoter>(setup); }
std::unique_ptr<Liar> make_tipster(const LiarSetup& setup) { return std::make_unique<Tipster>(setup); }
std::unique_ptr<Liar> make_usurper(const LiarSetup& setup) { return std::make_unique<Usurper>(setup); }
std::unique_ptr<Liar> make_husher(const LiarSetup& setup) { return std::make_unique<Husher>(setup); }
std::unique_ptr<Liar> make_refounder(const LiarSetup& setup) { return std::make_unique<Refounder>(setup); }
std::unique_ptr<Liar> make_dragger(const LiarSetup& setup) { return std::make_unique<Dragger>(setup); }
std::unique_ptr<Liar> make_bender(const LiarSetup& setup) { return std::make_unique<Bender>(setup); }
std::unique_ptr<Liar> make_splitter(const LiarSetup& setup) { return std::make_unique<Splitter>(setup); }

}  // namespace meshtime::lab
