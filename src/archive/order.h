// The order of arrival of a segment that is made of others. Each of its items must arrive exactly once.
#pragma once

#include "archive/segment_writer.h"

namespace meshtime::archive {

/// Each count comes from the first of these that has it.
Order joint_order(const std::vector<Source>& sources);
Order order_up_to(Order order, std::uint64_t end);
/// An entry that arrived in several of these `parts` keeps its arrival in the first that holds it. The others
/// keep their cursors, and name only its place. The parts must not overlap.
Order without_repeats(Order order, const Segments& parts);

/// Gives the counts that an order has lost to the items that have no arrival in it.
class OrderMender {
 public:
  OrderMender(Order order, RangeSet::Range counts);

  /// Takes each item once. Takes out and returns those for which no count is left.
  Items place(Items& items);
  /// Once all are placed.
  [[nodiscard]] std::vector<Arrival> arrivals_after(std::uint64_t count) const;

 private:
  bool use_arrival(const Bytes& key);

  Order order_;
  std::vector<std::size_t> keys_;  ///< The hash of each arrival's, sorted.
  std::vector<bool> used_;
  RangeSet free_;  ///< Each is one less than a count.
  std::uint64_t salt_;
  std::vector<Arrival> given_;
};

/// Adds its place, if it is an entry of stamps.
void add_stamps(const Arrival& arrival, Places& places);
/// A commit goes by keys. Whether it would put this entry of stamps before one of those, from another of its
/// device's logs.
bool would_overtake(const Arrival& arrival, const Places& earlier);

}  // namespace meshtime::archive
