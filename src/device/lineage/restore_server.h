// Tells a neighbour which of its logs are here, and gives it the entries that it has lost.
#pragma once

#include <memory>

#include "common/base/allowance.h"
#include "device/lineage/batch.h"
#include "device/lineage/log_store.h"
#include "device/lineage/restore_messages.h"
#include "device/lineage/transfer_sender.h"

namespace meshtime {

class RestoreServer {
 public:
  /// Answers to a query are spread over this long, as every neighbour sends one.
  static constexpr Nanos kAnswerWithin = 300 * kMillisecond;

  RestoreServer(Context& context, LogStore& store, TransferSender& transfers)
      : context_(context), store_(store), transfers_(transfers) {}

  /// True if it will be answered.
  bool on_query(const SignedItem& letter);
  void on_fetch(const SignedItem& letter);

 private:
  struct Order {
    DeviceId asker = 0;
    Fetch fetch;  ///< Its span shrinks as entries are found.
    BatchWriter batch{true};
    std::size_t reads = 0;
  };

  /// True for a signed letter that has not been seen lately.
  bool is_new(const SignedItem& letter);
  void fill(const std::shared_ptr<Order>& order);
  void deliver(const Order& order);

  Context& context_;
  LogStore& store_;
  TransferSender& transfers_;
  std::vector<std::uint64_t> seen_;
  std::size_t filling_ = 0;
  Allowance queries_{25 * kMillisecond, 64};
};

}  // namespace meshtime
