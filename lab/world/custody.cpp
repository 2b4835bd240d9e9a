#include "lab/world/custody.h"

#include <algorithm>

#include "common/base/memory_rows.h"
#include "device/record/disk_reader.h"
#include "device/record/layout.h"

namespace meshtime::lab {

std::vector<Custody> custody_of_archived(const std::vector<Row>& rows, DeviceNumber gateway, Nanos at) {
  MemoryRows batch;
  apply_request(batch, {.puts = rows});
  const DiskView view = [&](const KeyRange& range) { return read_range(batch, range); };
  std::vector<Custody> changes;
  const auto on_entry = [&](const Entry& entry) {
    changes.push_back({Custody::Kind::archived, entry.log, entry.seq, 0, gateway, at});
  };
  const auto on_receipt = [&](const Receipt& receipt) {
    if (receipt.reading.age && receipt.holder != receipt.log.device)
      changes.push_back({Custody::Kind::dated, receipt.log, receipt.seq, receipt.holder, gateway, at});
  };
  for (const LogSpan& span : list_logs(view)) {
    if (span.log.stream == Stream::stamps) walk_log(view, span, {on_entry, on_receipt});
  }
  return changes;
}

void WriteWatch::on_request(const DiskRequest& request) {
  Write write{request.token};
  const auto note = [&](Custody::Kind kind, ByteView key) {
    const std::optional<RowPlace> place = parse_place(key);
    if (place && place->kind == RowPlace::Kind::entry && place->log.stream == Stream::stamps)
      write.changes.push_back({kind, place->log, place->seq, 0, device_});
  };
  for (const Bytes& key : request.erases) note(Custody::Kind::erased, key);
  for (const Row& row : request.puts) note(Custody::Kind::saved, row.key);
  if (!write.changes.empty()) unfinished_.push_back(std::move(write));
}

std::vector<Custody> WriteWatch::on_result(const DiskResult& result, Nanos at) {
  const auto write = std::ranges::find(unfinished_, result.token, &Write::token);
  if (write == unfinished_.end()) return {};
  std::vector<Custody> changes = std::move(write->changes);
  unfinished_.erase(write);
  if (!result.error.empty()) return {};
  for (Custody& change : changes) change.at = at;
  return changes;
}

}  // namespace meshtime::lab
