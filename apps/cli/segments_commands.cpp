// The commands that look after an archive's files.
#include <fmt/format.h>

#include "archive/keepers.h"
#include "common/base/error.h"
#include "common/utc/utc.h"
#include "exhibits.h"
#include "host/os/mounts.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/retirement.h"
#include "inquiry/names.h"
#include "output.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;
using namespace inquiry;

int list_segments(const Arguments& arguments) {
  const archive::SnapshotPtr files = open_archive(arguments, "ARCHIVE").store().snapshot();
  Json all = Json::array();
  for (const auto& segment : files->segments) {
    const std::string closed =
        format_utc(tai_from_posix(segment->cover().closed_s * kSecond)).substr(0, 19) + 'Z';
    const char* state = segment->is_retired() ? "retired" : segment->health().damaged ? "damaged" : "here";
    all.push(Json::object()
                 .set("name", segment->name().text())
                 .set("state", state)
                 .set("closed", closed)
                 .set("items", segment->name().end - segment->name().first)
                 .set("bytes", segment->bytes()));
    if (!arguments.json())
      print_line(
          fmt::format("{}  {}  {:7}  {} kB", segment->name().text(), closed, state, segment->bytes() / 1000));
  }
  if (arguments.json()) print(Json::object().set("segments", all).set("cursor", to_string(files->cursor())));
  if (!arguments.json() && files->segments.empty()) print_line("It has no closed segment");
  return kYes;
}

int mend_segments(const Arguments& arguments) {
  Archive archive = open_archive(arguments, "ARCHIVE");
  archive.save_own_files(nullptr);
  archive.prepare_to_add();
  archive.check_files(jobs_of(arguments));
  const bool damaged = archive::Upkeep::needs_mending(*archive.snapshot());
  archive.close();
  if (arguments.json()) {
    print(Json::object().set("mended", damaged));
  } else {
    print_line(
        damaged
            ? "Damaged files were rebuilt. `meshtime audit` says what is missing, and `collect` fills it in"
            : "All that it holds is in sound, closed segments");
  }
  return kYes;
}

int show(const Arguments& arguments, const char* label, const Retired& done) {
  if (arguments.json()) {
    print(Json::object().set("segments", done.segments).set("bytes", done.bytes));
  } else {
    print_row(label, fmt::format("{} segments, of {} kB", done.segments, done.bytes / 1000));
  }
  return kYes;
}

fs::path folder_to_write(const Arguments& arguments) {
  fs::path folder = fs::weakly_canonical(fs::absolute(arguments.text("FOLDER")));
  if (Archive::owns(folder))
    throw BadInput(fmt::format("cannot write {}: it is part of an archive", folder.string()));
  return folder;
}

int retire_segments(const Arguments& arguments) {
  const fs::path folder = folder_to_write(arguments);
  const Archive archive = open_archive(arguments, "ARCHIVE");
  return show(arguments, "Retired", retire_to(archive, days_to_keep(arguments), folder));
}

int confirm_folder(const Arguments& arguments) {
  const fs::path folder = folder_to_write(arguments);
  const bool is_archive = Archive::exists(folder);
  const fs::path records = is_archive ? folder / kSegmentsFolder : folder;
  archive::confirm(folder, records);
  if (const std::string why = archive::objection_of_its_host(archive::identify(folder, records));
      !why.empty())
    throw BadInput(fmt::format("{} is still given nothing, as {}", folder.string(), why));
  if (arguments.json()) {
    print(Json::object().set("confirmed", is_archive ? "archive" : "shelf"));
  } else {
    print_line(fmt::format("Records may now be given up to this {}", is_archive ? "archive" : "folder"));
    if (const auto mount = mount_of(fs::canonical(records)))
      print_row("Disk", fmt::format("{}, mounted at {}", mount->source, mount->point.string()));
  }
  return kYes;
}

int declare_lost(const Arguments& arguments) {
  Archive archive = open_archive(arguments, "ARCHIVE");
  archive.save_own_files(archive.roster());
  const std::vector<DeviceId> gateways = parse_devices(arguments.text("GATEWAYS"), *archive.roster());
  for (const DeviceId gateway : gateways) abandon_gateway(archive, gateway);
  if (arguments.json()) {
    print(Json::object().set("lost", gateways.size()));
  } else {
    print_line("Whatever was archived only there is no longer awaited");
  }
  return kYes;
}

int attach_segments(const Arguments& arguments) {
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const Retired done =
      attach(archive, arguments.text("FOLDER"), span_of(arguments, archive).value_or(kAllTime));
  if (done.segments == 0)
    throw NotProven(fmt::format("{} has no segment of that span that this archive has retired",
                                arguments.text("FOLDER")));
  return show(arguments, "Attached", done);
}

}  // namespace

void add_segments_commands(Commands& commands) {
  const Parameter folder{"ARCHIVE", Parameter::required, "An archive's folder"};
  commands.push_back({"segments", "Look after an archive's files"});
  commands.push_back(
      {"segments list", "List an archive's closed segments", with_trust({folder}), list_segments});
  commands.push_back(
      {"segments mend",
       "Read every file, rebuild any that is damaged or of an earlier release, and close the open one",
       with_trust({folder, jobs_parameter()}), mend_segments});
  commands.push_back(
      {"segments retire", "Move old segments to other storage",
       with_trust({folder,
                   {"FOLDER", Parameter::required, "Where to put them"},
                   {"--keep-days", Parameter::required, "Keep those that were closed in this many days"}}),
       retire_segments});
  commands.push_back(
      {"segments confirm",
       "Say that an archive or a shelf is on the disk that is meant, so that records may be given up to it",
       {{"FOLDER", Parameter::required, "An archive's folder or a shelf, which need not exist yet"}},
       confirm_folder});
  commands.push_back(
      {"segments lost", "Say that a former or replaced gateway's own archive will never be read",
       with_trust({folder, {"GATEWAYS", Parameter::required, "Names or numbers, with commas between"}}),
       declare_lost});
  commands.push_back(
      {"segments attach", "Copy retired segments back",
       with_trust({folder,
                   {"FOLDER", Parameter::required, "Where they are"},
                   {"--from", Parameter::optional, "Only those that a span from this time needs"},
                   {"--to", Parameter::optional, "End of that span"}}),
       attach_segments});
}

}  // namespace meshtime::cli
