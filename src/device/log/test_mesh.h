// A few logs, on a lossy radio and with a stand-in for the timekeeper.
#pragma once

#include <deque>
#include <map>

#include "common/base/error.h"
#include "device/log/lineage.h"
#include "device/record/layout.h"
#include "device/record/test_disk.h"
#include "device/roster/test_mine.h"
#include "device/transport/transport.h"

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
      const MeshTime time{1'800'000'000 * kSecond + started + at.ns};
      const Interval<MeshTime> around{time - 90'000 - at.ns % 500, time + 80'000};
      return {Status::synchronized, Reason::none, at, boot, 0, time, around, false, 77, around};
    }
    [[nodiscard]] std::optional<Answer> answer_for(Member neighbour, Counter theirs) const override {
      return answer(theirs + (mesh.nodes[neighbour.device].started - started));
    }
    [[nodiscard]] Evidence evidence(Counter at) const override {
      const Nanos now = started + at.ns;
      return {part(fix, now / (550 * kMillisecond) * 100 + device, 1, 800),
              part(certificate, now / (30 * kSecond) + (odd_certificate ? 1000 : 0), 0, 1550)};
    }
    [[nodiscard]] std::vector<NeighbourReport> neighbours(Counter /*now*/) const override {
      std::vector<NeighbourReport> heard;
      for (const Node& other : mesh.nodes) {
        const Verdict verdict = other.flagged ? Verdict::bad_clock : Verdict::agrees;
        if (mesh.linked(*this, other)) heard.push_back({other.device, other.boot, verdict, 0, 0.9, 0.9});
      }
      return heard;
    }
    /// Earlier evidence gives an answer that is wider by `ageing`.
    [[nodiscard]] std::optional<Answer> rederive(const Answer& fresh,
                                                 const Evidence& /*parts*/) const override {
      Answer aged = fresh;
      if (aged.interval) aged.interval->latest.ns += ageing;
      return aged;
    }
    [[nodiscard]] bool is_common(ByteView bytes) const override { return bytes[0] == 0; }
    [[nodiscard]] Counter now() const { return {mesh.now - started}; }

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
    std::unique_ptr<Lineage> log;
    Reassembler reassembler;
    TestDisk disk;
    std::deque<std::pair<Nanos, DiskRequest>> requests;
    CopyLimits limits;
    Nanos ageing = kMicrosecond;
    bool full = false;
    bool cut_off = false;
    bool jammed = false;  ///< Its beacons are heard, but nothing else that it sends.
    bool flagged = false;
    bool keeps_no_copies = false;
    bool odd_certificate = false;
    Nanos busy_until = 0;  ///< The air around it.
    std::size_t syncs = 0;
    std::size_t frames = 0;
    mutable SharedBytes fix, certificate;
  };

  /// The device after the last is the roster's collector. They stand in a row, and hear `reach` each way.
  explicit LogMesh(DeviceId devices, std::uint64_t seed = 1, const MineRules& rules = {},
                   DeviceId reach = kMaxDevices)
      : range(reach), random(seed) {
    std::vector<RosterEntry> entries;
    for (DeviceId device = 0; device <= devices; ++device) entries.push_back({test_key(device).public_key});
    entries.back().collector = true;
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
    node.boot = random.next();
    node.started = now;
    node.log = std::make_unique<Lineage>(Identity{device, node.boot, test_key(device), roster}, node,
                                         Counter{}, node.limits);
  }

  /// Returns the ticket. The event's digest depends on the ticket, or else on the retry key.
  std::uint64_t stamp(DeviceId device, std::optional<RetryKey> key = {}) {
    Node& node = nodes[device];
    const Digest digest = key ? sha256(*key) : sha256(bytes_of(std::to_string(last_ticket)));
    node.log->stamp({++last_ticket, digest, node.now(), key}, node.now());
    return last_ticket;
  }

  StampResult await(std::uint64_t ticket) {
    for (const Nanos end = now + 30 * kSecond; !results.contains(ticket) && now < end;) run(kMillisecond);
    return results.contains(ticket) ? results[ticket] : StampResult{.error = "no answer"};
  }

  StampResult get(DeviceId device, const std::string& id) {
    nodes[device].log->get(++last_ticket, id, nodes[device].now());
    return await(last_ticket);
  }

  /// Ten a second, each awaited.
  std::vector<StampResult> stamp_many(DeviceId device, int count, bool keyed = false) {
    std::vector<StampResult> issued;
    for (int i = 0; i < count; ++i) {
      const RetryKey key{static_cast<std::uint8_t>(i), static_cast<std::uint8_t>(i / 256)};
      issued.push_back(await(stamp(device, keyed ? std::optional(key) : std::nullopt)));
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

  void run(Nanos span) {
    for (const Nanos end = now + span; now < end;) {
      Nanos next = end;
      for (Node& node : nodes) next = std::min(next, node.log ? serve(node) : end);
      if (!in_air.empty()) next = std::min(next, in_air.begin()->first);
      now = std::max(now, next);
      for (; !in_air.empty() && in_air.begin()->first <= now; in_air.erase(in_air.begin())) {
        const auto& [to, frame] = in_air.begin()->second;
        deliver(to, frame);
      }
    }
  }

  void deliver(DeviceId to, ByteView frame) {
    Node& node = nodes[to];
    const auto message = node.log ? node.reassembler.add(frame, node.now()) : std::nullopt;
    if (message) node.log->on_message(message->body, node.now());
  }

  [[nodiscard]] bool linked(const Node& a, const Node& b) const {
    return &a != &b && std::max(a.device, b.device) - std::min(a.device, b.device) <= range && a.log &&
           b.log && !a.cut_off && !b.cut_off;
  }

  DeviceId range;
  Random random;
  RosterPtr roster;
  std::deque<Node> nodes;
  Nanos now = 0;
  double loss = 0;
  std::uint64_t last_ticket = 0;
  std::map<std::uint64_t, StampResult> results;
  std::vector<Bytes> sent;  ///< Every frame so far.
  std::multimap<Nanos, std::pair<DeviceId, Bytes>> in_air;

 private:
  /// Returns when the node next needs serving.
  Nanos serve(Node& node) {
    for (; !node.requests.empty() && node.requests.front().first <= now; node.requests.pop_front()) {
      node.log->on_disk(apply(node, node.requests.front().second), node.now());
    }
    node.log->on_timer(node.now());
    LineageOutput output = std::exchange(node.log->output(), {});
    for (StampResult& result : output.stamps) results[result.ticket] = std::move(result);
    for (DiskRequest& request : output.disk) {
      const Nanos free_at = node.requests.empty() ? now : node.requests.back().first;
      node.requests.emplace_back(free_at + (request.puts.empty() ? kSync / 20 : kSync), std::move(request));
    }
    for (const Bytes& frame : output.frames) broadcast(node, frame);
    const Nanos timer = std::min(node.log->next_timer().ns, node.now().ns + kSecond) + node.started;
    return node.requests.empty() ? timer : std::min(timer, node.requests.front().first);
  }

  void broadcast(Node& node, const Bytes& frame) {
    const Ratings& ratings = roster->rules().ratings;
    ensure(frame.size() <= static_cast<std::size_t>(ratings.max_frame_bytes), "frames fit the radio");
    if (node.jammed) return;
    ++node.frames;
    sent.push_back(frame);
    node.busy_until = std::max(node.busy_until, now) + ratings.air_time(frame.size());
    for (Node& other : nodes) {
      if (linked(node, other)) other.busy_until = std::max(other.busy_until, node.busy_until);
      if (!linked(node, other) || random.unit() < loss) continue;
      in_air.emplace(node.busy_until + ratings.fixed_delay_ns, std::pair(other.device, frame));
    }
  }

  static DiskResult apply(Node& node, DiskRequest& request) {
    if (node.full && !request.puts.empty()) return {request.token, "no space left"};
    node.syncs += request.puts.empty() ? 0U : 1U;
    if (node.keeps_no_copies)
      std::erase_if(request.puts, [&](const Row& row) { return issuer_of(row.key) != node.device; });
    return node.disk.apply(request);
  }
};

}  // namespace meshtime
