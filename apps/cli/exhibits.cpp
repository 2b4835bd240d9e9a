#include "exhibits.h"

#include <fmt/core.h>
#include <unistd.h>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "inquiry/names.h"
#include "inquiry/timeline/surroundings.h"
#include "output.h"
#include "receipts_file.h"

namespace meshtime::cli {
namespace {

std::optional<DayHint> days_of(const inquiry::Archive& archive) {
  const auto extent = inquiry::extent_of(archive);
  return extent ? std::optional(DayHint{{extent->earliest.ns, extent->latest.ns}}) : std::nullopt;
}

constexpr Nanos kAround = 10 * kSecond;

/// The try that stands for the stamp's event.
VerifiedRecord event_of(const StampId& id, const inquiry::Judge& judge) {
  const inquiry::TryBook book(judge, id.log.device);
  const inquiry::Tries* tries = book.of(id);
  return verify_record(judge.archive().record(tries != nullptr ? tries->first : id),
                       judge.archive().roster());
}

/// By its mesh time and its true time, as any notes narrow them.
Interval<MeshTime> span_around(const VerifiedRecord& record, Nanos within, const inquiry::Judge& judge) {
  const DeviceId device = record.entry.log.device;
  inquiry::Timing timing = inquiry::timing_of(record.entry, record.index);
  if (!judge.archive().notes(device).empty()) {
    inquiry::NoteBook(judge, device, judge.dossier(device), {}, inquiry::covering(timing.answer))
        .apply(timing);
  }
  const auto when = timing.estimate ? timing.estimate : inquiry::reach_of(timing.answer);
  if (!when) throw BadInput("that stamp has no time: run `meshtime reconcile`, or give --from and --to");
  return {std::max(when->earliest - within, MeshTime{}), std::min(when->latest + within, MeshTime{kMaxTime})};
}

/// All the events of a batch came before any of it was signed. `first` is of the earlier entry.
bool may_be_one_batch(const VerifiedRecord& first, const VerifiedRecord& second) {
  const Answer& answer = first.stamp().answer;
  const auto& held_within = first.corroboration.most_backdated;
  if (!held_within) return true;
  // That counts from the end of its interval.
  const Nanos width = std::max(answer.interval ? answer.interval->width() : 0,
                               answer.group_interval ? answer.group_interval->width() : 0);
  const Nanos later = second.stamp().answer.counter - answer.counter;
  return later - later / 1000 <= *held_within + width;
}

}  // namespace

std::vector<Parameter> with_trust(std::vector<Parameter> parameters) {
  parameters.push_back(
      {"--roster", Parameter::optional, "The mine's roster; with an archive, the newer is used"});
  parameters.push_back(
      {"--authority", Parameter::optional, "Check the roster against this public key, in hex"});
  return parameters;
}

Parameter archive_parameter() {
  return {"ARCHIVE", Parameter::required, "An archive's folder, or an excerpt"};
}

Parameter jobs_parameter() {
  return {"--jobs", Parameter::optional, "Threads to use (default: one for each core)"};
}

std::vector<Parameter> with_selection(std::vector<Parameter> parameters) {
  parameters.push_back(
      {"--from", Parameter::optional, "Start of the span, as in 2027-01-15 or 2027-01-15T18:04:23.5+10:00"});
  parameters.push_back({"--to", Parameter::optional, "End of the span"});
  parameters.push_back(
      {"--devices", Parameter::optional, "Only these devices, by name or number, as in 17,gas-north"});
  parameters.push_back({"--place", Parameter::optional, "Only the devices that may be in this zone"});
  parameters.push_back({"--around", Parameter::optional, "A stamp's id, in place of --from and --to"});
  parameters.push_back(
      {"--within-s", Parameter::optional, "Seconds on each side of that stamp (default: 10)"});
  parameters.push_back(
      {"--within-m", Parameter::optional, "Only the devices that may be this near to its issuer"});
  return parameters;
}

std::size_t jobs_of(const Arguments& arguments) {
  return arguments.has("--jobs") ? static_cast<std::size_t>(arguments.integer("--jobs", 1, 256))
                                 : usable_cores();
}

std::chrono::days days_to_keep(const Arguments& arguments) {
  return std::chrono::days(arguments.integer("--keep-days", 0, 100'000));
}

inquiry::Selection selection_of(const Arguments& arguments, const inquiry::Archive& archive) {
  const Roster& roster = *archive.roster();
  inquiry::Selection selection{span_of(arguments, archive)};
  const auto keep_only = [&](const std::vector<DeviceId>& sorted) {
    if (selection.devices.empty()) selection.devices = sorted;
    std::erase_if(selection.devices,
                  [&](DeviceId each) { return !std::ranges::binary_search(sorted, each); });
    if (selection.devices.empty()) throw BadInput("none of those devices is there");
  };
  if (arguments.has("--devices"))
    selection.devices = inquiry::parse_devices(arguments.text("--devices"), roster);
  const auto from = [&] { return selection.during.value_or(inquiry::kAllTime).earliest; };
  if (arguments.has("--around")) {
    if (selection.during) throw BadInput("give either --around, or --from and --to");
    const auto id = parse_stamp_id(arguments.text("--around"));
    if (!id)
      throw BadInput(
          fmt::format("--around needs a stamp's id, which '{}' is not", arguments.text("--around")));
    const inquiry::Judge judge(archive, usable_cores());
    const VerifiedRecord record = event_of(*id, judge);
    selection.during =
        span_around(record, arguments.has("--within-s") ? arguments.seconds("--within-s") : kAround, judge);
    if (arguments.has("--within-m"))
      keep_only(inquiry::devices_near(record.entry, arguments.number("--within-m", 0, 1e7), *selection.during,
                                      judge));
  } else if (arguments.has("--within-s") || arguments.has("--within-m")) {
    throw BadInput("--within-s and --within-m need --around");
  }
  if (arguments.has("--place")) keep_only(inquiry::devices_in(arguments.text("--place"), from(), roster));
  selection.former = inquiry::FormerNumbers(roster).of(selection.devices);
  return selection;
}

std::optional<Interval<MeshTime>> span_of(const Arguments& arguments, const inquiry::Archive& archive) {
  if (!arguments.has("--from") && !arguments.has("--to")) return std::nullopt;
  Interval<MeshTime> during{{0}, {kMaxTime}};
  const DefaultDay day = [&] {
    const Nanos from = during.earliest.ns;
    return from > 0 ? DayHint{{from, from}, arguments.text("--from")} : days_of(archive);
  };
  if (arguments.has("--from")) during.earliest = {parse_time(arguments.text("--from"), zone(), day).earliest};
  if (arguments.has("--to")) during.latest = {parse_time(arguments.text("--to"), zone(), day).latest};
  if (during.width() < 0) throw BadInput("--from is later than --to");
  return during;
}

RosterPtr given_roster(const Arguments& arguments) {
  return arguments.has("--roster") ? load_roster(arguments.text("--roster")) : nullptr;
}

void check_authority(const Arguments& arguments, const Roster& roster) {
  if (arguments.has("--authority"))
    require_authority(roster, parse_public_key(arguments.text("--authority")));
}

inquiry::Archive open_archive(const Arguments& arguments, const std::string& parameter) {
  inquiry::Archive archive(arguments.text(parameter), given_roster(arguments));
  check_authority(arguments, *archive.roster());
  return archive;
}

std::filesystem::path given_key_file(const Arguments& arguments) {
  const std::filesystem::path path = arguments.text("--key");
  return std::filesystem::is_directory(path) ? path / kKeyFile : path;
}

LiveKey given_collector(const Arguments& arguments, const Roster& roster) {
  const LiveKey live = read_live_key(given_key_file(arguments), roster);
  if (!roster.entry(live.device).value_or(RosterEntry{}).collector)
    throw BadInput("--key is not a collector's in the roster: see `meshtime roster enrol --role collector`");
  return live;
}

Exhibits::Exhibits(const Arguments& arguments) {
  if (arguments.has("--archive")) {
    archive_ = std::make_unique<inquiry::Archive>(open_archive(arguments, "--archive"));
    judge_ = std::make_unique<inquiry::Judge>(*archive_, usable_cores());
    lost_flags_.emplace(*judge_);
    roster_ = archive_->roster();
    return;
  }
  roster_ = given_roster(arguments);
  if (!roster_) throw BadInput("give --roster, or an --archive, which holds one");
  check_authority(arguments, *roster_);
}

VerifiedRecord Exhibits::verify(const std::string& name,
                                const std::vector<std::string>& receipt_files) const {
  const auto id = std::filesystem::exists(name) ? std::nullopt : parse_stamp_id(name);
  if (id && !archive_)
    throw BadInput(fmt::format("there is no file {}; to look up an id, give --archive", name));
  const Bytes archived = id ? archive_->record(*id) : Bytes();
  const MappedFile file = id ? MappedFile{archived} : map_file(name, kMaxRecordBytes);
  const Entry entry = decode_record(file.bytes).entry;
  std::vector<Receipt> receipts = id ? std::vector<Receipt>() : read_receipts_beside(name);
  const auto add = [&](const Receipt& receipt) { receipts.push_back(receipt); };
  for (const std::string& more : receipt_files) std::ranges::for_each(read_receipts(more), add);
  if (archive_)
    archive_->volume(entry.log.device).walk({entry.log, entry.seq, entry.seq + 1}, {.on_receipt = add});
  VerifiedRecord record = Verifier(roster_).verify(file.bytes, receipts);
  if (judge_ && judge_->covers().stands(entry)) record.disowned = false;
  if (const auto proof = record.disowned && !id ? read_cover_beside(name) : std::nullopt)
    record.disowned = !proves_cover(*proof, entry.log, entry.seq, record.hash, *roster_);
  return record;
}

VerifiedRecord Exhibits::open(const std::string& name) const {
  try {
    return verify(name, {});
  } catch (const NotProven& failure) {
    throw NotProven(fmt::format("{} does not verify: {}", name, failure.what()));
  } catch (const BadInput& failure) {
    if (std::string_view(failure.what()).find(name) != std::string_view::npos) throw;
    throw BadInput(fmt::format("{}: {}", name, failure.what()));
  }
}

std::optional<inquiry::Tries> Exhibits::tries_of(const StampId& stamp) const {
  if (!judge_) return std::nullopt;
  const auto* tries =
      try_books_.try_emplace(stamp.log.device, *judge_, stamp.log.device).first->second.of(stamp);
  return tries != nullptr ? std::optional(*tries) : std::nullopt;
}

VerifiedRecord Exhibits::open_event(const std::string& name) const {
  VerifiedRecord record = open(name);
  const auto tries = tries_of(record.id());
  return tries && tries->first != record.id() ? open(to_string(tries->first)) : record;
}

std::vector<VerifiedRecord> Exhibits::with_its_batch(const VerifiedRecord& record) const {
  std::vector<VerifiedRecord> all{record};
  const LogId& log = record.entry.log;
  for (std::size_t index = 0; index < record.entry.stamps.size(); ++index) {
    if (index == record.index || record.entry.stamps[index].digest != record.stamp().digest) continue;
    all.push_back(holds(log, record.entry.seq)
                      ? open(to_string(StampId{log, record.entry.seq, index}))
                      : Verifier(roster_).verify(encode_record(record.entry, index), {}));
    all.back().disowned = record.disowned;
  }
  if (!archive_) return all;
  inquiry::Volume volume = archive_->volume(log.device);
  // Returns whether the entry is near enough for the batch to go on past it.
  const auto take = [&](Seq seq) {
    const auto entry = volume.entry(log, seq);
    bool is_near = false;
    for (std::size_t index = 0; entry && index < entry->stamps.size(); ++index) {
      const Stamp& stamp = entry->stamps[index];
      if (std::abs(stamp.answer.counter - record.stamp().answer.counter) > inquiry::kAllowedDelay) continue;
      is_near = true;
      if (stamp.digest != record.stamp().digest) continue;
      const std::string id = to_string(StampId{log, seq, index});
      const VerifiedRecord other = open(id);
      if (seq < record.entry.seq ? may_be_one_batch(other, record) : may_be_one_batch(record, other))
        all.push_back(open_event(id));
    }
    return is_near;
  };
  for (Seq seq = record.entry.seq + 1; take(seq);) ++seq;
  for (Seq seq = record.entry.seq; seq > 0 && take(seq - 1);) --seq;
  return all;
}

bool Exhibits::holds(const LogId& log, Seq seq) const {
  return archive_ && archive_->volume(log.device).entry(log, seq);
}

inquiry::Judgement Exhibits::judge(const VerifiedRecord& record) const {
  inquiry::Judgement judgement =
      judge_ ? judge_->on(record) : inquiry::Dossier({}).on(record.entry, record.index, record);
  if (!judge_) {
    const std::string dispute = record.corroboration.dispute(*roster_);
    judgement.add(dispute, !dispute.empty());
    judgement.add(record.corroboration.lateness(), false);
  }
  if (!judgement.in_doubt && may_lack_flags(record)) judgement.add(inquiry::kFlagMayBeLost, false);
  const inquiry::Whereabouts whereabouts(*roster_, record.entry.log.device);
  judgement.add(whereabouts.caution(record.entry, best_answer(record)), false);
  if (const auto tries = tries_of(record.id())) tries->add_to(judgement, record.id());
  return judgement;
}

Timed Exhibits::time(const VerifiedRecord& record, const std::vector<Bytes>& more) const {
  const LogId& log = record.entry.log;
  const inquiry::Dossier dossier = judge_ ? judge_->dossier(log.device) : inquiry::Dossier({});
  inquiry::NoteBook book =
      judge_ ? inquiry::NoteBook(*judge_, log.device, dossier, more, inquiry::covering(record.stamp().answer))
             : inquiry::NoteBook(more, roster_);
  if (judge_) {
    inquiry::VotersPassages voters(*judge_);
    book.consult(voters);
  }
  Timed timed{.timing = inquiry::timing_of(record.entry, record.index, dossier.counters().of(log.boot)),
              .problems = book.problems()};
  for (const inquiry::OpenNote* note : book.apply(timed.timing, &timed.of_notes))
    timed.signers.insert(to_hex(note->signer));
  for (const inquiry::OpenNote* note : book.with_passages()) {
    if (timed.timing.hindsight) timed.signers.insert(to_hex(note->signer));
  }
  return timed;
}

Answer Exhibits::best_answer(const VerifiedRecord& record) const {
  const bool noted = archive_ && !archive_->notes(record.entry.log.device).empty();
  return noted ? time(record).timing.likely() : record.stamp().answer;
}

std::string Exhibits::place(const VerifiedRecord& record) const {
  return inquiry::place_of(record.entry, best_answer(record), *roster_);
}

bool Exhibits::may_lack_flags(const VerifiedRecord& record) const {
  return lost_flags_ && lost_flags_->may_bear_on(record.entry);
}

bool Exhibits::checks_flags() const { return judge_ && judge_->knows_of_flags(); }

void Exhibits::print_judgement(const inquiry::Judgement& judgement) const {
  if (!judgement.caution.empty()) print_row(judgement.in_doubt ? "IN DOUBT" : "Caution", judgement.caution);
  if (checks_flags()) return;
  print_row("Flags", judge_ ? "not checked for flags: the archive holds no device's journal"
                            : "not checked for flags against its issuer: give --archive");
}

Json Exhibits::with_judgement(Json json, const inquiry::Judgement& judgement) const {
  return json.set("caution", judgement.caution.empty() ? Json() : Json(judgement.caution))
      .set("in_doubt", judgement.in_doubt)
      .set("flags_checked", checks_flags());
}

std::string Exhibits::describe_issuer(const VerifiedRecord& record) const {
  return inquiry::describe_issuer(inquiry::issuer_now(record.entry, *roster_),
                                  inquiry::issuer_name(record.entry, *roster_));
}

std::string Exhibits::describe(DeviceId device) const { return describe_device(*roster_, device); }

Progress::Progress(std::function<std::string()> line)
    : thread_([this, line = std::move(line)] {
        const bool terminal = isatty(STDERR_FILENO) == 1;
        const std::chrono::milliseconds pause(terminal ? 500 : 10'000);
        std::unique_lock lock(mutex_);
        while (!finished_.wait_for(lock, pause, [this] { return done_; }))
          (void)std::fputs((line() + (terminal ? "\033[K\r" : "\n")).c_str(), stderr);
        if (terminal) (void)std::fputs("\033[K", stderr);
      }) {}

Progress::~Progress() {
  {
    const std::lock_guard lock(mutex_);
    done_ = true;
  }
  finished_.notify_one();
  thread_.join();
}

}  // namespace meshtime::cli
