// Compares designs of the store: rows lost for each fault, flash bytes, sync time, and the cost of a start.
// See README.md.
#include <fmt/core.h>
#include <malloc.h>

#include <chrono>

#include "append_only.h"
#include "host/store/store.h"
#include "host/store/test_trial.h"

namespace meshtime {
namespace {

using Clock = std::chrono::steady_clock;
const KeyRange everything{{}, {0xFF}, 10'000'000};

/// SQLite with checksummed rows and nothing else: a write-ahead log, copied into the file every 100 commits.
class BareSqlite {
 public:
  BareSqlite(const std::filesystem::path& folder, std::function<void(const std::string&)> report)
      : file_(folder / kStoreFile), report_(std::move(report)) {}

  std::vector<DiskResult> apply(std::span<const DiskRequest> requests) {
    const DiskRequest& request = requests[0];
    try {
      if (!database_) database_.emplace(file_, Database::Access::write);
      sync_folder_once();
      if (writes(request)) database_->begin();
      for (const Bytes& key : request.erases) database_->erase(key);
      for (const Row& row : request.puts) database_->put(row);
      if (writes(request)) database_->commit();
      if (writes(request) && ++commits_ % 100 == 0) database_->empty_log();
      DiskResult result;
      std::vector<Bytes> damaged;
      for (const KeyRange& range : request.reads) result.rows.push_back(database_->read(range, damaged));
      if (!damaged.empty()) report_("a row fails its checksum");
      return {result};
    } catch (const std::runtime_error& error) {
      database_.reset();
      return {{.error = error.what()}};
    }
  }
  void tidy() {}

 private:
  void sync_folder_once() {
    if (!synced_) sync_folder(file_.parent_path());
    synced_ = true;
  }

  std::filesystem::path file_;
  std::function<void(const std::string&)> report_;
  std::optional<Database> database_;
  bool synced_ = false;
  int commits_ = 0;
};

DiskRequest stamp(std::uint32_t number) {
  Writer key;
  key.raw(Bytes(15, 'E'));
  key.word(number);
  return {
      .puts = {{key.take(), Bytes(600, 1)}, {Bytes(14, 'I'), Bytes(120, static_cast<std::uint8_t>(number))}}};
}

struct Tally {
  int trials = 0;
  int losing = 0;
  int silent = 0;
  int stale = 0;
  std::size_t rows = 0;

  void add(const Outcome& outcome) {
    ++trials;
    losing += outcome.lost > 0 ? 1 : 0;
    silent += outcome.lost > 0 && !outcome.told && !outcome.stuck ? 1 : 0;
    stale += outcome.stale + outcome.wrong > 0 ? 1 : 0;
    rows += outcome.lost;
  }
  void show(std::string_view name) const {
    fmt::print(
        "{:28} {:4} trials, {:3} lose rows ({:3} silently), {:.2f} rows a trial, {:3} give an old row\n",
        name, trials, losing, silent, static_cast<double>(rows) / trials, stale);
  }
};

template <class AnyStore>
void measure_faults() {
  int fault = 0;
  for (const char* name :
       {"power cut", "read fails", "two reads fail", "reads fail for a while", "read flips a bit",
        "read gives zeros", "write fails", "write stops halfway", "write flips a bit", "sync fails",
        "sync is lost", "write is lost", "write is garbled"}) {
    Tally tally;
    for (Outcome outcome;
         (outcome =
              Trial<AnyStore>({}, std::vector<MemoryRows>(1), static_cast<Fault>(fault), tally.trials).run())
             .struck;)
      tally.add(outcome);
    tally.show(name);
    ++fault;
  }
}

/// Damage to the files of a killed device with 200 records, at a random block that is not blank.
template <class AnyStore>
void measure_rot() {
  const TestFolder sound;
  AnyStore store(sound.path, [](const std::string&) {});
  for (std::uint32_t i = 0; i < 199; ++i) {
    const DiskRequest request = stamp(i);
    store.apply({&request, 1});
    store.tidy();
  }
  std::vector<std::pair<std::string, std::size_t>> blocks;
  for (const auto& file :
       std::set<std::filesystem::path>(std::filesystem::directory_iterator(sound.path), {})) {
    const std::string bytes = sound.read(file.filename());
    for (std::size_t at = 0; at < bytes.size(); at += 4096) {
      if (bytes.find_first_not_of('\0', at) < at + 4096) blocks.emplace_back(file.filename(), at);
    }
  }
  Random random(1);
  for (const bool flip : {true, false}) {
    Tally tally;
    while (tally.trials < 300) {
      const TestFolder copy;
      std::filesystem::copy(sound.path, copy.path);
      const auto& [name, at] = blocks[static_cast<std::size_t>(random.below(std::ssize(blocks)))];
      std::string bytes = copy.read(name);
      const std::size_t place = std::min(at + static_cast<std::size_t>(random.below(4096)), bytes.size() - 1);
      flip ? void(bytes[place] ^= static_cast<char>(1 << random.below(8)))
           : void(bytes.replace(at, 4096, 4096, '\0'));
      copy.write(name, bytes);
      Outcome outcome;
      AnyStore restarted(copy.path, [&](const std::string&) { outcome.told = true; });
      const DiskRequest request{.reads = {everything}};
      const DiskResult result = restarted.apply({&request, 1}).at(0);
      outcome.stuck = !result.error.empty();
      outcome.lost = 200 - (outcome.stuck ? 0 : std::min<std::size_t>(200, result.rows[0].size()));
      tally.add(outcome);
    }
    tally.show(flip ? "at rest: a bit flips" : "at rest: a block is wiped");
  }
}

template <class AnyStore>
void measure_cost() {
  constexpr int kCommits = 1000;
  const TestFolder folder;
  {
    AnyStore store(folder.path, [](const std::string&) {});
    std::map<int, std::set<off64_t>> dirty;
    std::size_t blocks = 0;
    int syncs = 0;
    const DiskHook count([&](const DiskCall& call) {
      for (off64_t at = call.offset / 4096 * 4096;
           call.kind == DiskCall::Kind::write && at < call.offset + std::ssize(call.data); at += 4096)
        dirty[call.fd].insert(at);
      if (call.kind != DiskCall::Kind::sync) return call.run();
      ++syncs;
      blocks += std::exchange(dirty[call.fd], {}).size();
      return static_cast<ssize_t>(syscall(SYS_fdatasync, call.fd));
    });
    std::vector<double> times;
    for (std::uint32_t i = 0; i < kCommits; ++i) {
      const DiskRequest request = stamp(i);
      const auto start = Clock::now();
      store.apply({&request, 1});
      times.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
      store.tidy();
    }
    std::ranges::sort(times);
    fmt::print("a commit: {:.1f} KB, {:.2f} syncs, {:.2f} ms median, {:.2f} ms p99\n",
               static_cast<double>(blocks) * 4.096 / kCommits, static_cast<double>(syncs) / kCommits,
               times[kCommits / 2], times[kCommits * 99 / 100]);
    for (std::uint32_t i = kCommits; i < 400'000;) {
      DiskRequest request;
      while (request.puts.size() < 500) request.puts.push_back(stamp(i++).puts[0]);
      store.apply({&request, 1});
      store.tidy();
    }
  }
  std::size_t bytes_read = 0;
  const DiskHook count([&](const DiskCall& call) {
    if (call.kind == DiskCall::Kind::read) bytes_read += call.data.size();
    return call.run();
  });
  const std::size_t before = mallinfo2().uordblks;
  AnyStore store(folder.path, [](const std::string&) {});
  const DiskRequest request{.reads = {{{'I'}, {'J'}}}};
  store.apply({&request, 1});
  fmt::print("a start with 400,000 rows of 600 B: reads {:.1f} MB, holds {:.1f} MB\n",
             static_cast<double>(bytes_read) / 1e6, static_cast<double>(mallinfo2().uordblks - before) / 1e6);
}

template <class AnyStore>
void measure(std::string_view what) {
  if (what == "cost") return measure_cost<AnyStore>();
  measure_faults<AnyStore>();
  measure_rot<AnyStore>();
}

}  // namespace
}  // namespace meshtime

int main(int count, char** words) {
  using namespace meshtime;
  if (count != 3) return fmt::print("usage: compare store|bare|append faults|cost\n"), 2;
  const std::string_view design = words[1];
  if (design == "store") measure<Store>(words[2]);
  if (design == "bare") measure<BareSqlite>(words[2]);
  if (design == "append") measure<AppendOnly>(words[2]);
}
