#include "inquiry/custody/cut.h"

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "inquiry/custody/beside_root.h"
#include "inquiry/issuers.h"

namespace meshtime::inquiry {
namespace {

constexpr std::uint8_t kExcerptVersion = 2;

std::optional<Bytes> row_at(Rows& file, const Bytes& key) {
  std::vector<Row> rows = file.view()({.from = key, .to = key_after(key), .limit = 1});
  return rows.empty() ? std::nullopt : std::optional(std::move(rows[0].value));
}

/// Of the row that says what no root covers.
Bytes unsealed_key() { return key_after(table_key(kCutTable)); }

Bytes unsealed_part(const Cut& cut) {
  Manifest findings{.version = 2};
  for (const Finding& finding : cut.added) findings.shares[finding.log.device].findings.push_back(finding);
  Writer out;
  out.byte(cut.sealed.value_or(false) ? 1 : 0);
  out.varint(cut.overlooked);
  out.raw(bytes_of(to_text(findings)));
  return out.take();
}

void read_unsealed_part(ByteView bytes, Rows& file, const Roster& roster, Cut& cut) {
  Reader in(bytes);
  cut.sealed = in.varint(1) != 0;
  cut.overlooked = in.varint(kMaxSeq);
  const Manifest findings = parse_manifest(as_text(in.rest()));
  for (const auto& [device, share] : findings.shares)
    std::ranges::copy(share.findings, std::back_inserter(cut.added));
  if (!std::ranges::equal(unsealed_part(cut), bytes) || (cut.manifest.version > 1 && cut.overlooked > 0))
    throw NotProven("what the excerpt has beside its root is damaged");
  for (Finding& finding : std::exchange(cut.added, {})) {
    const Backing backing =
        may_lie_beside(cut.manifest, finding) ? backing_of(finding, file, roster) : Backing::forged;
    if (backing == Backing::forged)
      throw NotProven("the excerpt has a finding with no evidence, which no root covers: " +
                      finding.subject());
    if (backing == Backing::evidence) cut.added.push_back(std::move(finding));
  }
}

Bytes shown_account(DeviceId device, const Manifest::Share& share, const Selection& selection,
                    const Shown& is_shown) {
  std::string lines;
  const auto leaves_of = [&](const std::vector<Statement>& statements) {
    std::vector<Branch> leaves;
    for (const Statement& each : statements) {
      Branch& leaf = leaves.emplace_back(cut_off(each.summary));
      leaf.shown =
          each.summary.needed(selection, device) || (each.finding && is_shown.finding(*each.finding)) ||
          (each.unbroken && is_shown.unbroken({device, each.unbroken->first}, each.unbroken->second));
      if (leaf.shown) lines += each.line + '\n';
    }
    return leaves;
  };
  const auto may_show = [&](const StretchesByStart::value_type& each) {
    const std::vector<Interval<Counter>>& all = each.second.unbroken;
    return !all.empty() && is_shown.unbroken({device, each.first}, all.front().hull(all.back()));
  };
  std::vector<Branch> branches = leaves_of(share.statements);
  for (const auto& [root, content, seal] : share.pages) {
    const bool opens = root.needed(selection, device) ||
                       std::ranges::any_of(content->findings, is_shown.finding) ||
                       std::ranges::any_of(content->stretches, may_show);
    branches.push_back(opens ? join_branches(leaves_of(statements_of(device, *content)), selection, device)
                             : cut_off(root));
  }
  Writer out;
  out.sized(join_branches(branches, selection, device).proof);
  out.raw(bytes_of(lines));
  return out.take();
}

/// False unless each line is under the root, in order, and none that the selection needs is left out.
bool take_shown_account(ByteView bytes, DeviceId device, Manifest::Share& share, const Selection& selection) {
  Reader in(bytes);
  const auto proven = open_proof(in.sized());
  const std::vector<std::string> lines = split_text(as_text(in.rest()), '\n');
  if (!proven || proven->root != share.account || !lines.back().empty()) return false;
  auto line = lines.begin();
  for (const Summary& end : proven->ends) {
    const bool shown = line + 1 != lines.end() && statement_digest(*line) == end.digest;
    if (shown ? !take_statement(*line++, device, share) : end.needed(selection, device)) return false;
  }
  return line + 1 == lines.end();
}

Cut read_cut(ByteView bytes) {
  Reader in(bytes);
  Cut cut;
  if (in.varint(1) != 0) cut.selection.during = {{in.natural(kMaxTime)}, {in.natural(kMaxTime)}};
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

std::vector<Row> excerpt_header(const Roster& roster, const Cut& cut, const Shown& is_shown) {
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
  std::vector<Row> rows{{table_key(kHeaderTable), header.take()},
                        {table_key(kCutTable), out.take()},
                        {unsealed_key(), unsealed_part(cut)}};
  for (const auto& [device, share] : cut.manifest.shares) {
    if (share.account)
      rows.push_back(
          {device_key(kAccountTable, device), shown_account(device, share, cut.selection, is_shown)});
  }
  return rows;
}

std::optional<ExcerptHeader> read_excerpt_header(Rows& file) {
  const Bytes header = row_at(file, table_key(kHeaderTable)).value_or(Bytes());
  if (header.empty() || header[0] < 1 || header[0] > kExcerptVersion) return std::nullopt;
  ExcerptHeader read{open_roster(Bytes(header.begin() + 1, header.end()))};
  if (header[0] == 1) return read;
  Cut& cut = read.cut.emplace(read_cut(row_at(file, table_key(kCutTable)).value_or(Bytes())));
  cut.selection.former = FormerNumbers(*read.roster).of(cut.selection.devices);
  for (auto& [device, share] : cut.manifest.shares) {
    if (share.account &&
        !take_shown_account(row_at(file, device_key(kAccountTable, device)).value_or(Bytes()), device, share,
                            cut.selection))
      throw NotProven("findings that the excerpt's root covers were changed or left out");
  }
  if (const auto unsealed = row_at(file, unsealed_key()))
    read_unsealed_part(*unsealed, file, *read.roster, cut);
  return read;
}

bool is_excerpt(const std::filesystem::path& file) {
  StoredRows rows(file);
  return row_at(rows, table_key(kHeaderTable)).has_value();
}

}  // namespace meshtime::inquiry
