#include "host/ipc/protocol.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "common/base/error.h"
#include "common/base/random.h"
#include "host/ipc/connection.h"
#include "host/os/folder.h"
#include "host/os/test_folder.h"

namespace meshtime::ipc {
namespace {

Answer some_answer() {
  return {.status = Status::holdover,
          .reason = Reason::lease_expired,
          .counter = {12},
          .boot = ~0ULL,
          .era = {3, {5, 6}},
          .time = MeshTime{1'800'000'000 * kSecond},
          .interval = {{{-5}, {7}}},
          .anchored = true,
          .group = {9, 8},
          .group_interval = {{{1}, {2}}},
          .true_interval = {{{3}, {4}}}};
}

Reply some_report() {
  Report report{.device = 7, .disk_error = "full", .flags = {{.accused = 3, .statement = {1, 2}}}};
  report.keeper = {.answer = some_answer(), .terms = BoundTerms{.cover = 6}, .datum = {1, 2}, .depth = 2.5};
  report.keeper.neighbours.push_back({.device = 4, .verdict = Verdict::bad_frame, .drift_ppm = -0.25});
  report.keeper.forecast.push_back({.after = 8, .half_width = 3});
  report.counters.sent[4].bytes = 99;
  return {5, report};
}

TEST(Protocol, HasTheDocumentedBytes) {
  EXPECT_EQ(to_hex(encode(Request{1, Now{}})), "030100");
  EXPECT_EQ(to_hex(encode(Request{300, Get{"ab"}})), "03ac0203026162");
  EXPECT_EQ(to_hex(encode(Request{300, Get{"ab", true}, kVersion})), "05ac020302616201");
  EXPECT_EQ(to_hex(encode(Reply{1, Captured{{5}, 7}, 3})), "0301020a07");
}

TEST(Protocol, RefusesVersion1AndSaysWhatToDo) {
  const auto decode = [] { decode_request(Bytes{1, 1, 0}); };
  EXPECT_THAT(decode, testing::ThrowsMessage<BadInput>(testing::HasSubstr("restart the program")));
}

TEST(Protocol, AnAnswerInVersion2LacksOnlyTheAppendedNames) {
  const std::string older = to_hex(encode(Reply{1, some_answer(), 2}));
  EXPECT_EQ("03" + older.substr(2) + "080506", to_hex(encode(Reply{1, some_answer(), 3})));
  EXPECT_EQ(decode_request(Bytes{2, 1, 0}).version, 2);
}

TEST(Protocol, OnlyVersion4HasTheForecasts) {
  const Report report{.log = {.room_lasts = 5, .drains_in = 6}};
  EXPECT_EQ(std::get<Report>(decode_reply(encode(Reply{1, report, 4})).body).log.drains_in, 6);
  EXPECT_EQ(encode(Reply{1, report, 3}), encode(Reply{1, Report{}, 3}));
}

TEST(Protocol, MessagesSurviveARoundTrip) {
  const Report report = std::get<Report>(decode_reply(encode(some_report())).body);
  EXPECT_EQ(report.keeper.answer, some_answer());
  EXPECT_EQ(report.keeper.neighbours.at(0).drift_ppm, -0.25);
  EXPECT_EQ(report.keeper.forecast.at(0).half_width, 3);
  EXPECT_EQ(report.counters.sent[4].bytes, 99);
  EXPECT_EQ(encode(Reply{5, report}), encode(some_report()));

  const Event event{.digest = {200}, .at = Captured{{3}, 4}, .retry_key = {{255}}};
  const Stamp stamp = std::get<Stamp>(decode_request(encode(Request{2, Stamp{{event, {}}, false}})).body);
  EXPECT_EQ(stamp.events.at(0).digest, event.digest);
  EXPECT_EQ(stamp.events[0].at, event.at);
  EXPECT_EQ(stamp.events[0].retry_key, event.retry_key);
  EXPECT_FALSE(stamp.events.at(1).at || stamp.want_records);
}

TEST(Protocol, DamagedMessagesAreRefusedOrHaveOneEncoding) {
  const Bytes good = encode(some_report());
  for (std::size_t size = 0; size < good.size(); ++size)
    EXPECT_THROW(decode_reply(ByteView(good).first(size)), BadInput);
  Random random(1);
  int refused = 0;
  for (int i = 0; i < 5'000; ++i) {
    Bytes bytes = good;
    bytes[random.next() % bytes.size()] = static_cast<std::uint8_t>(random.next());
    try {
      ASSERT_EQ(encode(decode_reply(bytes)), bytes);
    } catch (const BadInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 500);
  EXPECT_THAT(
      [] {
        decode_request(Bytes{6, 1, 0});
      },
      testing::ThrowsMessage<BadInput>(testing::HasSubstr("version 6")));
}

TEST(Connection, AsksAnOlderDaemonForItsReportAgain) {
  const TestFolder folder;
  const Descriptor listener = bind_local(folder.path / kSocketFile, SOCK_STREAM, 0600);
  ASSERT_EQ(listen(listener.get(), 2), 0);
  Connection client(folder.path);
  const std::jthread daemon([&] {
    for (const std::uint8_t expected : {kReportVersion, kClientVersion}) {
      pollfd waiting{.fd = listener.get(), .events = POLLIN};
      if (poll(&waiting, 1, 60'000) != 1) return;
      Channel server(Descriptor(accept(listener.get(), nullptr, nullptr)));
      std::optional<ByteView> message;
      while (!message && server.fill()) message = server.next();
      const Request request = decode_request(message.value());
      EXPECT_EQ(request.version, expected);
      server.queue(encode(expected == kReportVersion ? Reply{kUntagged, Refusal{"too new"}, kOldestVersion}
                                                     : Reply{request.tag, Report{.device = 7}, expected}));
      server.flush();
    }
  });
  EXPECT_EQ(std::get<Report>(client.call(AskReport{}, 60 * kSecond)).device, 7U);
}

TEST(Connection, PipelinesLargeMessagesInAFolderWithALongPath) {
  const TestFolder top;
  const auto folder = top.path / std::string(150, 'x');
  EXPECT_THROW(Connection{folder}, BadInput);
  create_directory(folder);
  EXPECT_THROW(Connection{folder}, Unreachable);
  const Descriptor listener = bind_local(folder / kSocketFile, SOCK_STREAM, 0600);
  ASSERT_EQ(listen(listener.get(), 1), 0);

  Connection client(folder);
  std::optional<Channel> server(Descriptor(accept(listener.get(), nullptr, nullptr)));
  for (int i = 0; i < 3; ++i) client.send(OfferRoster{Bytes(1'000'000, 1)});
  EXPECT_TRUE(client.wants_write());
  for (std::uint64_t replies = 0; replies < 3;) {
    ASSERT_TRUE(server->fill() && server->flush());
    while (const auto message = server->next())
      server->queue(encode(Reply{decode_request(*message).tag, RosterTaken{}}));
    if (const auto reply = client.receive(0)) {
      ASSERT_EQ(reply->tag, ++replies);
    }
  }
  EXPECT_THROW(client.send(OfferRoster{Bytes(kMaxMessageBytes)}), BadInput);
  EXPECT_THROW(client.call(Now{}, kMillisecond), Unreachable);
  server.reset();
  EXPECT_THROW(client.receive(kSecond), Unreachable);
}

}  // namespace
}  // namespace meshtime::ipc
