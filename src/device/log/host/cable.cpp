#include "device/log/cable.h"

#include <algorithm>

#include "device/record/archive_rows.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

/// A message is one datagram, which any lost fragment loses.
constexpr std::size_t kUsualBytes = 12'000;
constexpr std::size_t kMostBytes = kMaxCableBytes - 1000;

/// The entries at a place, with their evidence and receipts. Empty if there is no entry.
std::vector<Row> rows_at(const DiskView& archive, const LogId& log, Seq seq, const Scheme& scheme) {
  std::vector<Row> rows;
  bool has_entry = false;
  const auto on_entry = [&](const Entry& entry) {
    const std::vector<Blob> blobs = blobs_of(entry, scheme);
    rows.push_back({std::exchange(has_entry, true)
                        ? fork_key(log, seq, entry_hash(encode_payload(entry), scheme))
                        : entry_key(log, seq),
                    pack_entry(entry, blobs)});
    for (const Blob& blob : blobs) rows.push_back({blob_key(log, seq, blob.tag), *blob.bytes});
  };
  const auto on_receipt = [&](const Receipt& receipt) {
    rows.push_back({archived_receipt_key(receipt), encode_receipt(receipt)});
  };
  walk_log(archive, {log, seq, seq + 1}, {.on_entry = on_entry, .on_receipt = on_receipt});
  return has_entry ? rows : std::vector<Row>();
}

}  // namespace

LogHolding fetch_from(const DiskView& archive, const ArchiveBatch& batch, const Scheme& scheme) {
  LogHolding given{batch.log};
  std::size_t bytes = 0;
  for (Seq seq = batch.fetch.first; seq < batch.fetch.end; ++seq) {
    std::vector<Row> rows = rows_at(archive, batch.log, seq, scheme);
    std::erase_if(rows,
                  [&](const Row& row) { return std::ranges::count(given.rows, row.key, &Row::key) > 0; });
    std::size_t more = 0;
    for (const Row& row : rows) more += row.key.size() + row.value.size() + 4;
    if (bytes > 0 && bytes + more > kUsualBytes) break;
    if (rows.empty() || more > kMostBytes) continue;
    bytes += more;
    given.held.add({seq, seq + 1});
    std::ranges::move(rows, std::back_inserter(given.rows));
  }
  return given;
}

}  // namespace meshtime
