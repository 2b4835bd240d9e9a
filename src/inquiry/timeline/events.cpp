#include "inquiry/timeline/events.h"

#include <fmt/core.h>

#include <atomic>

#include "common/base/error.h"
#include "common/words/words.h"
#include "device/record/tries.h"
#include "host/os/workers.h"
#include "inquiry/catalogue/search.h"
#include "inquiry/judge/lost_flags.h"
#include "inquiry/timeline/verdicts.h"

namespace meshtime::inquiry {
namespace {

/// A device marks possible retries for an hour of running after it has lost entries.
constexpr Nanos kMarkedFor = 3600 * kSecond + kDisorder;

/// `words` are folded.
bool mentions(std::string_view label, const std::string& words) {
  return words.empty() || fold_case(label).find(words) != std::string::npos;
}

/// Gathers one device's events.
class DeviceEvents {
 public:
  DeviceEvents(const Judge& judge, const Search& search, const EventQuery& query, DeviceId device,
               VotersPassages& voters, const LostFlags& lost_flags, std::atomic<std::size_t>& total)
      : judge_(judge),
        search_(search),
        archive_(judge.archive()),
        query_(query),
        words_(fold_case(query.label)),
        device_(device),
        voters_(voters),
        lost_flags_(lost_flags),
        total_(total),
        volume_(archive_.volume(device)),
        dossier_(judge.dossier(device, search.concerns(device))),
        verifier_(archive_.roster()) {}

  Events gather() {
    std::copy_if(dossier_.findings().begin(), dossier_.findings().end(), std::back_inserter(found_.missing),
                 [&](const Finding& finding) { return query_.selection.may_miss(finding); });
    if (!query_.selection.has(device_)) return std::move(found_);
    const Cut* cut = archive_.cut();
    const bool listed = cut != nullptr && cut->manifest.shares.contains(device_);
    for (const Finding& finding : cut != nullptr ? cut->findings_on(device_) : dossier_.findings()) {
      if (casts_doubt(finding.kind)) found_.doubted.insert(device_);
    }
    NoteBook notes = search_.notes(device_, dossier_, NoteUse::counting);
    for (const std::string& problem : notes.problems())
      found_.missing.push_back({.log = {device_}, .detail = problem});
    if (const archive::Places places = search_.stamps(volume_, device_, notes); !places.empty()) {
      notes.consult(voters_);
      const Verdicts verdicts(judge_, device_, std::move(dossier_), std::move(notes));
      for (const auto& [log, its] : places) {
        for (const auto& [first, end] : its.ranges())
          volume_.blocks(LogSpan{log, first, end}, [&](const LogSpan& block) { take(block, verdicts); });
      }
    }
    find_later_retries();
    found_.timeless += search_.undated_beside(device_, undated_);
    // An excerpt holds only some of the stamps that have no time of their own.
    if (const std::uint64_t all =
            listed && cut->selection.during ? cut->manifest.shares.at(device_).timeless : 0;
        all > placed_)
      found_.timeless = std::max(found_.timeless, all - placed_);
    return std::move(found_);
  }

 private:
  /// The first try of a marked stamp would be among the entries that are missing, so there is none to look
  /// for unless some may be of the span.
  void find_later_retries() {
    const std::optional<Interval<MeshTime>>& during = query_.selection.during;
    if (!during || archive_.excerpt()) return;
    MeshTime until;
    for (const Finding& each : found_.missing) {
      if (each.log.stream == Stream::stamps)
        until = std::max(until, std::min(each.when.latest, MeshTime{kMaxTime}) + kMarkedFor);
    }
    if (until <= during->latest) return;
    std::optional<TryBook> tries;
    const auto take = [&](const Entry& entry) {
      for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
        const Stamp& stamp = entry.stamps[index];
        const auto when = reach_of(stamp.answer);
        if (!when || when->earliest <= during->latest || when->earliest > until ||
            !may_be_a_retry(entry, index) || !mentions(stamp.label, words_) ||
            !query_.selection.has_issuer(issuer_now(entry, *archive_.roster())))
          continue;
        if (!tries) tries.emplace(judge_, device_);
        const StampId id{entry.log, entry.seq, index};
        if (const Tries* known = tries->of(id); known == nullptr || known->first == id)
          found_.later_retries.insert(id);
      }
    };
    for (auto [log, places] : all_places(volume_, device_, Stream::stamps)) {
      if (const Catalogue* catalogue = judge_.catalogue()) {
        places = {};
        for (const Catalogue::Block& block :
             catalogue->blocks(log, judge_.flags().is_astray(), {during->latest, until}))
          places.add(block.places);
      }
      volume_.walk(log, places, {.on_entry = take});
    }
  }

  void take(const LogSpan& block, const Verdicts& verdicts) {
    std::vector<Entry> entries;
    std::map<Seq, std::vector<Receipt>> receipts;
    volume_.walk(block, {.on_entry = [&](const Entry& entry) { entries.push_back(entry); },
                         .on_receipt = [&](const Receipt& each) { receipts[each.seq].push_back(each); }});
    for (const Entry& entry : entries) take(entry, receipts[entry.seq], verdicts);
  }

  /// Checks signatures only once a stamp is selected, and then drops the receipts that do not count.
  void take(const Entry& entry, std::vector<Receipt>& receipts, const Verdicts& verdicts) {
    const Roster& roster = *archive_.roster();
    for (const Stamp& stamp : entry.stamps)
      undated_ += is_dated(stamp.answer, judge_.flags().is_astray()) ? 0U : 1U;
    if (!query_.selection.has_issuer(issuer_now(entry, roster))) return;
    std::optional<SignatureCheck> signature;
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      const Stamp& stamp = entry.stamps[index];
      if (query_.digest.value_or(stamp.digest) != stamp.digest || !mentions(stamp.label, words_)) continue;
      const StampId id{entry.log, entry.seq, index};
      if (const Tries* tries = verdicts.tries().of(id); tries != nullptr && tries->first != id) {
        placed_ += is_timeless(stamp.answer) ? 1U : 0U;
        continue;
      }
      Event event = verdicts.stated(entry, index);
      const bool selected = query_.selection.has(event.timing);
      placed_ += is_timeless(stamp.answer) && (selected || !is_timeless(event.timing.answer)) ? 1U : 0U;
      if (!selected) {
        if (!is_dated(event.timing.answer, judge_.flags().is_astray()))
          ++(archive_.cut() == nullptr || is_timeless(stamp.answer) ? found_.timeless : found_.overlooked);
        continue;
      }
      try {
        if (!signature) {
          signature = judge_.covers().check_entry(verifier_, entry);
          std::erase_if(receipts, [&](const Receipt& each) { return !verify_receipt(each, roster); });
        }
        verifier_.check_stamp(entry, index);
        event.timing.witnessing = witnessing_of(
            stamp.answer,
            corroborate(entry, index, signature->hash, receipts, roster, {}, query_.ended_keys_vouch));
        verdicts.judge(event, entry, *signature);
        heed_damage(event, entry);
        add(std::move(event));
      } catch (const NotProven& failure) {
        found_.missing.push_back(
            {entry.log, entry.seq, entry.seq, index, FindingKind::damaged, failure.what()});
      }
    }
  }

  void heed_damage(Event& event, const Entry& entry) const {
    if (event.timing.in_doubt || !query_.heeds_damage || !lost_flags_.may_bear_on(entry)) return;
    event.caution.append(event.caution.empty() ? "" : "; ").append(kFlagMayBeLost);
    event.timing.in_doubt = true;
  }

  [[nodiscard]] bool is_timeless(const Answer& answer) const {
    return archive_.cut() != nullptr && archive_.cut()->manifest.is_timeless(answer);
  }

  void add(Event event) {
    if (total_++ >= query_.most) {
      throw BadInput(fmt::format("that is more than {} events: choose fewer with --from, --to or --devices",
                                 query_.most));
    }
    found_.verified.push_back(std::move(event));
  }

  const Judge& judge_;
  const Search& search_;
  const Archive& archive_;
  const EventQuery& query_;
  std::string words_;
  DeviceId device_;
  VotersPassages& voters_;
  const LostFlags& lost_flags_;
  std::atomic<std::size_t>& total_;
  Volume volume_;
  Dossier dossier_;
  Verifier verifier_;
  std::uint64_t undated_ = 0;  ///< Of the stamps that were read, by their own answers.
  Events found_;
  std::uint64_t placed_ =
      0;  ///< Of those that an excerpt's manifest counts as timeless: listed, or dated by a note.
};

}  // namespace

Events select_events(const Judge& judge, const EventQuery& query) {
  const Archive& archive = judge.archive();
  const std::vector<DeviceId> devices = judge.devices();
  const Search search(judge, query.selection.during, query.digest,
                      !query.label.empty() || !query.selection.former.empty());
  std::vector<Events> shares(devices.size());
  VotersPassages voters(judge);
  const LostFlags lost_flags(judge, query.selection.during);
  std::atomic<std::size_t> total = 0;
  run_jobs(query.threads, devices.size(), [&](std::size_t job) {
    shares[job] = DeviceEvents(judge, search, query, devices[job], voters, lost_flags, total).gather();
  });
  archive.require_current_roster();
  Events events{.missing = judge.general_findings(), .flags_checked = judge.knows_of_flags()};
  std::erase_if(events.missing, [&](const Finding& each) { return !query.selection.may_miss(each); });
  if (const Cut* cut = archive.cut()) {
    // With no span, it asks for the excerpt's own.
    const Selection asked{query.selection.during ? query.selection.during : cut->selection.during,
                          query.selection.devices};
    if (!cut->selection.covers(asked)) {
      events.missing.push_back({.log = kWholeArchive,
                                .kind = FindingKind::left_out,
                                .detail = "this excerpt was cut for less than is asked of it"});
    }
  }
  for (Events& share : shares) {
    std::move(share.verified.begin(), share.verified.end(), std::back_inserter(events.verified));
    std::move(share.missing.begin(), share.missing.end(), std::back_inserter(events.missing));
    events.timeless += share.timeless;
    events.overlooked += share.overlooked;
    events.doubted.merge(share.doubted);
    events.later_retries.merge(share.later_retries);
  }
  if (const Cut* cut = archive.cut()) events.timeless += std::max(events.overlooked, cut->overlooked);
  std::sort(events.missing.begin(), events.missing.end());
  return events;
}

std::optional<Interval<MeshTime>> extent_of(const Archive& archive) {
  std::optional<Interval<MeshTime>> extent;
  for (const DeviceId device : archive.devices()) {
    Volume volume = archive.volume(device);
    const auto take = [&](const Entry& entry) {
      if (const auto span = dated_span(entry, false)) extent = span->hull(extent.value_or(*span));
    };
    for (const LogSpan& span : volume.logs(device)) {
      for (const Seq first : {span.first, span.end - std::min(span.end, kBlockPlaces)})
        volume.walk({span.log, first, first + kBlockPlaces}, {.on_entry = take});
    }
  }
  return extent;
}

}  // namespace meshtime::inquiry
