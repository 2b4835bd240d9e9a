#include "device/lineage/restore_server.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxSeen = 64;
constexpr std::size_t kMaxFilling = 4;
constexpr std::size_t kEnoughBytes = 4000;

}  // namespace

bool RestoreServer::is_new(const SignedItem& letter) {
  const auto mark = Reader(letter.signature).word<std::uint64_t>();
  if (std::count(seen_.begin(), seen_.end(), mark) > 0 || !context_.verify(letter)) return false;
  if (seen_.size() == kMaxSeen) seen_.erase(seen_.begin());
  seen_.push_back(mark);
  return true;
}

bool RestoreServer::on_query(const SignedItem& letter) {
  const auto query = decode_query(letter.body);
  if (!query || std::count(query->answered.begin(), query->answered.end(), context_.self()) > 0) return false;
  if (!is_new(letter) || !queries_.take(context_.now)) return false;
  Inventory inventory{query->boot, context_.boot()};
  for (const auto& [log, state] : store_.logs_of(letter.from)) {
    if (inventory.logs.size() < kMaxInventory)
      inventory.logs.push_back({log.boot, state->end, state->end_at_start});
  }
  const Bytes body = encode(inventory);
  context_.air.broadcast(context_.letter(SignedItem::Kind::inventory, letter.from, body),
                         context_.now + context_.random.below(kAnswerWithin));
  return true;
}

void RestoreServer::on_fetch(const SignedItem& letter) {
  auto fetch = decode_fetch(letter.body);
  if (!fetch || filling_ >= kMaxFilling || !is_new(letter)) return;
  ++filling_;
  fill(std::make_shared<Order>(Order{letter.from, std::move(*fetch)}));
}

void RestoreServer::fill(const std::shared_ptr<Order>& order) {
  const RangeSet::Range span = order->fetch.span;
  if (span.first >= span.end || order->batch.bytes().size() >= kEnoughBytes ||
      order->reads++ == kMaxSupplied) {
    return deliver(*order);
  }
  store_.load(order->fetch.log, span, Check::signature,
              [this, order](Seq seq, const std::optional<StoredEntry>& stored) {
                order->fetch.span.first = std::min(seq + 1, order->fetch.span.end);
                if (stored) order->batch.add(*stored, stored->receipts, context_.roster());
                fill(order);
              });
}

void RestoreServer::deliver(const Order& order) {
  const Bytes body =
      encode(Supply{order.fetch.boot, order.fetch.serial, order.fetch.span.first, order.batch.bytes()});
  transfers_.send(order.asker, letter_message(context_.letter(SignedItem::Kind::supply, order.asker, body)),
                  [this](std::optional<ByteView> /*reply*/) { --filling_; });
}

}  // namespace meshtime
