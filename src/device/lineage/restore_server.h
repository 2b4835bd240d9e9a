// Gives a neighbour its own entries back. Only the issuer of a log may ask for it.
#pragma once

#include <memory>

#include "common/base/allowance.h"
#include "device/lineage/log_store.h"
#include "device/lineage/restore_messages.h"

namespace meshtime {

class RestoreServer {
 public:
  /// Answers to a query are spread over this long, as every neighbour sends one.
  static constexpr Nanos kAnswerWithin = 300 * kMillisecond;

  RestoreServer(Context& context, LogStore& store) : context_(context), store_(store) {}

  /// True if it will be answered.
  bool on_query(const SignedItem& letter);
  void on_fetch(const SignedItem& letter);

 private:
  struct Order {
    DeviceId issuer = 0;
    Fetch fetch;  ///< Its span shrinks, and its known blobs grow, as entries are found.
    std::vector<std::pair<Blob, bool>> blobs;  ///< With whether each is an entry.
    std::size_t bytes = 0;
    std::size_t reads = 0;
  };

  /// True for a signed letter that has not been seen lately.
  bool is_new(const SignedItem& letter);
  void fill(const std::shared_ptr<Order>& order);
  void deliver(const Order& order);

  Context& context_;
  LogStore& store_;
  std::vector<std::uint64_t> seen_;
  std::size_t filling_ = 0;
  Allowance queries_{25 * kMillisecond, 64};
  Counter free_at_;  ///< Supplies take at most a share of the air.
};

}  // namespace meshtime
