#include "lab/plan/omissions.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "device/roster/signed_roster.h"

namespace meshtime::planning {

double Omissions::total() const {
  double sum = 0;
  for (const auto& [reason, layers] : amounts_) {
    for (const auto& [layer, amount] : layers) sum += amount;
  }
  return sum;
}

std::vector<std::string> Omissions::notes() const {
  constexpr std::size_t kMostNamed = 30;
  const auto text = [&](double amount) { return fmt::format("{}{}", std::round(amount * 10) / 10, unit_); };
  std::vector<std::string> notes;
  for (const auto& [reason, layers] : amounts_) {
    std::vector<std::pair<std::string, double>> sorted(layers.begin(), layers.end());
    std::erase_if(sorted, [](const auto& each) { return each.second < 0.05; });
    std::ranges::stable_sort(sorted, std::greater(), [](const auto& each) { return each.second; });
    std::vector<std::string> named;
    double rest = 0;
    for (const auto& [layer, amount] : sorted) {
      if (named.size() < kMostNamed) {
        named.push_back(fmt::format("{} of '{}'", text(amount), printable(layer)));
      } else {
        rest += amount;
      }
    }
    if (rest > 0) named.push_back(fmt::format("and {} of {} more", text(rest), sorted.size() - kMostNamed));
    if (!named.empty()) notes.push_back(fmt::format("Left out, {}: {}.", reason, fmt::join(named, ", ")));
  }
  return notes;
}

}  // namespace meshtime::planning
