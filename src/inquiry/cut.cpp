#include "inquiry/cut.h"

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"

namespace meshtime::inquiry {
namespace {

constexpr std::uint8_t kExcerptVersion = 2;

std::optional<Bytes> only_row(Rows& file, Table table) {
  std::vector<Row> rows = file.view()(keys_under(table_key(table), 1));
  return rows.empty() ? std::nullopt : std::optional(std::move(rows[0].value));
}

/// Of the row that says what no root covers.
Bytes unsealed_key() { return key_after(table_key(kCutTable)); }

Bytes unsealed_part(const Cut& cut) {
  Manifest findings;
  for (const Finding& finding : cut.added) findings.shares[finding.log.device].findings.push_back(finding);
  Writer out;
  out.byte(cut.sealed.value_or(false) ? 1 : 0);
  out.varint(cut.overlooked);
  out.raw(bytes_of(to_text(findings)));
  return out.take();
}

void read_unsealed_part(ByteView bytes, Cut& cut) {
  Reader in(bytes);
  cut.sealed = in.byte() != 0;
  cut.overlooked = in.varint(kMaxSeq);
  const Manifest findings = parse_manifest(as_text(in.rest()));
  for (const auto& [device, share] : findings.shares) {
    // A finding about a key may spare a record.
    std::ranges::copy_if(share.findings, std::back_inserter(cut.added),
                         [](const Finding& each) { return each.kind != FindingKind::key; });
  }
}

Cut read_cut(ByteView bytes) {
  Reader in(bytes);
  Cut cut;
  if (in.byte() != 0) cut.selection.during = {{in.natural(kMaxTime)}, {in.natural(kMaxTime)}};
  cut.selection.devices.resize(in.varint(kMaxDevices));
  for (DeviceId& device : cut.selection.devices) device = static_cast<DeviceId>(in.varint(kMaxDevices));
  const ByteView manifest = in.sized();
  const ByteView countersignature = in.sized();
  if (!in.done()) throw NotProven("the excerpt's statement of its span and origin is missing or damaged");
  cut.manifest = parse_manifest(as_text(manifest));
  cut.countersignature.assign(countersignature.begin(), countersignature.end());
  return cut;
}

}  // namespace

std::vector<Finding> Cut::findings_on(DeviceId device) const {
  std::vector<Finding> findings;
  if (manifest.shares.contains(device)) findings = manifest.shares.at(device).findings;
  std::ranges::copy_if(added, std::back_inserter(findings),
                       [&](const Finding& each) { return each.log.device == device; });
  return findings;
}

std::vector<Row> excerpt_header(const Roster& roster, const Cut& cut) {
  Writer header;
  header.byte(kExcerptVersion);
  header.raw(roster_bytes(roster));
  Writer out;
  const auto& during = cut.selection.during;
  out.byte(during ? 1 : 0);
  if (during) {
    out.varint(static_cast<std::uint64_t>(during->earliest.ns));
    out.varint(static_cast<std::uint64_t>(during->latest.ns));
  }
  out.varint(cut.selection.devices.size());
  for (const DeviceId device : cut.selection.devices) out.varint(device);
  out.sized(bytes_of(to_text(cut.manifest)));
  out.sized(cut.countersignature);
  return {{table_key(kHeaderTable), header.take()},
          {table_key(kCutTable), out.take()},
          {unsealed_key(), unsealed_part(cut)}};
}

std::optional<ExcerptHeader> read_excerpt_header(Rows& file) {
  const Bytes header = only_row(file, kHeaderTable).value_or(Bytes());
  if (header.empty() || header[0] < 1 || header[0] > kExcerptVersion) return std::nullopt;
  ExcerptHeader read{open_roster(Bytes(header.begin() + 1, header.end()))};
  if (header[0] == 1) return read;
  Cut& cut = read.cut.emplace(read_cut(only_row(file, kCutTable).value_or(Bytes())));
  for (const Row& row : file.view()(keys_under(unsealed_key(), 1))) read_unsealed_part(row.value, cut);
  return read;
}

bool is_excerpt(const std::filesystem::path& file) {
  StoredRows rows(file);
  return only_row(rows, kHeaderTable).has_value();
}

}  // namespace meshtime::inquiry
