#include "device/lineage/restore_server.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxSeen = 64;
constexpr std::size_t kMaxFilling = 4;
constexpr std::size_t kEnoughBytes = 1500;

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
  context_.air.answer(context_.letter(SignedItem::Kind::inventory, letter.from, body),
                      context_.now + context_.random.below(kAnswerWithin));
  return true;
}

void RestoreServer::on_fetch(const SignedItem& letter) {
  auto fetch = decode_fetch(letter.body);
  if (!fetch || filling_ >= kMaxFilling || context_.now < free_at_ || !is_new(letter)) return;
  ++filling_;
  fill(std::make_shared<Order>(Order{letter.from, std::move(*fetch)}));
}

void RestoreServer::fill(const std::shared_ptr<Order>& order) {
  const RangeSet::Range span = order->fetch.span;
  if (span.first >= span.end || order->bytes >= kEnoughBytes || order->reads++ == kMaxSupplied) {
    --filling_;
    return deliver(*order);
  }
  store_.load({order->issuer, order->fetch.log}, span,
              [this, order](Seq seq, std::optional<StoredEntry> stored) {
                Fetch& fetch = order->fetch;
                fetch.span.first = std::min(seq + 1, fetch.span.end);
                if (!stored) return fill(order);
                for (const Blob& blob : stored->parcel.blobs) {
                  if (std::count(fetch.known.begin(), fetch.known.end(), blob.tag) > 0) continue;
                  fetch.known.push_back(blob.tag);
                  order->blobs.emplace_back(blob, false);
                  order->bytes += blob.bytes->size();
                }
                order->blobs.emplace_back(stored->parcel.packed, true);
                order->bytes += stored->parcel.packed.bytes->size();
                fill(order);
              });
}

void RestoreServer::deliver(const Order& order) {
  Supply supply{order.fetch.boot, order.fetch.serial, order.fetch.span.first};
  std::vector<Item> items;
  for (const auto& [blob, is_entry] : order.blobs) {
    items.emplace_back(BlobItem{order.issuer, is_entry, *blob.bytes});
    if (is_entry) supply.entries.push_back(blob.tag);
  }
  const Bytes body = encode(supply);
  items.emplace_back(context_.letter(SignedItem::Kind::supply, order.issuer, body));
  free_at_ = context_.send(items) + context_.ratings().air_time(order.bytes);
}

}  // namespace meshtime
