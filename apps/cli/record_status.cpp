#include "record_status.h"

#include <fmt/format.h>

#include "host/monitor/mine_view.h"
#include "output.h"

namespace meshtime::cli {
namespace {

constexpr Nanos kYear = kSecond * 365 * 86'400;

Nanos whole_seconds(Nanos span) { return (span + kSecond - 1) / kSecond; }

}  // namespace

Json records_json(const LogReport& log) {
  Json full = Json::array();
  for (const DeviceId device : log.full_neighbours) full.push(device);
  return Json::object()
      .set("own_bytes", log.own_bytes)
      .set("copy_bytes", log.copy_bytes)
      .set("short_of_copies", log.short_of_copies)
      .set("short_of_far_copy", log.short_of_far_copy)
      .set("exposed", log.exposed)
      .set("exposed_for_s", whole_seconds(log.exposed_for))
      .set("room_lasts_s", log.room_lasts ? Json(*log.room_lasts / kSecond) : Json())
      .set("drains_in_s", log.drains_in ? Json(whole_seconds(*log.drains_in)) : Json())
      .set("issued_short", log.issued_short)
      .set("in_doubt", log.in_doubt)
      .set("full_neighbours", full)
      .set("declined", log.declined)
      .set("scrub_passes", log.scrub_passes)
      .set("damaged", log.damaged)
      .set("repaired", log.repaired)
      .set("restored", log.restored)
      .set("restoring", log.restoring);
}

void print_records(const LogReport& log) {
  constexpr double kMebibyte = 1 << 20U;
  print_row("Records", fmt::format("{:.1f} MiB of its own, and {:.1f} MiB of copies for others",
                                   static_cast<double>(log.own_bytes) / kMebibyte,
                                   static_cast<double>(log.copy_bytes) / kMebibyte));
  if (log.room_lasts) {
    print_row("Room", *log.room_lasts >= kYear ? "for a cut of over a year, at the last hour's rate"
                                               : fmt::format("for a cut of {}, at the last hour's rate",
                                                             monitor::age_text(*log.room_lasts)));
  }
  if (log.drains_in) print_row("Backlog", "archived in about " + monitor::age_text(*log.drains_in));
  print_row("Copies owed", fmt::format("{} entries on neighbours, and {} far away", log.short_of_copies,
                                       log.short_of_far_copy));
  print_row("Exposed", log.exposed == 0
                           ? "none, by what was said in the last minutes; `meshtime get` asks afresh"
                           : fmt::format("{} entries that one fall could take, the oldest for {} s",
                                         log.exposed, whole_seconds(log.exposed_for)));
  if (log.issued_short + log.in_doubt > 0) {
    print_row("Short of copies", fmt::format("{} stamps issued with fewer than three, and {} left in doubt",
                                             log.issued_short, log.in_doubt));
  }
  print_row("Scrub", fmt::format("{} passes done; {} entries repaired, and {} still damaged",
                                 log.scrub_passes, log.repaired, log.damaged));
  if (log.restoring || log.restored > 0) {
    print_row("Restored",
              fmt::format("{} entries from neighbours{}", log.restored, log.restoring ? " so far" : ""));
  }
}

}  // namespace meshtime::cli
