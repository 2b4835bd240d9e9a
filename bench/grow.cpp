// bench_grow SCENARIO ARCHIVE ROUNDS OUT LATER: makes a larger archive from that of a lab run. The run's logs
// are repeated ROUNDS times over 90 days, with their journals, receipts and checkpoints, and signed afresh
// with the lab's keys. The repeats keep their real evidence, so they have only wide bounds on true time. The
// last hundredth goes to LATER.
#include <fmt/core.h>

#include <future>

#include "archive/segment_writer.h"
#include "device/record/signed_head.h"
#include "host/os/workers.h"
#include "inquiry/archive.h"
#include "lab/world/cast.h"

namespace meshtime {
namespace {

constexpr Nanos kDays = 90;
constexpr Nanos kDay = 86'400 * kSecond;
constexpr std::size_t kDevicesInCommit = 50;
/// About what a segment of the seed's rounds holds after two merges, and after one.
constexpr std::array<Nanos, 2> kRoundsMerged{55, 7};

/// The logs of one device that started once.
class Grower {
 public:
  Grower(const std::vector<KeyPair>& keys, const inquiry::Archive& real, DeviceId device)
      : keys_(keys), real_(real), device_(device) {}

  void repeat(Nanos later, archive::Items& out) {
    Verifier verifier(real_.roster());
    auto volume = real_.volume(device_);
    std::vector<PartPtr> parts;
    const auto moved = [&](const Answer& answer) {
      if (later == 0 || parts.empty()) return answer;
      return derive_answer(parts, {device_, answer.boot, answer.counter + later}, *real_.roster());
    };
    const auto on_entry = [&](Entry entry) {
      for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
        Stamp& stamp = entry.stamps[index];
        if (later == 0 && stamp.answer.anchored) model_ = entry;
        if (later == 0) continue;
        if (!stamp.answer.anchored) {
          entry.parts = model_.parts;
          for (Stamp& each : entry.stamps) each.parts = model_.stamps.at(0).parts;
        }
        parts = verifier.open_parts(entry, index);
        stamp.answer = moved(stamp.answer);
        stamp.digest = sha256(bytes_of(fmt::format("{} {}", to_hex(stamp.digest), later)));
      }
      if (later > 0) entry.notes = moved_notes(entry, later, moved);
      sign(entry);
      inquiry::add_entry(out, entry, false);
    };
    for (const LogSpan& span : volume.logs()) {
      if (later > 0 && model_.stamps.empty()) return;
      volume.walk(span.log, {on_entry, [&](const Receipt& each) {
                               out.push_back(archive::item_of(moved_receipt(each, later)));
                             }});
      if (span.log.stream != Stream::stamps) continue;
      for (Checkpoint& checkpoint : std::exchange(checkpoints_, {})) {
        checkpoint.signature = ed25519().sign(
            keys_[device_], bytes_of(checkpoint_text(checkpoint, real_.roster()->authority())));
        out.push_back(archive::item_of(checkpoint));
      }
    }
  }

 private:
  std::vector<Note> moved_notes(const Entry& entry, Nanos later,
                                const std::function<Answer(const Answer&)>& moved) {
    std::vector<Note> notes;
    for (const Note& note : entry.notes) {
      std::vector<Bytes> bodies;
      for (Trail& trail : note.kind == NoteKind::trail ? decode_trails(note.body) : std::vector<Trail>()) {
        trail.answer = moved(trail.answer);
        trail.round += trail.group == 0 ? 0 : later / kTrailGap;
        trail.pulse.reset();
        for (TrailLink& link : trail.links)
          link = {
              link.neighbour, link.theirs + later, {link.when.earliest + later, link.when.latest + later}};
        bodies.push_back(encode_trail(trail));
      }
      if (!bodies.empty()) notes.push_back({NoteKind::trail, join_trails(bodies)});
      if (decode_head(note)) notes.push_back(head_note({.size = tree_.size()}));
    }
    return notes;
  }

  void sign(Entry& entry) {
    Head& head = heads_[entry.log];
    entry.seq = head.size++;
    entry.previous = head.hash;
    const Bytes payload = encode_payload(entry);
    entry.signature = ed25519().sign(keys_[device_], signed_bytes(device_, payload));
    head.hash = entry_hash(payload, ed25519());
    if (entry.stamps.empty()) return;
    tree_.append(head.hash, ed25519());
    if (entry.stamps[0].answer.counter - checkpointed_ < 60 * kSecond) return;
    checkpointed_ = entry.stamps[0].answer.counter;
    checkpoints_.push_back({entry.log, tree_.size(), tree_.root(ed25519())});
  }

  Receipt moved_receipt(Receipt receipt, Nanos later) {
    const auto move = [&](auto&... bounds) {
      ((bounds ? void(bounds = {bounds->earliest + later, bounds->latest + later}) : void()), ...);
    };
    move(receipt.interval, receipt.reading.interval, receipt.reading.group_interval,
         receipt.reading.true_interval);
    receipt.seq = heads_[receipt.log].size - 1;
    receipt.hash = heads_[receipt.log].hash;
    receipt.signature = ed25519().sign(keys_[receipt.holder], signed_bytes(receipt));
    return receipt;
  }

  const std::vector<KeyPair>& keys_;
  const inquiry::Archive& real_;
  DeviceId device_;
  Entry model_;  ///< Its evidence stands in where a stamp had no true time.
  std::map<LogId, Head> heads_;
  MerkleTree tree_;
  Counter checkpointed_;
  std::vector<Checkpoint> checkpoints_;
};

/// Writes what closing and merging would have made of each device's settled items, in a third of the time.
void write_merged(const std::filesystem::path& folder, const archive::SegmentName& span,
                  std::vector<archive::Items> devices) {
  std::map<std::string, archive::Items> shelves;
  for (archive::Items& items : devices) {
    archive::Items* shelf = nullptr;
    for (archive::Item& item : std::exchange(items, {})) {
      if (shelf == nullptr || !archive::share_a_shelf(shelf->back().key, item.key))
        shelf = &shelves[to_hex(item.key)];
      shelf->push_back(std::move(item));
    }
  }
  std::vector<archive::Arrival> arrivals;
  const auto next_items = [&] {
    archive::Items items =
        shelves.empty() ? archive::Items() : std::move(shelves.extract(shelves.begin()).mapped());
    for (const archive::Item& item : items)
      arrivals.push_back(archive::arrival_of(item, {span.first + arrivals.size() + 1, ~span.first}));
    return items;
  };
  archive::write_segment(folder, span, {.closed_s = std::time(nullptr)},
                         {{{next_items}}, [&](std::uint64_t) { return std::exchange(arrivals, {}); }}, [] {});
}

/// Fills an empty archive with as many rounds as make whole merged segments, and returns that number.
Nanos grow_merged(std::vector<Grower>& growers, archive::Store& store, Nanos rounds,
                  const std::function<Nanos(Nanos)>& later) {
  remove(store.snapshot()->opens.at(0).file->path());
  std::vector<std::future<void>> writers;
  Nanos done = 0;
  archive::SegmentName span;
  for (const Nanos step : kRoundsMerged) {
    for (; done + step <= rounds; done += step) {
      std::vector<archive::Items> devices(growers.size());
      run_jobs(usable_cores(), growers.size(), [&](std::size_t job) {
        for (Nanos round = done; round < done + step; ++round)
          growers[job].repeat(later(round), devices[job]);
        archive::settle(devices[job]);
      });
      span.first = span.end;
      for (const archive::Items& items : devices) span.end += items.size();
      writers.push_back(
          std::async(std::launch::async, write_merged, store.folder(), span, std::move(devices)));
    }
  }
  for (std::future<void>& each : writers) each.get();
  archive::OpenFile::create(store.folder(), span.end);
  return done;
}

}  // namespace
}  // namespace meshtime

int main(int argc, char** argv) try {
  using namespace meshtime;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() != 5) throw std::runtime_error("usage: bench_grow SCENARIO ARCHIVE ROUNDS OUT LATER");
  const lab::Scenario scenario = lab::load_scenario(words[0]);
  const lab::Cast cast(scenario);
  const inquiry::Archive real(words[1]);
  std::vector<KeyPair> keys;
  keys.reserve(real.roster()->size());
  for (DeviceId device = 0; device < real.roster()->size(); ++device)
    keys.push_back(cast.key_of(cast.number_of(device), ed25519()));
  std::vector<Grower> growers;
  for (const DeviceId device : real.devices()) growers.emplace_back(keys, real, device);
  std::vector<inquiry::Archive> made;
  for (const std::string& path : {words[3], words[4]}) {
    inquiry::Archive::create(path, *real.roster());
    made.emplace_back(path);
  }
  const Nanos rounds = std::stol(words[2]);
  const Nanos early = rounds - (rounds + 98) / 100;
  const auto later = [&](Nanos round) {
    return round * 340 * kSecond + (round * kDays + rounds - 1) / rounds * kDay;
  };
  for (Nanos round = grow_merged(growers, made[0].store(), early, later); round < rounds; ++round) {
    const inquiry::Archive& into = made[round < early ? 0 : 1];
    run_jobs(usable_cores(), (growers.size() + kDevicesInCommit - 1) / kDevicesInCommit,
             [&](std::size_t job) {
               archive::Items items;
               for (std::size_t each = job * kDevicesInCommit;
                    each < std::min(growers.size(), (job + 1) * kDevicesInCommit); ++each)
                 growers[each].repeat(later(round), items);
               into.add(std::move(items));
               into.tidy();
             });
  }
  for (const inquiry::Archive& each : made) each.close();
  return 0;
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
