// The commands that question single records: compare and trace.
#include <fmt/core.h>

#include "common/base/error.h"
#include "common/utc/utc.h"
#include "exhibits.h"
#include "host/os/files.h"
#include "inquiry/note.h"
#include "inquiry/reconcile.h"
#include "inquiry/trace.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

/// One side of a comparison.
struct Party {
  VerifiedRecord record;
  Timing timing;
  std::set<std::string> signers;  ///< Of the notes that were applied.
};

Party party_of(const Exhibits& exhibits, const Arguments& arguments, const std::string& name) {
  Party party{exhibits.open(name)};
  party.timing = timing_of(party.record.entry, party.record.index);
  std::vector<Bytes> notes =
      exhibits.archive() != nullptr ? exhibits.archive()->notes(party.timing.device) : std::vector<Bytes>();
  for (const std::string& file : arguments.list("--note")) {
    const MappedFile note = map_file(file, kMaxSignedNoteBytes);
    notes.emplace_back(note.bytes.begin(), note.bytes.end());
  }
  std::vector<std::string> problems;
  const NoteBook book(notes, exhibits.roster(), problems);
  if (!problems.empty()) throw NotProven(problems[0]);
  for (const std::size_t place : book.apply(party.timing))
    party.signers.insert(to_hex(book.at(place).signer));
  return party;
}

Json to_json(const Party& party) {
  Json signers = Json::array();
  for (const std::string& signer : party.signers) signers.push(signer);
  return cli::to_json(party.timing.answer)
      .set("id", to_string(party.record.id()))
      .set("device", party.timing.device)
      .set("note_signers", signers)
      .set("caution", party.record.caution.empty() ? Json() : Json(party.record.caution));
}

void print_party(std::string_view label, const Party& party) {
  const auto when = rough_interval(party.timing.answer);
  print_row(label, fmt::format("{}, {}{}", to_string(party.record.id()), name(party.timing.answer.status),
                               when ? fmt::format(", {} +- {}", format_utc(when->middle().ns),
                                                  format_span(when->half_width()))
                                    : ""));
  for (const std::string& signer : party.signers) print_row("", "with notes signed by " + signer);
  if (!party.record.caution.empty()) print_row("Caution", party.record.caution);
}

std::string_view describe(Basis basis) {
  constexpr std::array<std::string_view, 6> kWords{
      "nothing: they share no scale",
      "their one device's counter, if it kept its rating in between",
      "the intervals of their one group",
      "the mine-wide intervals",
      "the bounds on true time",
      "notes, which tie them through their own counters to moments when both had good time"};
  return kWords.at(static_cast<std::size_t>(basis));
}

int run_compare(const Arguments& arguments) {
  const Exhibits exhibits(arguments);
  const Party first = party_of(exhibits, arguments, arguments.text("FIRST"));
  const Party second = party_of(exhibits, arguments, arguments.text("SECOND"));
  const Comparison found = compare(first.timing, second.timing);
  const auto& gap = found.gap;
  if (arguments.json()) {
    print(Json::object()
              .set("order", name(found.order))
              .set("gap_least_ns", gap ? Json::nanos(gap->earliest) : Json())
              .set("gap_most_ns", gap ? Json::nanos(gap->latest) : Json())
              .set("basis", gap ? Json(name(found.basis)) : Json())
              .set("conflict", found.conflict)
              .set("first", to_json(first))
              .set("second", to_json(second)));
    return kYes;
  }
  print_row("Order", found.order == Order::cannot_tell
                         ? "cannot tell"
                         : fmt::format("{0}: the first event came {0} the second", name(found.order)));
  if (gap) print_row("Gap", fmt::format("second minus first is {} of true time", format_gap(*gap)));
  print_row("Rests on", found.conflict
                            ? "nothing: their scales contradict each other, so an issuer was faulty"
                            : describe(found.basis));
  print_party("First", first);
  print_party("Second", second);
  return kYes;
}

std::string_view name_of(Traced scale) {
  return scale == Traced::mine ? "mine-wide" : scale == Traced::group ? "group" : "true time";
}

Json to_json(const Strand& strand) {
  Json hops = Json::array();
  for (const Hop& hop : strand.hops) {
    hops.push(Json::object()
                  .set("device", hop.device.device)
                  .set("half_width_ns", Json::nanos(hop.half_width))
                  .set("link_ns", Json::nanos(hop.link))
                  .set("seconded_by", hop.second));
  }
  return Json::object()
      .set("scale", name_of(strand.scale))
      .set("required", strand.required)
      .set("agrees", strand.traced ? Json(strand.agrees()) : Json())
      .set("stated_earliest_ns", Json::nanos(strand.stated.earliest))
      .set("stated_latest_ns", Json::nanos(strand.stated.latest))
      .set("earliest_ns", strand.traced ? Json::nanos(strand.traced->earliest) : Json())
      .set("latest_ns", strand.traced ? Json::nanos(strand.traced->latest) : Json())
      .set("trails", strand.trails)
      .set("by_witnesses", strand.by_witnesses)
      .set("hops", hops);
}

void print_strand(const Strand& strand, const Exhibits& exhibits) {
  print_line(fmt::format("\nThe {} bound, back to {}", name_of(strand.scale),
                         strand.scale == Traced::true_time ? "an anchor" : "its datum"));
  const auto show = [](std::string_view label, Interval<Nanos> bounds) {
    print_row(label, fmt::format("{} +- {}", format_utc(bounds.middle()), format_span(bounds.half_width())));
  };
  show("  Stated", strand.stated);
  if (!strand.traced) {
    return print_row("  Traced", strand.required
                                     ? "NO: the archive lacks the trails of a path"
                                     : "no: the source was out of reach, and the bound is an ageing memory");
  }
  show("  Traced", *strand.traced);
  print_row("  Verdict", fmt::format("{}, by a round of {} signed trails",
                                     strand.agrees() ? "they agree" : "THEY DISAGREE", strand.trails));
  if (strand.by_witnesses)
    print_row("  Last hop", "from the record itself, as the issuer's trails do not reach");
  for (std::size_t each = 0; each < strand.hops.size(); ++each) {
    const Hop& hop = strand.hops[each];
    const std::string how = hop.feed ? "its own feed"
                            : each == 0
                                ? "a member of the datum"
                                : fmt::format("link +- {}{}", format_span(hop.link),
                                              hop.second ? fmt::format(", seconded by {}", *hop.second) : "");
    print_line(fmt::format("  {:>3}  {:<14} +- {:<9} {}", each, exhibits.describe(hop.device.device),
                           format_span(hop.half_width), how));
  }
}

int run_trace(const Arguments& arguments) {
  const Exhibits exhibits(arguments);
  const VerifiedRecord record = exhibits.open(arguments.text("RECORD"));
  const std::vector<Strand> strands = Tracer(*exhibits.archive()).trace(record);
  const bool full = traced_in_full(strands);
  if (arguments.json()) {
    Json all = Json::array();
    for (const Strand& strand : strands) all.push(to_json(strand));
    print(Json::object().set("id", to_string(record.id())).set("traced", full).set("strands", all));
  } else {
    print_line(fmt::format("{}: {} {}", full ? "TRACED" : "NOT TRACED", to_string(record.id()),
                           strands.empty() ? "states no bound, as its issuer was unsynchronized"
                           : full          ? "agrees with the bounds recomputed from link samples alone"
                                           : "verifies, but the trails do not bear it out"));
    for (const Strand& strand : strands) print_strand(strand, exhibits);
  }
  return full ? kYes : kNo;
}

}  // namespace

void add_record_commands(Commands& commands) {
  commands.push_back(
      {"compare", "Say whether one event came before or after another, or that nobody can tell",
       with_trust({{"FIRST", Parameter::required, "A record, or with --archive an id"},
                   {"SECOND", Parameter::required, "Another"},
                   {"--archive", Parameter::optional, "Take ids, notes and the roster from this archive"},
                   {"--note", Parameter::any_number, "A note from `export` to apply; may be repeated"}}),
       run_compare});
  commands.push_back(
      {"trace", "Follow a stamp hop by hop back to its datum and its anchor",
       with_trust({{"RECORD", Parameter::required, "A record, or its id"},
                   {"--archive", Parameter::required, "The archive that holds the mine's trails"}}),
       run_trace});
}

}  // namespace meshtime::cli
