#include "device/log/archive_tally.h"

namespace meshtime {

void drop_unsigned_entries(ArchiveBatch& batch, const Roster& roster) {
  const std::vector<Row> rows = batch.rows;
  std::erase_if(batch.rows, [&](const Row& row) {
    const auto place = parse_place(row.key);
    const auto head = place && place->kind != RowPlace::Kind::receipt ? peek_packed(row.value) : std::nullopt;
    if (!head) return false;
    std::vector<Blob> blobs;
    for (const Tag& tag : head->tags) {
      const auto blob = std::ranges::find(rows, blob_key(head->log, head->seq, tag), &Row::key);
      blobs.push_back({tag, std::make_shared<const Bytes>(blob == rows.end() ? Bytes() : blob->value)});
    }
    return !open_entry({{}, std::make_shared<const Bytes>(row.value)}, std::move(blobs), roster);
  });
}

void ArchiveTally::Signers::add(const Receipt& receipt) {
  const Seq seq = receipt.seq;
  one.add({seq, seq + 1});
  if (two.contains(seq) || only.try_emplace(seq, receipt.holder).first->second == receipt.holder) return;
  only.erase(seq);
  two.add({seq, seq + 1});
}

// One that does not date its entry may stand in for a first one that its holder still has.
void ArchiveTally::add_receipt(const Receipt& receipt) {
  signed_.add(receipt);
  if (dates_its_entry(receipt)) dated_.add(receipt);
}

LogHolding ArchiveTally::add(const ArchiveBatch& batch) {
  for (const auto& [seq, signature] : signatures_in(batch.rows)) {
    add_entry(seq);
    add_signature(seq, signature);
  }
  for (const Row& row : batch.rows) {
    const bool is_receipt = parse_place(row.key).value_or(RowPlace{}).kind == RowPlace::Kind::receipt;
    if (const auto receipt = is_receipt ? decode_receipt(row.value) : std::nullopt) add_receipt(*receipt);
  }
  return holding(batch.log, batch.recheck);
}

RangeSet ArchiveTally::forget(RangeSet::Range span) {
  RangeSet had = held_ & RangeSet(span);
  held_.remove(span);
  for (Signers* signers : {&signed_, &dated_}) {
    signers->one.remove(span);
    signers->two.remove(span);
    signers->only.erase(signers->only.lower_bound(span.first), signers->only.lower_bound(span.end));
  }
  signatures_.erase(signatures_.lower_bound({span.first, {}}), signatures_.lower_bound({span.end, {}}));
  return had;
}

LogHolding ArchiveTally::holding(const LogId& log, RangeSet::Range reread) const {
  LogHolding holding{
      .log = log,
      .held = held_,
      .signatures = {signatures_.lower_bound({reread.first, {}}), signatures_.lower_bound({reread.end, {}})}};
  if (log.stream == Stream::stamps && !(held_ - dated_.two).empty()) {
    holding.thin = {{held_ - dated_.two, held_ - (signed_.two & dated_.one), held_ - signed_.two - dated_.one,
                     held_ - signed_.one}};
  }
  return holding;
}

}  // namespace meshtime
