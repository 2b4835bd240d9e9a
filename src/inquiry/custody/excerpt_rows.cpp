#include "inquiry/custody/excerpt_rows.h"

#include <fmt/core.h>

#include "device/record/archive_rows.h"
#include "inquiry/judge/covers.h"

namespace meshtime::inquiry {
namespace {

/// By key, with the value wherever nothing else checks it.
using Expected = std::map<std::string, std::optional<Bytes>>;

void expect_logs(Rows& file, const Scheme& scheme, Expected& rows) {
  const auto on_entry = [&](const Entry& entry) {
    for (const Blob& blob : blobs_of(entry, scheme)) rows[to_hex(blob_key(entry.log, entry.seq, blob.tag))];
    if (!rows.try_emplace(to_hex(entry_key(entry.log, entry.seq))).second)
      return void(rows[to_hex(fork_key(entry.log, entry.seq, entry_hash(encode_payload(entry), scheme)))]);
    for (Row& row : trail_rows(entry)) rows[to_hex(row.key)] = std::move(row.value);
  };
  const auto on_receipt = [&](const Receipt& receipt) { rows[to_hex(archived_receipt_key(receipt))]; };
  for (const LogSpan& span : file.logs())
    file.walk(span.log, {.on_entry = on_entry, .on_receipt = on_receipt});
}

Expected expected_rows(Rows& file, const Cut& cut, const Roster& roster) {
  Expected rows{{to_hex(table_key(kHeaderTable)), {}}, {to_hex(table_key(kCutTable)), {}}};
  if (cut.sealed || cut.manifest.version > 1) rows[to_hex(key_after(table_key(kCutTable)))];
  for (const auto& share : cut.manifest.shares) {
    const DeviceId device = share.first;
    if (share.second.account) rows[to_hex(device_key(kAccountTable, device))];
    if (!share.second.items) continue;
    rows[to_hex(device_key(kProofTable, device))];
    file.scan(device_key(Table::checkpoints, device), [&](const Row& row) { rows[to_hex(row.key)]; });
    file.scan(device_key(kCoverTable, device), [&](const Row& row) {
      if (CoverBook::open_row(row, roster)) rows[to_hex(row.key)];
    });
    file.scan(device_key(kNotesTable, device),
              [&](const Row& row) { rows[to_hex(excerpt_note(device, row.value).key)]; });
  }
  expect_logs(file, roster.scheme(), rows);
  return rows;
}

}  // namespace

std::string problem_with_rows(const Archive& excerpt) {
  constexpr std::size_t kPageRows = 256;
  constexpr std::size_t kPastAllKeys = 256;
  Volume file = excerpt.volume(0, StoreReader::Check::whole);
  const Cut* cut = excerpt.cut();
  if (cut == nullptr || !file.breakage().empty()) return file.breakage();
  Expected expected = expected_rows(file, *cut, *excerpt.roster());
  std::vector<Bytes> damaged;
  KeyRange rest{.to = Bytes(kPastAllKeys, 0xFF), .limit = kPageRows};
  for (std::vector<Row> page = file.read(rest, damaged); !page.empty(); page = file.read(rest, damaged)) {
    rest.from = key_after(page.back().key);
    for (const Row& row : page) {
      const auto wanted = expected.extract(to_hex(row.key));
      if (!wanted || wanted.mapped().value_or(row.value) != row.value)
        return fmt::format("its row {} is no part of an excerpt", to_hex(row.key));
    }
  }
  if (!damaged.empty()) return fmt::format("its row {} fails its checksum", to_hex(damaged[0]));
  return expected.empty() ? file.breakage() : fmt::format("its row {} is gone", expected.begin()->first);
}

}  // namespace meshtime::inquiry
