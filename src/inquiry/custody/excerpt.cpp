#include "inquiry/custody/excerpt.h"

#include <fmt/core.h>

#include "archive/draft.h"
#include "common/base/error.h"
#include "host/os/files.h"
#include "inquiry/catalogue/search.h"
#include "inquiry/custody/beside_root.h"
#include "inquiry/custody/inventory.h"
#include "inquiry/custody/seal.h"
#include "inquiry/judge/last_stamps.h"
#include "inquiry/judge/lost_flags.h"
#include "inquiry/timeline/try_book.h"

namespace meshtime::inquiry {
namespace {

/// By the log of stamps of each start: those of its entries and notes in the excerpt.
using Readings = std::multimap<LogId, Interval<Counter>>;

/// Copies one device's share.
class Cutter {
 public:
  Cutter(const NoteBook& notes, const Selection& selection, DeviceId device, Rows& volume, bool astray)
      : notes_(notes), selection_(selection), device_(device), volume_(volume), astray_(astray) {}

  /// See `Cut::overlooked`. Known once it has chosen.
  [[nodiscard]] std::uint64_t overlooked() const { return overlooked_; }
  /// Covered entries whose proof it lacks. Known once it has copied.
  [[nodiscard]] std::uint64_t unproven() const { return unproven_; }

  /// The times of each item that `proof` needs, and the archive lacks.
  [[nodiscard]] std::vector<Interval<MeshTime>> lacked(const Row& proof) const {
    std::vector<Interval<MeshTime>> reaches;
    for (const auto proven = open_proof(unseen_.empty() ? ByteView() : proof.value).value_or(ProvenItems());
         const Summary& end : proven.ends) {
      if (unseen_.contains(end.digest)) reaches.push_back(end.reach);
    }
    return reaches;
  }

  /// Only reads, so that many devices can be gone through at once.
  const std::vector<LogSpan>& choose(const Judge& judge, const Inventory& inventory, const Search& search) {
    held_ = inventory.sealed.needed(device_, inventory.unsealed, selection_);
    // The trees say what is needed. The catalogue only says where to look first.
    if (inventory.early_items ||
        !choose_among(search.for_excerpt(volume_, device_, notes_), search.checkpoints(volume_, device_))) {
      archive::Places all;
      for (const LogId& log : logs_named(volume_, device_)) all[log] = {0, kMaxSeq + 1};
      choose_among(all, all);
    }
    if (std::ranges::any_of(spans_, [](const LogSpan& each) { return each.log.stream == Stream::stamps; }) ||
        (selection_.has(device_) && judge.former_numbers().akin_to(device_).size() > 1))
      add_tries(TryBook(judge, device_));
    return spans_;
  }

  /// Returns how many records it copied.
  std::uint64_t copy(const CoverBook& covers, VolumeWriter& excerpt, Readings& readings) {
    const auto prove_cover = [&](const LogSpan& span) {
      for (const Row& row : covers.proof_rows(span, unproven_)) excerpt.put(row);
    };
    std::uint64_t records = 0;
    for (const LogSpan& span : spans_) {
      std::optional<Seq> last;
      Interval<Counter>& hull = readings
                                    .emplace(LogId{device_, span.log.boot},
                                             Interval<Counter>{Counter::never(), {-Counter::never().ns}})
                                    ->second;
      const auto take_in = [&](const Answer& answer) { hull = hull.hull({answer.counter, answer.counter}); };
      const auto copy_entry = [&](const Entry& entry) {
        try {
          excerpt.put(entry, std::exchange(last, entry.seq) == entry.seq);
        } catch (const NotProven&) {
          return;  // Its issuer made that evidence to clash, and the excerpt will show that it is left out.
        }
        held_.insert(summary_of(entry).digest);
        held_reach_ =
            held_reach_.hull(entry.stamps.empty() ? held_reach_ : undigested_summary_of(entry).reach);
        records += entry.stamps.size();
        for (const Stamp& stamp : entry.stamps) take_in(stamp.answer);
        for (const Trail& trail : trails_in(entry)) take_in(trail.answer);
      };
      const auto copy_receipt = [&](const Receipt& receipt) {
        excerpt.put(receipt);
        held_.insert(summary_of(receipt, {}).digest);
      };
      volume_.walk(span, {.on_entry = copy_entry, .on_receipt = copy_receipt});
      prove_cover(span);
    }
    for (const Row& row : checkpoints_) excerpt.put(row);
    for (const OpenNote& note : notes_.notes()) {
      if (records == 0 && !is_a_voters(note)) continue;
      excerpt.put(excerpt_note(device_, note.bytes));
      Interval<Counter>& hull = readings.emplace(LogId{device_, note.issuer.boot}, note.span)->second;
      for (const Answer& landmark : note.landmarks) {
        held_reach_ = held_reach_.hull(reach_of(landmark).value_or(held_reach_));
        hull = hull.hull({landmark.counter, landmark.counter});
      }
      for (const LandmarkEntry& origin : note.origins) {
        held_.insert(origin.item);
        prove_cover({origin.id.log, origin.id.seq, origin.id.seq + 1});
      }
    }
    return records;
  }

  /// Once it has copied.
  [[nodiscard]] Row proof(const ItemLog& sealed, const NewItems& unsealed) const {
    return {device_key(kProofTable, device_),
            sealed.prove(device_, unsealed, {selection_, held_, held_reach_})};
  }

 private:
  /// So that each event in the excerpt is judged as it is in the archive. Other numbers are cut apart from
  /// this one, so it takes whatever they might need.
  void add_tries(const TryBook& book) {
    std::vector<LogSpan> unread = spans_;
    const auto add = [&](const StampId& id) {
      if (id.log.device != device_) return;
      const auto span = std::ranges::find(spans_, id.log, &LogSpan::log);
      if (span == spans_.end()) {
        unread.push_back(spans_.emplace_back(LogSpan{id.log, id.seq, id.seq + 1}));
      } else if (id.seq < span->first) {
        unread.push_back({id.log, id.seq, std::exchange(span->first, id.seq)});
      } else if (id.seq >= span->end) {
        unread.push_back({id.log, std::exchange(span->end, id.seq + 1), id.seq + 1});
      }
    };
    std::ranges::for_each(book.read_across_numbers(), add);
    while (!unread.empty()) {
      const std::set<StampId> needed = book.read_for(unread.back());
      unread.pop_back();
      std::ranges::for_each(needed, add);
    }
  }

  /// Returns whether it found all that is needed.
  bool choose_among(const archive::Places& places, const archive::Places& checkpointed) {
    spans_.clear();
    checkpoints_.clear();
    overlooked_ = 0;
    unseen_ = held_;
    const auto take = [&](const Entry& entry) {
      if (!wanted(entry)) return;
      const bool joins = !spans_.empty() && spans_.back().log == entry.log &&
                         (entry.log.stream == Stream::stamps || spans_.back().end >= entry.seq);
      if (!joins) spans_.push_back({entry.log, entry.seq});
      spans_.back().end = entry.seq + 1;
      unseen_.erase(summary_of(entry).digest);
    };
    for (const auto& [log, its] : places) {
      if (log.stream == Stream::journal || selection_.has(device_))
        volume_.walk(log, its,
                     {take, [&](const Receipt& each) { unseen_.erase(summary_of(each, {}).digest); }});
    }
    const auto take_checkpoint = [&](const Row& row) {
      if (unseen_.erase(summary_of(row).digest) > 0) checkpoints_.push_back(row);
    };
    for (const auto& [log, its] : checkpointed) {
      for (const auto& [first, end] : its.ranges()) {
        const Bytes past = checkpoint_keys({log, end})[0];
        volume_.scan(KeyRange{checkpoint_keys({log, first})[0], past}, take_checkpoint);
        std::ranges::for_each(volume_.view()({past, keys_under(log_key(Table::checkpoints, log), 1).to, 2}),
                              take_checkpoint);
      }
    }
    return unseen_.empty();
  }

  [[nodiscard]] bool wanted(const Entry& entry) {
    bool selected = false;
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      Timing timing = timing_of(entry, index);
      notes_.apply(timing);
      if (selection_.has(timing)) {
        selected = true;
      } else if (!is_dated(timing.answer, astray_) && rough_interval(entry.stamps[index].answer)) {
        ++overlooked_;
      }
    }
    return selected || held_.contains(summary_of(entry).digest);
  }

  const NoteBook& notes_;
  const Selection& selection_;
  DeviceId device_;
  Rows& volume_;
  bool astray_;
  std::vector<LogSpan> spans_;
  std::vector<Row> checkpoints_;
  std::set<Digest> held_;
  Interval<MeshTime> held_reach_ = Summary{}.reach;
  std::uint64_t overlooked_ = 0;
  std::uint64_t unproven_ = 0;
  std::set<Digest> unseen_;
};

/// Earlier releases took any two witnesses for neighbours, and any accuser at its word, so they gave some
/// findings a graver kind.
bool is_same_kind(const Manifest& manifest, FindingKind sealed, FindingKind found) {
  using enum FindingKind;
  const bool refutes = sealed == rewritten || sealed == postdated || sealed == contradicted;
  return sealed == found || (found == accused && sealed == flagged) ||
         (manifest.version < 3 && found == disputed && refutes);
}

/// Whether a manifest tells of all that the finding does, in whatever words.
bool owns_up_to(const Manifest& manifest, const Finding& finding) {
  const auto share = manifest.shares.find(finding.log.device);
  if (share == manifest.shares.end()) return false;
  return names_every_place(share->second.findings, finding, [&](const Finding& each) {
    return is_same_kind(manifest, each.kind, finding.kind) && (!each.stamp || each.stamp == finding.stamp) &&
           each.when.hull(finding.when) == each.when;
  });
}

/// What an earlier release did not look for is no lie, and readers say that such a root cannot show it.
bool looked_for(const Manifest& manifest, const Finding& finding) {
  const FindingKind kind = finding.kind;
  return manifest.version > (is_blind_spot(kind) ? 2 : kind == FindingKind::unwitnessed ? 1 : 0);
}

/// An earlier version lists the sources themselves.
bool tells_of_its_sources(const Manifest& sealed, const Cut& fresh) {
  const std::vector<Finding> told = Cut{.manifest = sealed}.findings_on(kWholeArchive.device);
  std::vector<Finding> found = fresh.findings_on(kWholeArchive.device);
  // It may have been made before other times were retired, and then counts their undated stamps.
  std::erase_if(found, [&](const Finding& each) {
    return each.kind == FindingKind::uncovered || is_of_a_lost_journal(each) ||
           (each.kind == FindingKind::awaited && !fresh.selection.may_miss(each));
  });
  return sealed.version < 3 || std::ranges::all_of(found, [&](const Finding& each) {
           return std::ranges::count(told, each.kind, &Finding::kind) >=
                  std::ranges::count(found, each.kind, &Finding::kind);
         });
}

bool lacks_evidence(const Manifest& sealed, const Finding& finding, const Manifest::Share& truth,
                    DeviceId device, const Roster& roster) {
  const auto alike = [&](const Finding& each) {
    return is_loss(finding.kind) ? is_loss(each.kind) || is_outstanding(each.kind)
                                 : is_same_kind(sealed, finding.kind, each.kind);
  };
  // They also held entries and receipts against the dates of keys.
  const bool by_dates = finding.kind == FindingKind::key ||
                        (finding.kind == FindingKind::unwitnessed && roster.version() > 1) ||
                        (finding.kind == FindingKind::disputed && is_revoked(roster, roster, device));
  if ((sealed.version < 3 && by_dates) || is_of_last_stamps(finding)) return false;
  return finding.kind <= FindingKind::key && !names_every_place(truth.findings, finding, alike);
}

bool names_any_of(const Finding& finding, const std::vector<LogSpan>& spans) {
  return std::ranges::any_of(spans, [&](const LogSpan& span) {
    return span.log == finding.log && span.first <= finding.last && finding.first < span.end;
  });
}

/// Leaves what it says of the entries in the excerpt. The evidence for the rest may be retired.
Manifest::Share as_shown(Manifest::Share share, Rows& excerpt, DeviceId device) {
  const std::vector<LogSpan> spans = excerpt.logs(device);
  std::erase_if(share.findings, [&](const Finding& each) {
    return !is_loss(each.kind) && !is_blind_spot(each.kind) && !names_any_of(each, spans);
  });
  StretchesByStart whole = std::exchange(share.stretches, {});
  for (const LogSpan& span : spans) {
    Interval<Counter> readings{Counter::never(), {-kMaxCounter}};
    excerpt.walk(span, {.on_entry = [&](const Entry& entry) {
                   for (const Stamp& stamp : entry.stamps)
                     readings = readings.hull({stamp.answer.counter, stamp.answer.counter});
                 }});
    for (const auto list : {&Stretches::unbroken, &Stretches::rewound}) {
      for (const Interval<Counter>& each : whole[span.log.boot].*list) {
        const Interval<Counter> part{std::max(each.earliest, readings.earliest),
                                     std::min(each.latest, readings.latest)};
        if (part.earliest <= part.latest) (share.stretches[span.log.boot].*list).push_back(part);
      }
    }
  }
  return share;
}

/// As when a segment has been attached since.
bool awaits_too_much(const Manifest& sealed, const Cut& fresh) {
  const auto awaits = [&](const std::pair<const DeviceId, Manifest::Share>& share) {
    return std::ranges::any_of(share.second.findings, [&](Finding each) {
      each.detail.clear();  // Earlier releases gave every gap the same reach.
      return each.kind == FindingKind::awaited && fresh.selection.may_miss(each);
    });
  };
  return std::ranges::any_of(sealed.shares, [&](const auto& share) {
    const auto now = fresh.manifest.shares.find(share.first);
    return awaits(share) && (now == fresh.manifest.shares.end() || !awaits(*now));
  });
}

/// How a seal's manifest would mislead the reader of an excerpt, for whoever sealed the archive wrote it.
/// Empty if it would not. `bearing` are the findings that show in the excerpt.
std::string objection_to(const Manifest& sealed, const Cut& fresh, const std::vector<Finding>& bearing,
                         const Archive& archive, Rows& excerpt) {
  if (awaits_too_much(sealed, fresh)) return "awaits records that are here";
  const bool has_retired = !archive.snapshot()->retired().empty();
  for (const Finding& finding : bearing) {
    if (!owns_up_to(sealed, finding) && looked_for(sealed, finding))
      return fmt::format("leaves out a finding ({}: {})", name(finding.kind), finding.subject());
  }
  if (!tells_of_its_sources(sealed, fresh)) return "leaves out a finding about its sources";
  for (auto [device, share] : sealed.shares) {
    if (!fresh.selection.has(device)) continue;
    const auto found = fresh.manifest.shares.find(device);
    Manifest::Share truth = found == fresh.manifest.shares.end() ? Manifest::Share() : found->second;
    if (has_retired) {
      share = as_shown(std::move(share), excerpt, device);
      truth = as_shown(std::move(truth), excerpt, device);
      truth.timeless = std::max(truth.timeless, share.timeless);
    }
    for (const Finding& finding : share.findings) {
      if (lacks_evidence(sealed, finding, truth, device, *archive.roster()))
        return fmt::format("has a finding with no evidence ({}: {})", name(finding.kind), finding.subject());
    }
    if (sealed.version > 1 ? share.timeless != truth.timeless : share.timeless > truth.timeless)
      return fmt::format("miscounts the stamps of device {} that have no time", device);
    if (sealed.version > 1 && share.stretches != truth.stretches)
      return fmt::format("gives another account of the counter of device {}", device);
  }
  return {};
}

bool open_account(Seal& seal, const Manifest& fresh) {
  return std::ranges::all_of(seal.manifest.value().shares, [&](auto& each) {
    const auto known = fresh.shares.find(each.first);
    return open_pages(each.first, each.second,
                      known != fresh.shares.end() ? known->second.pages : std::vector<Page>(), fresh.secret(),
                      [&](const Page& page) { return seal.log.text_of(each.first, page); });
  });
}

/// Another version of this program may word its findings differently, which alone would change the root. So
/// an archive that is as it was sealed is cut under that seal's manifest, a countersigned one if there is
/// any.
void adopt_seal(const Archive& archive, const Stocktake& stock, Rows& excerpt,
                const std::vector<Finding>& bearing, Excerpted& made) {
  Cut& cut = made.cut;
  const Cut fresh = cut;
  for (const SealHead& head : heads_of_seals(archive)) {
    Seal seal = head.may_cover(stock.manifest) ? read_seal(head) : Seal();
    if (!seal.manifest || !stock.is_covered_by(*seal.manifest) || !cut.countersignature.empty() ||
        !open_account(seal, stock.manifest))
      continue;
    std::vector<Finding> added;
    std::vector<Finding> owed;
    for (const Finding& finding : bearing) {
      const bool beside = may_lie_beside(*seal.manifest, finding) && !owns_up_to(*seal.manifest, finding) &&
                          backing_of(finding, excerpt, *archive.roster()) == Backing::evidence;
      (beside ? added : owed).push_back(finding);
    }
    if (const std::string objection = objection_to(*seal.manifest, fresh, owed, archive, excerpt);
        !objection.empty()) {
      made.passed_over =
          fmt::format("the manifest of root {} {}", seal.folder.filename().string(), objection);
      continue;
    }
    cut.manifest = std::move(*seal.manifest);
    if (reply_is_intact(seal) != Intact::no) cut.countersignature = seal.countersignature;
    cut.sealed = true;
    cut.added = std::move(added);
  }
  if (cut.manifest.version > 1) cut.overlooked = 0;
}

/// Whether a finding shows in the timeline of an excerpt that holds these spans.
bool bears_on(const Finding& finding, const Selection& selection, const std::vector<LogSpan>& spans) {
  return selection.may_miss(finding) || (casts_doubt(finding.kind) && selection.has(finding.log.device)) ||
         (is_remark(finding.kind) && names_any_of(finding, spans));
}

/// A sealed try bears on the time up to its retry, of which its own segment knows nothing.
void tell_of_retired(const Archive& archive, const std::vector<Interval<MeshTime>>& lacked,
                     std::vector<Finding>& missing) {
  if (lacked.empty() || archive.snapshot()->retired().empty()) return;
  Interval<MeshTime> when = lacked[0];
  for (const Interval<MeshTime>& each : lacked) when = when.hull(each);
  missing.push_back({.log = kWholeArchive,
                     .kind = FindingKind::awaited,
                     .detail = kNeedsRetired,
                     .when = when.earliest <= when.latest ? when : kAllTime});
}

bool hides_unsalted_findings(const Manifest& manifest, const Shown& shown) {
  const auto is_hidden = [&](const Statement& each) {
    const bool is_salted = each.line.find(' ') < each.line.find('\t');
    return !is_salted && each.finding && !shown.finding(*each.finding);
  };
  return std::ranges::any_of(manifest.shares, [&](const auto& each) {
    return std::ranges::any_of(each.second.statements, is_hidden) ||
           std::ranges::any_of(each.second.pages, [&](const Page& page) {
             return !page.content->secret && !std::ranges::all_of(page.content->findings, shown.finding);
           });
  });
}

Shown shown_with(const Cut& cut, std::map<DeviceId, std::vector<LogSpan>>& spans, const Readings& readings,
                 const std::set<DeviceId>& voters) {
  const Selection& selection = cut.selection;
  return {[&](const Finding& finding) {
            const auto bears_out = [&](const Finding& added) {
              return is_of_a_lost_journal(added) && added.first == finding.log.device &&
                     shows_a_lost_journal(finding);
            };
            return std::ranges::any_of(cut.added, bears_out) ||
                   names_any_of(finding, spans[finding.log.device]) || bears_on(finding, selection, {});
          },
          [&](const LogId& log, Interval<Counter> stretch) {
            const auto [first, end] = readings.equal_range(log);
            return (selection.has(log.device) || voters.contains(log.device)) &&
                   std::any_of(first, end, [&](const auto& each) { return each.second.overlaps(stretch); });
          }};
}

}  // namespace

Excerpted write_excerpt(const Archive& archive, const Selection& selection, const std::filesystem::path& file,
                        std::size_t threads) {
  if (archive.excerpt())
    throw BadInput(
        "an excerpt can be cut only from the whole archive, which proves that nothing is left out");
  const Judge judge(archive, threads);
  Excerpted made{.cut = {selection}};
  const Search search(judge, selection.during);
  const Draft draft(file);
  {
    VolumeWriter excerpt(draft.path(), archive.roster()->scheme());
    std::mutex mutex;
    std::map<DeviceId, std::vector<LogSpan>> spans;
    Readings readings;
    std::set<DeviceId> voters;
    std::vector<Row> proofs;
    std::vector<Row> early_proofs;
    std::vector<Interval<MeshTime>> lacked;
    std::uint64_t unproven = 0;
    const Stocktake stock =
        take_stock(judge, threads,
                   [&](DeviceId device, Rows& volume, const Inventory& inventory, const Dossier& dossier) {
                     NoteBook notes = search.notes(device, dossier, NoteUse::full);
                     notes.sign_amendments();
                     if (!notes.problems().empty())
                       throw NotProven(fmt::format("device {}: {}. Run `meshtime reconcile` again", device,
                                                   notes.problems()[0]));
                     Cutter cutter(notes, selection, device, volume, judge.flags().is_astray());
                     const std::vector<LogSpan>& chosen = cutter.choose(judge, inventory, search);
                     const std::lock_guard lock(mutex);
                     spans[device] = chosen;
                     if (std::ranges::any_of(notes.notes(), is_a_voters)) voters.insert(device);
                     made.cut.overlooked += cutter.overlooked();
                     made.records += cutter.copy(judge.covers(), excerpt, readings);
                     unproven += cutter.unproven();
                     proofs.push_back(cutter.proof(inventory.sealed, inventory.unsealed));
                     std::ranges::copy(cutter.lacked(proofs.back()), std::back_inserter(lacked));
                     if (inventory.early_items)
                       early_proofs.push_back(cutter.proof({}, *inventory.early_items));
                   });
    archive.require_current_roster();
    made.missing = judge.general_findings();
    std::erase_if(made.missing, [&](const Finding& each) { return !selection.may_miss(each); });
    made.cut.manifest = stock.manifest;
    std::vector<Finding> bearing;
    for (const auto& [device, share] : stock.manifest.shares) {
      for (const Finding& finding : share.findings) {
        if (is_of_a_lost_journal(finding)) bearing.push_back(finding);
        if (device == kWholeArchive.device) continue;
        if (selection.may_miss(finding)) made.missing.push_back(finding);
        if (bears_on(finding, selection, spans[device])) bearing.push_back(finding);
      }
    }
    tell_of_retired(archive, lacked, made.missing);
    if (unproven > 0 && !archive.snapshot()->retired().empty()) {
      made.missing.push_back({.log = kWholeArchive,
                              .kind = FindingKind::awaited,
                              .detail = kCoverNeedsRetired,
                              .when = kAllTime});
    }
    adopt_seal(archive, stock, excerpt, bearing, made);
    const Shown shown = shown_with(made.cut, spans, readings, voters);
    made.is_guessable = hides_unsalted_findings(made.cut.manifest, shown);
    for (const Row& row : excerpt_header(*archive.roster(), made.cut, shown)) excerpt.put(row);
    for (const Row& row : made.cut.manifest.version < 3 ? early_proofs : proofs) excerpt.put(row);
    excerpt.commit();
  }
  using std::filesystem::perms;
  change_mode(draft.path(), perms::group_read | perms::others_read, std::filesystem::perm_options::add);
  if (made.records > 0) rename_durably(draft.path(), file);
  return made;
}

}  // namespace meshtime::inquiry
