// Commands that make and fetch stamps.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <set>
#include <thread>

#include "client/cpp/client.h"
#include "command.h"
#include "common/base/codec.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "device/record/ids.h"
#include "device/record/label.h"
#include "device/record/record.h"
#include "device/record/tries.h"
#include "files.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "inquiry/judge/retry_caution.h"
#include "output.h"
#include "receipts_file.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

ipc::Captured parse_moment(std::string_view text) {
  const auto boot = from_hex(text.substr(0, 16));
  if (boot && text.size() > 17 && text[16] == ':') {
    const auto counter = parse_number<Nanos>(text.substr(17));
    if (counter && *counter >= 0) return {{*counter}, Reader(*boot).word<BootId>()};
  }
  throw BadInput(
      fmt::format("--at must be BOOT:COUNTER_NS, as `meshtime capture` prints it, not '{}'", text));
}

int capture(const Arguments& arguments) {
  const ipc::Captured moment = client::Client(arguments.device()).capture();
  const std::string at = fmt::format("{}:{}", to_hex(moment.boot), moment.counter.ns);
  if (arguments.json()) {
    print(Json::object()
              .set("at", at)
              .set("counter_ns", Json::nanos(moment.counter.ns))
              .set("boot", to_hex(moment.boot)));
  } else {
    print_line(at);
  }
  return kYes;
}

std::vector<Destination> destinations(const Arguments& arguments) {
  const std::vector<std::string>& files = arguments.list("FILE");
  if (arguments.has("--out") == arguments.has("--out-dir") || (arguments.has("--out") && files.size() > 1)) {
    throw BadInput("give either --out RECORD with one file, or --out-dir FOLDER with any number");
  }
  std::set<fs::path> taken;
  std::error_code ignored;
  for (const std::string& file : files) taken.insert(fs::canonical(file, ignored));
  std::vector<Destination> places;
  for (const std::string& file : files) {
    places.emplace_back(arguments.has("--out")
                            ? fs::path(arguments.text("--out"))
                            : arguments.text("--out-dir") / fs::path(file).filename().concat(".record"));
    if (!taken.insert(places.back().path()).second ||
        !taken.insert(receipts_beside(places.back().path())).second) {
      throw BadInput(fmt::format("the record of {} would overwrite {}, which is an event or another's record",
                                 file, places.back().path().string()));
    }
  }
  return places;
}

/// The files of a batch share a key, so their names tell those of equal content apart.
std::string key_of(const Arguments& arguments, const fs::path& file) {
  const std::string key = arguments.text("--retry-key");
  if (key.empty()) throw BadInput("--retry-key must not be empty");
  return key + (arguments.has("--out-dir") ? '\0' + file.filename().string() : "");
}

std::vector<ipc::Event> events(const Arguments& arguments) {
  const std::vector<std::string>& files = arguments.list("FILE");
  const std::vector<std::string>& moments = arguments.list("--at");
  if (moments.size() > 1 && moments.size() != files.size()) {
    throw BadInput("give --at once for all the files, or once for each");
  }
  const std::vector<std::string>& labels = arguments.list("--label");
  if (labels.size() > 1 && labels.size() != files.size()) {
    throw BadInput("give --label once for all the files, or once for each");
  }
  std::vector<ipc::Event> batch(files.size());
  for (std::size_t i = 0; i < files.size(); ++i) {
    if (!moments.empty()) batch[i].at = parse_moment(moments[i % moments.size()]);
    if (!labels.empty()) batch[i].label = labels[i % labels.size()];
    if (const auto problem = label_problem(batch[i].label); !problem.empty())
      throw BadInput(std::string(problem));
    batch[i].digest = arguments.has("--carry") ? sha256(batch[i].data.emplace(data_in_file(files[i])))
                                               : digest_file(files[i]);
    batch[i].urgent = arguments.has("--urgent");
    if (arguments.has("--retry-key"))
      batch[i].retry_key = client::retry_key(key_of(arguments, files[i]), batch[i].digest);
  }
  return batch;
}

/// The id of another stamp whose record lies where this one's is to go.
std::optional<std::string> in_the_way(const Destination& place, const ipc::Stamped& stamp) {
  const std::optional<Record> older = record_at(place.path());
  return older && to_string(older->id()) != stamp.id ? std::optional(to_string(older->id())) : std::nullopt;
}

std::string unsaved(const std::runtime_error& error, const ipc::Stamped& stamp) {
  return fmt::format("{}; the device keeps the stamp: fetch it with `meshtime get {}`", error.what(),
                     stamp.id);
}

/// Writes the record and its receipts. Throws if there is none, or if that fails. Returns the id of any other
/// record that has made way.
std::optional<std::string> save(const client::Outcome& outcome, const Destination& place, bool in_a_batch,
                                bool json) {
  if (outcome.fate != client::Fate::issued) throw std::runtime_error(outcome.stamp.error);
  try {
    std::optional<std::string> replaced = in_the_way(place, outcome.stamp);
    if (in_a_batch || replaced) make_way(place, outcome.stamp.id, in_a_batch || !json);
    save_with_receipts(place.path(), outcome.stamp.record, outcome.stamp.receipts);
    if (!in_a_batch) sync_folder_of(place.path());
    return replaced;
  } catch (const std::runtime_error& error) {
    throw BadInput(unsaved(error, outcome.stamp));
  }
}

bool may_be_a_retry(const Record& record) { return may_be_a_retry(record.entry, record.index); }

Json to_json(const ipc::Stamped& stamp, const Destination& place) {
  const Record record = decode_record(stamp.record);
  return with_cargo(cli::to_json(stamp.answer), stamp.data, stamp.urgent)
      .set("id", stamp.id)
      .set("copies", stamp.copies)
      .set("clear", stamp.clear)
      .set("delivered", stamp.delivered)
      .set("label", record.stamp().label)
      .set("may_be_retry", may_be_a_retry(record))
      .set("caution", may_be_a_retry(record) ? inquiry::kMayBeARetry : "")
      .set("record", place.path().string())
      .set("receipts", receipts_beside(place.path()).string());
}

/// Keeps other `stamp` commands out of a folder, unless one has stalled in it. The folder's own lock is left
/// to its user.
class RecordsLock {
 public:
  explicit RecordsLock(const fs::path& folder) : file_(folder / ".meshtime-lock") {
    constexpr Nanos kPatience = 60 * kSecond;
    for (const HostTime end = host_now() + kPatience; host_now() < end;) {
      Descriptor lock(open(file_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0644));
      const bool locked = lock && flock(lock.get(), LOCK_EX | LOCK_NB) == 0;
      if (!lock || (!locked && errno != EWOULDBLOCK)) return;
      // Its last holder may have removed it meanwhile.
      if (struct stat status{}; locked && fstat(lock.get(), &status) == 0 && status.st_nlink > 0) {
        held_ = std::move(lock);
        return;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
  ~RecordsLock() {
    if (held_) unlink(file_.c_str());
  }
  RecordsLock(const RecordsLock&) = delete;
  RecordsLock& operator=(const RecordsLock&) = delete;

 private:
  fs::path file_;
  Descriptor held_;
};

int deliver_one(const client::Outcome& outcome, const Destination& place, bool json) {
  std::optional<RecordsLock> alone(std::in_place, place.path().parent_path());
  const std::optional<std::string> older = save(outcome, place, false, json);
  alone.reset();
  if (json) {
    print(older ? to_json(outcome.stamp, place).set("replaced", *older) : to_json(outcome.stamp, place));
    return kYes;
  }
  print_row("Stamp", outcome.stamp.id);
  const Record record = decode_record(outcome.stamp.record);
  if (!record.stamp().label.empty()) print_row("Label", record.stamp().label);
  print_cargo(outcome.stamp.data, outcome.stamp.urgent);
  print_row("Record", place.path().string());
  print_row("Receipts", receipts_beside(place.path()).string());
  print_row("Copies", std::to_string(outcome.stamp.copies));
  print_row("Clear of a fall",
            !outcome.stamp.clear
                ? "not known: that takes its issuer, a surveyed roster and a far holder's answer"
            : *outcome.stamp.clear ? "yes"
                                   : "not yet");
  if (outcome.stamp.delivered) print_row("At a gateway", *outcome.stamp.delivered ? "yes" : "not yet");
  print_rows(outcome.stamp.answer);
  if (may_be_a_retry(record)) print_row("Caution", inquiry::kMayBeARetry);
  return kYes;
}

/// For each event, why its record was not written, or nothing. Syncs that overlap share their disk flushes.
std::vector<std::string> save_all(const std::vector<client::Outcome>& outcomes,
                                  const std::vector<Destination>& places) {
  constexpr std::size_t kWriters = 16;
  std::vector<std::string> errors(outcomes.size());
  run_jobs(kWriters, outcomes.size(), [&](std::size_t i) {
    try {
      save(outcomes[i], places[i], true, false);
    } catch (const std::exception& error) {
      errors[i] = error.what();
    }
  });
  std::map<fs::path, std::vector<std::size_t>> by_folder;
  for (std::size_t i = 0; i < places.size(); ++i) {
    if (errors[i].empty()) by_folder[places[i].path().parent_path()].push_back(i);
  }
  for (const auto& [folder, written] : by_folder) {
    try {
      sync_folder_of(places[written.front()].path());
    } catch (const std::runtime_error& error) {
      for (const std::size_t i : written) errors[i] = unsaved(error, outcomes[i].stamp);
    }
  }
  return errors;
}

int deliver_batch(const std::vector<client::Outcome>& outcomes, const std::vector<Destination>& places,
                  const Arguments& arguments) {
  std::optional<RecordsLock> alone(std::in_place, arguments.text("--out-dir"));
  const std::vector<std::string> errors = save_all(outcomes, places);
  alone.reset();
  Json stamps = Json::array();
  std::size_t failed = 0;
  for (std::size_t i = 0; i < outcomes.size(); ++i) {
    const std::string& file = arguments.list("FILE")[i];
    const ipc::Stamped& stamp = outcomes[i].stamp;
    const bool saved = errors[i].empty();
    failed += saved ? 0 : 1;
    if (arguments.json()) {
      stamps.push(
          (saved ? to_json(stamp, places[i]) : Json::object().set("error", errors[i])).set("file", file));
    } else if (saved) {
      print_line(
          fmt::format("{}  {}, {} copies  {}", stamp.id, name(stamp.answer.status), stamp.copies, file));
      if (may_be_a_retry(decode_record(stamp.record)))
        warn(fmt::format("{}: {}", file, inquiry::kMayBeARetry));
    } else {
      warn(fmt::format("{}: {}", file, errors[i]));
    }
  }
  if (arguments.json()) print(Json::object().set("stamps", stamps).set("failed", failed));
  return failed == 0 ? kYes : kNo;
}

/// Fetches each stamp again until it has so many copies. False if some never have.
bool await_copies(client::Client& device, std::vector<client::Outcome>& outcomes, std::int64_t least,
                  HostTime deadline) {
  bool all = true;
  for (client::Outcome& outcome : outcomes) {
    const auto is_short = [&] {
      return outcome.fate == client::Fate::issued && outcome.stamp.copies < least;
    };
    while (is_short() && host_now() < deadline) {
      try {
        if (client::Outcome again =
                device.get(outcome.stamp.id, std::max(client::kPatience, deadline - host_now()));
            again.fate == client::Fate::issued)
          outcome = std::move(again);
      } catch (const std::runtime_error&) {
        // The stamp is issued, so its record must still be written.
      }
      if (is_short()) std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    if (is_short())
      warn(fmt::format("{} is issued, but has only {} of {} copies so far", outcome.stamp.id,
                       outcome.stamp.copies, least));
    all = all && !is_short();
  }
  return all;
}

/// False if a gateway does not have them all by then.
bool await_delivery(client::Client& device, std::vector<client::Outcome>& outcomes, HostTime deadline) {
  bool all = true;
  for (auto& [fate, stamp] : outcomes) {
    if (fate != client::Fate::issued) continue;
    // A daemon that hangs would hold each question up.
    if (!all && host_now() > deadline + client::kPatience && !stamp.delivered.value_or(false)) {
      stamp.delivered.reset();
      warn(fmt::format("{} is issued, but may not have reached a gateway: the time is up", stamp.id));
      continue;
    }
    try {
      stamp.delivered =
          stamp.delivered.value_or(false) || device.wait_delivered(stamp.id, deadline - host_now());
      if (*stamp.delivered) continue;
      warn(fmt::format("{} is issued, but no gateway has it yet. The device keeps trying", stamp.id));
    } catch (const std::runtime_error& error) {
      warn(fmt::format("{} is issued, but may not have reached a gateway: {}", stamp.id, error.what()));
    }
    all = false;
  }
  return all;
}

/// Says which stamps are not all that was asked for.
void warn_of_shortfalls(const std::vector<client::Outcome>& outcomes, const Arguments& arguments) {
  for (const auto& [fate, stamp] : outcomes) {
    if (fate != client::Fate::issued) continue;
    if (arguments.has("--carry") && !stamp.data)
      warn(stamp.id + " carries no data, as its retry key was first stamped without --carry");
    if (arguments.has("--urgent") && !stamp.urgent)
      warn(stamp.id + " is no alarm: its retry key was first stamped without --urgent, or the daemon is old");
  }
}

/// A stamp is worth having without them, so a failure is only told of.
void ask_for_trails(client::Client& device, const std::vector<ipc::Event>& picks) {
  std::set<std::string> problems;
  for (const ipc::Event& pick : picks) {
    try {
      device.keep_trails(pick.at ? *pick.at : device.capture());
    } catch (const ipc::Unreachable& error) {
      problems.emplace(error.what());
      break;
    } catch (const std::runtime_error& error) {
      problems.emplace(error.what());
    }
  }
  for (const std::string& problem : problems) warn("a pick gets no dense trails: " + problem);
}

int stamp(const Arguments& arguments) {
  const std::int64_t least_copies = arguments.integer("--min-copies", 1, 3);
  const Nanos timeout = arguments.seconds("--timeout-s");
  client::Client device(arguments.device());
  const std::vector<Destination> places = destinations(arguments);
  std::vector<ipc::Event> batch = events(arguments);
  if (arguments.has("--pick")) ask_for_trails(device, batch);
  std::vector<client::Outcome> outcomes = device.stamp(std::move(batch), timeout);
  if (!arguments.json()) warn_of_shortfalls(outcomes, arguments);
  const HostTime deadline = host_now() + timeout;
  const bool copied = await_copies(device, outcomes, least_copies, deadline);
  const bool delivered = !arguments.has("--wait-delivered") || await_delivery(device, outcomes, deadline);
  const int written = arguments.has("--out") ? deliver_one(outcomes.front(), places.front(), arguments.json())
                                             : deliver_batch(outcomes, places, arguments);
  return copied && delivered ? written : kNo;
}

int get(const Arguments& arguments) {
  if (!parse_stamp_id(arguments.text("ID"))) {
    throw BadInput(fmt::format("'{}' is not the id of a stamp, which looks like 17-9f3a6c01d2e4b587-42-0",
                               arguments.text("ID")));
  }
  const Destination place(arguments.text("--out"));
  const Nanos timeout = arguments.seconds("--timeout-s");
  return deliver_one(client::Client(arguments.device()).get(arguments.text("ID"), timeout), place,
                     arguments.json());
}

}  // namespace

void add_stamp_commands(Commands& commands) {
  const Parameter timeout{"--timeout-s", Parameter::optional, "How long to wait for the device", "30"};
  commands.push_back({"capture", "Read the oscillator now, for a later `stamp --at`", {}, capture});
  commands.push_back(
      {"stamp",
       "Stamp the digest of each file, and write its self-contained record, with its receipts beside it",
       {{"FILE", Parameter::one_or_more, "What describes the event; - is standard input"},
        {"--out", Parameter::optional, "Where to write the record of one file"},
        {"--out-dir", Parameter::optional, "A folder for a batch: NAME gives NAME.record"},
        {"--at", Parameter::any_number, "Stamp this earlier capture; once for all files, or once for each"},
        {"--label", Parameter::any_number,
         "A few words to sign with the stamp; once for all files, or once for each"},
        {"--carry", Parameter::flag, "Put the file's bytes, at most 256, in the record itself"},
        {"--urgent", Parameter::flag, "An alarm, which goes to the surface first"},
        {"--pick", Parameter::flag, "Ask for dense trails, which give close gaps, without ringing an alarm"},
        {"--wait-delivered", Parameter::flag,
         "Then wait as long again until a gateway has it, and exit 1 if not"},
        {"--retry-key", Parameter::optional, "Any text: the same key and file get the first stamp again"},
        {"--min-copies", Parameter::optional,
         "Then wait as long again for so many copies, and exit 1 without", "1"},
        timeout},
       stamp});
  commands.push_back({"get",
                      "Fetch a record again, from its issuer or a device that holds a copy",
                      {{"ID", Parameter::required, "The stamp's id"},
                       {"--out", Parameter::required, "Where to write the record"},
                       timeout},
                      get});
}

}  // namespace meshtime::cli
