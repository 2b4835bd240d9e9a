#include "device/uplink/batch_source.h"

#include <algorithm>

namespace meshtime::uplink {
namespace {

constexpr std::size_t kRowsPerBatch = 48;

RowPlace place_of(const Row& row) {
  return parse_place(row.key).value_or(RowPlace{.kind = RowPlace::Kind::fork});
}

Bytes value_of(std::vector<Row>& rows) { return rows.empty() ? Bytes() : std::move(rows[0].value); }

/// One read for each blob that the entries among the rows name.
std::vector<KeyRange> blobs_named(const std::vector<Row>& rows) {
  std::vector<KeyRange> reads;
  for (const Row& row : rows) {
    const auto head = place_of(row).kind == RowPlace::Kind::entry ? peek_packed(row.value) : std::nullopt;
    for (KeyRange& range : head ? blob_reads(*head) : std::vector<KeyRange>()) {
      if (std::none_of(reads.begin(), reads.end(),
                       [&](const KeyRange& other) { return other.from == range.from; }))
        reads.push_back(std::move(range));
    }
  }
  return reads;
}

std::vector<Blob> blobs_of(ByteView packed, std::span<const std::vector<Row>> blob_rows) {
  std::vector<Blob> blobs;
  const PackedHead head = peek_packed(packed).value_or(PackedHead{});
  for (const Tag& tag : head.tags) {
    const Bytes key = blob_key(head.log, head.seq, tag);
    const auto found = std::find_if(blob_rows.begin(), blob_rows.end(), [&](const std::vector<Row>& rows) {
      return !rows.empty() && rows[0].key == key;
    });
    if (found == blob_rows.end()) return {};
    blobs.push_back({tag, std::make_shared<const Bytes>(found->front().value)});
  }
  return blobs;
}

}  // namespace

void BatchSource::read(std::vector<KeyRange> ranges, Then then) {
  then_ = std::move(then);
  context_.output.reads.push_back({.token = token_, .reads = std::move(ranges)});
}

void BatchSource::on_read(DiskResult& result) {
  if (result.token != token_) return;
  if (const Then then = std::exchange(then_, {})) then(result);
}

void BatchSource::list_logs(std::function<void(FoundLog)> visit, std::function<void(bool)> done) {
  visit_ = std::move(visit);
  listed_ = std::move(done);
  list_below(log_key(Table::entries, {context_.self() + 1}));
}

void BatchSource::list_below(Bytes bound) {
  read({{log_key(Table::entries, {context_.self()}), std::move(bound), 1, true}}, [this](DiskResult& last) {
    if (!last.error.empty() || last.rows.at(0).empty()) return listed_(last.error.empty());
    const RowPlace place = place_of(last.rows[0][0]);
    if (place.log.device != context_.self()) return list_below(std::move(last.rows[0][0].key));
    read({keys_under(log_key(Table::uplink, place.log), 1),
          keys_under(log_key(Table::checkpoints, place.log), 1)},
         [this, place](DiskResult& notes) {
           if (!notes.error.empty()) return listed_(false);
           visit_({place.log, place.seq + 1, value_of(notes.rows.at(0)), value_of(notes.rows.at(1))});
           list_below(log_key(Table::entries, place.log));
         });
  });
}

void BatchSource::read_batch(BatchHead head, Seq end, std::function<void(std::optional<Batch>)> done) {
  const KeyRange range = place_range(head.log, head.first, end, kRowsPerBatch);
  read({range}, [this, head = std::move(head), end, done = std::move(done)](DiskResult& page) {
    if (!page.error.empty()) return done(std::nullopt);
    std::vector<Row> rows = std::move(page.rows.at(0));
    const Seq first = rows.empty() ? end : place_of(rows[0]).seq;
    if (first != head.first) return done(Batch{.end = std::max(first, head.first + 1)});
    // A full page may lack receipts of its last place.
    const Seq last = place_of(rows.back()).seq;
    if (rows.size() == kRowsPerBatch && last != first)
      std::erase_if(rows, [&](const Row& row) { return place_of(row).seq == last; });
    std::vector<KeyRange> blobs = blobs_named(rows);
    if (blobs.empty()) return done(Batch{.end = head.first + 1});
    read(std::move(blobs), [this, head, rows = std::move(rows), done](DiskResult& found) {
      done(found.error.empty() ? std::optional(pack(head, rows, found.rows)) : std::nullopt);
    });
  });
}

void BatchSource::read_checkpoint(const LogId& log, std::function<void(Bytes)> done) {
  read({keys_under(log_key(Table::checkpoints, log), 1)}, [done = std::move(done)](DiskResult& found) {
    done(found.error.empty() ? value_of(found.rows.at(0)) : Bytes());
  });
}

BatchSource::Batch BatchSource::pack(const BatchHead& head, const std::vector<Row>& rows,
                                     std::span<const std::vector<Row>> blob_rows) const {
  BatchWriter writer(head, context_.roster());
  Seq next = head.first;
  for (auto row = rows.begin(); row != rows.end() && place_of(*row).seq == next; ++next) {
    const Row& entry = *row;
    std::vector<Receipt> receipts;
    for (; row != rows.end() && place_of(*row).seq == next; ++row) {
      const auto receipt =
          place_of(*row).kind == RowPlace::Kind::receipt ? decode_receipt(row->value) : std::nullopt;
      if (receipt) receipts.push_back(*receipt);
    }
    const std::vector<Blob> blobs = blobs_of(entry.value, blob_rows);
    const std::size_t limit = next == head.first ? kMaxBatchBytes : kUsualBatchBytes;
    if (place_of(entry).kind != RowPlace::Kind::entry || blobs.empty() ||
        !writer.add(entry.value, blobs, receipts, limit))
      break;
  }
  return next == head.first ? Batch{.end = next + 1} : Batch{writer.take(), next};
}

}  // namespace meshtime::uplink
