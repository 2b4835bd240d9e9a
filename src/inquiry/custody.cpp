#include "inquiry/custody.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "common/utc/utc.h"
#include "inquiry/countersignature.h"
#include "inquiry/inventory.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

Finding left_out(const LogId& log, std::string detail) {
  return {.log = log, .kind = FindingKind::left_out, .detail = std::move(detail)};
}

std::optional<Summary> items_in(const std::optional<Manifest>& manifest, DeviceId device) {
  if (!manifest || !manifest->shares.contains(device)) return std::nullopt;
  return manifest->shares.at(device).items;
}

/// Absent unless the excerpt's proof for the device leads to its manifest.
std::optional<ProvenItems> proven_items(const Cut& cut, Rows& volume, DeviceId device) {
  const std::vector<Row> rows = volume.view()(keys_under(device_key(kProofTable, device), 1));
  auto proven = rows.empty() ? std::nullopt : open_proof(rows[0].value);
  const auto share = cut.manifest.shares.find(device);
  if (!proven || share == cut.manifest.shares.end() || proven->root != share->second.items)
    return std::nullopt;
  return proven;
}

void check_manifest(const Archive& archive, const Manifest& manifest, ByteView countersignature,
                    const Report& report) {
  const Digest root = root_of(manifest);
  const auto fault = [&](std::string_view what) {
    report(left_out(kWholeArchive, fmt::format("root {}: {}", to_hex(root), what)));
  };
  if (!manifest.names(*archive.roster())) fault("it covers another roster than this one");
  const std::vector<Provenance> listed = archive.sources();
  const std::set<Provenance> sources(listed.begin(), listed.end());
  for (const Provenance& source : manifest.sources) {
    if (!sources.contains(source)) fault(fmt::format("its source {} is no longer listed", source.name));
  }
  try {
    if (!countersignature.empty() &&
        read_countersignature(countersignature).digest != Bytes(root.begin(), root.end()))
      fault("its countersignature is for another root");
  } catch (const NotProven& failure) {
    fault(failure.what());
  }
}

bool revoked_since(const Manifest& manifest, const Roster& newest, DeviceId device) {
  const auto revoked_in = [&](const Roster& roster) {
    return roster.entry(device).value_or(RosterEntry{}).revoked;
  };
  return revoked_in(newest) && manifest.names(newest) &&
         !revoked_in(*newest.at_version(manifest.roster_version));
}

bool has_source_after(const Manifest& manifest, TrueTime date) {
  return manifest.source_list.last_taken > format_utc(date.ns);
}

/// A stolen device's roster never has its revocation, so only the dates of a seal's sources show that it came
/// after the update.
bool is_late(const Manifest& manifest, const Roster& newest, DeviceId device) {
  const auto revoked = revoked_by(newest, device, TrueTime::never());
  if (!revoked || !revoked->end_signed) return false;
  return has_source_after(
      manifest, std::max(*revoked->end_signed, revoked->other_dates.value_or(OtherDates{}).by_signer));
}

/// The same, or the entry's own bounds show it, as no seal is older than what it covers.
bool is_late(const Manifest& manifest, const Roster& newest, const Entry& entry) {
  const KeyTerm last = revoked_by(newest, entry.log.device, TrueTime::never()).value_or(KeyTerm{});
  const auto& signed_at = last.end_signed;
  const auto is_later = [&](const Stamp& stamp) { return earliest_instant(stamp.answer) > signed_at; };
  return is_late(manifest, newest, entry.log.device) || mesh_time_follows_signing(entry, last) ||
         (signed_at && std::ranges::any_of(entry.stamps, is_later));
}

/// Whether a revocation would void the entry, or put it in doubt, but for a seal.
bool rests_on_seal(const Entry& entry, Rows& volume, const RosterPtr& roster) {
  std::vector<Receipt> receipts;
  volume.walk({entry.log, entry.seq, entry.seq + 1},
              {.on_receipt = [&](const Receipt& each) { receipts.push_back(each); }});
  try {
    require_standing(entry, Verifier(roster).check_signature(entry), receipts, *roster);
    return may_follow_revocation(entry, receipts, *roster);
  } catch (const NotProven&) {
    return true;
  }
}

}  // namespace

Custody::Custody(const Archive& archive) : archive_(archive), seals_(seals_of(archive)) {
  for (std::size_t each = 0; each < seals_.size(); ++each) {
    const auto& manifest = seals_[each].manifest;
    if (!manifest) continue;
    if (manifest->sources == archive.sources()) current_.push_back(each);
    for (const auto& [device, share] : manifest->shares) {
      if (!share.items || !revoked_since(*manifest, *archive.roster(), device)) continue;
      for (const Summary& item :
           sealed_items(seals_[each], device, *share.items).value_or(std::vector<Summary>())) {
        std::size_t& seal = spared_[device].emplace(item.digest, each).first->second;
        if (!is_late(*manifest, *archive.roster(), device)) seal = each;
      }
    }
  }
}

bool Custody::is_sealed(const Receipt& receipt, const std::function<bool(const Manifest&)>& counts) const {
  return std::ranges::any_of(seals_, [&](const Seal& seal) {
    const auto root = items_in(seal.manifest, receipt.log.device);
    if (!root || !seal.manifest || !seal.manifest->names(*archive_.roster()) || !counts(*seal.manifest))
      return false;
    const auto items = sealed_items(seal, receipt.log.device, *root);
    return items && std::ranges::count(*items, summary_of(receipt, {}).digest, &Summary::digest) > 0;
  });
}

bool Custody::counted_when_sealed(const Receipt& receipt, bool anchored) const {
  return is_sealed(receipt, [&](const Manifest& manifest) {
    return judge_receipt(receipt, *archive_.roster()->at_version(manifest.roster_version), anchored) == "";
  });
}

bool Custody::predates_revocation(const Receipt& receipt) const {
  return is_sealed(receipt, [&](const Manifest& manifest) {
    return revoked_since(manifest, *archive_.roster(), receipt.holder);
  });
}

bool Custody::covers(const StampId& id, const Digest& item) const {
  StoredRows volume = archive_.volume(id.log.device);
  if (const Cut* cut = archive_.cut()) {
    const auto proven = proven_items(*cut, volume, id.log.device);
    return proven && std::ranges::count(proven->ends, item, &Summary::digest) > 0;
  }
  bool held = false;
  volume.walk({id.log, id.seq, id.seq + 1},
              {.on_entry = [&](const Entry& each) { held = held || summary_of(each).digest == item; }});
  return held;
}

bool Custody::predates_revocation(const Entry& entry) const {
  const DeviceId device = entry.log.device;
  const Cut* cut = archive_.cut();
  if (cut == nullptr)
    return spared_.contains(device) && spared_.at(device).contains(summary_of(entry).digest);
  bool held = false;
  archive_.volume(device).walk({entry.log, entry.seq, entry.seq + 1}, {.on_entry = [&](const Entry& each) {
                                 held = held || encode_payload(each) == encode_payload(entry);
                               }});
  if (!held || !cut->manifest.shares.contains(device)) return false;
  // An excerpt has no earlier seals, but its manifest says what they covered.
  return (cut->sealed != false && revoked_since(cut->manifest, *archive_.roster(), device) &&
          !is_late(cut->manifest, *archive_.roster(), entry)) ||
         std::ranges::any_of(cut->manifest.shares.at(device).findings, [&](const Finding& each) {
           return each.kind == FindingKind::key && each.log == entry.log && each.first <= entry.seq &&
                  entry.seq <= each.last;
         });
}

void Custody::report_spared(DeviceId device, const Report& report) const {
  if (!spared_.contains(device)) return;
  Runs runs(report);
  Runs doubts(report);
  StoredRows volume = archive_.volume(device);
  const auto take = [&](const Entry& entry) {
    const auto item = spared_.at(device).find(summary_of(entry).digest);
    if (item == spared_.at(device).end()) return;
    const Seal& seal = seals_[item->second];
    const std::string root = seal.folder.filename();
    Finding finding{entry.log, entry.seq, entry.seq, std::nullopt, FindingKind::key};
    const bool late = seal.manifest && is_late(*seal.manifest, *archive_.roster(), entry);
    // One that is in time only by the signer's own clock may have been made by another.
    const auto signed_at =
        revoked_by(*archive_.roster(), device, TrueTime::never()).value_or(KeyTerm{}).end_signed;
    finding.detail =
        late || (seal.manifest && signed_at && has_source_after(*seal.manifest, *signed_at))
            ? fmt::format("root {} covers it, under a roster in which its issuer was not revoked", root)
            : fmt::format("root {} covered it before its issuer was revoked", root);
    runs.add(finding);
    if (!late || !rests_on_seal(entry, volume, archive_.roster())) return;
    finding.kind = FindingKind::disputed;
    finding.detail =
        "its key was revoked, and its seal was made later than that update says it was signed. So a "
        "thief may have made it, or that date is false";
    doubts.add(finding);
  };
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::stamps) volume.walk(span.log, {.on_entry = take});
  }
  runs.flush();
  doubts.flush();
}

void Custody::check_whole(const Report& report) const {
  if (const Cut* cut = archive_.cut()) check_manifest(archive_, cut->manifest, cut->countersignature, report);
  for (const Seal& seal : seals_) {
    if (seal.manifest) {
      check_manifest(archive_, *seal.manifest, {}, report);
      if (seal.countersignature.empty() || reply_is_intact(seal) != Intact::no) continue;
      report(left_out(kWholeArchive,
                      fmt::format("root {}: {}", seal.folder.filename().string(), kReplyIsDamaged)));
    } else {
      report(left_out(kWholeArchive,
                      fmt::format("the manifest in {} is missing or changed", seal.folder.string())));
    }
  }
}

void Custody::check_device(DeviceId device, const Report& report) const {
  if (const Cut* cut = archive_.cut()) return check_proof(*cut, device, report);
  if (seals_.empty()) return;
  report_spared(device, report);
  std::set<Digest> held;
  StoredRows volume = archive_.volume(device);
  for (const Summary& item : inventory_of(volume, device).items) held.insert(item.digest);
  // The archive that was sealed may have got two signings of one checkpoint in the other order.
  volume.scan(device_key(Table::checkpoints, device), [&](const Row& row) {
    const auto checkpoint = decode_checkpoint(row.value);
    if (!checkpoint) return;
    for (const Bytes& key : checkpoint_keys(*checkpoint)) held.insert(summary_of(Row{key, row.value}).digest);
  });
  for (const Seal& seal : seals_) {
    const auto root = items_in(seal.manifest, device);
    if (!root) continue;
    const std::string name = seal.folder.filename();
    const auto items = sealed_items(seal, device, *root);
    if (!items) return report(left_out({device}, fmt::format("root {}: {}", name, kItemsAreDamaged)));
    std::vector<Summary> gone = *items;
    std::erase_if(gone, [&](const Summary& item) { return held.contains(item.digest); });
    if (gone.empty()) continue;
    report_unwitnessing(device, *items, gone, report);
    return report(
        left_out({device}, fmt::format("{} items that root {} covers are gone", gone.size(), name)));
  }
}

/// A receipt has the times of its entry, which is all that a seal tells of one that is gone.
void Custody::report_unwitnessing(DeviceId device, const std::vector<Summary>& sealed,
                                  const std::vector<Summary>& gone, const Report& report) const {
  std::set<std::pair<MeshTime, MeshTime>> reaches;
  for (const Summary& item : gone) {
    if (item.stamps && item.reach.earliest <= item.reach.latest)
      reaches.emplace(item.reach.earliest, item.reach.latest);
  }
  std::set<Digest> alike;
  for (const Summary& item : sealed) {
    if (item.stamps && reaches.contains({item.reach.earliest, item.reach.latest})) alike.insert(item.digest);
  }
  Runs runs(report);
  StoredRows volume = archive_.volume(device);
  const auto take = [&](const Entry& entry) {
    if (!alike.contains(summary_of(entry).digest)) return;
    runs.add({entry.log, entry.seq, entry.seq, std::nullopt, FindingKind::disputed,
              "a receipt that was sealed with it is gone, and may have contradicted it"});
  };
  for (const LogSpan& span : volume.logs(device)) volume.walk(span.log, {.on_entry = take});
  runs.flush();
}

void Custody::check_proof(const Cut& cut, DeviceId device, const Report& report) const {
  StoredRows volume = archive_.volume(device);
  std::set<Digest> held;
  for (const Summary& item : inventory_of(volume, device).items) held.insert(item.digest);
  std::size_t gone = 0;
  if (cut.manifest.shares.contains(device) && cut.manifest.shares.at(device).items) {
    const auto proven = proven_items(cut, volume, device);
    if (!proven)
      return report(left_out({device}, "the proof that nothing of it was left out is missing or false"));
    std::set<Digest> uncovered = held;
    for (const Summary& end : proven->ends) {
      uncovered.erase(end.digest);
      if (end.needed(cut.selection, device) && !held.contains(end.digest)) ++gone;
    }
    held = std::move(uncovered);
  }
  if (gone > 0) {
    report(left_out(
        {device},
        fmt::format("{} or more entries and receipts that belong in this excerpt are not here", gone)));
  }
  if (!held.empty())
    report(left_out({device},
                    fmt::format("{} items here were not in the archive that it was cut from", held.size())));
}

std::vector<LogSpan> Custody::own_disk(Rows& volume, DeviceId device) const {
  std::vector<Row> rows;
  volume.scan(device_key(kOwnDiskTable, device), [&](const Row& row) { rows.push_back(row); });
  for (const std::size_t each : rows.empty() ? std::vector<std::size_t>() : current_) {
    const auto root = items_in(seals_[each].manifest, device);
    const auto items = root ? sealed_items(seals_[each], device, *root) : std::vector<Summary>();
    std::erase_if(rows, [&](const Row& row) {
      return items && std::ranges::count(*items, summary_of(row).digest, &Summary::digest) == 0;
    });
  }
  std::vector<LogSpan> spans;
  std::ranges::transform(rows, std::back_inserter(spans), own_disk_span);
  return spans;
}

std::set<DeviceId> Custody::devices() const {
  std::set<DeviceId> devices;
  const auto add = [&](const Manifest& manifest) {
    for (const auto& [device, share] : manifest.shares) devices.insert(device);
  };
  if (const Cut* cut = archive_.cut()) add(cut->manifest);
  for (const Seal& seal : seals_) {
    if (seal.manifest) add(*seal.manifest);
  }
  devices.erase(kWholeArchive.device);
  return devices;
}

}  // namespace meshtime::inquiry
