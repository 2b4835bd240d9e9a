#include "lab/liar/successors.h"

#include <algorithm>
#include <utility>

#include "device/wire/hop_map.h"
#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

/// `forge_a_bridge`. Every device that crosses it has a wrong rate for this member's counter.
class BridgeForger final : public Forger {
 public:
  using Forger::Forger;

 private:
  void edit_own_line(Line& line) override {
    if (!line.bridge) return;
    const Nanos reading = line.bridge->counter.earliest + offset_or(kMillisecond);
    line.bridge->counter = {reading, reading};
  }
};

/// `feign_rivals`. It tries to have the datum brought to itself, however badly placed it is.
class FalseRival final : public Forger {
 public:
  explicit FalseRival(const LiarSetup& setup) : Forger(setup), pace_(roster().rules()) {}

  bool on_frame(ByteView /*frame*/, Counter /*arrived*/, Counter now, std::uint8_t /*channel*/) override {
    const std::vector<DeviceId>& near = setup().neighbours;
    if (datum() == nullptr || now < next_try_ || near.size() < kMaxMembers) return true;
    next_try_ = now + 8 * pace_.period;
    const auto invited = std::span(near).subspan(random().next() % (near.size() - 2), kMaxMembers - 1);
    members_ = {self()};
    for (const NeighbourReport& each : setup().report(now).neighbours) {
      if (std::ranges::count(invited, each.device) > 0) members_.push_back({each.device, each.boot});
    }
    std::ranges::sort(members_, {}, &Member::device);
    const HopMap later{.device = self().device, .map = datum()->charter.map + 2U * ++edition_};
    send(MessageKind::map, seal(later, setup().identity.key, roster().scheme()), any_neighbour());
    return true;
  }

 private:
  void edit_news(News& news, const Claim& claim) override {
    const auto time = group_time(claim);
    if (!time || datum()->charter.generation == 0 || members_.empty()) return;
    news.position.orphan = true;
    news.position.distance = 40 * kDistancePerHop;
    Charter charter = datum()->charter;
    charter.members = std::exchange(members_, {});
    charter.born = {(time->ns / kSecond - 1) * kSecond};
    ++charter.generation;
    news.tellings = {invitation(charter, *time, claim.at)};
  }

  Pace pace_;
  std::vector<Member> members_;
  std::uint8_t edition_ = 0;
  Counter next_try_;
};

}  // namespace

std::unique_ptr<Liar> make_bridge_forger(const LiarSetup& setup) {
  return std::make_unique<BridgeForger>(setup);
}

std::unique_ptr<Liar> make_false_rival(const LiarSetup& setup) { return std::make_unique<FalseRival>(setup); }

}  // namespace meshtime::lab
