#include "host/daemon/serve.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <future>
#include <latch>

#include "common/base/error.h"
#include "host/daemon/client_server.h"
#include "host/daemon/disk_thread.h"
#include "host/daemon/test_device.h"
#include "host/os/folder.h"
#include "host/store/test_hooks.h"

namespace meshtime {
namespace {

using testing::HasSubstr;

constexpr Nanos kSpeed = 20;
const MineRules instant_radio{.ratings = {.fixed_delay_ns = 0, .bit_rate = 0}};

/// A daemon on its own thread, with a sped-up clock and a radio that reaches `mine` in no time.
class FastDevice final : public TestDevice, public Platform {
 public:
  FastDevice(const Roster& roster, DeviceId device, std::deque<FastDevice>& mine)
      : TestDevice(roster, device), mine_(mine) {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends.data());
    antenna_ = Descriptor(ends[0]);
    air_ = Descriptor(ends[1]);
  }
  ~FastDevice() override { halt(); }
  FastDevice(const FastDevice&) = delete;
  FastDevice& operator=(const FastDevice&) = delete;

  void launch(Nanos speed = kSpeed) {
    speed_ = speed;
    origin_ = host_now();
    halting_ = false;
    thread_ = std::thread([this] { serve(folder.path, *this); });
    await("the daemon listens", [this] { return report().roster_version > 0; });
  }
  void halt() {
    halting_ = true;
    if (thread_.joinable()) thread_.join();
  }

  std::atomic<bool> full = false;

 private:
  [[nodiscard]] Counter counter_at(HostTime time) const { return {(time - origin_) * speed_}; }
  Counter now() override { return counter_at(host_now()); }
  CalendarTime calendar() override {
    static const HostTime epoch = host_now();
    return {1'800'000'000 * kSecond + (host_now() - epoch) * kSpeed};
  }
  HostTime host_time(Counter at) override { return origin_ + at.ns / speed_ + 1; }
  bool disk_full() override { return full; }
  [[nodiscard]] HostTime next_wake() const override { return halting_ ? HostTime{} : HostTime::never(); }
  void on_wake() override { port_->stop(); }

  void start(Port& port) override {
    port_ = &port;
    port.watch(antenna_.get(), [this] {
      std::array<std::uint8_t, 2048> packet{};
      const ssize_t size = recv(antenna_.get(), packet.data(), packet.size(), 0);
      Reader in(ByteView(packet).first(static_cast<std::size_t>(std::max<ssize_t>(size, 0))));
      const HostTime sent{static_cast<Nanos>(in.varint())};
      if (sent > origin_) port_->on_frame(in.rest(), counter_at(sent), 0);
    });
  }

  void send(const OutgoingFrame& frame) override {
    const HostTime sent = host_now();
    Writer out;
    out.varint(static_cast<std::uint64_t>(sent.ns));
    out.raw(frame.bytes);
    for (const FastDevice& other : mine_) {
      if (&other != this) ::send(other.air_.get(), out.view().data(), out.view().size(), 0);
    }
    if (frame.stamp_token != 0) port_->on_sent(frame.stamp_token, counter_at(sent), frame.bytes.size());
  }

  std::deque<FastDevice>& mine_;
  Descriptor antenna_;
  Descriptor air_;
  HostTime origin_;
  Nanos speed_ = kSpeed;
  Port* port_ = nullptr;
  std::atomic<bool> halting_ = false;
  std::thread thread_;
};

/// Its host is suspended just as it is told to stop.
class SuspendedHost final : public Platform {
  Counter now() override {
    if (signalled_) throw CounterBroken("suspended", {});
    return {};
  }
  CalendarTime calendar() override { return {}; }
  HostTime host_time(Counter /*at*/) override { return host_now(); }
  void start(Port& /*port*/) override { signalled_ = std::raise(SIGTERM) == 0; }
  void send(const OutgoingFrame& /*frame*/) override {}

  bool signalled_ = false;
};

TEST(Serve, ADaemonThatIsToldToStopIsNotStartedAgainByASuspend) {
  const TestMine mine(3, instant_radio);
  const TestDevice device(*mine.roster, 0);
  SuspendedHost host;
  EXPECT_NO_THROW(serve(device.folder.path, host));
}

/// Holds up every sync of a file in one folder, for as long as it lives.
class Stall {
 public:
  explicit Stall(const std::filesystem::path& folder)
      : disk_([folder, released = release_.get_future().share()](const DiskCall& call) {
          if (call.kind == DiskCall::Kind::sync && call.file().parent_path() == folder) released.wait();
          return call.run();
        }) {}

 private:
  std::promise<void> release_;
  DiskHook disk_;
};

class ServeTest : public testing::Test {
 protected:
  void SetUp() override {
    for (DeviceId device = 0; device < 5; ++device) mine.emplace_back(*roster, device, mine);
    mine[0].launch();
  }
  void TearDown() override {
    for (FastDevice& device : mine) device.halt();
  }

  TestDevice& first() { return mine[0]; }
  void synchronize() {
    for (std::size_t i = 1; i < mine.size(); ++i) mine[i].launch();
    await("it is synchronized", [this] { return first().now().status == Status::synchronized; });
  }
  /// Sends raw bytes, stops sending, and gives every reply until the daemon hangs up.
  std::vector<ipc::Reply> exchange(const std::string& hex) {
    ipc::Channel channel(connect_local(first().folder.path / ipc::kSocketFile, SOCK_STREAM));
    const Bytes bytes = from_hex(hex).value();
    send(channel.fd(), bytes.data(), bytes.size(), 0);
    shutdown(channel.fd(), SHUT_WR);
    await("the daemon hangs up", [&] { return !channel.fill(); });
    std::vector<ipc::Reply> replies;
    while (const auto message = channel.next()) replies.push_back(ipc::decode_reply(*message));
    return replies;
  }

  RosterPtr roster = TestMine(5, instant_radio).roster;
  std::deque<FastDevice> mine;
};

TEST_F(ServeTest, ASecondDaemonIsRefusedAndDisturbsNothing) {
  EXPECT_THAT([&] { serve(first().folder.path, mine[1]); },
              testing::ThrowsMessage<BadInput>(HasSubstr("running daemon")));
  EXPECT_EQ(first().now().status, Status::unsynchronized);
  using std::filesystem::perms;
  EXPECT_EQ(status(first().folder.path / ipc::kSocketFile).permissions() & perms::others_all, perms::none);
  mine[0].halt();
  EXPECT_FALSE(exists(first().folder.path / ipc::kSocketFile));
}

TEST_F(ServeTest, BadRequestsGetTheirCauseAndGoodOnesBeforeThemAnAnswer) {
  const auto reason = [&](const std::string& hex) {
    return std::get<ipc::Refusal>(exchange(hex).at(0).body).reason;
  };
  EXPECT_THAT(reason("ffffffff"), HasSubstr("past the limit"));
  EXPECT_THAT(reason("00000003090100"), HasSubstr("version 9"));
  EXPECT_THAT(reason("0000000302017f"), HasSubstr("unknown kind"));
  EXPECT_THAT(reason("000000050201020001"), HasSubstr("1 to 256 events"));
  EXPECT_EQ(exchange("00000003020100"
                     "00000000")
                .size(),
            2);
  EXPECT_THAT(exchange("000000030201"), testing::IsEmpty());
  EXPECT_EQ(first().report().counters.clients_dropped, 4);
}

TEST_F(ServeTest, IdleConnectionsGiveWayButNotOnesThatAwaitAReply) {
  synchronize();
  std::deque<ipc::Connection> held;
  const auto hold = [&] { return held.emplace_back(first().folder.path).call(ipc::Now{}, kTestPatience); };
  for (std::size_t i = 0; i < ClientServer::kMaxClients; ++i)
    ASSERT_TRUE(std::holds_alternative<Answer>(hold()));
  // One that has only just had its reply may be about to send, and is left alone.
  await("an idle connection gives way", [&] { return first().report().counters.clients_dropped > 0; });
  EXPECT_EQ(first().stamp().error, "");
  EXPECT_THROW(held.front().call(ipc::Now{}, kTestPatience), ipc::Unreachable);

  held.clear();
  // A stamp stops waiting after 20 s, which would be only one at the usual speed.
  mine[0].halt();
  mine[0].launch(1);
  const Stall stall(first().folder.path);
  for (std::size_t i = 0; i < ClientServer::kMaxClients; ++i) {
    ASSERT_TRUE(std::holds_alternative<Answer>(hold()));
    held.back().send(ipc::Stamp{{{}}});
    held.back().call(ipc::Now{}, kTestPatience);
  }
  EXPECT_THAT(first().stamp().error, HasSubstr("limit"));
  EXPECT_TRUE(std::holds_alternative<Answer>(hold()));
  EXPECT_NO_THROW(held.front().call(ipc::Now{}, kTestPatience));
}

TEST_F(ServeTest, AFloodOfStampsShutsOutNeitherAnAlarmNorTheQuestionWhetherItIsDelivered) {
  synchronize();
  const std::string alarm = first().stamp({.urgent = true}).id;
  mine[0].halt();
  mine[0].launch(1);
  std::optional<Stall> stall(std::in_place, first().folder.path);
  ipc::Connection flood(first().folder.path);
  for (std::size_t sent = 0; sent < ipc::kMaxPending; sent += ipc::kMaxBatch)
    flood.send(ipc::Stamp{std::vector<ipc::Event>(ipc::kMaxBatch)});
  flood.call(ipc::Now{}, kTestPatience);
  ASSERT_THAT(first().stamp().error, HasSubstr("busy"));
  ipc::Connection asking(first().folder.path);
  asking.send(ipc::Get{alarm});
  asking.send(ipc::Stamp{{{.urgent = true}}});
  asking.send(ipc::Now{});
  // Requests are served in order, so the two before have been admitted or refused once the time comes.
  for (int replies = 0; replies < 3; ++replies) {
    const ipc::ReplyBody reply = asking.receive(kTestPatience).value().body;
    if (const auto* stamped = std::get_if<ipc::Stamped>(&reply)) {
      EXPECT_THAT(stamped->error, testing::Not(HasSubstr("busy")));
    } else {
      stall.reset();
    }
  }
}

TEST_F(ServeTest, HalfSentMessagesStayWithinTheLimitOnMemory) {
  constexpr std::size_t kSent = 600'000;
  constexpr std::size_t kClients = 60;
  std::deque<Descriptor> held;
  Bytes start{0, 0x30, 0, 0};
  start.resize(kSent);
  for (std::size_t i = 0; i < kClients; ++i) {
    const int fd =
        held.emplace_back(connect_local(first().folder.path / ipc::kSocketFile, SOCK_STREAM)).get();
    ASSERT_EQ(fcntl(fd, F_SETFL, 0), 0);
    send(fd, start.data(), start.size(), MSG_NOSIGNAL);
  }
  await("the rest are dropped", [&] {
    return first().report().counters.clients_dropped >=
           kClients - ClientServer::kMaxBufferedBytes / kSent / 2;
  });
}

TEST_F(ServeTest, AnswersForPastReadingsAndForNoOthers) {
  synchronize();
  const Answer then = first().now();
  const auto found =
      first().ask<ipc::Answers>(ipc::AnswersAt{{{then.counter, then.boot}, {then.counter, 1}}});
  EXPECT_TRUE(found.answers.at(0).interval.value().overlaps(then.interval.value()));
  EXPECT_EQ(found.answers.at(1).reason, Reason::before_history);
  EXPECT_FALSE(found.answers[1].interval);
  EXPECT_THAT(first().ask<ipc::Refusal>(ipc::AnswersAt{{{Counter::never(), then.boot}}}).reason,
              HasSubstr("future"));
}

TEST_F(ServeTest, AClientThatNeverReadsIsDropped) {
  ipc::Channel deaf(connect_local(first().folder.path / ipc::kSocketFile, SOCK_STREAM));
  for (int i = 0; i < 1'000'000; ++i) deaf.queue(encode(ipc::Request{1, ipc::AskReport{}}));
  await("it is dropped", [&] { return !deaf.flush(); });
  EXPECT_EQ(first().report().counters.clients_dropped, 1);
}

TEST_F(ServeTest, AStalledDiskHoldsUpStampsButNotTime) {
  synchronize();
  ipc::Connection client(first().folder.path);
  Counter asked;
  {
    const Stall stall(first().folder.path);
    client.send(ipc::Stamp{{{}}});
    asked = std::get<ipc::Captured>(client.call(ipc::Capture{}, kTestPatience)).counter;
    const std::uint64_t beacons = first().report().counters.sent[0].frames;
    await("four more beacons have gone",
          [&] { return first().report().counters.sent[0].frames >= beacons + 4; });
    EXPECT_EQ(first().now().status, Status::synchronized);
    EXPECT_FALSE(client.receive(0));
  }
  const auto stamped = std::get<ipc::Stamped>(client.receive(kTestPatience).value().body);
  EXPECT_EQ(stamped.error, "");
  EXPECT_LE(stamped.answer.counter, asked);
}

TEST_F(ServeTest, AFullDiskRefusesStampsAndKeepsTime) {
  synchronize();
  mine[0].full = true;
  EXPECT_THAT(first().stamp().error, HasSubstr("full"));
  EXPECT_THAT(first().report().disk_error, HasSubstr("full"));
  EXPECT_EQ(first().now().status, Status::synchronized);
  mine[0].full = false;
  await("stamps work again", [&] { return first().stamp().error.empty(); });
}

TEST_F(ServeTest, ARetryAfterARestartGetsTheFirstStamp) {
  synchronize();
  ipc::Event event{.digest = {1}, .at = first().ask<ipc::Captured>(ipc::Capture{}), .retry_key = {{7}}};
  const ipc::Stamped stamped = first().stamp(event);
  ASSERT_EQ(stamped.error, "");
  EXPECT_EQ(stamped.answer.counter, event.at->counter);
  const MeshTime before = first().now().time.value();

  mine[0].halt();
  mine[0].launch();
  EXPECT_EQ(first().stamp(event).record, stamped.record);
  EXPECT_EQ(first().ask<ipc::Stamped>(ipc::Get{stamped.id}).record, stamped.record);
  event.retry_key.reset();
  EXPECT_NE(first().stamp(event).error, "");
  await("it has a time again", [&] { return first().now().time.has_value(); });
  EXPECT_GT(first().now().time.value(), before);
}

TEST(DiskThread, RefusesWritesInOrderOnceTooMuchWaits) {
  const TestFolder folder;
  std::vector<DiskResult> results;
  std::latch busy(1);
  std::latch submitted(1);
  {
    DiskThread disk(folder.path, [&](std::vector<DiskResult> done) {
      std::move(done.begin(), done.end(), std::back_inserter(results));
    });
    // A thread that woke late would take many writes as its first batch, and leave too few waiting.
    disk.run([&] {
      busy.count_down();
      submitted.wait();
    });
    busy.wait();
    const Stall stall(folder.path);
    for (std::uint8_t i = 0; i < 20; ++i)
      disk.submit({{.token = i, .puts = {{{i}, Bytes(1U << 20U)}}}}, false);
    disk.submit({{.token = 20, .reads = {{{0}, {1}}}}}, false);
    submitted.count_down();
  }
  ASSERT_EQ(results.size(), 21);
  for (std::size_t i = 0; i < results.size(); ++i) EXPECT_EQ(results[i].token, i);
  EXPECT_THAT(results[19].error, HasSubstr("stalled"));
  EXPECT_EQ(results[20].rows.at(0).size(), 1);
}

}  // namespace
}  // namespace meshtime
