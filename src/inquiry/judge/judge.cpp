#include "inquiry/judge/judge.h"

#include <fmt/core.h>

#include "device/record/tries.h"
#include "host/os/workers.h"
#include "inquiry/custody/excerpt_rows.h"
#include "inquiry/custody/inventory.h"
#include "inquiry/intake/readings.h"
#include "inquiry/judge/retry_caution.h"
#include "inquiry/judge/unseen_tries.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {

namespace {

std::string memo_of(DeviceId device) { return fmt::format("examined {}", device); }
std::string memo_of_counters(DeviceId device) { return fmt::format("counters {}", device); }

/// Two witnesses whose keys were both stolen count as one.
bool rests_on_witnesses(const Finding& finding) {
  using enum FindingKind;
  return finding.kind == rewritten || finding.kind == postdated || finding.kind == contradicted ||
         finding.kind == disputed;
}

}  // namespace

void Judgement::add(const std::string& reason, bool doubt) {
  in_doubt = in_doubt || doubt;
  if (!reason.empty()) caution += (caution.empty() ? "" : "; ") + reason;
}

Dossier::Dossier(std::vector<Finding> findings, CounterBook counters)
    : findings_(std::move(findings)), counters_(std::move(counters)) {
  std::sort(findings_.begin(), findings_.end(),
            [](const Finding& a, const Finding& b) { return a.kind != b.kind ? a.kind < b.kind : a < b; });
  for (std::size_t each = 0; each < findings_.size(); ++each) {
    const Finding& finding = findings_[each];
    const bool goes_on =
        each > 0 && findings_[each - 1].kind == finding.kind && findings_[each - 1].log == finding.log;
    reach_.push_back(std::max(finding.last, goes_on ? reach_.back() : 0));
  }
}

Judgement Dossier::on(const StampId& id) const {
  Judgement judgement;
  for (std::size_t number = 0; number < kFindingKinds && !findings_.empty(); ++number) {
    const auto kind = static_cast<FindingKind>(number);
    if (!casts_doubt(kind) && !is_remark(kind)) continue;
    const auto end = std::partition_point(findings_.begin(), findings_.end(), [&](const Finding& each) {
      return std::tie(each.kind, each.log, each.first) <= std::tie(kind, id.log, id.seq);
    });
    for (auto each = static_cast<std::size_t>(end - findings_.begin()); each-- > 0;) {
      const Finding& finding = findings_[each];
      if (finding.kind != kind || finding.log != id.log || reach_[each] < id.seq) break;
      if (finding.last < id.seq || finding.stamp.value_or(id.index) != id.index) continue;
      judgement.add(fmt::format("{}: {}", name(kind), finding.detail), casts_doubt(kind));
      judgement.refuted = judgement.refuted || is_fault(kind);
      break;
    }
  }
  return judgement;
}

Judgement Dossier::on(const Entry& entry, std::size_t index, const SignatureCheck& signature) const {
  Judgement judgement = on({entry.log, entry.seq, index});
  if (signature.disowned) judgement.add(describe_disowned(entry.log.device), true);
  judgement.add(signature.caution, false);
  if (may_be_a_retry(entry, index)) judgement.add(kMayBeARetry, false);
  return judgement;
}

Judge::Judge(const Archive& archive, std::size_t threads, Nanos allowed_delay, bool afresh)
    : archive_(archive),
      former_numbers_(*archive.roster()),
      catalogue_(allowed_delay == kAllowedDelay ? Catalogue::of(archive) : nullptr),
      custody_(archive, catalogue_.get()),
      covers_(archive),
      flags_(archive),
      allowed_delay_(allowed_delay) {
  if (!catalogue_ || afresh) archive.check_files(threads);
  if (!catalogue_) {
    flags_.read(archive, covers_, threads);
    return;
  }
  MemoFile& file = catalogue_->file();
  // Another command may take the lock between any two of these.
  while (afresh || !file.lock(MemoFile::Lock::shared, threads) || !unchecked_seals().empty()) {
    file.lock(MemoFile::Lock::exclusive, threads);
    expect(file.begin_update(std::exchange(afresh, false)));
    catch_up(threads);
    file.commit();
  }
  file.recall("flags", flags_);
}

std::set<std::string> Judge::unchecked_seals() const {
  std::set<std::string> roots;
  for (const std::string& root : roots_of(archive_)) {
    if (!catalogue_->file().recall(memo_of_seal(archive_.path() / kSealsFolder / root))) roots.insert(root);
  }
  return roots;
}

void Judge::expect(const Changes& changes) const {
  catalogue_->expect(changes);
  note_moved(archive_, *catalogue_, changes);
  for (const DeviceId device :
       changes.has_attached_unseen || !changes.rekeyed.empty() ? devices() : std::vector<DeviceId>()) {
    if (changes.has_attached_unseen) catalogue_->set_stale(device, Conclusion::custody);
    if (Examined found; !changes.rekeyed.empty() && catalogue_->file().recall(memo_of(device), found) &&
                        std::ranges::any_of(found.logs.findings, rests_on_witnesses)) {
      drop_bookmarks(*catalogue_, device);
      catalogue_->set_stale(device, Conclusion::logs);
    }
  }
}

void Judge::catch_up(std::size_t threads) {
  MemoFile& file = catalogue_->file();
  catalogue_->index(threads);
  const bool was_astray = file.recall("flags", flags_) && flags_.is_astray();
  flags_ = FlagBook(archive_);
  flags_.read(archive_, covers_, threads, catalogue_.get());
  file.remember("flags", flags_);
  const std::vector<DeviceId> all = devices();
  if (was_astray != flags_.is_astray()) {
    file.run("DELETE FROM bookmarks WHERE pass >= ?", {static_cast<std::int64_t>(Pass::stamps)});
    for (const DeviceId device : all) catalogue_->set_stale(device, Conclusion::logs);
  }
  const std::set<std::string> new_seals = unchecked_seals();
  std::vector<std::string> memos;
  std::ranges::transform(new_seals, std::back_inserter(memos), [&](const std::string& root) {
    return memo_of_seal(archive_.path() / kSealsFolder / root);
  });
  const std::string last_seals = to_hex(sha256(to_kept(memos)));
  run_jobs(threads, all.size(), [&](std::size_t job) {
    const DeviceId device = all[job];
    Examined found;
    const bool is_new =
        !file.recall(memo_of(device), found) || catalogue_->is_stale(device, Conclusion::custody);
    const bool has_new_seals =
        std::exchange(found.last_seals, last_seals) != last_seals && !new_seals.empty();
    const bool has_changed = is_new || has_new_seals || catalogue_->is_stale(device, Conclusion::logs);
    if (!has_changed && !found.logs.heeds_flags && !flags_.ever_accused(device)) return;
    if (is_new || (has_changed && !found.broken_seals.empty()) ||
        (has_new_seals && !custody_.bears_out(device, new_seals)))
      check_custody(device, found);
    found.logs = check_continuity(archive_, flags_, custody_, device, allowed_delay_, catalogue_.get());
    file.remember(memo_of_counters(device), found.logs.counters);
    file.remember(memo_of(device), found);
    if (!has_changed) return;
    if (catalogue_->is_stale(device, Conclusion::custody)) catalogue_->set_fresh(device, Conclusion::custody);
    catalogue_->set_fresh(device, Conclusion::logs);
  });
  for (const std::string& memo : memos) file.remember(memo, true);
}

void Judge::check_custody(DeviceId device, Examined& found) const {
  found.of_custody.clear();
  found.broken_seals =
      custody_.check_device(device, [&](Finding finding) { found.of_custody.push_back(std::move(finding)); });
}

Judge::Examined Judge::examined(DeviceId device, bool needs_counters) const {
  Examined found;
  const auto is_there = [&](const std::string& root) {
    return exists(archive_.path() / kSealsFolder / root);
  };
  if (catalogue_ && catalogue_->file().recall(memo_of(device), found) &&
      std::ranges::all_of(found.broken_seals, is_there) &&
      (!needs_counters || catalogue_->file().recall(memo_of_counters(device), found.logs.counters)))
    return found;
  check_custody(device, found);
  found.logs = check_continuity(archive_, flags_, custody_, device, allowed_delay_, nullptr);
  return found;
}

std::set<std::string> Judge::broken_seals(std::size_t threads) const {
  const std::vector<DeviceId> all = devices();
  std::vector<std::set<std::string>> each(all.size());
  run_jobs(threads, all.size(), [&](std::size_t job) {
    if (!catalogue_ || !catalogue_->file().recall(memo_of(all[job]), each[job]))
      each[job] = custody_.check_device(all[job], [](const Finding&) {});
  });
  std::set<std::string> broken;
  for (std::set<std::string>& some : each) broken.merge(some);
  return broken;
}

std::pair<std::vector<Finding>, std::set<DeviceId>> Judge::of_seals() const {
  std::pair<std::vector<Finding>, std::set<DeviceId>> found;
  std::vector<std::filesystem::path> files;
  for (const std::string& root : catalogue_ ? roots_of(archive_) : std::vector<std::string>())
    std::ranges::copy(files_in(archive_.path() / kSealsFolder / root), std::back_inserter(files));
  const std::string premises = stamp_of_files(files) + to_hex(archive_.roster()->head()) +
                               to_hex(Manifest::SourceList(archive_.sources()).digest);
  if (std::string then; catalogue_ && catalogue_->file().recall("seals", then, found) && then == premises)
    return found;
  found = {{}, custody_.devices()};
  custody_.check_whole([&](Finding finding) { found.first.push_back(std::move(finding)); });
  if (catalogue_) catalogue_->file().remember("seals", premises, found);
  return found;
}

Dossier Judge::dossier(DeviceId device, bool needs_counters) const {
  Examined found = examined(device, needs_counters);
  std::vector<Finding> findings = std::move(found.of_custody);
  const Issuers issuers(archive_, device);
  const auto revoked = [&](DeviceId issuer) {
    return is_revoked(*archive_.roster(), *archive_.roster(), issuer);
  };
  const std::vector<Finding> known = inherited(device);
  findings.insert(findings.end(), known.begin(), known.end());
  const Report take = [&](Finding finding) {
    // A thief can sign a second history. Only the one that the authority covers stands anyway.
    const bool second_history = finding.kind == FindingKind::fork || finding.kind == FindingKind::rewritten;
    if (second_history && std::ranges::any_of(issuers.of(finding.log.boot), revoked))
      finding.kind = FindingKind::key;
    // An excerpt may join runs that the archive tells apart. With no notes of damage, it also takes a damaged
    // entry for a missing one, and with no seals a refuted one for a disputed one.
    const auto tells_of_it = [&](const Finding& other) {
      return other.stamp == finding.stamp &&
             (other.kind == finding.kind ||
              (finding.kind == FindingKind::gap && (is_loss(other.kind) || is_outstanding(other.kind))) ||
              (finding.kind == FindingKind::disputed && is_fault(other.kind) && casts_doubt(other.kind)));
    };
    // The receipts that date an entry may lie outside an excerpt.
    if (archive_.cut() != nullptr && finding.kind == FindingKind::unwitnessed &&
        allowed_delay_ == kAllowedDelay)
      return;
    if (!names_every_place(known, finding, tells_of_it)) findings.push_back(std::move(finding));
  };
  for (Finding& finding : found.logs.findings) take(std::move(finding));
  report_tails(archive_, flags_, device, found.logs, take);
  if (!archive_.excerpt())
    std::call_once(sought_unseen_tries_, [&] { unseen_tries_ = doubts_from_unseen_tries(*this); });
  for (auto [each, end] = unseen_tries_.equal_range(device); each != end; ++each) take(each->second);
  return Dossier(std::move(findings), std::move(found.logs.counters));
}

std::vector<Finding> Judge::inherited(DeviceId device) const {
  const Cut* cut = archive_.cut();
  if (cut == nullptr) return {};
  const std::vector<LogSpan> held = archive_.volume(device).logs(device);
  std::vector<Finding> findings = cut->findings_on(device);
  std::erase_if(findings, [&](const Finding& finding) {
    return !cut->selection.may_miss(finding) &&
           std::none_of(held.begin(), held.end(), [&](const LogSpan& span) {
             return span.log == finding.log && span.first <= finding.last && finding.first < span.end;
           });
  });
  return findings;
}

Judgement Judge::on(const VerifiedRecord& record) const {
  const Entry& entry = record.entry;
  Judgement judgement = dossier(entry.log.device).on(entry, record.index, record);
  const Verifier verifier(archive_.roster());
  const Bytes payload = encode_payload(entry);
  bool same = false;
  bool other = false;
  archive_.volume(entry.log.device)
      .walk({entry.log, entry.seq, entry.seq + 1}, {.on_entry = [&](const Entry& held) {
              const bool equal = encode_payload(held) == payload;
              same = same || equal;
              other = other || (!equal && is_signed(verifier, held));
            }});
  // The record may come with receipts that the archive lacks. A claim that its bound passed over is no sign.
  const Corroboration& heard = record.corroboration;
  const bool receipted =
      std::ranges::any_of(heard.contradicting, [&](DeviceId each) { return heard.holders.contains(each); });
  if (receipted && !judgement.in_doubt && !flags_.dismisses(heard, entry))
    judgement.add(heard.dispute(*archive_.roster()), true);
  if (same) return judgement;
  if (other && !is_revoked(*archive_.roster(), entry)) {
    judgement.add("fork: the archive holds another entry that its issuer signed under this id", true);
    judgement.refuted = true;
    return judgement;
  }
  judgement.add("the archive does not hold it", false);
  judgement.add(heard.lateness(), false);
  if (const auto charge = flags_.case_against(entry.log.device, occasion_of(entry)))
    judgement.add(fmt::format("{}: {}", name(charge->kind), charge->detail), casts_doubt(charge->kind));
  return judgement;
}

std::vector<Finding> Judge::on_files() const {
  std::vector<Finding> findings = findings_on_files(archive_);
  if (catalogue_ && catalogue_->file().is_overtaken()) {
    findings.push_back(
        {.log = kWholeArchive,
         .detail = "a file has rotted since it was last read, and the next command will say what that cost"});
  }
  return findings;
}

std::vector<Finding> Judge::general_findings() const {
  std::vector<Finding> findings = of_seals().first;
  if (std::string problem = archive_.excerpt() ? problem_with_rows(archive_) : ""; !problem.empty())
    findings.push_back({.log = kWholeArchive, .detail = std::move(problem)});
  std::ranges::move(on_files(), std::back_inserter(findings));
  std::ranges::move(findings_on_sources(archive_, flags_.stamping()), std::back_inserter(findings));
  const bool is_new = custody_.is_growing() && archive_.devices().empty();
  const auto has_no_log = [&](DeviceId device) { return archive_.volume(device).logs(device).empty(); };
  if (std::ranges::all_of(archive_.devices(), has_no_log))
    findings.push_back(
        {.log = kWholeArchive,
         .kind = is_new || !archive_.snapshot()->retired().empty() ? FindingKind::awaited : FindingKind::gap,
         .detail = "it holds no log at all"});
  return findings;
}

std::vector<DeviceId> Judge::devices() const {
  const std::vector<DeviceId> held = archive_.devices();
  std::set<DeviceId> all = of_seals().second;
  all.insert(held.begin(), held.end());
  for (DeviceId device = 0; device < archive_.roster()->size(); ++device) all.insert(device);
  return {all.begin(), all.end()};
}

void for_possible_tries(const Judge& judge, DeviceId device, const std::function<void(const Entry&)>& visit) {
  for (const DeviceId number : judge.former_numbers().akin_to(device)) {
    Volume volume = judge.archive().volume(number);
    const Catalogue* catalogue = judge.catalogue();
    for (const auto& [log, places] :
         catalogue != nullptr ? catalogue->with_tries(number) : all_places(volume, number, Stream::stamps)) {
      if (log.stream == Stream::stamps) volume.walk(log, places, {.on_entry = visit});
    }
  }
}

}  // namespace meshtime::inquiry
