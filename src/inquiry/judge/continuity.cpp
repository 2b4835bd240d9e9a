#include "inquiry/judge/continuity.h"

#include <fmt/core.h>

#include <set>

#include "common/base/wide.h"
#include "device/roster/signed_roster.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/remains.h"
#include "inquiry/issuers.h"
#include "inquiry/judge/dating.h"
#include "inquiry/judge/starts.h"
#include "inquiry/judge/suspicion.h"
#include "inquiry/order.h"
#include "inquiry/selection.h"
#include "inquiry/trace/trail_book.h"
#include "verify/verify.h"

namespace meshtime::inquiry {
namespace {

/// Where the archive's copy of a log ends, and how long others say that it was.
struct Ending {
  Seq held = 0;
  Seq attested = 0;
  std::string witness;
  MeshTime last_time;                 ///< Of the last entry so far that had one.
  std::map<Seq, Damage> unreadable;   ///< Places with no sound entry so far.
  std::map<DeviceId, Seq> receipted;  ///< By holder: the end of its receipts for entries that are not here.
  LastStamps last;

  auto kept() { return std::tie(held, attested, witness, last_time, unreadable, receipted, last); }
  void attest(Seq size, std::string_view who) {
    if (size <= attested) return;
    attested = size;
    witness = who;
  }
};

/// One device's logs.
struct Shared {
  const Archive& archive;
  const FlagBook& flags;
  const Custody& custody;
  const CounterBook& counters;
  Verifier verifier;
  Starts starts;
  Issuers issuers;
  std::map<DeviceId, Tails> tails;  ///< By issuer: a start ends only the earlier ones of its own device.
  std::map<LogId, Ending> endings;
  std::vector<Head> heads;
  std::map<LogId, Volume::Listed> listed;
  std::vector<LogSpan> own_disk;
  std::vector<Finding> findings;
  Report report = [this](Finding finding) { findings.push_back(std::move(finding)); };
  bool heeds_flags = false;
  std::map<BootId, Counter> furthest;

  Tails& tails_of(BootId boot) { return tails.at(*issuers.of(boot).begin()); }
  [[nodiscard]] bool genuine(const Entry& entry) const { return is_signed(verifier, entry); }
  [[nodiscard]] Digest hash(const Entry& entry) const {
    return entry_hash(encode_payload(entry), archive.roster()->scheme());
  }
  void find(const LogId& log, Seq first, Seq last, FindingKind kind, std::string detail,
            Interval<MeshTime> when = kAllTime) const {
    report({log, first, last, std::nullopt, kind, std::move(detail), when});
  }
  void find(const LogId& log, const Damage& damage, FindingKind kind, const std::string& more = "",
            Interval<MeshTime> when = kAllTime) const {
    report({log, damage.seq, damage.seq, std::nullopt, kind, damage.problem + more, when,
            damage.discreet() + more});
  }

  /// Accounts for each place in [first, end), which holds no sound entry.
  void miss(const LogId& log, Seq first, Seq end, FindingKind kind, const std::string& detail,
            MeshTime until = kAllTime.latest) {
    for (const RangeSet lost = RangeSet(first, end) - listed[log].retired; const auto& range : lost.ranges())
      miss_unretired(log, range.first, range.end, kind, detail, until);
  }

  /// In a running mine entries arrive in any order, so one is lost only if its issuer's own disk was read
  /// past it.
  void miss_unretired(const LogId& log, Seq first, Seq end, FindingKind kind, const std::string& detail,
                      MeshTime until = kAllTime.latest) {
    const MeshTime since = endings[log].last_time;
    const Interval<MeshTime> when{std::min(since, until), std::max(since, until)};
    auto& unreadable = endings[log].unreadable;
    for (auto bad = unreadable.lower_bound(first); first < end; bad = unreadable.erase(bad)) {
      const Seq next = bad == unreadable.end() ? end : std::min(end, bad->first);
      const Seq due =
          std::clamp(custody.is_growing() ? tails_of(log.boot).end_on_own_disk(log) : next, first, next);
      if (due > first) find(log, first, due - 1, kind, detail, when);
      if (next > due)
        find(log, due, next - 1, FindingKind::awaited, detail + std::string(kStillInTheMine), when);
      if (next == end) return;
      find(log, bad->second, FindingKind::damaged, "", when);
      first = next + 1;
    }
  }
};

/// Whether two accounts of a counter answer alike about readings up to `until`.
bool agree_until(const Stretches& was, const Stretches& is, Counter until) {
  const auto known = [&](const Stretches& all) {
    std::vector<std::pair<Interval<Counter>, bool>> part;
    for (const Interval<Counter>& each : all.unbroken) {
      if (each.earliest <= until)
        part.push_back({{each.earliest, std::min(each.latest, until)}, each.width() >= kFlagDelay});
    }
    return part;
  };
  return known(was) == known(is);
}

class LogCheck {
 public:
  LogCheck(Shared& shared, Rows& volume, const LogId& log, Nanos allowed_delay)
      : shared_(shared),
        roster_(*shared.archive.roster()),
        volume_(volume),
        log_(log),
        ending_(shared.endings[log]),
        dating_(roster_, log, shared.counters.of(log.boot), allowed_delay, shared.report),
        queries_(shared.flags, shared.counters.course(log.boot)),
        suspicion_(shared.flags, shared.counters, queries_, shared.report) {}

  void run(const Catalogue* catalogue) {
    // Receipts that were set aside bear on no place.
    std::vector<Damage> damage = recorded_damage(volume_, log_);
    std::erase_if(damage, [&](const Damage& each) {
      const bool of_receipt = each.problem.starts_with(kReceiptProblem);
      if (of_receipt) note_damage(each);
      return of_receipt;
    });
    first_finding_ = shared_.findings.size();
    const Bytes premises = to_kept(premises_now(), shared_.flags.ever_accused(log_.device));
    const auto read = [&](const LogSpan& span) {
      for (const Checkpoint& checkpoint : checkpoints_of(volume_, log_, span.first)) {
        if (checkpoint.size > span.end || !verify_checkpoint(checkpoint, roster_)) continue;
        roots_.emplace(checkpoint.size, checkpoint.root);
        ending_.attest(checkpoint.size, "its issuer's checkpoint");
      }
      for (const Damage& each : damage) {
        if (span.first <= each.seq && (each.seq < span.end || span.end > kMaxSeq)) note_damage(each);
      }
      volume_.blocks(span, [&](const LogSpan& block) { take_block(block); });
    };
    resume(catalogue, log_.stream == Stream::stamps ? Pass::stamps : Pass::journal, volume_, log_,
           {[&](ByteView state) { return restore(state, premises); }, read, [&] { return save(premises); }});
    dating_.finish();
    suspicion_.finish();
    shared_.heeds_flags = shared_.heeds_flags || !queries_.empty();
    shared_.heads.insert(shared_.heads.end(), heads_.begin(), heads_.end());
  }

 private:
  /// What `Tails` had from the start's other log, where that decides what it makes of this one.
  [[nodiscard]] std::pair<Counter, bool> premises_now() const {
    const Tails::Start seen = shared_.tails_of(log_.boot).seen_of(log_.boot);
    return {seen.first_reading, seen.began.has_value()};
  }

  /// What was read from the issuer's disk decides what a gap is.
  [[nodiscard]] std::vector<std::pair<Seq, Seq>> own_disk_before(Seq end) const {
    std::set<std::pair<Seq, Seq>> spans;
    for (const LogSpan& each : shared_.own_disk) {
      if (each.log == log_ && end > 0) spans.emplace(std::min(each.first, end), std::min(each.end, end));
    }
    return {spans.begin(), spans.end()};
  }

  auto own_state() {
    return std::tie(ending_, dating_, suspicion_, tree_, checked_, whole_, hashes_, heads_, follows_);
  }

  Bytes save(const Bytes& premises) {
    if (shared_.tails.size() > 1 || !last_ || last_->version() == 1) return {};
    const std::vector<Finding> findings(
        shared_.findings.begin() + static_cast<std::ptrdiff_t>(first_finding_), shared_.findings.end());
    return to_kept(premises, furthest_, shared_.counters.of(log_.boot), gaps_end_, own_disk_before(gaps_end_),
                   queries_, findings, shared_.starts.seen_of(log_.boot),
                   shared_.tails_of(log_.boot).seen_of(log_.boot), own_state());
  }

  bool restore(ByteView state, const Bytes& premises) {
    Reader in(state);
    Bytes its_premises;
    Counter furthest;
    Stretches counter;
    Seq gaps_end = 0;
    std::vector<std::pair<Seq, Seq>> own_disk;
    FlagQueries queries = queries_;
    read_kept(in, std::tie(its_premises, furthest, counter, gaps_end, own_disk, queries));
    if (its_premises != premises || !agree_until(counter, shared_.counters.of(log_.boot), furthest) ||
        own_disk != own_disk_before(gaps_end) || !queries.still_hold())
      return false;
    queries_ = std::move(queries);
    std::vector<Finding> findings;
    Bytes start;
    Tails::Start tail;
    read_kept(in, std::tie(findings, start, tail));
    read_kept(in, own_state());
    furthest_ = std::max(furthest_, furthest);
    gaps_end_ = gaps_end;
    last_ = volume_.entry(log_, ending_.held - 1);
    std::ranges::move(findings, std::back_inserter(shared_.findings));
    shared_.starts.take_again(log_.boot, start);
    shared_.tails_of(log_.boot).take_again(log_, tail, follows_);
    return true;
  }

  struct Held {
    std::vector<Entry> entries;
    std::vector<Receipt> receipts;
  };

  void note_damage(const Damage& damage) {
    if (damage.problem.starts_with(kReceiptProblem))
      return shared_.find(log_, damage, FindingKind::spoilt_copy);
    ending_.unreadable.emplace(damage.seq, damage);
  }

  void take_block(const LogSpan& block) {
    std::map<Seq, Held> places;
    volume_.walk(block,
                 {.on_entry = [&](const Entry& entry) { places[entry.seq].entries.push_back(entry); },
                  .on_receipt = [&](const Receipt& each) { places[each.seq].receipts.push_back(each); },
                  .on_damage =
                      [&](const LogId&, Seq seq, const std::string& why) {
                        note_damage({seq, why + " in the archive"});
                      }});
    for (auto& [seq, held] : places) {
      if (!held.entries.empty()) take_place(seq, held);
      for (const Receipt& receipt : held.receipts) {
        if (held.entries.empty() && verify_receipt(receipt, roster_))
          ending_.receipted[receipt.holder] = seq + 1;
      }
    }
  }

  /// An excerpt starts in the middle of a log, and others are sent only parts of a journal.
  [[nodiscard]] bool may_start_at(const Entry& entry) const {
    if (log_.stream == Stream::stamps) return shared_.archive.excerpt() && ending_.held == 0;
    return shared_.archive.excerpt() || (entry.version() > 1 && !shared_.tails_of(log_.boot).was_on_own_disk(
                                                                    {log_, ending_.held, entry.seq}));
  }

  /// On the word of more holders than may lie.
  [[nodiscard]] bool was_held_by(const Held& held, MeshTime time) const {
    const Entry& entry = held.entries[0];
    if (entry.stamps.empty() || shared_.flags.is_astray()) return false;
    std::vector<Receipt> receipts = held.receipts;
    std::erase_if(receipts, [&](const Receipt& each) { return !verify_receipt(each, roster_); });
    const Corroboration heard = corroborate(entry, 0, shared_.hash(entry), receipts, roster_);
    return std::ssize(heard.vouching) > roster_.rules().tolerated_faults && heard.contradicting.empty() &&
           heard.existed_by && *heard.existed_by <= time;
  }

  void take_place(Seq seq, Held& held) {
    const bool next = seq == ending_.held;
    if (!next) gaps_end_ = seq;
    const auto stated = dated_span(held.entries[0], shared_.flags.is_astray());
    if (!next && !may_start_at(held.entries[0])) {
      shared_.miss(log_, ending_.held, seq, FindingKind::gap,
                   std::string(stated && was_held_by(held, stated->latest + kLongestCopying)
                                   ? kBeforeAPromptEntry
                                   : "no source had these entries"),
                   stated.value_or(kAllTime).latest);
    }
    if (stated) ending_.last_time = stated->earliest;
    // What an earlier roster refused may be the very entry that a later one has let in.
    if (const auto spoilt = ending_.unreadable.extract(seq);
        spoilt && spoilt.mapped().offered != sha256(encode_record(held.entries[0], 0)))
      shared_.find(log_, spoilt.mapped(), FindingKind::spoilt_copy, "; a sound copy is archived");
    ending_.held = seq + 1;

    std::vector<Digest> hashes;
    hashes.reserve(held.entries.size());
    for (const Entry& entry : held.entries) hashes.push_back(shared_.hash(entry));
    const Entry& entry = held.entries[0];
    const auto both_genuine = [&] { return shared_.genuine(entry) && (!last_ || shared_.genuine(*last_)); };
    const bool linked = next && (seq == 0 || std::count(hashes_.begin(), hashes_.end(), entry.previous) > 0);
    if (next && !linked && both_genuine()) {
      shared_.find(log_, seq - 1, seq - 1, FindingKind::rewritten,
                   "the next entry links to something else in this place");
    }
    const auto signed_by_issuer = [&](const Entry& each) { return shared_.genuine(each); };
    if (hashes.size() > 1 && std::count_if(held.entries.begin(), held.entries.end(), signed_by_issuer) > 1)
      shared_.find(log_, seq, seq, FindingKind::fork, "its issuer signed more than one entry for this place");
    if (!is_indexed(volume_, entry))
      shared_.find(log_, seq, seq, FindingKind::damaged, "the index of trails does not lead to it");
    whole_ = whole_ && linked && hashes.size() == 1;
    check_root(entry, hashes[0]);
    dating_.take(entry, linked, both_genuine);
    check_receipts(held, hashes);
    ending_.last.take(entry, held.receipts, roster_.rules());
    for (const Entry& each : held.entries) {
      suspicion_.take(each, held.receipts);
      shared_.starts.take(each);
      note_readings(each, held.receipts);
      follows_.insert(follows_.end(), each.follows.begin(), each.follows.end());
      shared_.tails_of(log_.boot).take(each);
    }
    if (!entry.follows.empty() && shared_.genuine(entry))
      heads_.insert(heads_.end(), entry.follows.begin(), entry.follows.end());
    hashes_ = std::move(hashes);
    last_ = std::move(held.entries[0]);
  }

  void note_readings(const Entry& entry, const std::vector<Receipt>& receipts) {
    Wide age = 0;
    for (const Receipt& receipt : receipts) age = std::max<Wide>(age, receipt.reading.age.value_or(0));
    for (const Stamp& stamp : entry.stamps)
      furthest_.ns = static_cast<Nanos>(
          std::clamp<Wide>(stamp.answer.counter.ns + age, furthest_.ns, Counter::never().ns));
    for (const Trail& trail : trails_in(entry)) furthest_ = std::max(furthest_, trail.answer.counter);
  }

  void check_root(const Entry& entry, const Digest& hash) {
    if (!whole_) return;
    tree_.append(hash, roster_.scheme());
    for (auto [root, end] = roots_.equal_range(tree_.size()); root != end; ++root) {
      if (root->second == tree_.root(roster_.scheme())) continue;
      whole_ = false;
      if (!shared_.genuine(entry)) return;
      return shared_.find(log_, checked_, entry.seq, FindingKind::rewritten,
                          "its issuer signed a checkpoint of other entries than these");
    }
    if (roots_.contains(tree_.size())) checked_ = tree_.size();
  }

  /// The other half of the audit reports a receipt whose signature is bad.
  void check_receipts(Held& held, const std::vector<Digest>& hashes) {
    const Entry& entry = held.entries[0];
    std::vector<Receipt> strays;
    std::ranges::copy_if(held.receipts, std::back_inserter(strays), [&](const Receipt& each) {
      return std::ranges::count(hashes, each.hash) == 0 && verify_receipt(each, roster_);
    });
    const bool denied = !strays.empty() && !entry.stamps.empty() && shared_.genuine(entry);
    const Corroboration heard = denied ? corroborate(entry, 0, hashes[0], strays, roster_) : Corroboration();
    if (const auto& others = heard.contradicting; !others.empty()) {
      shared_.find(log_, entry.seq, entry.seq, heard.refuted ? FindingKind::rewritten : FindingKind::disputed,
                   fmt::format("{} of its neighbours, first {}, signed for another entry in this place",
                               others.size(), describe_device(roster_, *others.begin())));
    }
    std::erase_if(held.receipts, [&](const Receipt& receipt) { return receipt.hash != hashes[0]; });
    dating_.take(held.receipts);
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) check_time(held, index, hashes[0]);
  }

  void check_time(Held& held, std::size_t index, const Digest& hash) {
    const Entry& entry = held.entries[0];
    if (corroborate(entry, index, hash, held.receipts, roster_).contradicting.empty() ||
        !shared_.genuine(entry))
      return;
    std::erase_if(held.receipts, [&](const Receipt& each) { return !verify_receipt(each, roster_); });
    Corroboration found = corroborate(entry, index, hash, held.receipts, roster_);
    if (const Counter reading = entry.stamps[index].answer.counter; found.contradicting.size() == 1) {
      queries_.note({*found.contradicting.begin(),
                     occasion_of(entry).stated,
                     std::nullopt,
                     {reading, reading},
                     entry.terms.roster_version});
    }
    if (found.contradicting.empty() || shared_.flags.dismisses(found, entry)) return;
    const FindingKind fault = found.postdated ? FindingKind::postdated : FindingKind::contradicted;
    shared_.report({log_, entry.seq, entry.seq, index, found.refuted ? fault : FindingKind::disputed,
                    found.dispute(roster_)});
  }

  Shared& shared_;
  const Roster& roster_;
  Rows& volume_;
  LogId log_;
  Ending& ending_;
  Dating dating_;
  FlagQueries queries_;
  Suspicion suspicion_;
  std::multimap<Seq, Digest> roots_;
  MerkleTree tree_;
  Seq checked_ = 0;    ///< The size of the last checkpoint that held.
  bool whole_ = true;  ///< Every entry so far is here, alone in its place, and linked.
  std::optional<Entry> last_;
  std::vector<Digest> hashes_;  ///< Of the entries in the last place.
  std::vector<Head> heads_;     ///< That its soundly signed entries follow,
  std::vector<Head> follows_;   ///< and that any do.
  std::size_t first_finding_ = 0;
  Seq gaps_end_ = 0;  ///< Of the last gap.
  /// Nothing that was found in the start's logs so far depends on whether the counter was unbroken after
  /// this.
  Counter& furthest_ = shared_.furthest.try_emplace(log_.boot, Counter{-kMaxCounter}).first->second;
};

void check_heads(Shared& shared, Rows& volume, DeviceId device) {
  for (const Head& head : shared.heads) {
    if (head.size == 0) continue;
    const LogId log{device, head.boot};
    shared.endings[log].attest(head.size, "its issuer's next log");
    bool held = false;
    bool same = false;
    volume.walk({log, head.size - 1, head.size}, {.on_entry = [&](const Entry& entry) {
                  held = held || shared.genuine(entry);
                  same = same || shared.hash(entry) == head.hash;
                }});
    if (held && !same) {
      shared.find(log, head.size - 1, head.size - 1, FindingKind::rewritten,
                  "its issuer's next log names something else in this place");
    }
  }
}

/// The issuer signs no part of a receipt, so it takes more holders than may lie to prove that an entry
/// existed.
void hear_holders(Shared& shared, const LogId& log, Ending& ending) {
  const Roster& roster = *shared.archive.roster();
  std::multimap<Seq, DeviceId, std::greater<>> ends;
  for (const auto& [holder, end] : ending.receipted) ends.emplace(end, holder);
  if (const int liars = roster.rules().tolerated_faults; std::ssize(ends) > liars) {
    const Seq end = std::next(ends.begin(), liars)->first;
    ending.attest(end, "the receipt of " + describe_device(roster, ends.lower_bound(end)->second));
  }
  const Seq proven = std::max(ending.held, ending.attested);
  if (ends.empty() || ends.begin()->first <= proven || shared.archive.excerpt()) return;
  shared.find(log, proven, proven, FindingKind::torn_tail,
              fmt::format("only the receipt of {} says that the log went on",
                          describe_device(roster, ends.begin()->second)));
}

void check_endings(Shared& shared) {
  for (auto& [log, ending] : shared.endings) {
    hear_holders(shared, log, ending);
    if (log.stream == Stream::stamps) {
      shared.starts.attest(log.boot, std::max(ending.held, ending.attested));
      shared.tails_of(log.boot).attest(log.boot, std::max(ending.held, ending.attested));
    }
    if (!shared.archive.excerpt()) {
      shared.miss(
          log, ending.held, ending.attested, FindingKind::lost_tail,
          fmt::format("no source had these entries, though {} shows that they existed", ending.witness));
    }
    for (const auto& [seq, damage] : ending.unreadable)
      shared.find(log, damage, damage.unreadable ? FindingKind::torn_tail : FindingKind::damaged);
  }
}

/// An excerpt's logs end where it was cut, so its manifest says.
std::map<LogId, LastStamps> last_stamps_of(Shared& shared) {
  std::map<LogId, LastStamps> open;
  for (const auto& [log, ending] : shared.endings) {
    const Tails& tails = shared.tails_of(log.boot);
    const Tails::Start start = tails.seen_of(log.boot);
    if (shared.archive.excerpt() || start.has(SignedHead::Occasion::closing)) continue;
    const auto journal = shared.endings.find({log.device, log.boot, Stream::journal});
    LastStamps last = ending.last;
    last.finish(journal != shared.endings.end() ? journal->second.last : LastStamps(), start.signed_until,
                tails.was_cut_short(log.boot), shared.archive.roster()->rules());
    if (!last.empty()) open.emplace(log, std::move(last));
  }
  return open;
}

}  // namespace

Continuity check_continuity(const Archive& archive, const FlagBook& flags, const Custody& custody,
                            DeviceId device, Nanos allowed_delay, const Catalogue* catalogue) {
  Volume volume =
      archive.volume(device, archive.excerpt() ? StoreReader::Check::quick : StoreReader::Check::whole);
  Continuity found{.counters = CounterBook(archive, flags, device, volume, catalogue)};
  Shared shared{archive,
                flags,
                custody,
                found.counters,
                Verifier(archive.roster()),
                Starts(archive, device, found.counters),
                Issuers(archive, device)};
  shared.listed = volume.listed();
  shared.own_disk = custody.own_disk(volume, device);
  shared.heeds_flags = flags.ever_accused(device);
  for (const DeviceId holder : holders_of(device, *archive.roster()))
    shared.tails.try_emplace(holder, archive.roster(), device, shared.own_disk, flags.is_astray());
  for (const LogId& log : logs_named(volume, device))
    LogCheck(shared, volume, log, allowed_delay).run(catalogue);
  check_heads(shared, volume, device);
  for (auto& [holder, tails] : shared.tails) {
    for (const auto& [boot, size] : tails.settle(volume))
      shared.endings[{device, boot}].attest(size, "its issuer's signed head");
  }
  const auto had = [&](const LogId& log, Seq end) {
    if (log.stream == Stream::stamps && end > 0) shared.endings[log].attest(end, "the archive's own list");
  };
  for (const auto& [log, listed] : shared.listed) had(log, std::max(listed.held.end(), listed.retired.end()));
  volume.scan(device_key(archive::kHadTable, device), [&](const Row& row) {
    had(archive::log_in(row.key), std::min(archive::number_in(row.key), kMaxSeq));
  });
  check_endings(shared);
  found.last_stamps = last_stamps_of(shared);
  shared.starts.report_overlaps(volume, shared.report);
  std::ranges::for_each(findings_on_retired(archive, volume, device), shared.report);
  if (archive.lost_volume(device))
    shared.find({device}, 0, 0, FindingKind::damaged, "its file in the archive is gone or empty");
  if (!archive.excerpt() && !volume.breakage().empty()) {
    const std::string rest = "; every row that could still be reached was checked";
    shared.report({.log = {device},
                   .detail = volume.breakage() + rest,
                   .discreet = "its file in the archive is damaged" + rest});
  }
  for (const auto& [holder, tails] : shared.tails) found.tails[holder] = to_kept(tails);
  found.findings = std::move(shared.findings);
  found.heeds_flags = shared.heeds_flags;
  return found;
}

void report_tails(const Archive& archive, const FlagBook& flags, DeviceId device, const Continuity& logs,
                  const Report& report) {
  if (archive.excerpt()) return;
  std::optional<MeshTime> fed_until;
  for (const auto& [gateway, time] :
       logs.last_stamps.empty() ? std::map<DeviceId, MeshTime>() : reach_of(archive))
    fed_until = std::max(fed_until, std::optional(time));
  for (const auto& [log, last] : logs.last_stamps) last.report(log, flags, fed_until, report);
  const Issuers issuers(archive, device);
  const HeardReadings& heard = flags.readings();
  // The time before a renumbered device's first start is told of under its new number.
  const Report of_logs = [&](Finding finding) {
    if (finding.log.boot != 0) report(std::move(finding));
  };
  for (const auto& [holder, kept] : logs.tails) {
    Tails tails(archive.roster(), device, {}, flags.is_astray());
    from_kept(kept, tails);
    for (auto each = heard.lower_bound({device}); each != heard.end() && each->first.device == device;
         ++each) {
      if (*issuers.of(each->first.boot).begin() == holder) tails.attest(each->first.boot, 0);
    }
    tails.report(flags.stamping(), holder == device ? report : of_logs);
  }
}

}  // namespace meshtime::inquiry
