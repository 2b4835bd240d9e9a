#include "lab/run/peers.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>

#include "common/base/error.h"
#include "lab/device/udp.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::uint8_t kVersion = 4;
constexpr std::size_t kSamples = 32;
constexpr std::size_t kWidthsEach = 64;
constexpr std::size_t kLongestDatagram = 65'507;
/// Each host is called once in so many calls, so that a silence means several messages lost.
constexpr std::size_t kCallsEachHost = 2;

// Spans of host time.
constexpr Nanos kCallEvery = 175 * kMillisecond;
constexpr Nanos kStartDelay = 2 * kSecond;
/// Smaller errors of the clock are left, so that it seldom changes.
constexpr Nanos kLeastStep = 50 * kMicrosecond;
/// Calls that are no further apart than this reach each host twice within `kHostSilence`.
constexpr Nanos kLateCall = kHostSilence / (2 * kCallsEachHost);
constexpr Nanos kFresh = 2 * kSecond;
/// A host with a run in its folder goes on alone after this long, and the first host after half of it.
constexpr Nanos kResumeAlone = 10 * kSecond;

constexpr int kBufferBytes = 4 << 20;

struct Width {
  DeviceNumber device = 0;
  GroupId group = 0;
  std::optional<Nanos> width;
  static void fields(auto& io, auto& v) { io(v.device, v.group.high, v.group.low, v.width); }
};

std::uint64_t fingerprint_of(const Plan& plan) {
  ipc::FieldWriter writer;
  writer(Source::of(plan.scenario), plan.speed, plan.placement == Placement::spread);
  for (const Host& host : plan.hosts) writer(host.port);
  return fingerprint(writer.take());
}

}  // namespace

struct Peers::Message {
  std::uint8_t version = kVersion;
  std::uint64_t mine = 0;
  HostIndex from = 0;
  bool reply = false;
  HostTime asked;                ///< On the clock of the host that asked. A reply repeats it.
  bool waiting = false;          ///< Ready, with no run in its folder or in progress.
  std::optional<Nanos> elapsed;  ///< Host time since 0 s, if it is running.
  std::uint64_t run = 0;
  std::uint32_t cues = 0;  ///< How many shared cues it has.
  std::uint32_t cue_place = 0;
  std::optional<Cue> cue;  ///< The first that the receiver is thought to lack.
  std::vector<Width> widths;
  std::vector<Stage::Turn> turns;

  static void fields(auto& io, auto& v) {
    io(v.version, v.mine, v.from, v.reply, v.asked, v.waiting, v.elapsed, v.run, v.cues, v.cue_place, v.cue,
       v.widths, v.turns);
  }
};

Epoch new_epoch(Nanos delay) {
  std::random_device source;
  return {(std::uint64_t{source()} << 32U) | source(), host_now() + delay};
}

Peers::Peers(const Plan& plan, std::optional<Epoch> resumed, Stage& stage, Clients& clients, Logbook& logbook)
    : plan_(&plan),
      resumed_(resumed),
      stage_(&stage),
      clients_(&clients),
      logbook_(&logbook),
      mine_(fingerprint_of(plan)),
      socket_(bind_udp(bind_address(plan.hosts, plan.self), plan.hosts[plan.self].port)),
      waiting_at_(plan.hosts.size(), host_now() - kFresh),
      cues_at_(plan.hosts.size()),
      contacts_(plan.hosts.size()) {
  ask_for_room(socket_, kBufferBytes);
}

Peers::Message Peers::message() const {
  Message made{.mine = mine_,
               .from = plan_->self,
               .asked = host_now(),
               .waiting = ready_since_ && !epoch_ && !resumed_,
               .cues = static_cast<std::uint32_t>(stage_->shared().size()),
               .turns = stage_->turns()};
  if (epoch_) {
    made.elapsed = made.asked - epoch_->origin;
    made.run = epoch_->run;
  }
  return made;
}

void Peers::send(HostIndex to, Message message) {
  if (cues_at_[to] < stage_->shared().size() && message.widths.empty()) {
    message.cue_place = cues_at_[to];
    message.cue = stage_->shared()[message.cue_place];
  }
  const Bytes bytes = pack(message);
  const sockaddr_in address = endpoint(plan_->hosts[to].address, plan_->hosts[to].port);
  sendto(fd(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

void Peers::take_messages() {
  Bytes buffer(kLongestDatagram);
  for (int left = 256; left > 0; --left) {
    const ssize_t size = recv(fd(), buffer.data(), buffer.size(), 0);
    if (size < 0) return;
    const auto message = unpack<Message>(ByteView(buffer).first(static_cast<std::size_t>(size)));
    if (message && message->version == kVersion && message->from < plan_->hosts.size()) on_message(*message);
  }
}

void Peers::on_message(const Message& message) {
  const std::string& name = plan_->hosts[message.from].name;
  if (!message.reply) {
    Message reply = this->message();
    reply.reply = true;
    reply.asked = message.asked;
    cues_at_[message.from] = message.cues;
    send(message.from, std::move(reply));
  }
  const std::optional<Epoch>& own = epoch_ ? epoch_ : resumed_;
  if (message.mine != mine_) {
    if (epoch_) return;
    throw BadInput(name + " was given another scenario, seed, speed, placement or list of hosts");
  }
  if (message.elapsed && own && message.run != own->run) {
    if (epoch_) return;
    throw BadInput(name + " is in another run than the one in " + plan_->folder.string() +
                   ": use an empty folder to join it");
  }
  if (message.waiting) waiting_at_[message.from] = host_now();
  cues_at_[message.from] = message.cues;
  if (message.cue && message.cue_place == stage_->shared().size()) stage_->take_shared(*message.cue);
  for (const Stage::Turn& turn : message.turns) stage_->take_turn(turn);
  for (const Width& each : message.widths) {
    if (each.device >= clients_->latest().size()) continue;
    Answer& answer = clients_->latest()[each.device].answer = {.group = each.group};
    if (each.width) answer.group_interval = {{0}, {*each.width}};
  }
  if (!message.elapsed) return;
  if (!epoch_) return message.reply ? on_reply(message) : void();
  // However long the message took, that host is at least this far.
  const HostTime now = host_now();
  if (const HostTime origin = now - *message.elapsed; origin < epoch_->origin - kLeastStep)
    epoch_->origin = origin;
  Contact& contact = contacts_[message.from];
  contact.heard = now;
  if (std::exchange(contact.lost, false)) log_touch(*epoch_, message.from, now, true);
}

void Peers::on_reply(const Message& reply) {
  const Nanos round_trip = host_now() - reply.asked;
  const HostTime origin = reply.asked + round_trip / 2 - reply.elapsed.value_or(0);
  if (!guide_ || reply.from < *guide_) {
    guide_ = reply.from;
    samples_.clear();
  }
  if (reply.from != *guide_) return;
  samples_.push_back({{reply.run, origin}, round_trip});
  if (samples_.size() < kSamples || reply.cues > stage_->shared().size()) return send(reply.from, message());
  epoch_ = std::min_element(samples_.begin(), samples_.end(), [](const Sample& a, const Sample& b) {
             return a.round_trip < b.round_trip;
           })->epoch;
}

void Peers::tick(bool wants_answers) {
  if (!ready_since_) ready_since_ = host_now();
  if (called_ && host_now() - *called_ < kCallEvery) return;
  ++calls_;
  if (!epoch_) return join();
  keep_in_touch(*epoch_);
  if (plan_->self != 0 && wants_answers) send_widths();
}

void Peers::keep_in_touch(const Epoch& epoch) {
  take_messages();  // It may be this host that was slow.
  const HostTime now = host_now();
  note_lapse(epoch, now);
  for (std::size_t host = 0; host < contacts_.size(); ++host) {
    if (host == plan_->self) continue;
    if (host == 0 || (host + calls_) % kCallsEachHost == 0) send(static_cast<HostIndex>(host), message());
    Contact& contact = contacts_[host];
    const HostTime heard = contact.heard.value_or(now);
    contact.heard = heard;
    if (now - heard > kHostSilence && !std::exchange(contact.lost, true))
      log_touch(epoch, host, heard, false);
  }
}

void Peers::note_lapse(const Epoch& epoch, HostTime now) {
  const HostTime called = std::exchange(called_, now).value_or(now);
  const std::uint32_t overflowed = overflow_of(socket_);
  if (std::exchange(overflowed_, overflowed) != overflowed || now - called > kLateCall)
    logbook_->add(entry::Lapsed{true_time(epoch, called), true_time(epoch, now)});
}

Nanos Peers::true_time(const Epoch& epoch, HostTime at) const {
  return static_cast<Nanos>(static_cast<double>(at - epoch.origin) * plan_->speed);
}

void Peers::log_touch(const Epoch& epoch, std::size_t host, HostTime at, bool regained) {
  logbook_->add(entry::Touch{static_cast<HostIndex>(host), true_time(epoch, at), regained});
}

void Peers::join() {
  called_ = host_now();
  const Nanos waited = host_now() - ready_since_.value_or(host_now());
  const bool first = plan_->self == 0;
  if (resumed_ && !guide_ && waited >= (first ? kResumeAlone / 2 : kResumeAlone)) epoch_ = resumed_;
  if (!resumed_ && first && awaited().empty()) epoch_ = new_epoch(kStartDelay);
  if (!epoch_ && waited > plan_->patience) {
    throw BadInput(fmt::format("after {} s, still no start with: {}", waited / kSecond, awaited()));
  }
  for (std::size_t host = 0; host < plan_->hosts.size(); ++host) {
    if (host != plan_->self) send(static_cast<HostIndex>(host), message());
  }
}

std::string Peers::awaited() const {
  std::string names;
  for (std::size_t host = 0; host < plan_->hosts.size(); ++host) {
    if (host == plan_->self || host_now() - waiting_at_[host] < kFresh) continue;
    names += (names.empty() ? "" : ", ") + plan_->hosts[host].name;
  }
  return names;
}

void Peers::send_widths() {
  Message part = message();
  const std::vector<Clients::Latest>& latest = clients_->latest();
  for (DeviceNumber device = 0; device < latest.size(); ++device) {
    if (const Answer& answer = latest[device].answer; latest[device].at >= 0) {
      part.widths.push_back({device, answer.group});
      if (answer.group_interval) part.widths.back().width = answer.group_interval->width();
    }
    if (part.widths.size() < kWidthsEach && device + 1 < latest.size()) continue;
    send(0, part);
    part.widths.clear();
  }
}

}  // namespace meshtime::lab::processes
