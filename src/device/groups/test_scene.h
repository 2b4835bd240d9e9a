// One device among scripted neighbours that all hear each other. Every counter reads the same.
#pragma once

#include <map>

#include "device/groups/news/line_teller.h"
#include "device/groups/situation.h"
#include "device/roster/test_mine.h"
#include "device/wire/line_change.h"

namespace meshtime {

class TestScene {
 public:
  static constexpr Member kSelf{5, 1};
  /// Every group's time is this far ahead of the counters.
  static constexpr Nanos kAhead = 1'800'000'000 * kSecond;

  /// What a neighbour says in each beacon.
  struct Speaker {
    std::optional<Datum> datum;  ///< Of the group that it follows. It restates the lines as time goes on.
    Position position;
    Counter cut_off = Counter::never();  ///< From then on, no news of that datum reaches it.
    std::optional<Serials> serials;      ///< In place of those of the newest lines.
    std::vector<BeaconExtra> extras;
  };

  explicit TestScene(DeviceId devices = 40, const MineRules& rules = {})
      : mine(devices, rules), pace(rules), neighbourhood(false, rules), peers(rules, false) {}

  /// A group of four devices from `first` on, whose members all state these terms.
  [[nodiscard]] Datum group(DeviceId first, const Line& terms = {}) const {
    Charter charter{.born = {kAhead}, .map = 1};
    for (DeviceId device = first; device < first + kMaxMembers; ++device)
      charter.members.push_back({device, 1});
    return group(charter, terms);
  }
  [[nodiscard]] Datum group(const Charter& charter, const Line& terms = {}) const {
    Datum datum{group_of(charter, roster()), charter};
    std::fill_n(datum.lines.begin(), datum.size(), terms);
    return restated(datum, now);
  }
  /// The terms of a group that has a quorum, and a lease for that much longer.
  [[nodiscard]] Line leased(Nanos left = 3'600 * kSecond) const {
    return {.exact_until = MeshTime{(time() + left).ns / kSecond * kSecond},
            .pedigree = Pedigree::kept,
            .quorate = true,
            .asks = true,
            .obstacle = Obstacle::none};
  }

  static Datum restated(Datum datum, Counter when) {
    const Nanos segment = when.ns / kSegment;
    for (auto& line : datum.lines) {
      if (!line) continue;
      line->serial = static_cast<std::uint8_t>(segment % 15 + 1);
      line->knee = std::max(MeshTime{kAhead + segment * kSegment}, datum.charter.born);
      line->counter = line->knee.ns - kAhead;
      line->after = kAhead + (segment + 1) * kSegment - line->knee.ns;
      line->unanchored_until = line->knee;
    }
    return datum;
  }

  void follow(std::initializer_list<DeviceId> devices, const Datum& datum) {
    for (const DeviceId device : devices)
      speakers[device] = {datum, {.orphan = false, .rank = summarize(datum, roster()).rank}};
  }

  /// One exchange of beacons with every speaker. Returns what the device can survey from.
  Sightings round() {
    now = now + pace.period;
    neighbourhood.on_spoken(0, true, now);
    neighbourhood.sent().on_sent(token_of(neighbourhood.sent().latest()), now - kMillisecond, 0);
    for (const auto& [device, speaker] : speakers) {
      Beacon beacon = beacon_of(device, speaker);
      const Neighbour* heard = neighbourhood.receive(beacon, ~std::bitset<256>(), {}, {now, 0}, roster());
      peers.hear(*heard, {}, roster(), now);
    }
    return {neighbourhood.sources(now), {}, now.ns};
  }
  void run(Nanos span) {
    for (const Counter end = now + span; now < end;) round();
  }

  [[nodiscard]] const Roster& roster() const { return *mine.roster; }
  [[nodiscard]] MeshTime time() const { return {kAhead + now.ns}; }

  TestMine mine;
  Pace pace;
  Neighbourhood neighbourhood;
  Peers peers;
  Counter now{100 * kSecond};
  std::map<DeviceId, Speaker> speakers;

 private:
  [[nodiscard]] Beacon beacon_of(DeviceId device, const Speaker& speaker) const {
    const Nanos flight = roster().rules().ratings.floor(0) + 5 * kMicrosecond;
    const Nanos last = now.ns - pace.period;
    Beacon beacon{
        .claim = {device, 1, last},
        .sequence = neighbourhood.sent().latest(),
        .sent = {last - flight},
        .echoes = {{.sequence = neighbourhood.sent().latest(), .received = now.ns - kMillisecond + flight}}};
    News news{speaker.position};
    if (speaker.datum) {
      news.position.era = tag_of(roster().era().id());
      const Counter heard = std::min(now, speaker.cut_off);
      const Datum datum = restated(*speaker.datum, heard);
      const Nanos doubt = 20 * kMicrosecond + drift(now - heard, 10 * kPpm);
      DatumClaim& claim = beacon.claim.followed.emplace(DatumClaim{datum.group});
      Telling& telling = news.tellings.emplace_back(Telling{LinesOf::chartered, datum.charter});
      for (std::size_t m = 0; m < datum.size(); ++m) {
        claim.rulers[m] = {{last - doubt, last + doubt}, heard.ns >> kOriginShift};
        if (const auto& line = datum.lines[m]) telling.lines[m] = encode_line(*line, {}, datum.charter.born);
      }
      news.position.followed = speaker.serials.value_or(serials_of(datum));
    }
    beacon.payload = encode(news);
    beacon.extras = speaker.extras;
    return beacon;
  }
};

}  // namespace meshtime
