// What the live page shows and what it has been asked, apart from how it is served.
#pragma once

#include <deque>
#include <mutex>

#include "lab/page/live_page.h"

namespace meshtime::page {

/// Thread-safe.
class Board {
 public:
  static constexpr std::size_t kMostMoments = 1'800;
  static constexpr std::size_t kMostLines = 50;
  static constexpr std::size_t kMostOrders = 64;

  explicit Board(check::Setup setup) : setup_(std::move(setup)) {}

  [[nodiscard]] std::string html() const;
  /// JSON: the latest frame, the log, and the moments from number `first` on.
  [[nodiscard]] std::string state(std::uint64_t first) const;
  /// Queues an order given as JSON. Throws BadInput.
  void ask(const std::string& json);

  void show(const Snapshot& snapshot);
  std::vector<Order> take_orders();
  void say(std::string line);

 private:
  const check::Setup setup_;
  mutable std::mutex mutex_;
  std::string frame_ = "null";
  std::deque<std::string> moments_;
  std::uint64_t moments_shown_ = 0;
  std::deque<std::string> log_;
  std::vector<Order> orders_;
};

}  // namespace meshtime::page
