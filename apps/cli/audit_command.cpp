// The command that checks a whole archive.
#include <fmt/format.h>

#include "exhibits.h"
#include "inquiry/audit.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

/// Prints every finding, in sorted batches so that memory stays bounded. JSON is one object, whose list of
/// findings comes first.
class FindingPrinter {
 public:
  explicit FindingPrinter(bool json) : json_(json) {}

  void add(Finding finding) {
    const std::lock_guard lock(mutex_);
    if (is_blind_spot(finding.kind)) return;
    ++(is_fault(finding.kind) ? faults : cautions);
    batch_.push_back(std::move(finding));
    if (batch_.size() == kBatch) flush();
  }

  void flush() {
    std::sort(batch_.begin(), batch_.end());
    for (const Finding& each : std::exchange(batch_, {})) {
      if (!json_) {
        print_line(fmt::format("{} {}: {}: {}", is_fault(each.kind) ? "FAULT  " : "caution", name(each.kind),
                               each.subject(), each.detail));
        continue;
      }
      Json json = Json::object();
      json.set("kind", name(each.kind)).set("fault", is_fault(each.kind)).set("subject", each.subject());
      json.set("device", each.log.device)
          .set("first", each.first)
          .set("last", each.last)
          .set("detail", each.detail);
      fmt::print("{}{}", std::exchange(begun_, true) ? "," : kOpening, json.dump());
    }
  }

  void finish_json(const Json& totals) const {
    print_line(fmt::format("{}],{}", begun_ ? "" : kOpening, totals.dump().substr(1)));
  }

  std::uint64_t faults = 0;
  std::uint64_t cautions = 0;

 private:
  static constexpr std::size_t kBatch = 10'000;
  static constexpr const char* kOpening = R"({"findings":[)";

  bool json_;
  bool begun_ = false;
  std::mutex mutex_;
  std::vector<Finding> batch_;
};

/// The roster's devices of which the archive holds nothing at all.
std::vector<DeviceId> absent_devices(const Archive& archive) {
  const std::vector<DeviceId> held = archive.devices();
  std::vector<DeviceId> absent;
  for (DeviceId device = 0; device < archive.roster()->size() && !archive.excerpt(); ++device) {
    const bool collector = archive.roster()->entry(device).value_or(RosterEntry{}).collector;
    if (!collector && !std::binary_search(held.begin(), held.end(), device)) absent.push_back(device);
  }
  return absent;
}

void print_coverage(const Archive& archive, std::uint64_t devices) {
  constexpr std::size_t kMostNamed = 12;
  print_row("Logs of", fmt::format("{} devices{}", devices,
                                   archive.excerpt() ? ", each cut to this excerpt's span" : ""));
  const std::vector<DeviceId> absent = absent_devices(archive);
  if (absent.empty()) return;
  const auto named = std::span(absent).first(std::min(absent.size(), kMostNamed));
  print_row("Nothing from", fmt::format("{} devices in the roster: {}{}", absent.size(),
                                        fmt::join(named, ", "), named.size() < absent.size() ? ", ..." : ""));
}

int run_audit(const Arguments& arguments) {
  const AuditOptions options{jobs_of(arguments), arguments.seconds("--late-s")};
  const Archive archive = open_archive(arguments, "ARCHIVE");
  AuditCounts counts{};
  FindingPrinter findings(arguments.json());
  {
    const Progress progress([&] { return fmt::format("{} records verified", counts.records.load()); });
    audit(archive, options, counts, [&](Finding finding) { findings.add(std::move(finding)); });
  }
  findings.flush();
  const std::string authority = to_hex(archive.roster()->authority());
  if (arguments.json()) {
    Json absent = Json::array();
    for (const DeviceId device : absent_devices(archive)) absent.push(device);
    findings.finish_json(Json::object()
                             .set("sound", findings.faults == 0)
                             .set("faults", findings.faults)
                             .set("cautions", findings.cautions)
                             .set("records", counts.records.load())
                             .set("entries", counts.entries.load())
                             .set("receipts", counts.receipts.load())
                             .set("notes", counts.notes.load())
                             .set("devices", counts.devices.load())
                             .set("absent_devices", absent)
                             .set("excerpt", archive.excerpt())
                             .set("authority", authority));
  } else {
    print_line(findings.faults == 0
                   ? fmt::format("SOUND: no fault, {} cautions", findings.cautions)
                   : fmt::format("NOT SOUND: {} faults, {} cautions; records not named above still verify",
                                 findings.faults, findings.cautions));
    print_row("Verified", fmt::format("{} records, {} entries, {} receipts, {} notes", counts.records.load(),
                                      counts.entries.load(), counts.receipts.load(), counts.notes.load()));
    print_coverage(archive, counts.devices);
    print_row("Authority", fmt::format("{}, roster version {}", authority, archive.roster()->version()));
  }
  return findings.faults == 0 ? kYes : kNo;
}

}  // namespace

void add_audit_command(Commands& commands) {
  commands.push_back({"audit",
                      "Check a whole archive: every record, and gaps, forks, rewrites, backdating and flags",
                      with_trust({{"ARCHIVE", Parameter::required, "An archive's folder, or an excerpt"},
                                  {"--late-s", Parameter::optional,
                                   "How long after its event a stamp may be signed and witnessed", "60"},
                                  jobs_parameter()}),
                      run_audit});
}

}  // namespace meshtime::cli
