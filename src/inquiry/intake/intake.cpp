#include "inquiry/intake/intake.h"

#include <fmt/core.h>

#include <set>

#include "archive/proof.h"
#include "common/base/error.h"
#include "inquiry/intake/absent.h"
#include "inquiry/intake/retirement.h"
#include "inquiry/trace/trail_book.h"
#include "verify/verify.h"

namespace meshtime::inquiry {
namespace {

/// Long logs are committed in steps, which is all that an interruption can cost.
constexpr std::size_t kItemsInCommit = 8192;
/// Many threads can add faster than one closes files, and those that wait are in memory.
constexpr std::size_t kMostOpenFiles = 8;

const RangeSet& all_places() {
  static const RangeSet all(0, kMaxSeq + 1);
  return all;
}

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

archive::Places everything_in(Rows& source) {
  archive::Places places;
  for (const LogSpan& span : source.logs()) places[span.log] = all_places();
  walk_checkpoints(source.view(), [&](const Checkpoint& each) { places[each.log] = all_places(); });
  return places;
}

}  // namespace

/// The merge of one source's logs.
class Intake::Merge {
 public:
  Merge(Intake& intake, Rows& source, const std::string& name)
      : intake_(intake),
        roster_(*intake.archive_.roster()),
        verifier_(intake.archive_.roster()),
        source_(source),
        name_(name),
        counts_(intake.counts_) {}

  /// Takes these places of the source's logs, with the checkpoints that cover them first.
  void take(const archive::Places& places) {
    std::map<LogId, LogSpan> spans;
    for (const LogSpan& span : source_.logs()) spans[span.log] = span;
    for (const auto& [log, wanted] : places) {
      const auto span = spans.find(log);
      if (span != spans.end() && wanted.contains(span->second.first) &&
          is_another_mines(source_, span->second, roster_)) {
        ++counts_.foreign;
      } else if (!roster_.entry(log.device)) {
        check_roster();
        counts_.damaged += std::exchange(stranger_, log.device) != log.device ? 1 : 0;
      } else {
        take(log, wanted);
        if (span != spans.end()) taken_.push_back(span->second);
      }
    }
  }

  /// A log that the disk got back ends where its copies did, which shows nothing of where it had ended.
  void note_own_disk(DeviceId owner) {
    if (wanted_version_ > 0 || !roster_.entry(owner)) return;
    const std::vector<LogId> refilled = source_.refilled();
    add_row(items_, own_disk_row({{owner}}));
    for (const LogId& log : refilled) {
      if (log.device == owner) add_row(items_, own_disk_row({log}));
    }
    for (const LogSpan& span : taken_) {
      if (span.log.device == owner && std::ranges::count(refilled, span.log) == 0)
        add_row(items_, own_disk_row(span));
    }
    intake_.put(std::exchange(items_, {}));
  }

  /// Returns the spans that are safe once they are committed.
  std::vector<LogSpan> finish() {
    if (stranger_)
      throw BadInput(
          fmt::format("it has logs of device {}, which is not in the archive's roster", *stranger_));
    if (wanted_version_ > 0)
      throw BadInput(
          fmt::format("it has entries that name roster version {}: give --roster", wanted_version_));
    return std::move(safe_);
  }

  [[nodiscard]] bool has_refused() const { return has_refused_; }

  /// Accusations and a journal's end outlast their segment, in a later file that may have lost them.
  void pass_over(const archive::Places& retired) {
    passed_over_ = retired;
    for (const auto& [log, places] : retired) {
      if (log.stream == Stream::stamps || places.empty()) continue;
      passed_over_[log].remove({places.end() - 1, places.end()});
      source_.walk(log, places, {.on_entry = [&](const Entry& entry) {
                     if (outlasts_retiring(entry)) passed_over_[entry.log].remove({entry.seq, entry.seq + 1});
                   }});
    }
    done_ = passed_over_;
  }

  /// With their receipts, and none twice.
  void take_entries(const LogId& log, const RangeSet& wanted) {
    const RangeSet places = wanted - std::exchange(done_[log], done_[log] | wanted);
    volume_ = std::make_unique<Volume>(intake_.archive_.snapshot(), log.device);
    const auto take_some = [&](const LogSpan& block) {
      for (const Seq seq : take_block(block)) {
        if (safe_.empty() || safe_.back().log != log || safe_.back().end != seq)
          safe_.push_back({log, seq, seq});
        ++safe_.back().end;
      }
      intake_.put(std::exchange(items_, {}));
    };
    for (const auto& [first, end] : places.ranges()) source_.blocks(LogSpan{log, first, end}, take_some);
  }

 private:
  void take(const LogId& log, const RangeSet& places) {
    take_entries(log, places);
    if (places.empty()) return;
    for (const Checkpoint& checkpoint : checkpoints_of(source_, log, places.first())) {
      // One that ends a run of those may have come after them.
      if (checkpoint.size > 0 &&
          (RangeSet(checkpoint.size - 1, checkpoint.size + 1) - passed_over_[log]).empty())
        continue;
      // Its issuer may sign it again with a new key, and a seal may cover either.
      archive::Item item = archive::item_of(checkpoint);
      if (std::ranges::count(volume_->items(keys_under(item.key, 4)), item.value, &archive::Item::value) > 0)
        continue;
      verify_checkpoint(checkpoint, roster_) ? items_.push_back(std::move(item)) : check_roster();
    }
    intake_.put(std::exchange(items_, {}));
  }

  /// Returns the places that the archive holds, and at which the source has nothing that it would miss.
  std::set<Seq> take_block(const LogSpan& block) {
    payloads_.clear();
    receipts_.clear();
    refused_.clear();
    awaiting_.clear();
    witnesses_.clear();
    volume_->walk(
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

  /// Before anything is refused.
  void check_roster() {
    has_refused_ = true;
    intake_.check_roster_(name_);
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
      if (first->second == payload && !is_indexed(*volume_, entry)) add_entry(items_, entry, false);
      return;
    }
    try {
      (void)verifier_.check_signature(entry);
      add_entry(items_, entry, first != end);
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
  }

  void take(const LogSpan& block, const Receipt& receipt) {
    if (receipts_.contains(to_hex(encode_receipt(receipt)))) return;
    if (receipt.log != block.log || !verify_receipt(receipt, roster_)) {
      check_roster();
      return set_aside(block.log, receipt.seq,
                       fmt::format("{} is not signed by device {}", kReceiptProblem, receipt.holder), {});
    }
    items_.push_back(archive::item_of(receipt));
    note_held(receipt);
  }

  void set_aside(const LogId& log, Seq seq, const std::string& problem, ByteView offered) {
    add_row(items_, damage_row(log, {seq, fmt::format("{} (on {})", problem, name_)}, offered));
    ++counts_.damaged;
  }

  Intake& intake_;
  const Roster& roster_;
  Verifier verifier_;
  Rows& source_;
  const std::string& name_;
  IntakeCounts& counts_;
  std::unique_ptr<Volume> volume_;  ///< The archive's, of the log in hand.
  archive::Items items_;
  archive::Places passed_over_;
  archive::Places done_;
  std::vector<LogSpan> taken_;
  std::vector<LogSpan> safe_;
  bool has_refused_ = false;
  std::optional<DeviceId> stranger_;
  std::uint32_t wanted_version_ = 0;  ///< Of the roster that some entry needs before it can be judged.
  // Of the block in hand.
  std::multimap<Seq, Bytes> payloads_;
  std::set<std::string> receipts_;
  std::set<Seq> refused_;
  std::set<Seq> awaiting_;
  std::map<Seq, std::set<DeviceId>> witnesses_;  ///< Whose receipts the archive has.
};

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
  Merge merge(*this, source, name);
  try {
    merge.take(everything_in(source));
    // This comes last, so that no disk is marked as read before all of it is.
    if (const auto owner = owner_of(source)) merge.note_own_disk(*owner);
  } catch (const std::exception&) {
    commit();
    throw;
  }
  commit();
  return merge.finish();
}

void Intake::merge(Rows& volume, DeviceId device, const std::string& name, const Merging& how) {
  const auto& [only, but, turns] = how;
  Merge merge(*this, volume, name);
  merge.pass_over(but);
  for (const archive::Places& turn : archive_.roster()->entry(device) ? turns : turns.first(0)) {
    for (const auto& [log, places] : turn) merge.take_entries(log, places);
    commit();
  }
  archive::Places news;
  if (only != nullptr) news.insert(only->lower_bound({device}), only->lower_bound({device + 1}));
  merge.take(only != nullptr ? news : everything_in(volume));
  merge.finish();
  if (!archive_.roster()->entry(device)) return;
  archive::Items items;
  const auto take_row = [&](const Row& row) { add_row(items, row); };
  for (const Table table : {kDamageTable, kOwnDiskTable, kAbsentTable})
    volume.scan(device_key(table, device), take_row);
  if (only == nullptr) volume.scan(device_key(kAbsentTriesTable, device), take_row);
  for (const auto& [log, places] : news) {
    volume.scan(absent_try_keys(log, places), take_row);
  }
  put(std::move(items));
}

std::string Intake::take_packs(std::vector<archive::Items> packs, const std::string& name) {
  std::map<DeviceId, std::vector<archive::Items>> shares;
  for (archive::Items& pack : packs) {
    const Bytes key = pack.front().key;
    if (is_signed_kind(key)) shares[archive::log_in(key).device].push_back(std::move(pack));
  }
  std::string problem;
  for (auto& [device, share] : shares) {
    Volume volume(std::move(share), device);
    try {
      Merge merge(*this, volume, name);
      merge.take(everything_in(volume));
      merge.finish();
      if (merge.has_refused()) problem = "it has records that do not verify under this archive's roster";
    } catch (const BadInput& error) {
      problem = error.what();
    }
  }
  if (!shares.empty()) commit();
  return problem;
}

bool Intake::secure(const std::vector<archive::Items>& packs, const std::string& name) {
  if (archive::proves_all(archive_.upkeep(), packs)) return true;
  archive_.upkeep().mend();
  archive_.add({});
  take_packs(packs, name);
  return archive::proves_all(archive_.upkeep(), packs);
}

void Intake::put(archive::Items items) {
  if (items.empty()) return;
  std::unique_lock lock(mutex_);
  std::ranges::move(items, std::back_inserter(pending_));
  if (pending_.size() < kItemsInCommit) return;
  lock.unlock();
  commit();
}

void Intake::commit() {
  std::unique_lock lock(mutex_);
  const auto is_entry = [](const archive::Item& item) { return !item.blobs.empty(); };
  // They stay pending if this fails, as other threads count on theirs.
  archive::Items added;
  try {
    added = archive_.add(pending_);
  } catch (const std::runtime_error&) {
    archive::settle(pending_);  // Their sources will offer the same again.
    throw;
  }
  counts_.known += static_cast<std::uint64_t>(std::ranges::count_if(std::exchange(pending_, {}), is_entry) -
                                              std::ranges::count_if(added, is_entry));
  lock.unlock();
  for (const archive::Item& item : added) {
    if (is_entry(item)) counts_.records += archive::entry_of(item).value_or(Entry()).stamps.size();
    if (parse_place(item.key)) ++(is_entry(item) ? counts_.entries : counts_.receipts);
    if (Table{item.key[0]} == Table::checkpoints) ++counts_.checkpoints;
  }
  if (!tidies || archive_.snapshot()->opens.size() < 2) return;
  try {
    if (archive_.snapshot()->opens.size() > kMostOpenFiles)
      archive_.upkeep().close(archive_.store().options().patience);
  } catch (const archive::Busy&) {  // NOLINT(bugprone-empty-catch): a paused program must not stop this one.
  }
  archive_.tidy();
}

}  // namespace meshtime::inquiry
