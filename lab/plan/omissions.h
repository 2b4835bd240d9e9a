// What a plan leaves out of a drawing.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace meshtime::planning {

class Omissions {
 public:
  /// `unit` follows each amount, as in " m".
  explicit Omissions(std::string_view unit) : unit_(unit) {}

  /// `reason` follows "Left out, ".
  void add(const std::string& reason, const std::string& layer, double amount) {
    amounts_[reason][layer] += amount;
  }
  [[nodiscard]] double total() const;
  /// One for each reason, which names the layers that lost the most, and counts any others.
  [[nodiscard]] std::vector<std::string> notes() const;

 private:
  std::string unit_;
  std::map<std::string, std::map<std::string, double>> amounts_;
};

}  // namespace meshtime::planning
