// The command that writes everything that an outsider needs into one folder.
#include <fmt/format.h>

#include "archive/draft.h"
#include "bundle_files.h"
#include "common/base/error.h"
#include "exhibits.h"
#include "host/os/files.h"
#include "inquiry/custody/excerpt.h"
#include "output.h"

namespace meshtime {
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
  change_mode(path, fs::perms::group_read | fs::perms::others_read | enter, fs::perm_options::add);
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

int run_bundle(const Arguments& arguments) {
  const fs::path out = (fs::weakly_canonical(fs::absolute(arguments.text("--out"))) / "").parent_path();
  if (Archive::owns(out) || !is_vacant(out))
    throw BadInput(
        fmt::format("cannot write {}: a bundle needs a new or empty folder of its own", out.string()));
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const Selection selection = selection_of(arguments, archive);
  const Draft draft(fs::exists(out) ? out / ".draft" : out);
  make_folder(draft.path());
  const Excerpted excerpt =
      write_excerpt(archive, selection, draft.path() / kExcerptFile, jobs_of(arguments));
  if (excerpt.records == 0) {
    warn_of_missing(excerpt.missing, *archive.roster(), arguments.json());
    throw NotProven("the archive holds no record in that span");
  }
  Bundled made = describe_excerpt(Archive(draft.path() / kExcerptFile), jobs_of(arguments));
  for (const auto& [name, text] : made.files) put(draft.path() / name, bytes_of(text));
  put_verifier(draft.path() / kVerifierFolder);
  publish(draft.path(), out);
  if (!arguments.json()) warn_if_guessable(excerpt);
  // What is wrong with the archive's seals does not show in the excerpt.
  for (const Finding& finding : excerpt.missing) {
    if (finding.log != kWholeArchive ||
        (finding.kind != FindingKind::left_out && finding.detail != kNeedsRetired &&
         finding.detail != kCoverNeedsRetired))
      continue;
    made.missing.push_back(finding);
    made.verdict.count(finding);
  }
  if (arguments.json()) {
    print(Json::object()
              .set("folder", out.string())
              .set("events", made.events)
              .set("sound", made.verdict.is_sound())
              .set("root", to_hex(root_of(excerpt.cut.manifest)))
              .set("sealed", excerpt.cut.sealed == true)
              .set("guessable", excerpt.is_guessable)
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
