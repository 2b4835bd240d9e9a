#include "inquiry/intake.h"

#include <fmt/core.h>

#include <set>

#include "common/base/error.h"
#include "inquiry/trail_book.h"
#include "verify/verify.h"

namespace meshtime::inquiry {
namespace {

/// A long log is committed in steps, which is all that an interruption can cost.
constexpr std::size_t kBlocksPerCommit = 256;

/// The merge of one issuer's logs from one source.
class Merge {
 public:
  Merge(const Archive& archive, DeviceId issuer, Rows& source, const std::string& name,
        const Intake::RosterCheck& check_roster, IntakeCounts& counts)
      : roster_(*archive.roster()),
        verifier_(archive.roster()),
        volume_(archive.writer(issuer)),
        source_(source),
        name_(name),
        check_roster_(check_roster),
        counts_(counts) {}

  void take(const LogId& log, std::vector<LogSpan>& safe) {
    source_.blocks(log, [&](const LogSpan& block) {
      for (const Seq seq : take_block(block)) {
        if (safe.empty() || safe.back().log != log || safe.back().end != seq) safe.push_back({log, seq, seq});
        ++safe.back().end;
      }
      if (++blocks_ % kBlocksPerCommit == 0) volume_.commit();
    });
    std::vector<Checkpoint> held = checkpoints_of(volume_, log);
    for (const Checkpoint& checkpoint : checkpoints_of(source_, log)) {
      const auto same = [&](const Checkpoint& each) { return each.signature == checkpoint.signature; };
      if (std::ranges::any_of(held, same)) continue;
      if (!verify_checkpoint(checkpoint, roster_)) {
        check_roster();
        continue;
      }
      // Its issuer may sign it again with a new key, and a seal may cover either.
      const bool again = std::ranges::any_of(held, [&](const Checkpoint& each) {
        return each.size == checkpoint.size && each.root == checkpoint.root;
      });
      volume_.put(checkpoint, again);
      held.push_back(checkpoint);
      ++counts_.checkpoints;
    }
  }

  /// A log that the disk got back ends where its copies did, which shows nothing of where it had ended.
  void note_own_disk(DeviceId owner, const std::vector<LogSpan>& spans) {
    const std::vector<LogId> refilled = source_.refilled();
    volume_.put_own_disk({{owner}});
    for (const LogId& log : refilled) {
      if (log.device == owner) volume_.put_own_disk({log});
    }
    for (const LogSpan& span : spans) {
      if (span.log.device == owner && std::ranges::count(refilled, span.log) == 0) volume_.put_own_disk(span);
    }
  }

  VolumeWriter& volume() { return volume_; }
  /// Of the roster that some entry needs before it can be judged. Zero if none does.
  [[nodiscard]] std::uint32_t wanted_version() const { return wanted_version_; }

 private:
  /// Returns the places that the archive holds, and at which the source has nothing that it would miss.
  std::set<Seq> take_block(const LogSpan& block) {
    payloads_.clear();
    receipts_.clear();
    refused_.clear();
    awaiting_.clear();
    witnesses_.clear();
    volume_.walk(
        block, {.on_entry = [&](const Entry& entry) { payloads_.emplace(entry.seq, encode_payload(entry)); },
                .on_receipt = [&](const Receipt& receipt) { note_held(receipt); }});
    source_.walk(block, {.on_entry = [&](const Entry& entry) { take(entry); },
                         .on_receipt = [&](const Receipt& receipt) { take(block, receipt); },
                         .on_damage = [&](const LogId& log, Seq seq,
                                          const std::string& problem) { set_aside(log, seq, problem, {}); }});
    std::set<Seq> safe;
    for (const auto& [seq, payload] : payloads_) {
      if (!refused_.contains(seq) && (!awaiting_.contains(seq) || witnesses_[seq].size() > 1))
        safe.insert(seq);
    }
    return safe;
  }

  /// What was counted as new is kept.
  void check_roster() try { check_roster_(name_); } catch (const BadInput&) {
    volume_.commit();
    throw;
  }

  void note_held(const Receipt& receipt) {
    receipts_.insert(to_hex(encode_receipt(receipt)));
    witnesses_[receipt.seq].insert(receipt.holder);
  }

  void take(const Entry& entry) {
    if (source_.may_await_receipts(entry)) awaiting_.insert(entry.seq);
    Bytes payload = encode_payload(entry);
    const auto [first, end] = payloads_.equal_range(entry.seq);
    if (std::any_of(first, end, [&](const auto& held) { return held.second == payload; })) {
      ++counts_.known;
      if (first->second == payload && !is_indexed(volume_, entry)) volume_.put(entry, false);
      return;
    }
    try {
      (void)verifier_.check_signature(entry);
      volume_.put(entry, first != end);
    } catch (const NotProven& failure) {
      check_roster();
      refused_.insert(entry.seq);
      if (entry.terms.authority == roster_.authority() && entry.terms.roster_version > roster_.version()) {
        wanted_version_ = std::max(wanted_version_, entry.terms.roster_version);
        return;
      }
      return set_aside(entry.log, entry.seq, failure.what(), encode_record(entry, payload, 0));
    }
    payloads_.emplace(entry.seq, std::move(payload));
    ++counts_.entries;
    counts_.records += entry.stamps.size();
  }

  void take(const LogSpan& block, const Receipt& receipt) {
    if (receipts_.contains(to_hex(encode_receipt(receipt)))) return;
    if (receipt.log != block.log || !verify_receipt(receipt, roster_)) {
      check_roster();
      return set_aside(block.log, receipt.seq,
                       fmt::format("{} is not signed by device {}", kReceiptProblem, receipt.holder), {});
    }
    volume_.put(receipt);
    note_held(receipt);
    ++counts_.receipts;
  }

  void set_aside(const LogId& log, Seq seq, const std::string& problem, ByteView offered) {
    volume_.put(log, {seq, fmt::format("{} (on {})", problem, name_)}, offered);
    ++counts_.damaged;
  }

  const Roster& roster_;
  Verifier verifier_;
  VolumeWriter volume_;
  Rows& source_;
  const std::string& name_;
  const Intake::RosterCheck& check_roster_;
  IntakeCounts& counts_;
  std::size_t blocks_ = 0;
  std::uint32_t wanted_version_ = 0;
  // Of the block in hand.
  std::multimap<Seq, Bytes> payloads_;
  std::set<std::string> receipts_;
  std::set<Seq> refused_;
  std::set<Seq> awaiting_;
  std::map<Seq, std::set<DeviceId>> witnesses_;  ///< Whose receipts the archive has.
};

/// Its devices have the same numbers as this mine's, and must not be blamed for it. Only the ends are looked
/// at, and neither may be this mine's.
bool is_another_mines(Rows& source, const LogSpan& span, const Roster& roster) {
  bool other = false;
  for (const Seq seq : {span.first, span.end - 1}) {
    const auto entry = source.entry(span.log, seq);
    if (entry && entry->terms.authority == roster.authority()) return false;
    other = other || entry;
  }
  return other;
}

}  // namespace

std::optional<DeviceId> Intake::owner_of(Rows& source) const {
  const Roster& roster = *archive_.roster();
  const std::optional<DiskOwner> owner = source.owner();
  if (!owner || owner->authority.value_or(roster.authority()) != roster.authority()) return std::nullopt;
  if (owner->authority) return owner->device;
  // The store of an earlier release does not name its mine, so its logs must.
  std::vector<LogSpan> logs = source.logs(owner->device);
  if (logs.empty()) logs = source.logs();
  const auto is_foreign = [&](const LogSpan& span) { return is_another_mines(source, span, roster); };
  return logs.empty() || !std::ranges::all_of(logs, is_foreign) ? std::optional(owner->device) : std::nullopt;
}

std::vector<LogSpan> Intake::take(Rows& source, const std::string& name) {
  std::map<DeviceId, std::set<LogId>> logs;
  std::vector<LogSpan> spans = source.logs();
  std::set<LogId> foreign;
  for (const LogSpan& span : spans) {
    if (is_another_mines(source, span, *archive_.roster())) foreign.insert(span.log);
  }
  std::erase_if(spans, [&](const LogSpan& span) { return foreign.contains(span.log); });
  const std::optional<DeviceId> owner = owner_of(source);
  for (const LogSpan& span : spans) logs[span.log.device].insert(span.log);
  walk_checkpoints(source.view(), [&](const Checkpoint& each) {
    if (!foreign.contains(each.log)) logs[each.log.device].insert(each.log);
  });

  if (owner) logs[*owner];  // It may have none yet.

  std::vector<LogSpan> safe;
  std::optional<DeviceId> stranger;
  std::uint32_t wanted_version = 0;
  // The owner's come last, so that no disk is marked as read before all of it is.
  std::vector<std::pair<DeviceId, std::set<LogId>>> ordered(logs.begin(), logs.end());
  std::stable_partition(ordered.begin(), ordered.end(),
                        [&](const auto& each) { return each.first != owner; });
  for (const auto& [issuer, its_logs] : ordered) {
    if (!archive_.roster()->entry(issuer)) {
      check_roster_(name);
      ++counts_.damaged;
      stranger = issuer;
      continue;
    }
    const std::lock_guard lock(volumes_.at(issuer % volumes_.size()));
    Merge merge(archive_, issuer, source, name, check_roster_, counts_);
    for (const LogId& log : its_logs) merge.take(log, safe);
    wanted_version = std::max(wanted_version, merge.wanted_version());
    if (owner == issuer && wanted_version == 0) merge.note_own_disk(issuer, spans);
    merge.volume().commit();
  }
  counts_.foreign += foreign.size();
  if (stranger)
    throw BadInput(fmt::format("it has logs of device {}, which is not in the archive's roster", *stranger));
  if (wanted_version > 0)
    throw BadInput(fmt::format("it has entries that name roster version {}: give --roster", wanted_version));
  return safe;
}

void Intake::merge(Rows& volume, DeviceId device, const std::string& name) {
  take(volume, name);
  if (!archive_.roster()->entry(device)) return;
  const std::lock_guard lock(volumes_.at(device % volumes_.size()));
  VolumeWriter ours = archive_.writer(device);
  for (const Table table : {kDamageTable, kOwnDiskTable})
    volume.scan(device_key(table, device), [&](const Row& row) { ours.put(row); });
  ours.commit();
}

}  // namespace meshtime::inquiry
