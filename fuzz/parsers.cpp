// The targets that read one thing at a time.
#include "archive/arrival.h"
#include "archive/listing.h"
#include "common/base/text.h"
#include "common/civil/civil.h"
#include "common/utc/leap_list.h"
#include "common/utc/utc.h"
#include "device/log/exchange/messages.h"
#include "device/log/stamps/waiting_trails.h"
#include "device/log/store/log_state.h"
#include "device/mac/test_air.h"
#include "device/net/health/health_wave.h"
#include "device/net/neighbour_list.h"
#include "device/record/accusation.h"
#include "device/record/brief.h"
#include "device/record/brief_receipts.h"
#include "device/record/checkpoint.h"
#include "device/record/lean_bearing.h"
#include "device/record/signed_head.h"
#include "device/record/tries.h"
#include "device/roster/builder.h"
#include "device/roster/spreader.h"
#include "device/wire/beacon_reader.h"
#include "device/wire/envelope.h"
#include "device/wire/hop_map.h"
#include "device/wire/news.h"
#include "device/wire/votes.h"
#include "fuzz/checks.h"
#include "fuzz/small_mine.h"
#include "fuzz/targets.h"
#include "host/ipc/protocol.h"
#include "host/linux/cable_book.h"
#include "host/linux/feed_socket.h"
#include "host/linux/introductions.h"
#include "host/ntp/exchange.h"
#include "host/provision/list_changes.h"
#include "inquiry/custody/manifest.h"
#include "inquiry/intake/absent.h"
#include "inquiry/notes/note.h"
#include "mirror/messages.h"
#include "stream/position.h"
#include "verify/cover.h"
#include "verify/verify.h"

namespace meshtime::fuzz {
namespace {

void read_directory(ByteView input) {
  const Address peer = Address::parse("192.0.2.2", 1);
  CableBook book(0, Address::parse("192.0.2.1", 1), {peer}, as_text(input));
  book.on_proof(peer, 1, {});
  book.route(2, 1, {});
  book.ask(0, 1, {});
  book.take(peer, input, {});
  Bytes answer{0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0};
  answer.insert(answer.end(), input.begin(), input.end());
  book.take(peer, answer, {});
  ensure(book.route(1, 1, {}) == std::vector{peer}, "no datagram moves a proven gateway");
  RosterPtr roster = sample_roster()->at_version(roster_format::kFirstVersion);
  const auto reply =
      Introductions().take(peer, input, *roster, [&](ByteView) -> const Roster& { return *roster; });
  ensure(!reply || reply->size() <= input.size(), "a stranger is sent no update");
}

void read_frames(ByteView input, const MineRules& rules) {
  Counter now;
  UptimeClock clock(now);
  Mac mac({.rules = rules, .on_battery = true}, clock);
  for (Reader in(input); !in.rest().empty(); now = now + 100 * kMillisecond) {
    clock.read(now);
    // Encores are taken only from a device that is known.
    mac.on_heard({.device = 1, .authentic = true});
    const auto message = mac.on_frame(in.sized(), now, 0);
    ensure(!message || message->body.size() <= std::max(kMaxMessageBytes, input.size()),
           "a message is no longer than the limit");
    mac.set_turns({.next = now + mac.beacon_period() / 2, .new_round = true});
    std::vector<OutgoingFrame> frames;
    std::optional<std::vector<Listening>> listen;
    mac.poll(frames, listen);
  }
}

// As an inquiry does, with the record as its own landmark.
void use_record(ByteView bytes) {
  Verifier verifier(sample_roster());
  const VerifiedRecord record = verifier.verify(bytes);
  for (const KeyedStamp& keyed : keyed_stamps(record.entry)) (void)capture_of(record.entry, keyed.id.index);
  inquiry::Timing timing = inquiry::timing_of(record.entry, record.index);
  const inquiry::OpenNote note{
      {}, {timing.device, timing.answer.boot}, {{-kMaxCounter}, {kMaxCounter}}, {timing.answer}};
  const inquiry::Timing plain = timing;
  (void)inquiry::apply_note(note, *sample_roster(), timing);
  ensure(inquiry::compare(plain, timing).order == inquiry::Order::cannot_tell, "no event precedes itself");
}

// Anybody can sign a note, so this signs whatever is said to be one. Its issuer is then the only voter.
void use_note(ByteView body) {
  if (!as_text(body).starts_with("meshtime note")) return;
  static const KeyPair key = ed25519().key_from_seed({});
  Writer out;
  out.raw(body);
  out.raw(key.public_key);
  out.raw(ed25519().sign(key, out.view()));
  Verifier verifier(sample_roster());
  const inquiry::OpenNote note = inquiry::open_note(out.view(), verifier);
  if (!note.passage) return;
  (void)inquiry::open_note(inquiry::sign_again(note, key).at(0), verifier);
  inquiry::Passage voter = *note.passage;
  voter.voters = {voter.device};
  voter.faulty_voters = 0;
  // A sample has one trail, so the voter is given a reading at each later knot too.
  for (std::size_t knot = 1; knot < voter.knots.size(); ++knot) {
    const Nanos leg = voter.knots[knot].time - voter.knots[knot - 1].time;
    if (const auto last = voter.readings[knot - 1])
      voter.readings[knot] = {last->earliest + leg, last->latest + leg};
  }
  inquiry::Passage sealed = voter;
  sealed.readings[1].reset();
  for (const inquiry::Passage& own : {voter, sealed}) {
    const inquiry::HindsightClock clock(own, {&voter, 1}, sample_roster()->rules().ratings);
    for (const Counter reading : {note.span.earliest, note.span.latest, note.landmarks[0].counter + kSecond})
      ensure(clock.at(reading).value_or(Interval<MeshTime>{}).width() >= 0,
             "hindsight time is never reversed");
  }
}

void use_roster(const Roster& roster) {
  for (DeviceId device = 0; device <= std::min<DeviceId>(roster.size(), 64); ++device) {
    ensure(roster.entry(device).has_value() == (device < roster.size()), "a roster lists its devices");
    (void)roster.keys(device);
    (void)roster.site(device);
    for (const LogCover& cover : roster.covers(device))
      ensure(cover.first < cover.end, "a cover has entries");
    for (const DeviceId other : roster.links(device))
      ensure(std::ranges::count(roster.links(other), device) == 1, "a link has two ends");
  }
  for (const RosterPtr& branch : roster.branches()) {
    ensure(includes(roster, *branch) && branch->era().number < roster.era().number &&
               branch->seating() < roster.seating() && branch->size() <= roster.size(),
           "a merge comes after all that it merged");
  }
  for (const DeviceId voter : roster.voters()) ensure(voter < roster.size(), "voters are in the roster");
  ensure(open_roster(roster_bytes(roster), credulous_scheme())->head() == roster.head(), "a roster reopens");
  (void)next_voters(roster, all_devices(roster));
  ensure(Pace(roster.rules()).period > 0, "any rules that a roster may state give a pace");
}

// The input is messages, each after its length, and less the start that names the mine.
void spread_rosters(ByteView input) {
  Uptime now;
  Spreader spreader(sample_roster()->at_version(roster_format::kFirstVersion), 1, now);
  spreader.share_rivals(now);
  std::vector<Message> sent;
  for (Reader in(input); !in.rest().empty(); spreader.on_timer(now = spreader.next_timer(), sent)) {
    const RosterPtr before = spreader.roster();
    Writer body;
    body.byte(1);
    body.raw(ByteView(before->authority()).first(4));
    body.raw(in.sized());
    spreader.on_message(body.view(), now);
    ensure(includes(*spreader.roster(), *before), "a device never loses an update");
  }
}

// All of a beacon is read before its MAC is checked.
void read_beacon(ByteView input, const Roster& roster) {
  auto outline = outline_of(input, 0, {});
  if (!outline || outline->mac_byte == input.size()) return;
  if (!outline->entry) outline->entry = {.is_short = true};
  const Reference held;
  Beacon beacon;
  Reference reference;
  (void)open_beacon(input, *outline, {.held = &held}, {}, roster.scheme(), beacon, reference);
}

}  // namespace

void messages(ByteView input) {
  const Roster& roster = *sample_roster();
  read_frames(input, roster.rules());
  // Only there does a greeting say whether a vehicle's turns are thinned out.
  read_frames(input, TestAir::kChannels);
  read_beacon(open_envelope(input).own, roster);
  read_beacon(open_envelope(input).enclosed, roster);
  (void)decode_news(input);
  (void)decode_votes(input, {});
  Reader line(input);
  (void)read_line(line, {});
  (void)open_hop_map(input, roster);
  Reader packet(input);
  (void)net::read_packet(packet);
  (void)net::decode_advert(input);
  (void)net::SignedList{.bytes = {input.begin(), input.end()}}.read();
  (void)net::read_ask_for_lists(input);
  for (const net::SignedList& list : net::read_signed_lists(input))
    (void)(list.read() && list.is_signed(roster));
  (void)net::ReportBundle::decode(input);
  if (const auto request = decode_request(input)) (void)encode_request(*request);
  (void)decode_log_state(input);
  Reader thinness(input);
  (void)Thinness::read(thinness);
}

/// Takes the input as each thing that the brief forms read, and as each that they write.
void brief_forms(ByteView input) {
  const Roster& roster = *sample_roster();
  const auto bytes = std::make_shared<const Bytes>(input.begin(), input.end());
  const CommonParts common{[](const SharedBytes&) { return std::nullopt; },
                           [&](const ShortTag&) { return SharedBytes(bytes); }};
  Entry entry;
  allowing_refusal([&] { entry = decode_record(input).entry; });
  BitCoder bits(input);
  BriefCoder briefs;
  ReceiptCoder receipts;
  for (int count = 0; count < 8; ++count) {
    const std::optional<Entry> read = briefs.read(bits, {}, common, roster);
    if (!read) break;
    receipts.code(bits, {}, *read, {});
  }
  for (const Receipt& receipt : receipts.finish(bits))
    ensure(!bits.ok() || decode_receipt(encode_receipt(receipt)) == receipt,
           "a run's receipts can be stored");

  PartCoder writer;
  PartCoder reader;
  entry.parts.resize(std::min(entry.parts.size(), kMaxParts - 1));
  entry.parts.push_back(bytes);
  const Answer answer = entry.stamps.empty() ? Answer{} : entry.stamps[0].answer;
  for (const Nanos width : {std::ssize(input) * 100, std::ssize(input) * 400}) {
    std::vector<SharedBytes> parts = entry.parts;
    for (SharedBytes& part : parts) part = lean_part(part, width, roster);
    BitCoder out;
    writer.code(out, parts, answer, common, roster);
    if (!out.ok()) break;
    const Bytes coded = out.take();
    BitCoder back(coded);
    std::vector<SharedBytes> again;
    reader.code(back, again, answer, common, roster);
    const auto is_same = [](const SharedBytes& one, const SharedBytes& other) { return *one == *other; };
    ensure(back.done() && std::ranges::equal(parts, again, is_same), "parts come back");
  }
  // A reader that has met real parts goes on to read anything.
  BitCoder more(input);
  std::vector<SharedBytes> any;
  reader.code(more, any, answer, common, roster);

  Reader in(input);
  Receipt receipt = read_short_receipt(in, entry, {});
  if (in.ok())
    ensure(decode_receipt(encode_receipt(receipt)) == receipt, "a receipt that was read can be stored");
  receipt = decode_receipt(input).value_or(receipt);
  entry.log = receipt.log;
  entry.seq = receipt.seq;
  Writer out;
  write_short_receipt(out, receipt, entry);
  in = Reader(out.view());
  ensure(read_short_receipt(in, entry, receipt.hash) == receipt, "a receipt comes back");
}

void records(ByteView input) {
  allowing_refusal([&] { use_record(input); });
  allowing_refusal([&] { use_note(input); });
  allowing_refusal([&] { ensure_same(encode_payload(decode_payload(input)), input); });
  if (const auto head = peek_packed(input)) {
    const auto terms = std::make_shared<const Bytes>(pack_terms(terms_of(*sample_roster())));
    std::vector<Blob> blobs;
    for (const Tag& tag : head->tags) blobs.push_back({tag, terms});
    const bool has_alarm = is_urgent(input);
    if (const auto entry = unpack_entry(input, blobs)) {
      (void)encode_payload(*entry);
      ensure(has_alarm == entry->is_urgent(), "an alarm shows without its blobs");
    }
  }
  if (const auto receipt = decode_receipt(input)) ensure_same(encode_receipt(*receipt), input);
  if (const auto receipts = decode_receipts(input)) ensure_same(encode_receipts(*receipts), input);
  if (const auto proof = decode_cover_proof(input)) {
    ensure_same(encode_cover_proof(*proof), input);
    ensure(!proves_cover(*proof, {}, proof->first, {}, *sample_roster()),
           "no proof leads to an unsigned cover");
  }
  brief_forms(input);
  if (const auto checkpoint = decode_checkpoint(input)) (void)checkpoint_note(*checkpoint, *sample_roster());
  if (WaitingTrails trails; trails.inherit(input))
    ensure(WaitingTrails().inherit(trails.row({})), "unsigned trails outlast a second power cut");
  (void)decode_acknowledgement(input);
  (void)decode_accusation(input);
  if (const auto head = decode_head({NoteKind::head, {input.begin(), input.end()}}))
    ensure_same(head_note(*head).body, input);
}

void rosters(ByteView input) {
  spread_rosters(input);
  allowing_refusal([&] { use_roster(*open_roster(input, nullptr, credulous_scheme())); });
  allowing_refusal([&] { use_roster(*sample_roster()->extended(input).or_throw<BadInput>()); });
  allowing_refusal([&] { (void)list_changes(*sample_roster(), parse_device_list(as_text(input)).devices); });
}

void local(ByteView input) {
  allowing_refusal([&] { (void)ipc::decode_request(ipc::encode(ipc::decode_request(input))); });
  allowing_refusal([&] { (void)ipc::decode_reply(ipc::encode(ipc::decode_reply(input))); });
  allowing_refusal([&] { (void)parse_time(std::string(as_text(input)), {}); });
  allowing_refusal([&] { (void)inquiry::parse_manifest(as_text(input)); });
  inquiry::Manifest manifest;
  (void)inquiry::take_account(as_text(input), manifest);
  (void)inquiry::open_proof(input);
  if (auto items = archive::decode_pack(input)) {
    archive::Lister().take(*items, input.size());
    ensure(archive::decode_pack(archive::encode_pack(*items)).has_value(), "a pack can be written again");
    for (const archive::Item& item : *items) (void)archive::entry_of(item);
  }
  for (const archive::Arrival& arrival : archive::decode_arrivals(input)) (void)arrival.place();
  (void)archive::decode_listing(input);
  archive::thin_places({.thin = {input.begin(), input.end()}}, [](const archive::ThinPlace&) {});
  (void)archive::decode_cover(input);
  (void)archive::parse_cursor(as_text(input));
  read_directory(input);
  allowing_refusal([&] { (void)mirror::decode_ask(encode(mirror::decode_ask(input))); });
  allowing_refusal([&] { (void)mirror::decode_haul(encode(mirror::decode_haul(input))); });
  inquiry::read_tries(input, [](DeviceId, const KeyedStamp&) {});
  (void)stream::parse_position(as_text(input));
  allowing_refusal([&] { (void)parse_feed_line(as_text(input)); });
  if (const auto packet = ntp::decode(input)) {
    ensure_same(ntp::encode(*packet), input.first(48));
    const ntp::Sample sample =
        ntp::ReplyJudge(0).judge(*packet, {{0}, {kMillisecond}}, built_in_leap_list().expires);
    ensure(!sample.problem.empty() || sample.time.width() >= 0, "an accepted reply gives an interval");
    const Interval<TrueTime> now{{1'800'000'000 * kSecond}, {1'800'000'000 * kSecond + kMillisecond}};
    (void)ntp::reply_to(*packet, now, now);
  }
}

}  // namespace meshtime::fuzz
