// A small mine lives a long life, with one fault after another. After each calm, the rules of records are
// checked against what is really on its disks and in its archives.
#include <gmock/gmock.h>

#include "device/log/store/retry_keys.h"
#include "device/log/test_mesh.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

constexpr DeviceId kDevices = 8;
constexpr DeviceId kVehicle = 4;

class Life : public LogMesh {
 public:
  explicit Life(std::uint64_t seed)
      : LogMesh(kDevices, seed, {0, kDevices - 1}, 3, {kVehicle}), erases_(seed % 2 == 0) {
    for (Node& node : nodes) {
      node.capacity = 1 << 30;
      if (erases_) node.limits = {.bytes_per_issuer = 120'000, .own_bytes = 60'000};
      start(node.device);
    }
    run(60 * kSecond);
  }

  /// Returns the name of the fault.
  std::string live_through_a_fault() {
    const auto& [name, fault] = faults_.at(static_cast<std::size_t>(random.below(std::ssize(faults_))));
    Node& node = nodes[any_device()];
    loss = random.unit() / 4;
    work(node.device);
    fault(node);
    work(node.device);
    loss = 0;
    run(60 * kSecond);
    blind_.reset();
    for (int repeat = 0; repeat < 5 && !keyed_.empty(); ++repeat) ask(any_key());
    run(kCalm);
    sent.clear();
    cable_log.clear();
    return name + " on device " + std::to_string(node.device);
  }

  void check() {
    const Found found = read_everything();
    for (const auto& [key, ids] : found.keys)
      ASSERT_LE(ids.size(), 1 + asked_blind_.count(key))
          << "a retry key stamped twice: " << testing::PrintToString(ids);
    for (const auto& [ticket, event] : events_) {
      const auto result = results.find(ticket);
      if (result == results.end()) continue;
      ASSERT_NO_FATAL_FAILURE(check(event, result->second, found));
    }
    for (const Node& node : nodes) {
      const LogReport said = report(node.device);
      ASSERT_EQ(said.disk_error, "") << node.device;
      ASSERT_EQ(said.damaged + said.overdue_copies, 0U) << node.device << ": " << said.damaged << " damaged";
      ASSERT_FALSE(said.restoring) << node.device;
    }
    const StampResult fresh = await(ask(new_key(any_device())));
    ASSERT_EQ(fresh.copies, 3) << "in calm a new key is stamped: " << fresh.error;
  }

  [[nodiscard]] std::size_t issued() const {
    return static_cast<std::size_t>(
        std::ranges::count_if(results, [](const auto& one) { return one.second.copies > 0; }));
  }

 private:
  static constexpr Nanos kCalm = 420 * kSecond;

  struct Event {
    DeviceId device = 0;
    Digest digest{};
    std::optional<RetryKey> key;
  };
  struct Found {
    std::map<std::string, std::set<DeviceId>> disks;  ///< By the stamp's id.
    std::map<std::string, std::set<DeviceId>> archives;
    std::map<std::string, std::set<std::string>> keys;
    std::set<Digest> digests;
  };

  DeviceId any_device() { return static_cast<DeviceId>(random.below(kDevices)); }
  Event new_key(DeviceId device) {
    const RetryKey key = nth_key(keys_++);
    return keyed_.emplace_back(Event{device, sha256(key), key});
  }
  Event any_key() { return keyed_.at(static_cast<std::size_t>(random.below(std::ssize(keyed_)))); }

  std::uint64_t ask(const Event& event) {
    Node& node = nodes[event.device];
    const auto is_same = [&](const auto& earlier) { return earlier.second.key == event.key; };
    if (event.key && blind_ == event.device && std::ranges::any_of(events_, is_same))
      asked_blind_.insert(memory_key(retry_row_key(event_name(*event.key, event.digest, ""))));
    events_[++last_ticket] = event;
    if (node.log) node.log->stamp({last_ticket, event.digest, node.counter(), event.key}, node.now());
    return last_ticket;
  }

  /// Half of the events are on this device. Some repeat an earlier request.
  void work(DeviceId busy, int events = 12) {
    for (; events > 0; --events) {
      const DeviceId device = random.below(2) == 0 ? busy : any_device();
      const std::int64_t dice = random.below(6);
      ask(dice == 0 && !keyed_.empty() ? any_key()
          : dice == 1                  ? Event{device, sha256(bytes_of(std::to_string(last_ticket)))}
                                       : new_key(device));
      run(random.below(4) == 0 ? 0 : random.below(kSecond));
    }
  }

  void for_a_while(Node& node, bool& fault) {
    fault = true;
    work(node.device);
    run(random.below(40 * kSecond));
    if (random.below(3) == 0) start(node.device);
    work(node.device);
    fault = false;
  }

  /// The retry key of an erased entry is on its issuer's disk alone.
  void lose_disk(const Node& node, const std::function<void()>& how) {
    if (erases_) std::erase_if(keyed_, [&](const Event& event) { return event.device == node.device; });
    how();
  }

  /// Archives do not refill each other, so none is lost where devices erase.
  void lose_archive(Node& gateway) const {
    if (erases_) return;
    gateway.archive = {};
    gateway.tallies.clear();
    gateway.log->on_archive_changed(gateway.now());
  }

  [[nodiscard]] Found read_everything() const {
    Found found;
    const auto read = [&](const TestDisk& disk, DeviceId device, auto& places) {
      const auto note = [&](const Entry& entry) {
        for (const Row& row : retry_rows(entry))
          found.keys[memory_key(row.key)].insert(to_string(decode_retry(row.value).value_or(StampId{})));
        for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
          places[to_string({entry.log, entry.seq, index})].insert(device);
          found.digests.insert(entry.stamps[index].digest);
        }
      };
      for (const LogSpan& span : list_logs(disk.view())) walk_log(disk.view(), span, {.on_entry = note});
    };
    for (const Node& node : nodes) {
      read(node.disk, node.device, found.disks);
      if (roster->entry(node.device).value_or(RosterEntry{}).gateway)
        read(node.archive, node.device, found.archives);
    }
    return found;
  }

  void check(const Event& event, const StampResult& result, const Found& found) {
    if (!result.error.empty()) {
      // A later request for the same event may have logged it.
      const auto is_repeat = [&](const auto& other) {
        return other.first > result.ticket && other.second.digest == event.digest;
      };
      ASSERT_TRUE(result.in_doubt || !found.digests.contains(event.digest) ||
                  std::ranges::any_of(events_, is_repeat))
          << "a refused event is in a log: " << result.error;
      return;
    }
    const auto count = [&](const auto& places) {
      return places.contains(result.id) ? places.at(result.id).size() : 0;
    };
    ASSERT_GE(count(found.archives), 2U) << result.id << " is on " << count(found.disks) << " disks";
    if (!erases_) {
      ASSERT_GE(count(found.disks), 3U) << result.id;
      ASSERT_TRUE(found.disks.at(result.id).contains(event.device)) << result.id;
    }
    if (random.below(16) > 0) return;
    const StampResult got = get(event.device, result.id);
    results.erase(got.ticket);
    ASSERT_LE(static_cast<std::size_t>(got.copies), count(found.disks)) << result.id;
    ASSERT_TRUE(got.record == result.record || (erases_ && got.record.empty())) << result.id << got.error;
  }

  bool erases_;                    ///< In every other mine, devices erase what is archived to make room.
  std::optional<DeviceId> blind_;  ///< Neither its disk nor its neighbours may be able to show it a stamp.
  std::multiset<std::string> asked_blind_;  ///< The retries meanwhile, each of which may be a new try.
  int keys_ = 0;
  std::uint32_t key_pairs_ = 100;
  std::vector<Event> keyed_;
  std::map<std::uint64_t, Event> events_;
  const std::vector<std::pair<std::string, std::function<void(Node&)>>> faults_{
      {"many starts",
       [this](Node& node) {
         for (int starts = 0; starts < 30; ++starts) {
           start(node.device);
           work(node.device, 2);
         }
       }},
      {"a blackout",
       [this](Node&) {
         for (Node& each : nodes) stop(each.device);
         for (Node& each : nodes) {
           start(each.device);
           work(each.device, 3);
         }
       }},
      {"a cut", [this](Node& node) { for_a_while(node, node.cut_off); }},
      {"a jam", [this](Node& node) { for_a_while(node, node.jammed); }},
      {"a disk that takes no writes",
       [this](Node& node) {
         blind_ = node.device;
         node.capacity = erases_ ? 0 : 1 << 30;
         for_a_while(node, node.full);
         node.capacity = 1 << 30;
       }},
      {"a stalled disk", [this](Node& node) { for_a_while(node, node.stalled); }},
      {"an unreadable disk",
       [this](Node& node) {
         blind_ = node.device;
         for_a_while(node, node.unreadable);
       }},
      {"an empty disk", [this](Node& node) { lose_disk(node, [&] { wipe(node.device); }); }},
      {"an empty disk and a cut",
       [this](Node& node) {
         lose_disk(node, [&] { wipe(node.device); });
         run(random.below(kSecond));
         blind_ = node.device;
         for_a_while(node, node.cut_off);
       }},
      {"an old disk",
       [this](Node& node) {
         const TestDisk old = node.disk;
         work(node.device);
         lose_disk(node, [&] { node.disk = old; });
         start(node.device);
       }},
      {"a salvage",
       [this](Node& node) {
         run(2 * kSecond);
         lose_disk(node, [&] { salvage(node.device, [&](ByteView) { return random.below(10) == 0; }); });
       }},
      {"a lost archive",
       [this](Node& node) { lose_archive(nodes[node.device < kDevices / 2 ? 0 : kDevices - 1]); }},
      {"a new key",
       [this](Node& node) {
         node.key = test_key(++key_pairs_);
         install(authority().rotate(*roster, {{{node.device, node.key.public_key}}}));
         install(authority().retire(*roster, {{node.device}}));
       }},
      {"a gateway that is replaced by another device",
       [this](Node&) {
         if (erases_) return;
         const DeviceId old = roster->entry(0).value_or(RosterEntry{}).gateway ? 0 : 1;
         nodes[old].archive = {};
         nodes[old].tallies.clear();
         install(authority().set_gateways(*roster, {{old}}, false));
         install(authority().set_gateways(*roster, {{1 - old}}, true));
       }},
  };
};

class LongLife : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LongLife, EveryIssuedStampComesBackOnceAndEveryCountIsTrue) {
  Life life(GetParam());
  std::string story;
  for (int turn = 0; turn < 25; ++turn) {
    story += life.live_through_a_fault() + "; ";
    ASSERT_NO_FATAL_FAILURE(life.check()) << story;
  }
  EXPECT_GT(life.issued(), 500U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongLife, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace meshtime
