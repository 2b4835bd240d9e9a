#include "archive_report.h"

#include <fmt/format.h>

#include "command.h"
#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "inquiry/custody/countersignature.h"
#include "inquiry/intake/readings.h"
#include "inquiry/issuers.h"
#include "inquiry/names.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

std::string describe_root(const std::string& root, ByteView countersignature) {
  if (countersignature.empty()) return root + ", not countersigned";
  try {
    return fmt::format("{}, with a countersignature dated {} (check it with `openssl ts -verify`)", root,
                       read_countersignature(countersignature).describe());
  } catch (const NotProven&) {
    return root + ", with a damaged countersignature";
  }
}

/// As in `: after 08:04:23`, for what is missing from some time on.
std::string describe_when(const Finding& finding) {
  const auto show = [](MeshTime time) { return format_time(time.ns, false).substr(0, 19); };
  const bool from = finding.when.earliest > kAllTime.earliest;
  const bool until = finding.when.latest < kAllTime.latest;
  if (!from && !until) return {};
  return fmt::format(
      " ({}{}{} by the mine's clock)", from ? "after " + show(finding.when.earliest) : "",
      from && until ? " and " : "",
      until ? "before " + show(std::min(finding.when.latest, MeshTime{kMaxTime}) + kSecond) : "");
}

std::string in_plain_words(const Finding& finding, const Roster& roster) {
  const bool absent = finding.kind == FindingKind::gap || finding.kind == FindingKind::lost_tail;
  const char* lost = finding.log.stream == Stream::journal ? "part of its diary of its neighbours is missing"
                                                           : "some of its records are missing";
  std::string what = absent ? lost : finding.detail;
  if (finding.kind == FindingKind::damaged) what = "something is damaged: " + what;
  if (finding.kind == FindingKind::missing_disk)
    what = "its own disk is missing, so it may have recorded more";
  if (finding.kind >= FindingKind::uncovered) what = "it may have recorded more than was read";
  if (finding.kind == FindingKind::awaited) what = "some of its records have not arrived";
  return fmt::format(
      "{}: {}{}.{}",
      finding.log == kWholeArchive ? "The archive" : describe_holders(finding.log.device, roster), what,
      describe_when(finding),
      finding.log.boot == 0 ? "" : fmt::format(" In the audit, this is \"{}\".", finding.subject()));
}

bool is_open_tail(FindingKind kind) { return is_blind_spot(kind) && !is_outstanding(kind); }

std::string describe_unseen(std::size_t devices) {
  return fmt::format(
      "The logs of {} of the devices are not known to be complete, so they may have recorded more. The audit "
      "says from when.",
      devices);
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

/// With no more digits than it needs.
std::string brief_time(MeshTime time) {
  std::string text = zone().format(time.ns);
  const std::size_t point = text.find('.');
  const std::size_t last = text.find_last_not_of('0', point + 9);
  const std::size_t from = last == point ? point : last + 1;
  return text.erase(from, point + 10 - from);
}

}  // namespace

std::string finding_line(const Finding& finding, const Roster& roster) {
  const char* rank = is_fault(finding.kind) ? "FAULT  " : is_blind_spot(finding.kind) ? "unknown" : "caution";
  return fmt::format("{} {}: {}: {}{}", rank, name(finding.kind), finding.subject(roster), finding.detail,
                     describe_when(finding));
}

Json to_json(const Finding& finding, const Roster& roster) {
  const bool whole = finding.log == kWholeArchive;
  const Interval<MeshTime>& when = finding.when;
  return Json::object()
      .set("kind", name(finding.kind))
      .set("fault", is_fault(finding.kind))
      .set("subject", finding.subject())
      .set("device", whole ? Json() : Json(finding.log.device))
      .set("name", names_of_holders(finding.log.device, roster))
      .set("first", finding.first)
      .set("last", finding.last == kMaxSeq ? Json() : Json(finding.last))
      .set("detail", finding.detail)
      .set("after_ns", when.earliest > kAllTime.earliest ? Json::nanos(when.earliest.ns) : Json())
      .set("before_ns", when.latest < kAllTime.latest ? Json::nanos(when.latest.ns) : Json());
}

Json to_json(const std::vector<Finding>& findings, const Roster& roster) {
  Json list = Json::array();
  for (const Finding& finding : findings) list.push(to_json(finding, roster));
  return list;
}

int warn_of_missing(const std::vector<Finding>& missing, const Roster& roster, bool quietly) {
  std::set<DeviceId> unseen;
  int code = kYes;
  for (const Finding& finding : missing) {
    if (is_open_tail(finding.kind)) {
      unseen.insert(finding.log.device);
    } else {
      if (!quietly) warn(finding_line(finding, roster));
      // An archive may be of only some gateways. But one that it has, it must have for all of the span.
      if (finding.kind != FindingKind::missing_gateway || finding.when != kAllTime ||
          finding.detail.ends_with(kRunsOn))
        code = kNo;
    }
  }
  if (!unseen.empty() && !quietly) warn(describe_unseen(unseen.size()));
  return code;
}

std::string describe_event(const Event& event) {
  const auto shown = shown_time(event.timing);
  return fmt::format(
      "{}{}, by {}{}, {}", to_string(event.id), event.label.empty() ? "" : " \"" + event.label + '"',
      describe_issuer(event.issuer, event.name), event.place.empty() ? "" : " at " + printable(event.place),
      !shown ? "with no time"
             : format_bounds(shown->bounds, shown->utc) + (shown->utc ? "" : " (not proven UTC)"));
}

std::string describe_witnessing(const Witnessing& witnessing) {
  const auto& [vouching, within, span, vouched] = witnessing;
  const std::string who =
      vouched ? fmt::format("{} neighbours vouch for its time", vouching)
      : vouching > 1
          ? "its time is the issuer's word, as no survey shows that its witnesses were neighbours in service"
      : vouching == 1 ? "only one neighbour vouches for its time"
                      : "its time is the issuer's word";
  return within ? fmt::format("{}; neighbours had it within {}", who, format_span(*within)) : who;
}

Json with_witnessing(Json json, const Witnessing& witnessing) {
  return json.set("witnesses", witnessing.vouching)
      .set("issuers_word", !witnessing.vouched)
      .set("witnessed_within_ns", Json::nanos(witnessing.within));
}

Facts selection_facts(const Selection& selection, const Roster& roster) {
  const Interval<MeshTime> during = selection.during.value_or(kAllTime);
  const std::string span =
      fmt::format("from {} to {}", during.earliest.ns > 0 ? brief_time(during.earliest) : "the start",
                  during.latest.ns < kMaxTime ? brief_time(during.latest) : "the end");
  return {
      {"Span", span},
      {"Devices", selection.devices.empty() ? "all" : "only " + describe_devices(roster, selection.devices)}};
}

void warn_if_guessable(const Excerpted& excerpt) {
  if (excerpt.is_guessable)
    warn(
        "the excerpt hides findings about other times or devices, but its root has no salt, so its reader "
        "can confirm a guess at one");
}

std::string describe_origin(const Excerpted& excerpt) {
  if (excerpt.cut.sealed != true && !excerpt.passed_over.empty())
    return to_hex(root_of(excerpt.cut.manifest)) + ", which is not sealed: " + excerpt.passed_over;
  return to_hex(root_of(excerpt.cut.manifest)) +
         (excerpt.cut.sealed == true ? ""
                                     : ", which is not sealed: run `meshtime seal` before more is collected");
}

Facts custody_facts(const Archive& archive) {
  Facts facts{{"Authority", fmt::format("{}, roster version {}", to_hex(archive.roster()->authority()),
                                        archive.roster()->version())}};
  if (const Cut* cut = archive.cut())
    facts.emplace_back("Cut from root", describe_root(to_hex(root_of(cut->manifest)), cut->countersignature));
  const std::vector<Provenance> sources = archive.sources();
  for (const Seal& seal : seals_of(archive)) {
    // A gateway or a mirror adds records with no new source.
    const bool grown = archive.is_a_gateways() || (seal.manifest && seal.manifest->sources != sources);
    facts.emplace_back("Sealed as root", describe_root(seal.folder.filename(), seal.countersignature) +
                                             (grown ? "; it does not cover what was collected later" : ""));
  }
  return facts;
}

void AuditVerdict::count(const Finding& finding) {
  if (!is_blind_spot(finding.kind)) ++(is_fault(finding.kind) ? faults : cautions);
  // A failed reading has a time only where a gateway has retired what the archive lacks.
  if (finding.kind == FindingKind::missing_gateway ||
      (finding.kind == FindingKind::unread && finding.when != kAllTime))
    ++missing_gateways;
  if (finding.kind == FindingKind::awaited) awaited += finding.last - finding.first + 1;
  doubts = doubts || casts_doubt(finding.kind);
}

std::string AuditVerdict::sentence() const {
  const std::string verdict =
      is_sound() ? fmt::format("SOUND: no fault, {}", counted(cautions, "caution"))
      : faults + missing_gateways + awaited == 0
          ? fmt::format("NO FAULT FOUND, but only part was read this time; {}", counted(cautions, "caution"))
      : faults == 0 ? fmt::format("INCOMPLETE: no fault, {}; gateways not read: {}; entries awaited: {}",
                                  counted(cautions, "caution"), missing_gateways, awaited)
                    : fmt::format("NOT SOUND: {}, {}; records that no finding names still verify",
                                  counted(faults, "fault"), counted(cautions, "caution"));
  return verdict + (doubts ? ". The times of some stamps are IN DOUBT" : "");
}

std::string describe_reading(const Archive& archive, const AuditVerdict& verdict) {
  const std::size_t gateways = gateways_of(*archive.roster()).size();
  const bool is_early =
      archive.excerpt() && (archive.cut() == nullptr || archive.cut()->manifest.version < 3);
  return fmt::format(
      "{}{}",
      gateways == 0
          ? ""
          : fmt::format("{} of {}; ", gateways - std::min<std::size_t>(gateways, verdict.missing_gateways),
                        counted(gateways, "gateway")),
      is_early ? "its root is of an early release, so any log may have gone on unseen"
               : "each log up to its last signed head");
}

std::vector<std::string> reservations(const Archive& archive, const EventQuery& query, const Events& events) {
  std::vector<std::string> lines;
  if (events.timeless > 0) {
    lines.push_back(fmt::format(
        "Events that have no time, and so may belong in this span though they are not listed: {}{}.",
        // Notes may date some of those that an excerpt does not hold.
        archive.excerpt() ? "at most " : "", events.timeless));
  }
  if (const std::set<StampId>& retries = events.later_retries; !retries.empty()) {
    lines.push_back(
        fmt::format("Later stamps that may each be a retry of an event in this span, though they are not "
                    "listed: {}, first {}.",
                    retries.size(), to_string(*retries.begin())));
  }
  for (const DeviceId device : query.selection.during ? events.doubted : std::set<DeviceId>()) {
    lines.push_back(
        fmt::format("Some times of {} are in doubt, so more of its events may belong in this span.",
                    describe_holders(device, *archive.roster())));
  }
  if (!events.flags_checked)
    lines.emplace_back(
        "The events were not checked for flags against their devices, as the archive holds no journal.");
  if (archive.excerpt() && archive.cut() == nullptr)
    lines.emplace_back("This excerpt is of version 1, so it does not prove that nothing was left out.");
  if (archive.cut() != nullptr && !archive.cut()->selection.covers(query.selection)) {
    const Facts cut = selection_facts(archive.cut()->selection, *archive.roster());
    lines.push_back(
        fmt::format("This excerpt is complete only {}, for devices: {}.", cut[0].second, cut[1].second));
  }
  return lines;
}

Heading heading_of(const Archive& archive, const std::string& name, const EventQuery& query,
                   const Events& events, const AuditVerdict& verdict) {
  const Roster& roster = *archive.roster();
  Heading heading{
      {{"Archive", name}, {"Audit", verdict.sentence()}, {"Read", describe_reading(archive, verdict)}},
      reservations(archive, query, events)};
  for (const Facts& facts : {selection_facts(query.selection, roster), custody_facts(archive)})
    heading.facts.insert(heading.facts.end(), facts.begin(), facts.end());
  if (!query.label.empty())
    heading.facts.emplace_back("Labels", fmt::format("only those with \"{}\"", query.label));
  // A gateway's archive has no device's disk.
  constexpr std::size_t kMostBlindSpots = 40;
  std::vector<std::string> blind_spots;
  std::set<DeviceId> unseen;
  for (const Finding& finding : events.missing) {
    (is_open_tail(finding.kind) ? blind_spots : heading.missing).push_back(in_plain_words(finding, roster));
    if (is_open_tail(finding.kind)) unseen.insert(finding.log.device);
  }
  if (blind_spots.size() > kMostBlindSpots) blind_spots = {describe_unseen(unseen.size())};
  heading.missing.insert(heading.missing.end(), blind_spots.begin(), blind_spots.end());
  return heading;
}

}  // namespace meshtime::cli
