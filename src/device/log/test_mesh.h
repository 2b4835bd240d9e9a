// A few logs, on a lossy radio and with a stand-in for the timekeeper.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "common/base/error.h"
#include "device/log/archive_tally.h"
#include "device/log/log.h"
#include "device/net/packet.h"
#include "device/net/test_whole_air.h"
#include "device/record/layout.h"
#include "device/record/test_disk.h"
#include "device/roster/test_mine.h"

namespace meshtime {

class LogMesh {
 public:
  /// A checkpoint follows the last stamp by 60 s, and waits up to 150 s to share a write.
  static constexpr Nanos kUntilAllIsWritten = 215 * kSecond;

  static constexpr Nanos kSync = 2 * kMillisecond;

  /// Evidence has the real sizes: a fix of 800 bytes every 0.55 s, and a certificate of 1,550 every 30 s.
  struct Node final : TimeSource {
    Node(LogMesh& owner, DeviceId number) : mesh(owner), device(number) {}

    [[nodiscard]] Answer answer(Counter at) const override {
      if (timeless) return {.counter = at, .boot = boot};
      const MeshTime time{1'800'000'000 * kSecond + started + at.ns};
      const Interval<MeshTime> around{time - 90'000 - at.ns % 500, time + 80'000};
      return {Status::synchronized, Reason::none, at, boot, {}, time, around, false, 77, around};
    }
    [[nodiscard]] std::optional<Answer> answer_for(Member neighbour, Counter theirs) const override {
      if (neighbour.boot != mesh.nodes[neighbour.device].boot) return std::nullopt;
      return answer(theirs + (mesh.nodes[neighbour.device].started - started));
    }
    [[nodiscard]] Evidence evidence(Counter at) const override {
      const Nanos now = started + at.ns;
      return {part(fix, now / (550 * kMillisecond) * 100 + device, 1, fix_bytes),
              part(certificate, now / (30 * kSecond) + (odd_certificate ? 1000 : 0), 0, 1550)};
    }
    /// Earlier evidence gives an answer that is wider by `ageing`.
    [[nodiscard]] std::optional<Answer> rederive(const Answer& fresh,
                                                 const Evidence& /*parts*/) const override {
      Answer aged = fresh;
      if (aged.interval) aged.interval->latest.ns += ageing;
      return aged;
    }
    [[nodiscard]] bool is_common(ByteView bytes) const override { return bytes[0] == 0; }
    [[nodiscard]] Counter counter() const override { return {mesh.now - started + step}; }
    [[nodiscard]] Uptime now() const { return {mesh.now - started}; }

    static SharedBytes part(SharedBytes& last, Nanos seed, std::uint8_t kind, std::size_t size) {
      Writer out;
      out.byte(kind);
      out.word(static_cast<std::uint64_t>(seed));
      Bytes bytes = out.take();
      bytes.resize(size);
      if (!last || *last != bytes) last = std::make_shared<const Bytes>(std::move(bytes));
      return last;
    }

    LogMesh& mesh;
    DeviceId device;
    BootId boot = 0;
    Nanos started = 0;
    Nanos step = 0;  ///< Of its counter.
    WholeAir air;
    std::unique_ptr<Log> log;
    TestDisk disk;
    std::deque<std::pair<Nanos, DiskRequest>> requests;
    CopyLimits limits;
    Nanos ageing = kMicrosecond;
    std::size_t fix_bytes = 800;
    bool full = false;  ///< It takes no row at all. At its `capacity`, it still changes those that it has.
    std::optional<std::size_t> capacity;  ///< In bytes of keys and values.
    bool unreadable = false;
    bool bad_index = false;  ///< Reads of the index fail, on damage that cannot be salvaged yet.
    bool stalled = false;
    std::uint32_t losses = 0;  ///< Of rows, since its start.
    std::uint32_t losses_noted = 0;
    KeyPair key = test_key(device);
    bool cut_off = false;
    bool timeless = false;
    bool deaf = false;
    bool on_battery = false;  ///< From its next start.
    bool jammed = false;      ///< Its beacons are heard, but nothing else that it sends.
    bool flagged = false;
    bool keeps_no_copies = false;
    bool odd_certificate = false;
    Nanos busy_until = 0;
    std::size_t syncs = 0;
    std::size_t messages = 0;
    std::size_t sent_bytes = 0;
    Health says{.status = Status::synchronized, .reason = Reason::none};
    /// May change a message for this device. If false, the device takes it and drops it.
    std::function<bool(Bytes&)> on_packet;
    // Of a gateway:
    TestDisk archive;
    std::map<LogId, ArchiveTally> tallies;
    std::size_t entries_taken = 0;    ///< Of stamps, and repeats of any.
    bool cabled = true;               ///< To the other gateways.
    bool discards = false;            ///< Says that it has batches, and keeps none.
    std::optional<DeviceId> refuses;  ///< Takes none of this device's entries.
    bool verifies = false;            ///< Receipts and checkpoints, as a real archive does.
    RangeSet retired;                 ///< Of every log.
    bool retired_confirmed = false;
    mutable SharedBytes fix, certificate;
  };

  /// The device after the last is the roster's collector. They stand in a row, and hear `reach` each way.
  explicit LogMesh(DeviceId devices, std::uint64_t seed = 1, const std::set<DeviceId>& gateways = {},
                   DeviceId reach = kMaxDevices, const std::set<DeviceId>& vehicles = {},
                   const MineRules& rules = {})
      : range(reach), random(seed), vehicles_(vehicles) {
    std::vector<RosterEntry> entries;
    for (DeviceId device = 0; device <= devices; ++device) entries.push_back({test_key(device).public_key});
    entries.back().collector = true;
    for (const DeviceId gateway : gateways) entries[gateway].gateway = true;
    for (const DeviceId vehicle : vehicles) entries[vehicle].vehicle = true;
    roster = open_roster(build_roster(test_key(~0U), rules, entries));
    for (DeviceId device = 0; device < devices; ++device) nodes.emplace_back(*this, device);
    for (DeviceId device = 0; device < devices; ++device) start(device);
    run(5 * kSecond);
  }

  /// Cuts the power, and with it every unfinished write.
  void stop(DeviceId device) {
    nodes[device].log.reset();
    nodes[device].requests.clear();
  }

  void start(DeviceId device) {
    stop(device);
    Node& node = nodes[device];
    const bool is_new = std::exchange(node.boot, random.next()) == 0;
    node.started = now;
    node.losses = node.losses_noted = 0;
    node.air.waiting.clear();
    node.air.heard.clear();
    const Log::Owner owner{node, node.air, [&node] { return node.says; },
                           [] { return std::vector<NeighbourReport>(); }, [] { return CalendarTime{}; }};
    node.log = std::make_unique<Log>(Identity{.device = device,
                                              .boot = node.boot,
                                              .key = node.key,
                                              .roster = roster,
                                              .on_battery = node.on_battery,
                                              .is_new = is_new},
                                     owner, Uptime{}, node.limits);
    node.log->set_cable(true, Uptime{});
  }

  /// Starts a device with an empty disk.
  void wipe(DeviceId device) {
    nodes[device].disk = {};
    start(device);
  }

  /// The disk loses these rows while the device runs, and says that it has lost some.
  void salvage(DeviceId device, const std::function<bool(ByteView key)>& is_lost) {
    std::erase_if(nodes[device].disk.rows, [&](const auto& row) { return is_lost(bytes_of(row.first)); });
    ++nodes[device].losses;
  }

  static RosterAuthority authority() { return {test_key(~0U), TrueTime{1'800'000'000 * kSecond}}; }

  void install(RosterPtr newer) {
    roster = std::move(newer);
    for (Node& node : nodes) {
      if (node.log) node.log->set_credentials(roster, node.key, node.now());
    }
  }

  /// Has the roster list the links that the fixed devices have now.
  void survey() {
    std::map<DeviceId, std::set<DeviceId>> links;
    for (const Node& one : nodes) {
      for (const Node& other : nodes) {
        if (linked(one, other) && !vehicles_.contains(one.device) && !vehicles_.contains(other.device))
          links[one.device].insert(other.device);
      }
    }
    install(authority().survey(*roster, links));
  }

  /// The packets for which `keep` is false do not reach the devices from `first` to `last`.
  void filter(DeviceId first, DeviceId last, const std::function<bool(net::Packet&)>& keep) {
    for (; first <= last; ++first) {
      nodes[first].on_packet = [keep](Bytes& message) {
        Writer out;
        for (Reader in(message); !in.rest().empty();) {
          if (net::Packet packet = net::read_packet(in); keep(packet)) net::write_packet(out, packet, false);
        }
        message = out.take();
        return true;
      };
    }
  }

  /// Returns the ticket. The event's digest depends on the ticket, or else on the retry key.
  std::uint64_t stamp(DeviceId device, std::optional<RetryKey> key = {}) {
    Node& node = nodes[device];
    const Digest digest = key ? sha256(*key) : sha256(bytes_of(std::to_string(last_ticket)));
    node.log->stamp({++last_ticket, digest, node.counter(), key}, node.now());
    return last_ticket;
  }

  StampResult await(std::uint64_t ticket) {
    for (const Nanos end = now + 30 * kSecond; !results.contains(ticket) && now < end;) run(kMillisecond);
    return results.contains(ticket) ? results[ticket] : StampResult{.error = "no answer"};
  }

  /// Raises an alarm, and says whether its copies went ahead of other messages.
  std::pair<StampResult, bool> alarm(DeviceId device) {
    const std::ptrdiff_t before = std::ssize(sent);
    Node& node = nodes[device];
    node.log->stamp({.ticket = ++last_ticket, .at = node.counter(), .urgent = true}, node.now());
    StampResult result = await(last_ticket);
    return {std::move(result), std::any_of(sent.begin() + before, sent.end(), [&](const auto& one) {
              return one.first == device && one.second.priority == Priority::alarms;
            })};
  }

  StampResult get(DeviceId device, const std::string& id) {
    nodes[device].log->get(++last_ticket, id, nodes[device].now());
    return await(last_ticket);
  }

  static RetryKey nth_key(int n) {
    return {static_cast<std::uint8_t>(n), static_cast<std::uint8_t>(n >> 8),
            static_cast<std::uint8_t>(n >> 16)};
  }

  /// All at once, with the retry keys from the `first` on.
  std::vector<StampResult> stamp_batch(DeviceId device, int first, int count) {
    std::vector<std::uint64_t> tickets;
    for (int n = first; n < first + count; ++n) tickets.push_back(stamp(device, nth_key(n)));
    std::vector<StampResult> answers;
    answers.reserve(tickets.size());
    for (const std::uint64_t ticket : tickets) answers.push_back(await(ticket));
    return answers;
  }

  /// Ten a second, each awaited.
  std::vector<StampResult> stamp_many(DeviceId device, int count, bool keyed = false) {
    std::vector<StampResult> issued;
    for (int i = 0; i < count; ++i) {
      issued.push_back(await(stamp(device, keyed ? std::optional(nth_key(i)) : std::nullopt)));
      run(100 * kMillisecond);
    }
    return issued;
  }

  [[nodiscard]] LogReport report(DeviceId device) const {
    return nodes[device].log->report(nodes[device].now());
  }

  static Acknowledgement acknowledgement(const LogId& log, Seq end, DeviceId signer) {
    Acknowledgement archived{log, 0, end, signer};
    archived.signature = ed25519().sign(test_key(signer), signed_bytes(archived));
    return archived;
  }

  /// The devices whose disks hold exactly this record.
  [[nodiscard]] std::vector<DeviceId> holders_of(const StampResult& result) const {
    std::vector<DeviceId> holders;
    for (const Node& node : nodes) {
      if (find_record(node.disk.view(), result.id) == result.record) holders.push_back(node.device);
    }
    return holders;
  }
  [[nodiscard]] int disks_with(const StampResult& result) const {
    return static_cast<int>(holders_of(result).size());
  }

  /// The fewest disks that any of these is on.
  [[nodiscard]] int fewest_disks(const std::vector<StampResult>& issued) const {
    int fewest = static_cast<int>(nodes.size());
    for (const StampResult& one : issued) fewest = std::min(fewest, disks_with(one));
    return fewest;
  }
  [[nodiscard]] std::size_t on_disk(DeviceId device, const std::vector<StampResult>& issued) const {
    return static_cast<std::size_t>(std::ranges::count_if(issued, [&](const StampResult& one) {
      return find_record(nodes[device].disk.view(), one.id) == one.record;
    }));
  }

  /// How many of these records the gateway's archive has, byte for byte.
  [[nodiscard]] std::size_t archived(DeviceId gateway, const std::vector<StampResult>& issued) const {
    return static_cast<std::size_t>(std::ranges::count_if(issued, [&](const StampResult& one) {
      return find_record(nodes[gateway].archive.view(), one.id) == one.record;
    }));
  }

  void run(Nanos span) {
    for (const Nanos end = now + span; now < end;) {
      if (now >= beacons_at_) hear_beacons();
      stirred_ = false;
      Nanos next = std::min(end, beacons_at_);
      for (Node& node : nodes) next = std::min(next, node.log ? serve(node) : end);
      if (!stirred_) now = std::max(now, next);
    }
  }

  [[nodiscard]] bool linked(const Node& a, const Node& b) const {
    return &a != &b && std::max(a.device, b.device) - std::min(a.device, b.device) <= range && a.log &&
           b.log && !a.cut_off && !b.cut_off && !(is_parted && is_parted(a.device, b.device));
  }

  DeviceId range;
  Random random;
  RosterPtr roster;
  std::deque<Node> nodes;
  Nanos now = 0;
  double loss = 0;
  std::function<bool(DeviceId, DeviceId)> is_parted;
  std::uint64_t last_ticket = 0;
  std::map<std::uint64_t, StampResult> results;
  std::vector<std::pair<DeviceId, Parcel>> sent;  ///< Every message so far, with its sender.
  std::vector<CableMessage> cable_log;

 private:
  void hear_beacons() {
    beacons_at_ = now + kSecond / 2;
    for (Node& node : nodes) {
      std::vector<RadioPeer>& heard = node.air.heard;
      for (const Node& other : nodes) {
        if (!linked(node, other) || node.deaf) continue;
        auto peer = std::ranges::lower_bound(heard, other.device, {}, &RadioPeer::device);
        if (peer == heard.end() || peer->device != other.device) peer = heard.insert(peer, {other.device});
        *peer = {other.device, node.now(), vehicles_.contains(other.device), other.flagged, 100, other.boot};
      }
      std::erase_if(heard, [&](const RadioPeer& peer) { return node.now() - peer.heard > 8 * kSecond; });
      if (node.log) node.log->on_timer(node.now());
    }
  }

  /// Returns when the node next needs serving.
  Nanos serve(Node& node) {
    for (; !node.stalled && !node.requests.empty() && node.requests.front().first <= now;
         node.requests.pop_front())
      node.log->on_disk(apply(node, node.requests.front().second), node.now());
    if (node.log->next_timer().due(node.now())) node.log->on_timer(node.now());
    const Nanos air = transmit(node);
    LogOutput output = std::exchange(node.log->output(), {});
    for (StampResult& result : output.stamps) results[result.ticket] = std::move(result);
    for (DiskRequest& request : output.disk) {
      const Nanos free_at = node.requests.empty() ? now : node.requests.back().first;
      node.requests.emplace_back(free_at + (request.puts.empty() ? kSync / 20 : kSync), std::move(request));
    }
    for (const ArchiveBatch& batch : output.archive) archive(node, batch);
    for (const CableMessage& message : output.cable) {
      Node& to = nodes[message.to];
      if (!node.cabled || !to.cabled || !to.log) continue;
      to.log->on_cable(cable_log.emplace_back(message).bytes, to.now());
      stirred_ = true;
    }
    const Nanos timer = node.log->next_timer().when().value_or(node.now() + kSecond).ns + node.started;
    return std::min(
        {timer, air, node.requests.empty() || node.stalled ? timer : node.requests.front().first});
  }

  [[nodiscard]] bool is_forged(const Row& row) const {
    if (row.key[0] == static_cast<std::uint8_t>(Table::checkpoints))
      return !verify_checkpoint(decode_checkpoint(row.value).value_or(Checkpoint{}), *roster);
    return parse_place(row.key).value_or(RowPlace{}).kind == RowPlace::Kind::receipt &&
           !verify_receipt(decode_receipt(row.value).value_or(Receipt{}), *roster);
  }

  void archive(Node& node, ArchiveBatch batch) {
    stirred_ = true;
    if (batch.is_for_another()) {
      const auto next = node.tallies.upper_bound(batch.log);
      const LogHolding listed =
          next == node.tallies.end() ? LogHolding{batch.log} : next->second.holding(next->first);
      return node.log->on_archived(
          batch.token, batch.next ? listed : fetch_from(node.archive.view(), batch, roster->scheme()),
          node.now());
    }
    if (node.refuses == batch.log.device) batch.rows.clear();
    drop_unsigned_entries(batch, *roster);
    if (node.verifies) std::erase_if(batch.rows, [&](const Row& row) { return is_forged(row); });
    for (const Row& row : batch.rows) {
      const auto place = parse_place(row.key);
      const bool counts =
          batch.log.stream == Stream::stamps || node.archive.rows.contains(memory_key(row.key));
      node.entries_taken += place && place->kind == RowPlace::Kind::entry && counts ? 1U : 0U;
    }
    if (!node.discards) node.archive.apply({.puts = batch.rows});
    LogHolding holding = node.tallies[batch.log].add(batch);
    holding.retired = holding.held & node.retired;
    holding.retired_confirmed = node.retired_confirmed;
    std::erase_if(holding.signatures, [&](const auto& one) { return node.retired.contains(one.first); });
    node.log->on_archived(batch.token, holding, node.now());
  }

  /// A message arrives at once, and its two ends are then busy for as long as it would have taken. Returns
  /// when to try the next.
  Nanos transmit(Node& node) {
    for (auto one = node.air.waiting.begin(); one != node.air.waiting.end() && now >= node.busy_until;
         ++one) {
      if (one->since < 0) one->since = now;
      Node* to = one->parcel.to ? &nodes[*one->parcel.to] : nullptr;
      const bool gone = to != nullptr && (node.jammed || to->jammed || to->deaf || !linked(node, *to));
      if (gone ? now - one->since < 3 * kSecond : to != nullptr && now < to->busy_until) continue;
      const Parcel parcel = std::move(one->parcel);
      node.air.waiting.erase(one);
      if (!gone && !node.jammed) carry(node, to, parcel);
      if (parcel.token != 0) node.log->on_delivery({parcel.token, !gone}, node.now());
      node.log->on_room(node.now());
      stirred_ = true;
      break;
    }
    return node.air.waiting.empty() ? now + kSecond : std::max(node.busy_until, now + node.air.hop_time(0));
  }

  void carry(Node& node, Node* to, const Parcel& parcel) {
    ++node.messages;
    node.sent_bytes += parcel.body.size();
    sent.emplace_back(node.device, parcel);
    node.busy_until = now + node.air.hop_time(parcel.body.size());
    if (to != nullptr) {
      while (random.unit() < loss) node.busy_until += node.air.hop_time(parcel.body.size());
      to->busy_until = node.busy_until;
      Bytes body = parcel.body;
      if (!to->on_packet || to->on_packet(body))
        to->log->on_message(node.device, parcel.kind, body, to->now());
      return;
    }
    for (Node& other : nodes) {
      if (linked(node, other) && !other.deaf && random.unit() >= loss)
        other.log->on_message(node.device, parcel.kind, parcel.body, other.now());
    }
  }

  std::set<DeviceId> vehicles_;
  Nanos beacons_at_ = 0;
  bool stirred_ = false;  ///< Something has happened that others may have to act on at once.

  static DiskResult apply(Node& node, DiskRequest& request) {
    DiskResult result = carry_out(node, request);
    result.losses = node.losses;
    node.losses_noted = std::max(node.losses_noted, request.losses_noted);
    if (node.capacity && writes(request))
      result.free_bytes = *node.capacity - std::min(*node.capacity, node.disk.bytes());
    return result;
  }

  static DiskResult carry_out(Node& node, DiskRequest& request) {
    if (node.unreadable) return {request.token, "input/output error"};
    const auto is_of_index = [](const KeyRange& keys) {
      return keys.descending || keys.from == table_key(Table::index) || keys.from == table_key(Table::owner);
    };
    if (node.bad_index && std::ranges::any_of(request.reads, is_of_index))
      return {.token = request.token, .error = "it is damaged", .skipped_rows = true};
    const bool adds = std::ranges::any_of(
        request.puts, [&](const Row& row) { return !node.disk.rows.contains(memory_key(row.key)); });
    if (node.full ? !request.puts.empty() : adds && node.capacity && node.disk.bytes() >= *node.capacity)
      return {request.token, "no space left"};
    node.syncs += request.puts.empty() ? 0U : 1U;
    if (node.keeps_no_copies)
      std::erase_if(request.puts, [&](const Row& row) { return issuer_of(row.key) != node.device; });
    return node.disk.apply(request);
  }
};

}  // namespace meshtime
