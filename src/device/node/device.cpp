#include "device/node/device.h"

#include <utility>

#include "device/lineage/lineage.h"
#include "device/node/frame_gate.h"
#include "device/node/keeper_time.h"
#include "device/node/pending_work.h"
#include "device/node/restart.h"
#include "device/node/train_pause.h"
#include "device/node/uplink_wiring.h"
#include "device/roster/membership.h"
#include "device/transport/transport.h"

namespace meshtime {
namespace {

template <class T>
void move_all(std::vector<T>& from, std::vector<T>& to) {
  for (T& item : from) to.push_back(std::move(item));
  from.clear();
}

DevicePart part_of(MessageKind kind) {
  if (kind == MessageKind::roster) return DevicePart::membership;
  return is_for_time(kind) ? DevicePart::timekeeper : DevicePart::log;
}

}  // namespace

class Device::Impl {
 public:
  Impl(Restarts given, Membership known, DeviceOutput& out, Counter now)
      : restarts(std::move(given)),
        membership(std::move(known)),
        keeper(restarts.identity(), now, restarts.calendar(now)),
        time(keeper, membership.roster(), restarts.identity().device),
        lineage(restarts.identity(), time, now, restarts.limits()),
        gate(membership.roster()->rules().ratings),
        pause(membership.roster()->rules().ratings),
        last_call(now),
        surface(restarts.identity(), keeper, lineage, last_call, restarts.calendar(now)),
        work(restarts.identity().work_done_at),
        output(out) {
    if (restarts.identity().on_battery) keeper.links().allow_sleep(now);
    drain_membership();
    drain(DevicePart::membership, now);
  }

  /// Passes on what the timekeeper and the log have asked for, after a call into `called`.
  void drain(DevicePart called, Counter now) {
    last_call = now;
    keeper.on_other_call(now);
    work.note(called);
    const std::size_t first = output.frames.size();
    KeeperOutput& asked = keeper.output();
    if (std::exchange(asked.roster_doubt, false)) membership.on_doubt(now);
    for (const Message& message : asked.messages) {
      send(message);
    }
    asked.messages.clear();
    if (asked.save || !asked.trails.empty() || !asked.accusations.empty()) {
      lineage.keep(
          asked, [this](bool durable) { keeper.on_saved(durable, last_call); }, now);
      if (!asked.accusations.empty()) surface.uplink.on_accusation(now);
      move_all(asked.accusations, output.accusations);
    }
    for (Bytes& advert : surface.drain(output, now)) send({MessageKind::uplink, std::move(advert)});
    work.note(DevicePart::log);
    LineageOutput& logged = lineage.output();
    for (Bytes& frame : logged.frames) output.frames.push_back({std::move(frame), MessageKind::record});
    logged.frames.clear();
    move_all(logged.disk, output.disk);
    for (const StampResult& result : logged.stamps) restarts.answered(result.ticket);
    move_all(logged.stamps, output.stamps);
    pause.poll(now, output.frames);
    const std::size_t train = output.frames.size();
    gate.poll(keeper.links(), now, output.frames);
    pause_train(train);
    keeper.links().listen_for_records(lineage.awake_until(), now);
    if (const auto plan = keeper.links().take_plan(now)) {
      output.listen.emplace().reserve(plan->size());
      for (const Interval<Counter>& span : *plan) output.listen->push_back({span});
    }
    work.expire(now);
    for (OutgoingFrame& frame : std::span(output.frames).subspan(first))
      frame.not_before = work.done_at(part_of(frame.kind));
  }

  void drain_membership() {
    work.note(DevicePart::membership);
    MembershipOutput asked = std::exchange(membership.output(), {});
    for (const Message& message : asked.messages) send(message);
    move_all(asked.disk, output.disk);
    if (asked.credentials && restarts.same_era(*asked.credentials)) {
      keeper.on_roster(asked.credentials->roster, asked.credentials->key);
      work.note(DevicePart::timekeeper);
      lineage.set_credentials(asked.credentials->roster, asked.credentials->key);
      surface.uplink.set_credentials(asked.credentials->roster, asked.credentials->key, last_call);
      work.note(DevicePart::log);
    }
    // Saved roster updates are read first, so that the timekeeper never votes under an older roster.
    if (membership.loaded() && !restarts.due() && !std::exchange(state_asked, true))
      lineage.load_state([this](ByteView state) { restore(state); }, last_call);
  }

  void restore(ByteView state) {
    work.note(DevicePart::log);
    keeper.restore(state, last_call);
    work.note(DevicePart::timekeeper);
  }

  void send(const Message& message) {
    const auto limit = static_cast<std::size_t>(membership.roster()->rules().ratings.max_frame_bytes);
    std::vector<Bytes> frames = split_message(message.kind, message.body, limit);
    if (message.kind != MessageKind::beacon) {
      gate.add(message.kind, std::move(frames));
      return;
    }
    const std::size_t train = output.frames.size();
    std::uint32_t token = message.stamp_token;
    for (Bytes& frame : frames)
      output.frames.push_back({std::move(frame), message.kind, std::exchange(token, 0)});
    pause_train(train);
  }

  void pause_train(std::size_t first) {
    if (output.frames.size() > first + 1 && keeper.links().among_sleepers(last_call))
      pause.hold(output.frames, first, last_call);
  }

  Restarts restarts;
  Membership membership;
  Timekeeper keeper;
  KeeperTime time;
  Lineage lineage;
  FrameGate gate;
  TrainPause pause;
  Counter last_call;
  UplinkWiring surface;
  Reassembler reassembler;
  PendingWork work;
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
  last->restarts.restart(output_, now);
  impl_ = std::make_unique<Impl>(std::move(last->restarts), std::move(last->membership), output_, now);
  impl_->keeper.follow_on(last->keeper, now);
  impl_->surface.inherit(last->surface, now);
  if (editor_) set_editor(editor_);
}

void Device::on_calendar(CalendarTime calendar, Counter now) {
  impl_->restarts.on_calendar(calendar, now);
  impl_->keeper.on_calendar(calendar, now);
}

void Device::set_editor(BeaconEditor editor) {
  editor_ = std::move(editor);
  impl_->keeper.links().set_editor([this](Beacon& beacon) { editor_(beacon, impl_->keeper.datum()); });
}

Device::~Device() = default;

void Device::on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t /*channel*/) {
  const auto message = impl_->reassembler.add(frame, arrived);
  impl_->last_call = now;
  Links& links = impl_->keeper.links();
  if (more_follow(frame)) links.stay_awake(arrived + links.pace().linger, now);
  if (!message) {
    impl_->drain(DevicePart::timekeeper, now);
    return;
  }
  if (message->kind == MessageKind::record) {
    impl_->lineage.on_message(message->body, now);
  } else if (message->kind == MessageKind::uplink) {
    impl_->surface.uplink.on_advert(message->body, now);
  } else if (message->kind == MessageKind::roster) {
    impl_->membership.on_message(message->body, now);
    impl_->drain_membership();
  } else {
    impl_->keeper.on_message(message->kind, message->body, message->arrival, now);
  }
  impl_->drain(part_of(message->kind), now);
  follow_era(now);
}

void Device::on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) {
  if (!impl_->gate.on_sent(stamp_token, sent)) impl_->keeper.on_sent(stamp_token, sent, frame_bytes);
  impl_->drain(DevicePart::timekeeper, impl_->last_call);
}

void Device::on_dropped(std::uint32_t /*stamp_token*/, Counter now) {
  impl_->drain(DevicePart::timekeeper, now);
}

void Device::on_feed(const FeedPulse& pulse) {
  impl_->keeper.on_feed(pulse);
  impl_->drain(DevicePart::timekeeper, impl_->last_call);
}

void Device::on_disk(DiskResult result, Counter now) {
  if (impl_->restarts.is_stale(result)) return;
  impl_->last_call = now;
  if ((result.token & Membership::kDiskToken) != 0) {
    impl_->membership.on_disk(result, now);
    impl_->drain_membership();
  } else {
    impl_->lineage.on_disk(std::move(result), now);
  }
  impl_->drain(DevicePart::log, now);
  follow_era(now);
}

void Device::on_timer(Counter now) {
  impl_->last_call = now;
  if (now >= impl_->keeper.next_timer()) impl_->keeper.on_timer(now);
  impl_->work.note(DevicePart::timekeeper);
  impl_->membership.on_timer(now);
  impl_->drain_membership();
  impl_->lineage.on_timer(now);
  impl_->surface.uplink.on_timer(now);
  impl_->drain(DevicePart::log, now);
  follow_era(now);
}

void Device::stamp(const StampRequest& request, Counter now) {
  if (impl_->membership.has_live_key()) {
    impl_->restarts.asked(request.ticket);
    impl_->lineage.stamp(request, now);
  } else {
    impl_->output.stamps.push_back({request.ticket, "this device has been revoked, or its key retired"});
  }
  impl_->drain(DevicePart::log, now);
}

void Device::get(std::uint64_t ticket, const std::string& id, Counter now) {
  impl_->restarts.asked(ticket);
  impl_->lineage.get(ticket, id, now);
  impl_->drain(DevicePart::log, now);
}

void Device::acknowledge(const Acknowledgement& acknowledgement, Counter now) {
  impl_->lineage.acknowledge(acknowledgement, now);
  impl_->surface.uplink.on_collected(acknowledgement, now);
  impl_->drain(DevicePart::log, now);
}

void Device::begin_stop(Counter now) { impl_->keeper.begin_stop(now); }

bool Device::may_stop(Counter now) const { return impl_->keeper.may_stop(now); }

void Device::flush(Counter now) {
  impl_->lineage.flush(now);
  impl_->drain(DevicePart::log, now);
}

void Device::offer_roster(ByteView updates, Counter now) {
  impl_->membership.offer(updates, now);
  impl_->drain_membership();
  impl_->drain(DevicePart::membership, now);
  follow_era(now);
}

CensusReport Device::census(ByteView call, Counter now) {
  CensusReport report = impl_->membership.census(call, now);
  impl_->work.note(DevicePart::membership);
  return report;
}

void Device::add_key(const KeyPair& key, Counter now) {
  impl_->membership.add_key(key, now);
  impl_->drain_membership();
  impl_->drain(DevicePart::membership, now);
  follow_era(now);
}

void Device::set_cable(bool up, Counter now) {
  impl_->surface.set_cable(up, now);
  impl_->drain(DevicePart::log, now);
}

void Device::set_collector(DeviceId collector, const KeyPair& key, Counter now) {
  impl_->surface.set_collector(collector, key, now);
}

void Device::on_archived(std::uint64_t token, bool durable, Counter now) {
  impl_->surface.uplink.on_archived(token, durable, now);
  impl_->drain(DevicePart::log, now);
}

std::optional<DeviceId> Device::on_cable(ByteView bytes, Counter now) {
  const std::optional<DeviceId> sender = impl_->surface.uplink.on_cable(bytes, now);
  impl_->drain(DevicePart::log, now);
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
                   impl_->surface.uplink.next_timer(), impl_->gate.next_timer(), impl_->pause.next_timer()});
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
