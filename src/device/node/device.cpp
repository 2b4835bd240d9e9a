#include "device/node/device.h"

#include <utility>

#include "device/lineage/lineage.h"
#include "device/links/links.h"
#include "device/mac/mac.h"
#include "device/node/keeper_time.h"
#include "device/node/restart.h"
#include "device/node/uplink_wiring.h"
#include "device/roster/membership.h"

namespace meshtime {
namespace {

template <class T>
void move_all(std::vector<T>& from, std::vector<T>& to) {
  for (T& item : from) to.push_back(std::move(item));
  from.clear();
}

Mac::Setup mac_setup(const Identity& identity) {
  return {.device = identity.device,
          .rules = identity.roster->rules(),
          .vehicle = identity.roster->entry(identity.device).value_or(RosterEntry{}).vehicle,
          .on_battery = identity.on_battery,
          .seed = mix(identity.boot) + identity.device,
          .work_done_at = identity.work_done_at};
}

}  // namespace

class Device::Impl {
 public:
  Impl(Restarts given, Membership known, DeviceOutput& out, Counter now)
      : restarts(std::move(given)),
        membership(std::move(known)),
        clock(now),
        mac(mac_setup(restarts.identity()), clock),
        keeper(restarts.identity(), now, restarts.calendar(now)),
        time(keeper, membership.roster(), restarts.identity().device),
        lineage(restarts.identity(), time, now, restarts.limits()),
        last_call(now),
        surface(restarts.identity(), keeper, lineage, last_call, restarts.calendar(now)),
        output(out) {
    drain_membership();
    drain(now);
  }

  /// Begins each call.
  Uptime enter(Counter now) {
    last_call = now;
    return clock.read(now);
  }

  /// Makes a call into the timekeeper. Beacons wait for its cryptography, but for no other part's.
  template <class Call>
  void into_keeper(Call call) {
    const auto& done_at = restarts.identity().work_done_at;
    const Counter before = done_at ? done_at() : Counter{};
    keeper.links().set_air(mac.state());
    call();
    if (done_at && done_at() != before) keeper_ready = clock.uptime_at(done_at());
  }

  void drain_keeper(Counter now) {
    Links& links = keeper.links();
    KeeperOutput& asked = keeper.output();
    if (std::exchange(asked.roster_doubt, false)) membership.on_doubt(now);
    if (const auto heard = links.take_heard()) mac.on_heard(*heard);
    for (Message& message : asked.messages) {
      if (message.kind == MessageKind::beacon) {
        mac.send_beacon({std::move(message.body), message.stamp_token, links.readers()}, keeper_ready);
      } else {
        send(std::move(message));
      }
    }
    asked.messages.clear();
    if (const auto turns = links.take_turns()) mac.set_turns(*turns);
    if (asked.save || !asked.trails.empty() || !asked.accusations.empty()) {
      lineage.keep(
          asked, [this](bool durable) { keeper.on_saved(durable, last_call); }, now);
      if (!asked.accusations.empty()) surface.uplink.on_accusation(now);
      move_all(asked.accusations, output.accusations);
    }
  }

  /// Ends each call: passes on what each part has asked for.
  void drain(Counter now) {
    enter(now);
    drain_keeper(now);
    surface.drain(output, now);
    LineageOutput& logged = lineage.output();
    logged.frames.clear();
    move_all(logged.disk, output.disk);
    for (const StampResult& result : logged.stamps) restarts.answered(result.ticket);
    move_all(logged.stamps, output.stamps);
    mac.poll(output.frames, output.listen);
    keeper.links().set_air(mac.state());
  }

  void drain_membership() {
    MembershipOutput asked = std::exchange(membership.output(), {});
    for (Message& message : asked.messages) send(std::move(message));
    move_all(asked.disk, output.disk);
    if (asked.credentials && restarts.same_era(*asked.credentials)) {
      into_keeper([&] { keeper.on_roster(asked.credentials->roster, asked.credentials->key); });
      lineage.set_credentials(asked.credentials->roster, asked.credentials->key);
      surface.uplink.set_credentials(asked.credentials->roster, asked.credentials->key, last_call);
    }
    // Saved roster updates are read first, so that the timekeeper never votes under an older roster.
    if (membership.loaded() && !restarts.due() && !std::exchange(state_asked, true))
      lineage.load_state([this](ByteView state) { keeper.restore(state, last_call); }, last_call);
  }

  // These parts send again by themselves whatever is lost, so a full queue is no more than a loss.
  void send(Message message) {
    const Priority priority = message.kind == MessageKind::map ? Priority::health : Priority::groups;
    static_cast<void>(mac.send({message.kind, priority, message.to, std::move(message.body)}));
  }

  Restarts restarts;
  Membership membership;
  UptimeClock clock;
  Mac mac;
  Timekeeper keeper;
  Uptime keeper_ready;
  KeeperTime time;
  Lineage lineage;
  Counter last_call;
  UplinkWiring surface;
  DeviceOutput& output;
  bool state_asked = false;
};

Device::Device(Identity identity, Counter now, CalendarTime calendar, CopyLimits limits) {
  Membership membership(identity.device, {identity.roster, identity.key}, identity.boot, now);
  impl_ = std::make_unique<Impl>(Restarts(std::move(identity), now, calendar, limits), std::move(membership),
                                 output_, now);
}

void Device::follow_era(Counter now) {
  if (!impl_->restarts.due()) return;
  const std::unique_ptr<Impl> last = std::move(impl_);
  last->restarts.restart(output_);
  impl_ = std::make_unique<Impl>(std::move(last->restarts), std::move(last->membership), output_, now);
  impl_->keeper.follow_on(last->keeper, now);
  impl_->surface.inherit(last->surface, now);
  set_taps(taps_);
}

void Device::on_calendar(CalendarTime calendar, Counter now) {
  impl_->restarts.on_calendar(calendar, now);
  impl_->keeper.on_calendar(calendar, now);
}

void Device::set_taps(Taps taps) {
  taps_ = std::move(taps);
  impl_->mac.set_filter(taps_.outgoing);
  impl_->keeper.links().set_editor([this](Beacon& beacon) {
    if (taps_.beacon) taps_.beacon(beacon, impl_->keeper.datum());
  });
}

void Device::inject(Parcel parcel, Counter now) {
  impl_->enter(now);
  impl_->mac.set_filter(nullptr);
  static_cast<void>(impl_->mac.send(std::move(parcel)));
  impl_->mac.set_filter(taps_.outgoing);
  impl_->drain(now);
}

Device::~Device() = default;

void Device::on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t channel) {
  impl_->enter(now);
  const auto message = impl_->mac.on_frame(frame, arrived, channel);
  if (!message || (taps_.incoming && !taps_.incoming(message->from, message->kind, message->body))) {
    // Only the radio has anything to do.
  } else if (message->kind == MessageKind::roster) {
    impl_->membership.on_message(message->body, now);
    impl_->drain_membership();
  } else if (is_for_time(message->kind)) {
    impl_->into_keeper([&] { impl_->keeper.on_message(message->kind, message->body, message->arrival, now); });
  }
  impl_->drain(now);
  follow_era(now);
}

void Device::on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) {
  impl_->keeper.on_sent(stamp_token, sent, frame_bytes);
}

void Device::on_dropped(std::uint32_t stamp_token, Counter now) {
  impl_->enter(now);
  impl_->mac.on_dropped(stamp_token);
  impl_->drain(now);
}

void Device::on_feed(const FeedPulse& pulse) {
  impl_->keeper.on_feed(pulse);
  impl_->drain(impl_->last_call);
}

void Device::on_disk(DiskResult result, Counter now) {
  if (impl_->restarts.is_stale(result)) return;
  impl_->enter(now);
  if ((result.token & Membership::kDiskToken) != 0) {
    impl_->membership.on_disk(result, now);
    impl_->drain_membership();
  } else {
    impl_->lineage.on_disk(std::move(result), now);
  }
  impl_->drain(now);
  follow_era(now);
}

void Device::on_timer(Counter now) {
  impl_->enter(now);
  if (now >= impl_->keeper.next_timer()) impl_->into_keeper([&] { impl_->keeper.on_timer(now); });
  impl_->membership.on_timer(now);
  impl_->drain_membership();
  impl_->lineage.on_timer(now);
  impl_->surface.uplink.on_timer(now);
  impl_->drain(now);
  follow_era(now);
}

void Device::stamp(const StampRequest& request, Counter now) {
  if (impl_->membership.has_live_key()) {
    impl_->restarts.asked(request.ticket);
    impl_->lineage.stamp(request, now);
  } else {
    impl_->output.stamps.push_back({request.ticket, "this device has been revoked, or its key retired"});
  }
  impl_->drain(now);
}

void Device::get(std::uint64_t ticket, const std::string& id, Counter now) {
  impl_->restarts.asked(ticket);
  impl_->lineage.get(ticket, id, now);
  impl_->drain(now);
}

void Device::acknowledge(const Acknowledgement& acknowledgement, Counter now) {
  impl_->lineage.acknowledge(acknowledgement, now);
  impl_->surface.uplink.on_collected(acknowledgement, now);
  impl_->drain(now);
}

void Device::begin_stop(Counter now) { impl_->keeper.begin_stop(now); }

bool Device::may_stop(Counter now) const { return impl_->keeper.may_stop(now); }

void Device::flush(Counter now) {
  impl_->lineage.flush(now);
  impl_->drain(now);
}

void Device::offer_roster(ByteView updates, Counter now) {
  impl_->membership.offer(updates, now);
  impl_->drain_membership();
  impl_->drain(now);
  follow_era(now);
}

CensusReport Device::census(ByteView call, Counter now) {
  CensusReport report = impl_->membership.census(call, now);
  return report;
}

void Device::add_key(const KeyPair& key, Counter now) {
  impl_->membership.add_key(key, now);
  impl_->drain_membership();
  impl_->drain(now);
  follow_era(now);
}

void Device::set_cable(bool up, Counter now) {
  impl_->surface.set_cable(up, now);
  impl_->drain(now);
}

void Device::set_collector(DeviceId collector, const KeyPair& key, Counter now) {
  impl_->surface.set_collector(collector, key, now);
}

void Device::on_archived(std::uint64_t token, bool durable, Counter now) {
  impl_->surface.uplink.on_archived(token, durable, now);
  impl_->drain(now);
}

std::optional<DeviceId> Device::on_cable(ByteView bytes, Counter now) {
  const std::optional<DeviceId> sender = impl_->surface.uplink.on_cable(bytes, now);
  impl_->drain(now);
  return sender;
}

std::optional<MineReport> Device::mine_report(Counter now) const {
  return impl_->surface.uplink.mine_report(now);
}

UplinkReport Device::uplink_report() const { return impl_->surface.uplink.report(); }

const RosterPtr& Device::roster() const { return impl_->membership.roster(); }

BootId Device::boot() const { return impl_->restarts.identity().boot; }

Counter Device::next_timer() const {
  return std::min({impl_->keeper.next_timer(), impl_->membership.next_timer(), impl_->lineage.next_timer(),
                   impl_->surface.uplink.next_timer(), impl_->clock.counter_at(impl_->mac.next_timer())});
}

DeviceOutput& Device::output() { return impl_->output; }

Answer Device::answer(Counter at) const {
  const Answer answer = impl_->keeper.answer(at);
  return impl_->lineage.head_confirmed() ? answer : withheld(answer);
}

Outlook Device::outlook(Counter now) const {
  const Outlook outlook = impl_->keeper.outlook(now);
  if (impl_->lineage.head_confirmed()) return outlook;
  return {.base = outlook.base,
          .horizon = outlook.horizon,
          .refuse_after = outlook.refuse_after,
          .boot = outlook.boot,
          .reason = answer(now).reason,
          .era = outlook.era};
}

KeeperReport Device::report(Counter now) const {
  KeeperReport report = impl_->keeper.report(now);
  if (!impl_->lineage.head_confirmed()) {
    report.answer = withheld(report.answer);
    report.terms.reset();
  }
  return report;
}

LogReport Device::log_report(Counter now) const { return impl_->lineage.report(now); }

}  // namespace meshtime
