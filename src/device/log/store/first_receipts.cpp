#include "device/log/store/first_receipts.h"

#include <algorithm>
#include <limits>
#include <utility>
#include "common/base/sorting.h"

namespace meshtime {
namespace {

/// By when the holder had the entry.
Nanos held_by(const Receipt& receipt) {
  return receipt.interval ? receipt.interval->latest.ns : std::numeric_limits<Nanos>::max();
}

}  // namespace

std::vector<Receipt> receipts_in(const std::vector<Row>& rows, Seq seq) {
  std::vector<Receipt> receipts;
  for (const Row& row : rows) {
    const bool is_receipt = parse_place(row.key).value_or(RowPlace{}).kind == RowPlace::Kind::receipt;
    const auto receipt = is_receipt ? decode_receipt(row.value) : std::nullopt;
    if (receipt && receipt->seq == seq) receipts.push_back(*receipt);
  }
  if (receipts.size() > kWantedReceipts) stable_sort_all(receipts, {}, held_by);
  return receipts;
}

bool adds_to(const std::vector<Receipt>& had, const Receipt& receipt) {
  const auto old = std::ranges::find(had, receipt.holder, &Receipt::holder);
  return old == had.end() || (!old->interval && !old->reading.age && *old != receipt);
}

bool betters(const std::vector<Receipt>& had, const std::vector<Receipt>& receipts) {
  return had.size() >= kWantedReceipts && std::ranges::any_of(receipts, [&](const Receipt& receipt) {
           const auto is_no_later = [&](const Receipt& old) { return held_by(old) <= held_by(receipt); };
           return adds_to(had, receipt) &&
                  std::cmp_less(std::ranges::count_if(had, is_no_later), kWantedReceipts);
         });
}

}  // namespace meshtime
