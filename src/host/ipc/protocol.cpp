#include "host/ipc/protocol.h"

#include "common/base/error.h"
#include "host/ipc/fields.h"

namespace meshtime::ipc {

template <>
inline constexpr Status kLast<Status> = Status::synchronized;

template <>
struct Fields<Answer> {
  static void list(auto& io, auto& v) {
    io(v.status, v.reason, v.counter, v.boot, v.time, v.interval, v.anchored, v.group.high, v.group_interval,
       v.true_interval, v.era.number);
    io.since(3, v.group.low, v.era.name.high, v.era.name.low);
  }
};
template <>
struct Fields<Accusation> {
  static void list(auto& io, auto& v) { io(v.accused, v.verdict, v.cleared, v.at, v.excess, v.statement); }
};
template <>
struct Fields<NeighbourReport> {
  static void list(auto& io, auto& v) {
    io(v.device, v.boot, v.verdict, v.silent_for, v.heard_share, v.echoed_share, v.link_half_width, v.offset,
       v.drift_ppm);
  }
};
template <>
struct Fields<BoundTerms> {
  static void list(auto& io, auto& v) { io(v.upstream, v.link, v.age, v.datum, v.expiry, v.cover); }
};
template <>
struct Fields<Forecast> {
  static void list(auto& io, auto& v) { io(v.after, v.half_width, v.group_half_width); }
};
template <>
struct Fields<KeeperReport> {
  static void list(auto& io, auto& v) {
    io(v.answer, v.terms, v.datum, v.depth, v.support, v.lease_left, v.rate_ppm, v.slew_left, v.voter,
       v.too_thin, v.beacon_period, v.neighbours, v.forecast, v.clock_disputed_at, v.seating, v.seats_heard,
       v.votes_to_spare, v.reason_lasts, v.line_slew_ppm);
  }
};
template <>
struct Fields<Captured> {
  static void list(auto& io, auto& v) { io(v.counter, v.boot); }
};
template <>
struct Fields<KeepTrails> : Fields<Captured> {};
template <>
struct Fields<Event> {
  static void list(auto& io, auto& v) {
    io(v.digest, v.at, v.retry_key, v.label);
    io.since(3, v.data, v.urgent, v.at_call);
  }
};
template <>
struct Fields<Stamp> {
  static void list(auto& io, auto& v) { io(v.events, v.want_records); }
};
template <>
struct Fields<StampUnderTwoKeys::Item> {
  static void list(auto& io, auto& v) {
    Fields<Event>::list(io, v);
    io(v.second_key);
  }
};
template <>
struct Fields<StampUnderTwoKeys> {
  static void list(auto& io, auto& v) { io(v.events); }
};
template <>
struct Fields<Get> {
  static void list(auto& io, auto& v) {
    io(v.id);
    io.since(5, v.at_once);
  }
};
template <>
struct Fields<Assure> {
  static void list(auto& io, auto& v) { io(v.until); }
};
template <>
struct Fields<AskCensus> {
  static void list(auto& io, auto& v) { io(v.call); }
};
template <>
struct Fields<CensusReport> {
  static void list(auto& io, auto& v) { io(v.number, v.finished, v.answers); }
};
template <>
struct Fields<OfferRoster> {
  static void list(auto& io, auto& v) { io(v.update); }
};
template <>
struct Fields<Stamped> {
  static void list(auto& io, auto& v) {
    io(v.index, v.error, v.id, v.answer, v.copies, v.record, v.receipts, v.in_doubt);
    io.since(3, v.clear, v.delivered, v.data, v.urgent);
  }
};
template <>
struct Fields<Traffic> {
  static void list(auto& io, auto& v) { io(v.frames, v.bytes); }
};
template <>
struct Fields<Counters> {
  static void list(auto& io, auto& v) {
    io(v.sent, v.received, v.feed_pulses, v.stamps_issued, v.stamps_failed, v.disk_requests, v.disk_errors,
       v.flags_raised, v.clients_dropped, v.feed_pulses_dropped, v.other_version_frames);
  }
};
template <>
struct Fields<Named> {
  static void list(auto& io, auto& v) { io(v.device, v.name); }
};
template <>
struct Fields<AnswersAt> {
  static void list(auto& io, auto& v) { io(v.readings); }
};
template <>
struct Fields<Answers> {
  static void list(auto& io, auto& v) { io(v.answers); }
};
template <>
inline constexpr Battery::Supply kLast<Battery::Supply> = Battery::Supply::low;
template <>
struct Fields<Battery> {
  static void list(auto& io, auto& v) { io(v.supply, v.percent, v.hours_left); }
};
template <>
struct Fields<Stop> {
  static void list(auto& io, auto& v) { io(v.device, v.asked, v.below); }
};
template <>
struct Fields<Errand> {
  static void list(auto& io, auto& v) { io(v.nonce, v.in_detail, v.tree, v.vehicles, v.asker); }
};
template <>
struct Fields<AskAfar> {
  static void list(auto& io, auto& v) { io(v.client, v.errands); }
};
template <>
struct Fields<Gathered::Answers> {
  static void list(auto& io, auto& v) { io(v.nonce, v.bytes); }
};
template <>
struct Fields<Gathered> {
  static void list(auto& io, auto& v) { io(v.answers, v.hop_time); }
};
template <>
struct Fields<Alarm> {
  static void list(auto& io, auto& v) {
    io(v.id, v.device, v.name, v.place, v.label, v.data, v.age, v.delay);
  }
};
template <>
struct Fields<Alarms> {
  static void list(auto& io, auto& v) { io(v.is_gateway, v.arrived, v.alarms); }
};
template <>
struct Fields<Health> {
  static void list(auto& io, auto& v) {
    io(v.status, v.reason, v.anchored, v.too_thin, v.disk_failing, v.short_of_copies, v.half_width,
       v.group_half_width, v.group.high, v.backlog, v.disk_bytes, v.software, v.roster_version, v.accuses,
       v.no_spare_voter, v.archive_failing, v.cloned, v.backlog_age, v.unrefillable, v.lost, v.roster_head,
       v.overdue_copies, v.hears_fork, v.twins);
    io.since(3, v.group.low, v.exposed_for, v.via, v.battery);
    io.since(4, v.room_lasts, v.drains_in);
  }
};
template <>
struct Fields<HeardDevice> {
  static void list(auto& io, auto& v) {
    io(v.device, v.gateway, v.age, v.health, v.neighbours, v.delay);
    io.since(3, v.running_for);
  }
};
template <>
struct Fields<MineReport> {
  static void list(auto& io, auto& v) {
    io(v.listening_for, v.archiving, v.gateways_in_touch, v.devices, v.archived);
  }
};
template <>
struct Fields<Mine> {
  static void list(auto& io, auto& v) { io(v.device, v.report, v.roster_head); }
};
template <>
struct Fields<AskRoster> {
  static void list(auto& io, auto& v) {
    io(v.offset);
    io.since(3, v.rival);
  }
};
template <>
struct Fields<RosterBytes> {
  static void list(auto& io, auto& v) { io(v.bytes); }
};
template <>
struct Fields<UplinkReport::Span> {
  static void list(auto& io, auto& v) { io(v.boot, v.first, v.end); }
};
template <>
struct Fields<UplinkReport> {
  static void list(auto& io, auto& v) {
    io(v.gateway, v.hops, v.backlog, v.archived, v.unrefillable, v.gone);
  }
};
template <>
struct Fields<AirReport> {
  static void list(auto& io, auto& v) { io(v.messages, v.next_frame); }
};
template <>
struct Fields<LogReport> {
  static void list(auto& io, auto& v) {
    io(v.entries, v.short_of_copies, v.copy_bytes, v.restored, v.head_confirmed, v.restoring, v.disk_error,
       v.own_bytes, v.short_of_far_copy, v.issued_short, v.in_doubt, v.full_neighbours, v.declined,
       v.declining, v.scrub_passes, v.damaged, v.repaired);
    io.since(3, v.exposed, v.exposed_for);
    io.since(4, v.room_lasts, v.drains_in);
  }
};
template <>
struct Fields<Report> {
  static void list(auto& io, auto& v) {
    io(v.device, v.roster_version, v.keeper, v.counters, v.disk_error, v.flags, v.names, v.warnings,
       v.voters_unheard, v.uplink, v.log, v.calendars_unrated, v.air);
    io.since(3, v.battery);
  }
};
template <>
struct Fields<Newcomers::Request> {
  static void list(auto& io, auto& v) { io(v.key, v.age, v.heard_by); }
};
template <>
struct Fields<Newcomers> {
  static void list(auto& io, auto& v) { io(v.requests); }
};
template <>
struct Fields<RosterTaken> {
  static void list(auto& io, auto& v) { io(v.version); }
};
template <>
struct Fields<KeyRange> {
  static void list(auto& io, auto& v) { io(v.from, v.to, v.limit, v.descending); }
};
template <>
struct Fields<Row> {
  static void list(auto& io, auto& v) { io(v.key, v.value); }
};
template <>
struct Fields<ReadLogs> {
  static void list(auto& io, auto& v) { io(v.collector, v.proof, v.range); }
};
template <>
struct Fields<FreeLogs> {
  static void list(auto& io, auto& v) { io(v.acknowledgement); }
};
template <>
struct Fields<Challenge> {
  static void list(auto& io, auto& v) { io(v.device, v.nonce); }
};
template <>
struct Fields<LogRows> {
  static void list(auto& io, auto& v) { io(v.rows, v.more); }
};
template <>
struct Fields<Freeing> {
  static void list(auto& io, auto& v) { io(v.busy); }
};
template <>
struct Fields<Refusal> {
  static void list(auto& io, auto& v) { io(v.reason); }
};

namespace {

Bytes encode_message(const auto& message) {
  FieldWriter out;
  out.version = message.version;
  out(message.version, message.tag, message.body);
  return out.take();
}

template <class Message>
Message decode_message(ByteView bytes) {
  FieldReader in(bytes);
  in(in.version);
  if (in.version < kOldestVersion || in.version > kVersion) {
    throw BadInput("a message is in version " + std::to_string(in.version) + " of the local protocol, not " +
                   std::to_string(kOldestVersion) + " to " + std::to_string(kVersion) +
                   ": restart the program with the daemon's own library");
  }
  Message message{.version = in.version};
  in(message.tag, message.body);
  if (!in.done()) throw BadInput("a message is malformed, or of an unknown kind");
  return message;
}

}  // namespace

std::string Report::name_of(DeviceId named) const {
  const auto found = std::ranges::find(names, named, &Named::device);
  return found == names.end() ? "" : found->name;
}

Bytes signed_bytes(const Challenge& challenge) {
  Writer out;
  out.raw(bytes_of("meshtime collect"));
  out.word(challenge.device);
  out.raw(challenge.nonce);
  return out.take();
}

Bytes encode(const Request& request) { return encode_message(request); }
Bytes encode(const Reply& reply) { return encode_message(reply); }
Request decode_request(ByteView message) { return decode_message<Request>(message); }
Reply decode_reply(ByteView message) { return decode_message<Reply>(message); }

}  // namespace meshtime::ipc
