#include "bundle_files.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/utc/leap_list.h"
#include "device/roster/signed_roster.h"
#include "exhibits.h"
#include "files.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "inquiry/custody/countersignature.h"
#include "inquiry/custody/excerpt_rows.h"
#include "output.h"

namespace meshtime {
extern const char* const kBundleCover;
extern const char* const kVerifierFiles;
}  // namespace meshtime

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;
using namespace inquiry;

constexpr const char* kAuditFile = "audit.txt";
constexpr const char* kPageFile = "timeline.html";
constexpr const char* kTableFile = "timeline.csv";
constexpr const char* kCoverFile = "README.html";
constexpr const char* kOtherVerifier =
    "check it with `python3 -m verifier.bundle`, or audit its excerpt alone";

constexpr std::string_view kBeforeData = R"(<script id="data" type="application/json">)";

/// How the data of a page ends.
std::string version_words(int version) { return fmt::format(R"("version":{},"zone":)", version); }

/// As both pages have it.
std::string leap_list_words(std::int64_t ends) { return fmt::format("\"leap_list_ends\":{}", ends); }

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
  fill("LEAP_LIST", leap_list_words(leap_list().expires / kSecond));
  fill("<!-- heading -->", text + "</ul>");
  return page;
}

std::string text_of(const fs::path& file) {
  if (!fs::is_regular_file(fs::symlink_status(file)) || fs::is_empty(file))
    throw NotProven(fmt::format("{} is missing from the bundle", file.filename().string()));
  return std::string(as_text(map_file(file, ~std::size_t{0}).bytes));
}

/// Takes up the page's zone, and returns the end of its writer's list of leap seconds.
std::int64_t follow_settings(const std::string& page) try {
  const std::size_t start = std::min(page.find(kBeforeData), page.size()) + kBeforeData.size();
  const auto data = nlohmann::json::parse(page.substr(start, page.find('<', start) - start));
  use_zone(data.at("zone"));
  return data.at("leap_list_ends");
} catch (const std::exception&) {
  throw NotProven(fmt::format("{} was altered, or names a zone that this host lacks", kPageFile));
}

/// Takes out of either page all that its excerpt and settings decide, and leaves what its release does.
std::string take_data(std::string& page) {
  using Marks = std::pair<std::string_view, std::string_view>;
  const bool has_rows = page.find(kBeforeData) != std::string::npos;
  std::string data;
  for (const auto& [from, to] :
       has_rows ? std::vector<Marks>{{kBeforeData, R"("version":)"}, {R"(,"zone":)", "</script>"}}
                : std::vector<Marks>{{"<!-- ", " -->"}, {"<dl>", "</ul>"}, {"-attime ", " "}}) {
    const std::size_t start = std::min(page.find(from), page.size()) + from.size();
    const std::size_t end = page.find(to, start);
    if (end == std::string::npos) break;
    (data += page.substr(start, end - start)) += '\0';
    page.erase(start, end - start);
  }
  return data;
}

/// An earlier release whose bundles are checked, with the digests of its pages less their data.
struct Release {
  Edition edition;
  int page_version;
  std::string_view page_frame;
  std::string_view cover_frame;

  [[nodiscard]] bool wrote(std::string stated, std::string wanted) const {
    const std::string_view frame = wanted.find(kBeforeData) != std::string::npos ? page_frame : cover_frame;
    return take_data(stated) == take_data(wanted) && to_hex(sha256(bytes_of(stated))) == frame;
  }
};
constexpr std::array kReleases{
    Release{Edition::of_0_5, 4, "6327ff60e1449b83f6224b7f5584908c7745af9088e3a7c69aa96a7a719bc26d",
            "ed0b1ce9b3985695c17c6033f163575646ccfffaf2faf7805a77a416317f308b"},
    Release{Edition::of_0_6, 5, "1289d2f42c1e17b919b7b24cd5a81465090b507e6e1b14d3d2efa1946b5ce161",
            "f296abf12262818b206fa5437bc31b3c58b3492154f2a0f5d5422f7518a57669"},
    Release{Edition::before_hindsight, 6, "822c02b43c74d0f401b36de12a6a75daaa04e9d7b33981c00ede1eaf0e8ccc8d",
            "f296abf12262818b206fa5437bc31b3c58b3492154f2a0f5d5422f7518a57669"},
    Release{Edition::of_0_7, 7, "53b744eec92adafdf50a06a0628569936f25f5014b438b5f737e0786c229051c",
            "f296abf12262818b206fa5437bc31b3c58b3492154f2a0f5d5422f7518a57669"}};

/// A long audit is sorted only in batches.
std::multiset<std::string> lines_in(const std::string& text) {
  const std::vector<std::string> lines = split_text(text, '\n');
  return {lines.begin(), lines.end()};
}

/// File managers and office programs leave these wherever they look.
bool is_left_by_a_desktop(const fs::path& part) {
  static const std::regex names(
      R"(\.(_.*|DS_Store|Spotlight-V100|Trash(es|-\d+)?|fseventsd|TemporaryItems|DocumentRevisions-V100|)"
      R"(VolumeIcon\.icns|apdisk|localized|directory|~lock\..*#)|~\$.*)");
  const std::string name = part;
  return std::regex_match(name, names) || (is_litter(part) && !name.starts_with('.'));
}

/// Returns what may be there though nothing vouches for it.
std::set<std::string> require_nothing_added(const fs::path& folder, const Bundled& wanted) {
  static const std::regex code(R"(verifier/(\w+\.py|__pycache__/\w[\w.-]*\.pyc))");
  const std::vector<std::string> own_code = split_text(kVerifierFiles, '\f');
  std::set<std::string> unchecked;
  for (auto each = fs::recursive_directory_iterator(folder); each != end(each); ++each) {
    const fs::path name = each->path().lexically_relative(folder);
    const bool is_code = std::regex_match(name.string(), code);
    if (is_left_by_a_desktop(name.filename())) {
      unchecked.insert(name);
      each.disable_recursion_pending();
    } else if (is_code && fs::is_regular_file(each->symlink_status())) {
      if (fs::is_empty(*each) ||
          std::ranges::count(own_code, name.filename().string() + '\n' + text_of(*each)) == 0)
        unchecked.insert(name.extension() == ".pyc" ? name.parent_path() : name);
    } else if (!fs::is_directory(each->symlink_status()) && name != kExcerptFile &&
               !wanted.files.contains(name)) {
      throw NotProven(fmt::format("{} is no part of a bundle, and nothing vouches for it", name.string()));
    }
  }
  return unchecked;
}

}  // namespace

Bundled describe_excerpt(const Archive& excerpt, std::size_t threads, Edition edition) {
  const Roster& roster = *excerpt.roster();
  const Cut& cut = *excerpt.cut();
  Bundled made{
      {{kRosterFile, std::string(as_text(roster_bytes(roster)))}, {kManifestFile, to_text(cut.manifest)}}};
  if (!cut.countersignature.empty()) made.files[kReplyFile] = as_text(cut.countersignature);
  made.verdict = write_audit(excerpt, {threads}, false,
                             [&](const std::string& text) { made.files[kAuditFile] += text; });
  const EventQuery query{.selection = cut.selection,
                         .most = kMaxEvents,
                         .threads = threads,
                         .ended_keys_vouch = edition == Edition::of_0_5,
                         .heeds_damage = edition == Edition::current};
  Events events = select_events(excerpt, query);
  PairBook pairs(excerpt, nullptr,
                 edition == Edition::of_0_5   ? Believed::every_link
                 : edition == Edition::of_0_6 ? Believed::possible_links
                                              : Believed::surveyed_links);
  const bool is_outdated = edition != Edition::of_0_5 && edition != Edition::current;
  const auto today = is_outdated ? arrange(events.verified, &pairs) : std::vector<TimelineRow>();
  const std::vector<TimelineRow> rows = arrange(std::move(events.verified), &pairs, edition);
  made.overclaims = count_overclaims(rows, today);
  const std::string name = "an excerpt, whose SHA-256 is " + to_hex(digest_file(excerpt.path()));
  const Heading heading = heading_of(excerpt, name, query, events, made.verdict);
  made.files[kTableFile] = timeline_csv(rows, zone(), edition);
  made.files[kPageFile] = timeline_page(rows, zone(), heading, edition);
  made.files[kCoverFile] = cover_page(heading, rows, cut.countersignature);
  made.events = rows.size();
  made.missing = std::move(events.missing);
  return made;
}

bool is_bundle(const fs::path& folder) {
  // Its pages would otherwise pass unchecked, for the sake of an archive that was copied in beside them.
  return Archive::exists(folder) ? fs::exists(folder / kCoverFile) || fs::exists(folder / kPageFile) ||
                                       fs::exists(folder / kTableFile)
                                 : fs::exists(folder / kExcerptFile);
}

std::vector<std::string> check_bundle(const fs::path& folder, std::size_t threads) {
  if (Archive::exists(folder))
    throw NotProven("it has the files of both a bundle and an archive, which must be kept apart");
  const Archive excerpt(folder / kExcerptFile);
  if (excerpt.cut() == nullptr) throw NotProven("its excerpt names no root");
  if (const std::string problem = problem_with_rows(excerpt); !problem.empty())
    throw NotProven("its excerpt was altered: " + problem);
  const std::string page = text_of(folder / kPageFile);
  const auto* earlier = std::ranges::find_if(kReleases, [&](const Release& each) {
    return page.find(version_words(each.page_version)) != std::string::npos;
  });
  const Edition edition = earlier != kReleases.end() ? earlier->edition : Edition::current;
  if (excerpt.cut()->manifest.version < 3 && edition == Edition::current &&
      page.find(version_words(kPageVersion)) == std::string::npos)
    throw BadInput(fmt::format("the pages of this bundle are an earlier release's: {}", kOtherVerifier));
  const std::string theirs = leap_list_words(follow_settings(page));
  const std::string ours = leap_list_words(leap_list().expires / kSecond);
  Bundled wanted = describe_excerpt(excerpt, threads, edition);
  std::vector<std::string> warnings;
  if (const std::set<std::string> unchecked = require_nothing_added(folder, wanted); !unchecked.empty())
    warnings.push_back(
        fmt::format("not checked, and no part of the evidence: {}", fmt::join(unchecked, ", ")));
  if (excerpt.cut()->manifest.version < 4)
    warnings.emplace_back(
        "not checked, as its root is of 0.7 or earlier: which of a stopped device's last stamps have a "
        "caution");
  if (wanted.overclaims > 0) {
    warnings.push_back(fmt::format(
        "{} rows give hindsight time as mesh time, or an order that rests on a third device's word, as their "
        "release did. `meshtime timeline excerpt` gives what is proven",
        wanted.overclaims));
  }
  for (auto& [name, text] : wanted.files) {
    if (name == kPageFile || name == kCoverFile) text.replace(text.find(ours), ours.size(), theirs);
    const std::string stated = text_of(folder / name);
    if (edition != Edition::current && (name == kPageFile || name == kCoverFile) &&
        earlier->wrote(stated, text))
      continue;
    if (name == kAuditFile ? lines_in(stated) == lines_in(text) : stated == text) continue;
    throw NotProven(fmt::format(
        "{} is not what its excerpt gives{}", name,
        edition == Edition::of_0_5
            ? fmt::format(". Version 0.5 had other rules for retries, names and places, so {}",
                          kOtherVerifier)
        : theirs == ours
            ? ""
            : fmt::format(". Its writer had another list of leap seconds, so {}", kOtherVerifier)));
  }
  return warnings;
}

}  // namespace meshtime::cli
