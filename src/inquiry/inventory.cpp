#include "inquiry/inventory.h"

#include "device/record/tries.h"
#include "device/roster/signed_roster.h"
#include "host/os/workers.h"
#include "inquiry/order.h"
#include "inquiry/pairs/logged_links.h"
#include "inquiry/readings.h"

namespace meshtime::inquiry {
namespace {

/// The trails that a trace may want lie this close to a stamp.
constexpr Nanos kTrailMargin = 3 * kTrailGap;
constexpr Interval<MeshTime> kNoTime = Summary{}.reach;

TrySpans try_spans(const Judge& judge, DeviceId device) {
  TrySpans tries;
  const auto take = [&](const Entry& entry) {
    for (const KeyedStamp& each : keyed_stamps(entry)) {
      Interval<MeshTime>& all = tries.try_emplace(each.event, kNoTime).first->second;
      all = all.hull(reach_of(entry.stamps[each.id.index].answer).value_or(kNoTime));
    }
  };
  for (const DeviceId number : judge.former_numbers().akin_to(device)) {
    Volume volume = judge.archive().volume(number);
    for (const LogSpan& span : volume.logs(number)) {
      if (span.log.stream == Stream::stamps) volume.walk(span.log, {.on_entry = take});
    }
  }
  return tries;
}

Summary widened(Summary summary, const Entry& entry, const TrySpans& tries) {
  for (const KeyedStamp& each : keyed_stamps(entry)) {
    if (tries.contains(each.event)) summary.reach = summary.reach.hull(tries.at(each.event));
  }
  if (entry.log.stream == Stream::stamps) return summary;
  summary.of_mine = true;
  for (const Interval<Nanos> span : trailed_spans(entry))
    summary.reach = summary.reach.hull({{span.earliest - kTrailMargin}, {span.latest + kTrailMargin}});
  if (const auto when = stated_span(entry))
    summary.reach = summary.reach.hull({when->earliest - kTrailMargin, when->latest + kTrailMargin});
  return summary;
}

Interval<MeshTime> reach_of_places(const Inventory& inventory, const LogSpan& span) {
  Interval<MeshTime> reach = kNoTime;
  for (auto each = inventory.reaches.lower_bound({span.log, span.first});
       each != inventory.reaches.end() && each->first < std::pair(span.log, span.end); ++each)
    reach = reach.hull(each->second);
  return reach;
}

/// A checkpoint goes with the entries that it is the first to cover.
void list_checkpoints(Rows& volume, DeviceId device, Inventory& found) {
  LogSpan covered;
  volume.scan(device_key(Table::checkpoints, device), [&](const Row& row) {
    Summary& summary = found.items.emplace_back(found.early_items.emplace_back(summary_of(row)));
    const auto checkpoint = decode_checkpoint(row.value);
    if (!checkpoint) return;
    if (checkpoint->log != covered.log) covered = {checkpoint->log};
    if (checkpoint->size != covered.end) covered = {covered.log, covered.end, checkpoint->size};
    summary.reach = reach_of_places(found, covered);
    summary.of_device = true;
  });
}

std::vector<Finding> discreetly(std::vector<Finding> findings) {
  for (Finding& finding : findings) {
    if (!finding.discreet.empty()) finding.detail = finding.discreet;
  }
  return findings;
}

}  // namespace

Interval<MeshTime> Inventory::reach_of(const Finding& finding) const {
  if (is_loss(finding.kind) || is_blind_spot(finding.kind)) return hidden_by(finding);
  // A stamp whose time is in doubt may belong in any span.
  if (finding.log == kWholeArchive || casts_doubt(finding.kind)) return kAllTime;
  return reach_of_places(*this, {finding.log, finding.first, finding.last + 1});
}

Inventory inventory_of(Rows& volume, DeviceId device, bool astray, const TrySpans& tries) {
  Inventory found;
  for (const LogSpan& span : volume.logs(device)) {
    std::optional<Seq> place;
    std::size_t entry_there = 0;
    const auto take_entry = [&](const Entry& entry) {
      if (std::exchange(place, entry.seq) != entry.seq) entry_there = found.items.size();
      found.items.push_back(widened(found.early_items.emplace_back(summary_of(entry)), entry, tries));
      const auto undated = std::ranges::count_if(
          entry.stamps, [&](const Stamp& each) { return !is_dated(each.answer, astray); });
      found.timeless += static_cast<std::uint64_t>(undated);
      Interval<MeshTime>& reach = found.reaches.try_emplace({entry.log, entry.seq}, kNoTime).first->second;
      reach = reach.hull(undated > 0 ? kAllTime : found.items.back().reach);
    };
    const auto take_receipt = [&](const Receipt& receipt) {
      for (std::vector<Summary>* items : {&found.items, &found.early_items})
        items->push_back(summary_of(receipt, place == receipt.seq ? items->at(entry_there) : Summary{}));
    };
    volume.walk(span.log, {.on_entry = take_entry, .on_receipt = take_receipt});
  }
  list_checkpoints(volume, device, found);
  for (const Table table : {kDamageTable, kOwnDiskTable}) {
    volume.scan(device_key(table, device), [&](const Row& row) {
      found.items.push_back(found.early_items.emplace_back(summary_of(row)));
    });
  }
  return found;
}

bool Stocktake::is_covered_by(const Manifest& sealed) const {
  std::map<DeviceId, Summary> theirs;
  std::map<DeviceId, Summary> ours;
  for (const auto& [device, share] : sealed.shares) {
    if (share.items) theirs[device] = *share.items;
  }
  for (const auto& [device, early] : early_roots) {
    if (const auto& root = sealed.version < 3 ? early : manifest.shares.at(device).items)
      ours[device] = *root;
  }
  return sealed.roster == manifest.roster && sealed.source_list == manifest.source_list && ours == theirs;
}

Stocktake take_stock(const Judge& judge, std::size_t threads, const InventoryVisitor& visit) {
  const Archive& archive = judge.archive();
  Stocktake stock{{archive.roster()->version(), sha256(roster_bytes(*archive.roster())), archive.sources()}};
  Manifest& manifest = stock.manifest;
  manifest.astray = judge.flags().is_astray();
  const std::vector<DeviceId> devices = judge.devices();
  for (const DeviceId device : devices) {
    manifest.shares[device];
    stock.early_roots[device];
  }
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    const DeviceId device = devices[job];
    Volume volume = archive.volume(device);
    const Inventory inventory = inventory_of(volume, device, manifest.astray, try_spans(judge, device));
    Manifest::Share& share = manifest.shares.at(device);
    const Dossier dossier = judge.dossier(device);
    share.findings = discreetly(dossier.findings());
    share.stretches = dossier.counters().all();
    give_account(device, share, [&](const Finding& finding) { return inventory.reach_of(finding); });
    if (inventory.items.empty()) return;
    share.items = root_of(inventory.items);
    share.timeless = inventory.timeless;
    stock.early_roots.at(device) = root_of(inventory.early_items);
    visit(device, volume, inventory, dossier);
  });
  Manifest::Share general{.findings = discreetly(findings_on_sources(archive))};
  std::ranges::move(findings_on_files(archive), std::back_inserter(general.findings));
  give_account(kWholeArchive.device, general, hidden_by);
  if (general.account) manifest.shares[kWholeArchive.device] = std::move(general);
  return stock;
}

}  // namespace meshtime::inquiry
