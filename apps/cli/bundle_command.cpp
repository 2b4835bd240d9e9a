// The command that writes everything that an outsider needs into one folder.
#include <fmt/format.h>

#include "archive_report.h"
#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "exhibits.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "inquiry/countersignature.h"
#include "inquiry/draft.h"
#include "inquiry/excerpt.h"
#include "output.h"

namespace meshtime {
extern const char* const kBundleCover;
/// Each file is a form feed, its name on a line, and its text.
extern const char* const kVerifierFiles;
}  // namespace meshtime

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;
using namespace inquiry;

void put(const fs::path& file, ByteView bytes) { publish_file(file, bytes, Publish::replace); }

/// A bundle is made to be handed on.
void open_to_all(const fs::path& path) {
  const fs::perms enter =
      fs::is_directory(path) ? fs::perms::group_exec | fs::perms::others_exec : fs::perms::none;
  fs::permissions(path, fs::perms::group_read | fs::perms::others_read | enter, fs::perm_options::add);
}

/// A folder that exists may be a mounted disk, which cannot be replaced. The cover comes last.
void publish(const fs::path& draft, const fs::path& out) {
  for (const fs::path& each : fs::recursive_directory_iterator(draft)) open_to_all(each);
  open_to_all(draft);
  if (!fs::exists(out)) return rename_durably(draft, out);
  for (const fs::path& each : std::set<fs::path, std::greater<>>(fs::directory_iterator(draft), {}))
    rename_durably(each, out / each.filename());
}

void put_verifier(const fs::path& folder) {
  make_folder(folder);
  for (const std::string& file : split_text(kVerifierFiles, '\f')) {
    const std::size_t name_ends = file.find('\n');
    if (!file.empty()) put(folder / file.substr(0, name_ends), bytes_of(file.substr(name_ends + 1)));
  }
}

std::string escaped(std::string_view text) {
  std::string safe;
  for (const char next : text) safe += next == '&' ? "&amp;" : next == '<' ? "&lt;" : std::string(1, next);
  return safe;
}

/// verifier/pages.py checks it, character for character.
std::string cover_page(const Heading& heading, const std::vector<TimelineRow>& rows,
                       ByteView countersignature) {
  const auto doubted =
      std::ranges::count_if(rows, [](const TimelineRow& row) { return row.event.timing.in_doubt; });
  Facts facts{{"Events", fmt::format("{}, with {} in doubt", rows.size(), doubted)}};
  facts.insert(facts.end(), heading.facts.begin(), heading.facts.end());
  std::string text = "<dl>\n";
  for (const auto& [label, value] : facts)
    text += fmt::format("<dt>{}</dt><dd>{}</dd>\n", label, escaped(value));
  text += "</dl>\n<h2>What is missing, damaged or without a time</h2>\n<ul>\n";
  for (const std::string& line : heading.missing) text += fmt::format("<li>{}</li>\n", escaped(line));
  if (heading.missing.empty()) text += "<li>Nothing that the archive knows of.</li>\n";
  std::string page = kBundleCover;
  const auto fill = [&](std::string_view slot, const std::string& with) {
    page.replace(page.find(slot), slot.size(), with);
  };
  try {
    fill("-attime TIME", fmt::format("-attime {}", read_countersignature(countersignature).unix_seconds));
  } catch (const NotProven&) {
    // There is none, or the heading calls it damaged.
  }
  fill("<!-- heading -->", text + "</ul>");
  return page;
}

struct Bundled {
  std::size_t events = 0;
  AuditVerdict verdict;
  std::vector<Finding> missing;
};

/// Everything else is made from the excerpt alone, so that it can be checked from the excerpt alone.
Bundled describe_excerpt(const fs::path& folder, const std::string& origin, std::size_t threads) {
  const Archive excerpt(folder / "excerpt");
  const Roster& roster = *excerpt.roster();
  const Cut& cut = *excerpt.cut();
  put(folder / kRosterFile, roster_bytes(roster));
  put(folder / kManifestFile, bytes_of(to_text(cut.manifest)));
  if (!cut.countersignature.empty()) put(folder / kReplyFile, cut.countersignature);

  std::string audit;
  const AuditVerdict verdict =
      write_audit(excerpt, {threads}, false, [&](const std::string& text) { audit += text; });
  put(folder / "audit.txt", bytes_of(audit));

  const EventQuery query{.selection = cut.selection, .most = kMaxEvents, .threads = threads};
  Events events = select_events(excerpt, query);
  const std::vector<TimelineRow> rows = arrange(std::move(events.verified));
  const Heading heading = heading_of(excerpt, "an excerpt of " + origin, query, events, verdict);
  put(folder / "timeline.csv", bytes_of(timeline_csv(rows, roster, zone())));
  put(folder / "timeline.html", bytes_of(timeline_page(rows, roster, zone(), heading)));
  put(folder / "README.html", bytes_of(cover_page(heading, rows, cut.countersignature)));
  put_verifier(folder / "verifier");
  return {rows.size(), verdict, std::move(events.missing)};
}

int run_bundle(const Arguments& arguments) {
  const fs::path out = (fs::weakly_canonical(fs::absolute(arguments.text("--out"))) / "").parent_path();
  if (Archive::owns(out) || !is_vacant(out))
    throw BadInput(
        fmt::format("cannot write {}: a bundle needs a new or empty folder of its own", out.string()));
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const Selection selection = selection_of(arguments, archive);
  const Draft draft(fs::exists(out) ? out / ".draft" : out);
  make_folder(draft.path());
  const Excerpted excerpt = write_excerpt(archive, selection, draft.path() / "excerpt", jobs_of(arguments));
  if (excerpt.records == 0) throw NotProven("the archive holds no record in that span");
  Bundled made = describe_excerpt(draft.path(), fs::canonical(archive.path()).filename(), jobs_of(arguments));
  publish(draft.path(), out);
  // What is wrong with the archive's seals does not show in the excerpt.
  for (const Finding& finding : excerpt.missing) {
    if (finding.log != kWholeArchive || finding.kind != FindingKind::left_out) continue;
    made.missing.push_back(finding);
    made.verdict.count(finding);
  }
  if (arguments.json()) {
    print(Json::object()
              .set("folder", out.string())
              .set("events", made.events)
              .set("sound", made.verdict.faults == 0)
              .set("root", to_hex(root_of(excerpt.cut.manifest)))
              .set("sealed", excerpt.cut.sealed == true)
              .set("missing", to_json(made.missing, *archive.roster())));
  } else {
    print_row("Bundle", fmt::format("{}, with {} events; start at its README.html", arguments.text("--out"),
                                    made.events));
    print_row("Audit", made.verdict.sentence());
    print_row("Root", describe_origin(excerpt));
  }
  return std::max(warn_of_missing(made.missing, *archive.roster(), arguments.json()),
                  made.verdict.faults == 0 ? kYes : kNo);
}

}  // namespace

void add_bundle_command(Commands& commands) {
  commands.push_back(
      {"bundle", "Write a folder with an excerpt, its timeline and audit, and a program that checks them",
       with_trust(with_selection({{"ARCHIVE", Parameter::required, "An archive's folder"},
                                  {"--out", Parameter::required, "The folder to make"},
                                  jobs_parameter()})),
       run_bundle});
}

}  // namespace meshtime::cli
