// The command that orders two events.
#include <fmt/core.h>

#include "archive_report.h"
#include "common/base/error.h"
#include "exhibits.h"
#include "host/os/files.h"
#include "inquiry/names.h"
#include "inquiry/reconcile.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

/// One side of a comparison.
struct Party {
  VerifiedRecord record;
  Judgement judgement;
  Timing timing;
  std::set<std::string> signers;  ///< Of the notes that were applied.
};

Party party_of(const Exhibits& exhibits, const Arguments& arguments, const std::string& name) {
  Party party{exhibits.open(name)};
  party.timing = timing_of(party.record.entry, party.record.index);
  party.judgement = exhibits.judge(party.record);
  party.timing.in_doubt = party.judgement.in_doubt;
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

Json to_json(const Party& party, const Exhibits& exhibits) {
  Json signers = Json::array();
  for (const std::string& signer : party.signers) signers.push(signer);
  const Json json = exhibits.with_judgement(cli::to_json(party.timing.answer), party.judgement);
  return with_witnessing(json, witnessing_of(party.record.corroboration))
      .set("id", to_string(party.record.id()))
      .set("device", party.timing.device)
      .set("name", exhibits.roster()->entry(party.timing.device).value_or(RosterEntry{}).name)
      .set("label", party.record.stamp().label)
      .set("place", place_of(party.record.entry, *exhibits.roster()))
      .set("note_signers", signers);
}

void print_party(std::string_view label, const Party& party, const Exhibits& exhibits) {
  const Event event{.id = party.record.id(),
                    .timing = party.timing,
                    .label = party.record.stamp().label,
                    .place = place_of(party.record.entry, *exhibits.roster())};
  print_row(label, describe_event(event, *exhibits.roster()));
  print_row("", describe_witnessing(witnessing_of(party.record.corroboration)));
  for (const std::string& signer : party.signers) print_row("", "with notes signed by " + signer);
  exhibits.print_judgement(party.judgement);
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
  const bool in_doubt = first.timing.in_doubt || second.timing.in_doubt;
  if (arguments.json()) {
    print(Json::object()
              .set("order", name(found.order))
              .set("gap_least_ns", gap ? Json::nanos(gap->earliest) : Json())
              .set("gap_most_ns", gap ? Json::nanos(gap->latest) : Json())
              .set("basis", gap ? Json(name(found.basis)) : Json())
              .set("conflict", found.conflict)
              .set("in_doubt", in_doubt)
              .set("flags_checked", exhibits.checks_flags())
              .set("first", to_json(first, exhibits))
              .set("second", to_json(second, exhibits)));
    return kYes;
  }
  print_row("Order", found.order == Order::cannot_tell
                         ? "cannot tell"
                         : fmt::format("{0}: the first event came {0} the second", name(found.order)));
  if (gap) print_row("Gap", fmt::format("second minus first is {} of true time", format_gap(*gap)));
  print_row("Rests on", in_doubt ? "nothing: the time of a stamp is in doubt"
                        : found.conflict
                            ? "nothing: their scales contradict each other, so an issuer was faulty"
                            : describe(found.basis));
  print_party("First", first, exhibits);
  print_party("Second", second, exhibits);
  return kYes;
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
