// The command that checks a whole archive.
#include <fmt/format.h>

#include "bundle_files.h"
#include "common/base/error.h"
#include "common/utc/utc.h"
#include "device/roster/signed_roster.h"
#include "exhibits.h"
#include "inquiry/issuers.h"
#include "inquiry/judge/overdue.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

constexpr std::uint64_t kMegabyte = 1'000'000;

/// Writes findings in sorted batches, so that memory stays bounded. JSON is one object, whose list of
/// findings comes first.
class AuditReport {
 public:
  AuditReport(const Archive& archive, bool json, const std::function<void(const std::string&)>& write)
      : archive_(archive), roster_(*archive.roster()), json_(json), write_(write) {}

  void add(Finding finding) {
    const std::lock_guard lock(mutex_);
    verdict_.count(finding);
    if (finding.kind == FindingKind::missing_disk) missing_disks_.insert(finding.log.device);
    if (finding.kind >= FindingKind::awaited && finding.log != kWholeArchive &&
        finding.when.latest == kAllTime.latest) {
      MeshTime& head = complete_to_.try_emplace(finding.log.device, kAllTime.latest).first->second;
      head = std::min(head, finding.when.earliest);
    }
    // Every device has one, so they are summed up unless they reach into a span.
    if (finding.kind == FindingKind::past_head && !archive_.excerpt()) return;
    (is_blind_spot(finding.kind) ? uncovered_ : batch_).push_back(std::move(finding));
    if (batch_.size() == kBatch) flush();
  }

  AuditVerdict finish(const AuditCounts& counts, const Scrubbed& scrubbed) {
    scrubbed_ = scrubbed;
    verdict_.unread_bytes = scrubbed.unread_bytes;
    flush();
    std::sort(uncovered_.begin(), uncovered_.end());
    if (!archive_.excerpt())
      verdict_.overdue = count_overdue(uncovered_, archive_.sources(), heard_until(), host_date());
    json_ ? finish_json(counts) : finish_text(counts);
    return verdict_;
  }

 private:
  static constexpr std::size_t kBatch = 10'000;

  void flush() {
    // Not before, so that an audit that fails writes only its error.
    if (json_ && !std::exchange(opened_, true)) write_(R"({"findings":[)");
    std::sort(batch_.begin(), batch_.end());
    if (!json_)
      std::ranges::stable_partition(batch_, [](const Finding& each) { return is_fault(each.kind); });
    for (const Finding& each : std::exchange(batch_, {})) {
      if (json_ && std::exchange(begun_, true)) write_(",");
      write_(json_ ? to_json(each, roster_).dump() : finding_line(each, roster_) + '\n');
    }
  }

  /// By the middle device, so that no wrong clock moves it.
  [[nodiscard]] std::optional<MeshTime> heard_until() const {
    std::vector<MeshTime> heads;
    heads.reserve(complete_to_.size());
    for (const auto& [device, time] : complete_to_) heads.push_back(time);
    std::ranges::sort(heads);
    return heads.empty() ? std::nullopt : std::optional(heads[heads.size() / 2]);
  }

  /// The devices without a disk of which the archive holds no copy either.
  [[nodiscard]] std::vector<DeviceId> absent_devices() const {
    const std::vector<DeviceId> held = archive_.devices();
    std::vector<DeviceId> absent;
    if (!archive_.excerpt()) std::ranges::set_difference(missing_disks_, held, std::back_inserter(absent));
    return absent;
  }

  void finish_json(const AuditCounts& counts) const {
    const auto list = [](const auto& values) {
      Json array = Json::array();
      for (const auto& value : values) array.push(value);
      return array;
    };
    const Cut* cut = archive_.cut();
    Json selection;
    if (cut != nullptr) {
      const Interval<MeshTime> during = cut->selection.during.value_or(Interval<MeshTime>{{0}, {kMaxTime}});
      selection = Json::object()
                      .set("from_ns", Json::nanos(during.earliest.ns))
                      .set("to_ns", Json::nanos(during.latest.ns))
                      .set("devices", list(cut->selection.devices));
    }
    Json heads = Json::array();
    for (const auto& [device, time] : complete_to_)
      heads.push(Json::object()
                     .set("device", device)
                     .set("complete_to_ns", time.ns > 0 ? Json::nanos(time.ns) : Json()));
    Json totals = Json::object();
    totals.set("sound", verdict_.is_sound())
        .set("faults", verdict_.faults)
        .set("cautions", verdict_.cautions)
        .set("in_doubt", verdict_.doubts)
        .set("records", counts.records.load())
        .set("entries", counts.entries.load())
        .set("receipts", counts.receipts.load())
        .set("notes", counts.notes.load())
        .set("devices", counts.devices.load())
        .set("absent_devices", list(absent_devices()))
        .set("missing_disks", list(missing_disks_))
        .set("uncovered", to_json(uncovered_, roster_))
        .set("missing_gateways", verdict_.missing_gateways)
        .set("awaited", verdict_.awaited)
        .set("overdue", verdict_.overdue)
        .set("unread_bytes", scrubbed_.unread_bytes)
        .set("unread_since", scrubbed_.unread_since ? Json(unread_since()) : Json())
        .set("heads", heads)
        .set("sources", cut != nullptr ? cut->manifest.source_list.count : archive_.sources().size())
        .set("roots", list(roots_of(archive_)))
        .set("excerpt", archive_.excerpt())
        .set("selection", selection)
        .set("authority", to_hex(roster_.authority()));
    write_(fmt::format("],{}\n", totals.dump().substr(1)));
  }

  [[nodiscard]] std::string name_devices(const std::vector<DeviceId>& devices) const {
    constexpr std::size_t kMostNamed = 24;
    std::vector<std::string> names;
    for (const DeviceId device : std::span(devices).first(std::min(devices.size(), kMostNamed)))
      names.push_back(describe_holders(device, roster_));
    return fmt::format("{}: {}{}", devices.size(), fmt::join(names, ", "),
                       names.size() < devices.size() ? ", ..." : "");
  }

  [[nodiscard]] std::string unread_since() const {
    return format_utc(tai_from_posix(scrubbed_.unread_since.value_or(0) * kSecond)).substr(0, 19) + 'Z';
  }

  [[nodiscard]] std::string describe_heads() const {
    std::multiset<MeshTime> times;
    for (const auto& [device, time] : complete_to_) times.insert(time);
    const std::size_t undated = times.erase(MeshTime{});
    if (times.empty()) return "none has a date";
    const auto show = [](MeshTime time) { return format_time(time.ns, false).substr(0, 19); };
    return fmt::format("from {} to {} by the mine's clock{}", show(*times.begin()), show(*times.rbegin()),
                       undated == 0 ? "" : fmt::format("; those of {} devices have no date", undated));
  }

  void finish_text(const AuditCounts& counts) const {
    for (const Finding& each : uncovered_) write_(finding_line(each, roster_) + '\n');
    write_(verdict_.sentence() + '\n');
    Facts facts{
        {"Verified", fmt::format("{} records, {} entries, {} receipts, {} notes", counts.records.load(),
                                 counts.entries.load(), counts.receipts.load(), counts.notes.load())},
        {"Logs of", fmt::format("{} devices{}", counts.devices.load(),
                                archive_.excerpt() ? ", each cut to this excerpt's span" : "")}};
    facts.emplace_back("Read", describe_reading(archive_, verdict_));
    if (verdict_.overdue > 0)
      facts.emplace_back(
          "Overdue", fmt::format("gateways or gaps that it has lacked for over a day: {}", verdict_.overdue));
    if (scrubbed_.unread_since) {
      facts.emplace_back(
          "Not read now",
          fmt::format("{} of {} MB, which passed at {} or later; --full reads all",
                      scrubbed_.unread_bytes / kMegabyte,
                      (scrubbed_.unread_bytes + scrubbed_.read_bytes) / kMegabyte, unread_since()));
    }
    if (!archive_.excerpt()) facts.emplace_back("Last heads", describe_heads());
    if (!missing_disks_.empty())
      facts.emplace_back("Disks missing", name_devices({missing_disks_.begin(), missing_disks_.end()}));
    if (const auto absent = absent_devices(); !absent.empty())
      facts.emplace_back("Nothing from", name_devices(absent));
    if (const Cut* cut = archive_.cut()) {
      for (auto& fact : selection_facts(cut->selection, roster_)) facts.push_back(std::move(fact));
    } else if (archive_.excerpt()) {
      facts.emplace_back("Span", "not stated: a version 1 excerpt does not prove that nothing was left out");
    }
    for (auto& fact : custody_facts(archive_)) facts.push_back(std::move(fact));
    for (const auto& [label, value] : facts) write_(format_row(label, value) + '\n');
  }

  const Archive& archive_;
  const Roster& roster_;
  bool json_;
  const std::function<void(const std::string&)>& write_;
  bool opened_ = false;
  bool begun_ = false;
  std::mutex mutex_;
  AuditVerdict verdict_;
  Scrubbed scrubbed_;
  std::vector<Finding> batch_;
  std::vector<Finding> uncovered_;
  std::set<DeviceId> missing_disks_;
  std::map<DeviceId, MeshTime> complete_to_;
};

/// Of a bundle, its excerpt, once the other files are found true to that.
Archive open_audited(const Arguments& arguments) {
  const std::filesystem::path path = arguments.text("ARCHIVE");
  if (!is_bundle(path)) return open_archive(arguments, "ARCHIVE");
  for (const std::string& warning : check_bundle(path, jobs_of(arguments))) warn(printable(warning));
  Archive excerpt(path / kExcerptFile, given_roster(arguments));
  check_authority(arguments, *excerpt.roster());
  return excerpt;
}

int run_audit(const Arguments& arguments) {
  AuditOptions options{jobs_of(arguments), arguments.seconds("--late-s"), arguments.has("--full")};
  if (arguments.has("--reread-mb"))
    options.reread_bytes =
        static_cast<std::uint64_t>(arguments.integer("--reread-mb", 0, 1'000'000'000)) * kMegabyte;
  const Archive archive = open_audited(arguments);
  if (arguments.has("--root")) {
    const auto root = from_hex(arguments.text("--root"));
    if (!root || root->size() != sizeof(Digest)) throw BadInput("--root must be 64 hexadecimal digits");
    if (std::ranges::count(roots_of(archive), to_hex(*root)) == 0)
      throw NotProven("it was neither sealed as that root, nor cut from it");
  }
  const auto write = [](const std::string& text) { (void)std::fputs(text.c_str(), stdout); };
  const AuditVerdict verdict = write_audit(archive, options, arguments.json(), write);
  return verdict.faults + verdict.overdue == 0 ? kYes : kNo;
}

}  // namespace

AuditVerdict write_audit(const Archive& archive, const AuditOptions& options, bool json,
                         const std::function<void(const std::string&)>& write) {
  AuditCounts counts{};
  AuditReport report(archive, json, write);
  Scrubbed scrubbed;
  {
    const Progress progress([&] { return fmt::format("{} records verified", counts.records.load()); });
    scrubbed = audit(archive, options, counts, [&](Finding finding) { report.add(std::move(finding)); });
  }
  return report.finish(counts, scrubbed);
}

void add_audit_command(Commands& commands) {
  commands.push_back(
      {"audit",
       "Check an archive, excerpt or bundle: every record, and gaps, forks, rewrites, backdating and flags",
       with_trust(
           {archive_parameter(),
            {"--root", Parameter::optional, "Check that it holds all that this root covers"},
            {"--full", Parameter::flag,
             "Check again what earlier audits of a large archive have; if it is stopped, `audit` goes on "
             "from there"},
            {"--reread-mb", Parameter::optional,
             "How much that earlier audits passed to read again for rot (default: all in 30 days, and at "
             "least 2 GB)"},
            {"--late-s", Parameter::optional, "How long after its event a stamp may be signed and witnessed",
             std::to_string(kAllowedDelay / kSecond)},
            jobs_parameter()}),
       run_audit});
}

}  // namespace meshtime::cli
