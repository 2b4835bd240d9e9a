// The command that orders two events.
#include <fmt/core.h>

#include "archive_report.h"
#include "common/base/error.h"
#include "device/record/tries.h"
#include "exhibits.h"
#include "host/os/files.h"
#include "inquiry/names.h"
#include "inquiry/pairs/pair_book.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

/// One side of a comparison.
struct Party {
  VerifiedRecord record;
  DeviceId issuer = 0;  ///< See `issuer_now`.
  Judgement judgement;
  Timing timing;
  std::set<std::string> signers;  ///< Of the notes that were applied.
};

Party party_of(const Exhibits& exhibits, const Arguments& arguments, const std::string& name) {
  std::vector<Bytes> notes;
  for (const std::string& file : arguments.list("--note")) {
    const MappedFile note = map_file(file, kMaxSignedNoteBytes);
    notes.emplace_back(note.bytes.begin(), note.bytes.end());
  }
  Party party{exhibits.open_event(name)};
  party.issuer = issuer_now(party.record.entry, *exhibits.roster());
  Timed timed = exhibits.time(party.record, notes);
  if (!timed.problems.empty()) throw NotProven(timed.problems[0]);
  party.judgement = exhibits.judge(party.record);
  party.judgement.add(timed.of_notes.caution, false);
  party.judgement.in_doubt = party.judgement.in_doubt || exhibits.may_lack_flags(party.record);
  party.signers = std::move(timed.signers);
  party.timing = std::move(timed.timing);
  party.timing.witnessing = witnessing_of(party.record.stamp().answer, party.record.corroboration);
  party.timing.in_doubt = party.judgement.in_doubt;
  return party;
}

Json to_json(const Party& party, const Exhibits& exhibits) {
  Json signers = Json::array();
  for (const std::string& signer : party.signers) signers.push(signer);
  const Json json = exhibits.with_judgement(cli::to_json(party.timing.answer), party.judgement);
  return with_witnessing(json, party.timing.witnessing)
      .set("id", to_string(party.record.id()))
      .set("device", party.timing.device)
      .set("name", issuer_name(party.record.entry, *exhibits.roster()))
      .set("label", party.record.stamp().label)
      .set("place", place_of(party.record.entry, party.timing.likely(), *exhibits.roster()))
      .set("note_signers", signers);
}

/// The range that an order rests on, if it is not the one that is shown anyway.
void print_range_used(const Timing& timing, Basis basis) {
  const auto shown = shown_time(timing);
  const auto print_range = [&](std::string_view scale, const auto& range, bool utc) {
    if (!range || !shown) return;
    const Interval<Nanos> bounds{range->earliest.ns, range->latest.ns};
    if (bounds != shown->bounds) print_row("", fmt::format("{}, {}", scale, format_bounds(bounds, utc)));
  };
  if (basis == Basis::group) print_range("by its group's clock", timing.answer.group_interval, false);
  if (basis == Basis::mine || basis == Basis::calendars)
    print_range("by the mine's clock", timing.answer.interval, false);
  if (basis == Basis::landmarks && timing.hindsight)
    print_range("in hindsight time", std::optional(timing.hindsight->bounds), false);
  if (basis == Basis::true_time) print_range("in true time", timing.answer.true_interval, true);
  if (basis == Basis::counter) print_row("", fmt::format("by its counter, {} ns", timing.answer.counter.ns));
}

void print_party(std::string_view label, const Party& party, Basis basis, const Exhibits& exhibits) {
  const Event event{.id = party.record.id(),
                    .timing = party.timing,
                    .label = party.record.stamp().label,
                    .place = place_of(party.record.entry, party.timing.likely(), *exhibits.roster()),
                    .issuer = party.issuer,
                    .name = issuer_name(party.record.entry, *exhibits.roster())};
  print_row(label, describe_event(event));
  print_range_used(party.timing, basis);
  print_row("", describe_witnessing(party.timing.witnessing));
  for (const std::string& signer : party.signers) print_row("", "with notes signed by " + signer);
  for (const Tries tries = exhibits.tries_of(event.id).value_or(Tries{}); const StampId& id : tries.others)
    print_row("", "also tried as " + to_string(id));
  exhibits.print_judgement(party.judgement);
}

std::string_view describe(Basis basis) {
  constexpr std::array<std::string_view, 7> kWords{
      "nothing: they share no scale",
      "their one device's counter, if it kept its rating in between",
      "the intervals of their one group",
      "the mine-wide intervals",
      "the bounds on true time",
      "notes, which tie them through their own counters to moments of good time, or to the voters' counters",
      "calendars, which carried the mine's time through a blackout between them. If most were set meanwhile, "
      "the gap is wrong by as much"};
  return kWords.at(static_cast<std::size_t>(basis));
}

std::string describe(const TiedGap& tied) {
  const std::string source =
      tied.hops == 0
          ? "the times in the trails of their two devices and of their neighbours"
          : fmt::format("the links between their two devices, {} {} apart, as those on the way logged them",
                        tied.hops, tied.hops == 1 ? "hop" : "hops");
  return fmt::format(
      "{}. Both issuers' counters must have kept their ratings for {}. One device in each neighbourhood may "
      "have lied or forged its trail, but not two{}",
      source, format_span(tied.trails.hull({0, 0}).width()),
      tied.by_a_vehicle ? ", and not the vehicle that made a stamp" : "");
}

void print_order(const Comparison& found, const Party& earlier, const Exhibits& exhibits) {
  if (found.order == Order::cannot_tell) return print_row("Order", name(found.order));
  print_row("Order", fmt::format("{0}{1}: the first event came {0} the second", name(found.order),
                                 found.witnessed ? "" : ", on the issuers' word"));
  const auto& within = earlier.timing.witnessing.within;
  const Nanos least = std::min(std::abs(found.gap.value_or(Interval<Nanos>{}).earliest),
                               std::abs(found.gap.value_or(Interval<Nanos>{}).latest));
  std::string verdict = "two neighbours of each did not sign for enough to bear that order out";
  if (found.gap && within && *within >= least) {
    verdict = fmt::format(
        "neighbours first saw the earlier stamp up to {} after its time, so {} could have made it after the "
        "later event",
        format_span(*within), exhibits.describe(earlier.issuer));
  }
  print_row("If one lied",
            found.witnessed
                ? "the stamps' order still holds: neighbours had the earlier one before the time of the later"
                : verdict);
}

bool are_tries_of_one_event(const VerifiedRecord& first, const VerifiedRecord& second) {
  if (first.id() == second.id()) return false;
  for (const KeyedStamp& one : keyed_stamps(first.entry)) {
    for (const KeyedStamp& other : keyed_stamps(second.entry)) {
      if (one.id == first.id() && other.id == second.id() && one.event == other.event) return true;
    }
  }
  return false;
}

Comparison tightest(const Timing& first, const Timing& second, const Exhibits& exhibits) {
  const Judge* judge = exhibits.archive_judge();
  return judge != nullptr ? PairBook(judge->archive(), judge->catalogue()).compare(first, second)
                          : Comparison{};
}

Json edge(const std::optional<Interval<Nanos>>& gap, bool most) {
  return gap ? Json::nanos(most ? gap->latest : gap->earliest) : Json();
}

int run_compare(const Arguments& arguments) {
  const Exhibits exhibits(arguments);
  const Party first = party_of(exhibits, arguments, arguments.text("FIRST"));
  const Party second = party_of(exhibits, arguments, arguments.text("SECOND"));
  const bool one_event = first.issuer == second.issuer && are_tries_of_one_event(first.record, second.record);
  const Comparison found = one_event ? Comparison{} : compare(first.timing, second.timing);
  const auto& gap = found.gap;
  // Trails can be signed anew until an archive has them, so their gap only stands beside the other.
  const Comparison by_trails = one_event ? Comparison{} : tightest(first.timing, second.timing, exhibits);
  const auto& tied = by_trails.tied;
  const auto narrowed = tied ? by_trails.gap : std::nullopt;
  const bool in_doubt = first.timing.in_doubt || second.timing.in_doubt;
  std::string rests_on(describe(found.basis));
  if (found.conflict) rests_on = "nothing: their scales contradict each other, so an issuer was faulty";
  if (!found.conflict && (first.timing.no_later_than || second.timing.no_later_than))
    rests_on = "the latest that an event can have been, as its stamp may be a retry. That bounds no gap";
  if (in_doubt) rests_on = "nothing: the time of a stamp is in doubt";
  if (one_event) rests_on = "nothing: they are tries of one event";
  const int code = in_doubt ? kNo : kYes;
  if (arguments.json()) {
    print(Json::object()
              .set("order", name(found.order))
              .set("order_witnessed", found.order == Order::cannot_tell ? Json() : Json(found.witnessed))
              .set("gap_least_ns", edge(gap, false))
              .set("gap_most_ns", edge(gap, true))
              .set("without_trails_least_ns", edge(gap, false))
              .set("without_trails_most_ns", edge(gap, true))
              .set("with_trails_least_ns", edge(narrowed, false))
              .set("with_trails_most_ns", edge(narrowed, true))
              .set("with_trails_rests_on", tied ? Json(describe(*tied)) : Json())
              .set("basis", gap ? Json(name(found.basis)) : Json())
              .set("hops", tied && tied->hops > 0 ? Json(tied->hops) : Json())
              .set("rests_on", rests_on)
              .set("conflict", found.conflict)
              .set("in_doubt", in_doubt)
              .set("flags_checked", exhibits.checks_flags())
              .set("first", to_json(first, exhibits))
              .set("second", to_json(second, exhibits)));
    return code;
  }
  print_order(found, found.order == Order::after ? second : first, exhibits);
  if (gap) print_row("Gap", fmt::format("second minus first is {} of true time", format_gap(*gap)));
  print_row("Rests on", rests_on);
  if (tied && narrowed)
    print_row("With trails", fmt::format("{}, by {}", format_gap(*narrowed), describe(*tied)));
  print_party("First", first, found.basis, exhibits);
  print_party("Second", second, found.basis, exhibits);
  return code;
}

}  // namespace

void add_compare_command(Commands& commands) {
  commands.push_back(
      {"compare", "Say whether one event came before or after another, or that nobody can tell",
       with_trust(
           {{"FIRST", Parameter::required, "A record, or with --archive an id"},
            {"SECOND", Parameter::required, "Another"},
            {"--archive", Parameter::optional, "Take ids, flags, notes and the roster from this archive"},
            {"--note", Parameter::any_number, "A note from `export` to apply; may be repeated"}}),
       run_compare});
}

}  // namespace meshtime::cli
