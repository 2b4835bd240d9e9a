// One device's counter as the ruler, surveyed through the links that the devices around it logged at one
// instant. The rule is in docs/formats-inquiry.md, and verifier/link_survey.py must find the same.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "device/bounds/track.h"
#include "inquiry/pairs/logged_links.h"

namespace meshtime::inquiry {

/// Over more, the links add up to about as much as two calm intervals do.
inline constexpr std::uint8_t kMostPairHops = 32;

class LinkSurvey {
 public:
  /// The trail of that instant, or null. It must stay valid.
  using Lookup = std::function<const LoggedLinks*(StartTag)>;

  struct Found {
    Sample tie;  ///< The ruler's counter, against the target's.
    std::size_t hops = 0;
  };

  LinkSurvey(const MineRules& rules, Lookup lookup);

  struct End {
    Member start;
    bool moves = false;
  };
  /// Both counters are taken to be sound. Either journal may be forged, but for a vehicle's, of which nobody
  /// else keeps an account. A fixed ruler need have no trail, as its neighbours' name it.
  std::optional<Found> tie(const End& ruler, const End& target);

 private:
  struct Step {
    std::size_t from = 0;
    /// What it adds to a ruler's lead over the counter: by the device's own trail, by the other's, and by
    /// both.
    Interval<Nanos> own;
    std::optional<Interval<Nanos>> theirs;
    std::optional<Interval<Nanos>> agreed;
  };
  struct Node {
    StartTag start;
    const LoggedLinks* trail = nullptr;
    std::optional<std::vector<Step>> steps;
    std::vector<std::size_t> named_by;  ///< Of those whose steps have been worked out.
  };
  /// The hops from one device, as far as they have been needed.
  struct Ball {
    std::vector<std::uint8_t> hops;
    std::vector<std::size_t> frontier;
    std::uint8_t radius = 0;

    [[nodiscard]] std::size_t to(std::size_t node) const {
      return node < hops.size() ? hops[node] : UINT8_MAX;
    }
    void reach(std::size_t node);
  };
  class Corridor;

  std::size_t find(StartTag start);
  std::optional<Found> survey(std::size_t origin, bool ruler_moves, std::size_t end, bool target_moves);
  const std::vector<Step>& steps(std::size_t index);
  void grow(Ball& ball);
  /// Those on a way from the target that is at most two hops longer than the shortest, the nearest to the
  /// ruler first. Also the hops of the shortest.
  std::pair<std::vector<std::size_t>, std::size_t> between(std::size_t ruler, std::size_t target);
  /// The ruler's lead over a device's counter, by the device's own link to it, or by a moving ruler's.
  [[nodiscard]] std::optional<Interval<Nanos>> direct(const Node& ruler, bool moves, const Node& node) const;

  std::size_t liars_;
  std::int64_t slope_ppb_;
  Lookup lookup_;
  std::deque<Node> nodes_;
  std::map<StartTag, std::size_t> index_;
  std::map<std::size_t, Ball> balls_;
  /// A timeline asks once to sort two rows and again to list them, and busy devices meet often.
  std::map<std::tuple<std::size_t, bool, std::size_t, bool>, std::optional<Found>> ties_;
};

}  // namespace meshtime::inquiry
