// The command that proves how near to one instant several controllers fired.
#include <fmt/core.h>

#include "common/base/error.h"
#include "device/record/marks.h"
#include "exhibits.h"
#include "inquiry/judge/clean_stop.h"
#include "inquiry/names.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

/// One controller's. It may have been anywhere from the first of its stamps to the last.
struct Shot {
  std::string name;
  std::set<std::string> ids;
  std::map<Digest, std::set<std::string>> ids_of_file;  ///< A span's two ends are of one file.
  std::optional<Interval<Nanos>> late;
  std::string fault;  ///< Why nothing is proven, if so.
  std::string caution;
};

/// Times can be compared only on one of these.
using Scale = std::pair<EraId, GroupId>;

/// Whether the other end of a span may be missing from the `given` records of its shot.
bool may_be_half(const VerifiedRecord& record, const Shot& given, const Exhibits& exhibits) {
  const Entry& entry = record.entry;
  if (given.ids_of_file.at(record.stamp().digest).size() > 1) return false;
  if (is_a_parted_end(entry, record.index)) return true;
  // Releases up to 0.7 did not mark that.
  if (entry.stamps.size() < kMaxStamps || exhibits.holds(entry.log, entry.seq + 1)) return false;
  const Judge* judge = exhibits.archive_judge();
  const auto ends_here = [&](const Finding& each) {
    return each.log == entry.log && each.first == entry.seq + 1 && each.detail == kStoppedCleanly;
  };
  return judge == nullptr ||
         std::ranges::none_of(judge->dossier(entry.log.device, false).findings(), ends_here);
}

std::map<DeviceId, Shot> shots_of(const Arguments& arguments, const Exhibits& exhibits, MeshTime target) {
  const bool by_group = arguments.has("--group");
  std::map<DeviceId, Shot> shots;
  std::optional<Scale> scale;
  std::vector<VerifiedRecord> records;
  for (const std::string& given : arguments.list("RECORD"))
    std::ranges::move(exhibits.with_its_batch(exhibits.open_event(given)), std::back_inserter(records));
  for (const VerifiedRecord& record : records) {
    Shot& shot = shots[issuer_now(record.entry, *exhibits.roster())];
    shot.ids.insert(to_string(record.id()));
    shot.ids_of_file[record.stamp().digest].insert(to_string(record.id()));
  }
  for (const VerifiedRecord& record : records) {
    Shot& shot = shots[issuer_now(record.entry, *exhibits.roster())];
    shot.name = issuer_name(record.entry, *exhibits.roster());
    const Timed timed = exhibits.time(record);
    if (!timed.problems.empty()) throw NotProven(timed.problems[0]);
    Judgement judgement = exhibits.judge(record);
    judgement.add(timed.of_notes.caution, false);
    if (!judgement.caution.empty()) shot.caution = judgement.caution;
    const Answer& answer = timed.timing.answer;
    const auto& bounds = by_group ? answer.group_interval : answer.interval;
    if (judgement.in_doubt || exhibits.may_lack_flags(record)) {
      shot.fault = "a stamp is in doubt";
    } else if (timed.timing.no_later_than) {
      shot.fault = "a stamp may be a retry, made after the shot";
    } else if (may_be_half(record, shot, exhibits)) {
      shot.fault = "its batch may go on in another entry: give the other end's record, or an archive with it";
    } else if (!in_range(bounds)) {
      shot.fault = by_group ? "a stamp has no group interval" : "a stamp has no mine-wide interval";
    } else {
      const Scale own{answer.era, by_group ? answer.group : GroupId{}};
      if (scale.value_or(own) != own)
        throw NotProven(fmt::format("{} is of another {} than those before it, so they share no instant",
                                    to_string(record.id()), scale->first != own.first ? "era" : "group"));
      scale = own;
      const Interval<Nanos> late{bounds->earliest - target, bounds->latest - target};
      shot.late = late.hull(shot.late.value_or(late));
    }
  }
  for (auto& [device, shot] : shots) {
    if (!shot.fault.empty()) shot.late.reset();
  }
  return shots;
}

std::string_view verdict_on(const Shot& shot, Interval<Nanos> allowed) {
  if (shot.late && allowed.holds(*shot.late)) return "within";
  return shot.late && !allowed.overlaps(*shot.late) ? "outside" : "unproven";
}

Json to_json(DeviceId device, const Shot& shot, std::string_view verdict) {
  Json ids = Json::array();
  for (const std::string& id : shot.ids) ids.push(id);
  return Json::object()
      .set("device", device)
      .set("name", shot.name)
      .set("ids", ids)
      .set("verdict", verdict)
      .set("late_least_ns", shot.late ? Json::nanos(shot.late->earliest) : Json())
      .set("late_most_ns", shot.late ? Json::nanos(shot.late->latest) : Json())
      .set("fault", shot.fault)
      .set("caution", shot.caution);
}

int run_shots(const Arguments& arguments) {
  const Interval<Nanos> at = parse_time(arguments.text("--at"), zone());
  if (at.width() != 0) throw BadInput("--at must be one instant, and not a whole day");
  const auto limit = static_cast<Nanos>(arguments.number("--within-us", 0.001, 1e9) * kMicrosecond);
  const std::int64_t controllers = arguments.integer("--controllers", 1, 1'000'000);
  const Exhibits exhibits(arguments);
  const std::map<DeviceId, Shot> shots = shots_of(arguments, exhibits, {at.earliest});
  if (std::ssize(shots) > controllers)
    throw BadInput(
        fmt::format("the records are of {} devices, but --controllers is {}", shots.size(), controllers));

  std::int64_t within = 0;
  Json rows = Json::array();
  std::vector<std::string> lines;
  for (const auto& [device, shot] : shots) {
    const std::string_view verdict = verdict_on(shot, {-limit, limit});
    within += verdict == "within" ? 1 : 0;
    rows.push(to_json(device, shot, verdict));
    lines.push_back(fmt::format("{}: {}, {}{}{}", describe_issuer(device, shot.name), verdict,
                                shot.late ? format_gap(*shot.late) + " after the time" : shot.fault,
                                shot.caution.empty() ? "" : ". Caution: ", shot.caution));
  }
  const bool proven = within == controllers;
  const std::int64_t missing = controllers - std::ssize(shots);
  if (arguments.json()) {
    print(Json::object()
              .set("proven", proven)
              .set("controllers", controllers)
              .set("within", within)
              .set("missing", missing)
              .set("flags_checked", exhibits.checks_flags())
              .set("shots", rows));
    return proven ? kYes : kNo;
  }
  print_line(fmt::format("{}: {} of {} controllers stamped a shot within {} of the time",
                         proven ? "PROVEN" : "NOT PROVEN", within, controllers, format_span(limit)));
  for (const std::string& line : lines) print_line(line);
  if (missing > 0) print_line(fmt::format("{} gave no record", missing));
  exhibits.print_judgement({});
  return proven ? kYes : kNo;
}

}  // namespace

void add_shots_command(Commands& commands) {
  commands.push_back(
      {"shots", "Prove that each of several controllers fired near enough to one instant",
       with_trust(
           {{"RECORD", Parameter::one_or_more, "Records, or with --archive ids. One device's make one shot"},
            {"--at", Parameter::required, "The mesh time that they aimed at, as TAI nanoseconds or a date"},
            {"--controllers", Parameter::required, "How many devices were to fire"},
            {"--within-us", Parameter::optional, "How early or late each may have been", "200"},
            {"--group", Parameter::flag, "They went by their group's time"},
            {"--archive", Parameter::optional, "Take ids, flags, notes and the roster from this archive"}}),
       run_shots});
}

}  // namespace meshtime::cli
