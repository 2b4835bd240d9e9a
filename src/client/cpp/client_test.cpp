// The client against a scripted daemon, which can fail at chosen instants.
#include "client/cpp/client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <functional>
#include <thread>

#include "common/base/error.h"
#include "host/os/folder.h"
#include "host/os/test_folder.h"

namespace meshtime::client {
namespace {

using testing::HasSubstr;
constexpr Nanos kLong = 20 * kSecond;

/// Serves one connection at a time. Its script gives the replies to a request, or nothing to hang up.
class ScriptedDaemon {
 public:
  using Replies = std::optional<std::vector<ipc::ReplyBody>>;
  using Script = std::function<Replies(const ipc::Stamp&)>;

  ScriptedDaemon(const std::filesystem::path& folder, Script script)
      : script_(std::move(script)), listener_(bind_local(folder / ipc::kSocketFile, SOCK_STREAM, 0600)) {
    listen(listener_.get(), 8);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (ready(listener_.get())) serve(stop);
      }
    });
  }

 private:
  static bool ready(int fd) {
    pollfd wanted{.fd = fd, .events = POLLIN};
    return poll(&wanted, 1, 2) > 0;
  }

  void serve(const std::stop_token& stop) {
    ipc::Channel channel(Descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK)));
    while (!stop.stop_requested() && channel.flush()) {
      if (ready(channel.fd()) && !channel.fill()) return;
      while (const auto message = channel.next()) {
        const ipc::Request request = ipc::decode_request(*message);
        const auto* stamp = std::get_if<ipc::Stamp>(&request.body);
        const Replies replies =
            stamp != nullptr ? script_(*stamp) : Replies({ipc::Captured{{++captures_}, 9}});
        if (!replies) return;
        for (const ipc::ReplyBody& reply : *replies) channel.queue(encode(ipc::Reply{request.tag, reply}));
      }
    }
  }

  Script script_;
  Descriptor listener_;
  Nanos captures_ = 0;
  std::jthread thread_;
};

/// Replies in reverse, naming each stamp after its event's counter.
ScriptedDaemon::Replies issue(const ipc::Stamp& request) {
  std::vector<ipc::ReplyBody> replies;
  for (auto i = static_cast<std::uint32_t>(request.events.size()); i-- > 0;) {
    replies.emplace_back(ipc::Stamped{.index = i, .id = std::to_string(request.events[i].at->counter.ns)});
  }
  return replies;
}

Outlook steady(Nanos time, BootId boot) {
  return {.horizon = kLong,
          .refuse_after = 2 * kLong,
          .widening_gain = 1 << 21,
          .time_after = {time},
          .interval = {{time - kMillisecond}, {time + kMillisecond}, true},
          .boot = boot,
          .status = Status::synchronized,
          .reason = Reason::none};
}

class ClientTest : public testing::Test {
 protected:
  const TestFolder temporary;
  const std::filesystem::path folder = temporary.path;
  Client client{folder};
};

TEST_F(ClientTest, ThePageGivesAGroupIntervalAndAnEraUnderAnyStatus) {
  const ipc::PageWriter page(folder, HostCounter::start(),
                             {.horizon = kLong,
                              .refuse_after = kLong,
                              .group_interval = {{100}, {300}, true},
                              .group = 7,
                              .reason = Reason::no_quorum,
                              .era = {2}});
  const Answer answer = Client(folder).wait({.within = 100, .group = true}, 0);
  EXPECT_EQ(answer.status, Status::unsynchronized);
  EXPECT_EQ(answer.group_interval.value().width(), 200);
  EXPECT_EQ(answer.group, 7);
  EXPECT_EQ(answer.era.number, 2);
}

TEST_F(ClientTest, ALongBatchComesBackInOrder) {
  const ScriptedDaemon daemon(folder, issue);
  std::vector<ipc::Event> events;
  events.reserve(3'000);
  for (Nanos i = 0; i < 3'000; ++i) events.push_back({.at = ipc::Captured{{i}, 9}});
  const std::vector<Outcome> outcomes = client.stamp(events, kLong);
  ASSERT_EQ(outcomes.size(), events.size());
  for (std::size_t i = 0; i < outcomes.size(); ++i) ASSERT_EQ(outcomes[i].stamp.id, std::to_string(i));
  EXPECT_THROW(client.stamp(std::vector<ipc::Event>(kMaxEvents + 1), kLong), BadInput);
}

TEST_F(ClientTest, OnlyKeyedEventsAreSentAgainAndKeepTheirInstant) {
  std::atomic<std::size_t> seen = 0;
  const ScriptedDaemon daemon(folder, [&](const ipc::Stamp& request) {
    return seen.fetch_add(request.events.size()) == 0 ? std::nullopt : issue(request);
  });
  const std::vector<Outcome> outcomes = client.stamp({{}, {.retry_key = retry_key("k", {})}}, kLong);
  EXPECT_EQ(outcomes[0].fate, Fate::unknown);
  EXPECT_THAT(outcomes[0].stamp.error, HasSubstr("may have been issued"));
  EXPECT_EQ(outcomes[1].fate, Fate::issued);
  EXPECT_EQ(outcomes[1].stamp.id, "1");
  EXPECT_EQ(seen, 3U);
}

TEST_F(ClientTest, SilenceLeavesAStampInDoubtAndARefusalDoesNot) {
  const ipc::Event event{.at = ipc::Captured{{1}, 9}};
  {
    const ScriptedDaemon daemon(folder, [](const auto&) { return std::vector<ipc::ReplyBody>(); });
    EXPECT_EQ(client.stamp({event}, 20 * kMillisecond)[0].fate, Fate::unknown);
  }
  const ScriptedDaemon daemon(folder,
                              [](const auto&) { return std::vector<ipc::ReplyBody>{ipc::Refusal{"full"}}; });
  for (const Outcome& outcome : client.stamp({event, event}, kLong)) {
    EXPECT_EQ(outcome.fate, Fate::refused);
    EXPECT_EQ(outcome.stamp.error, "full");
  }
}

TEST_F(ClientTest, AStampThatTheDeviceLeavesInDoubtIsNotCalledRefused) {
  const ScriptedDaemon daemon(folder, [](const auto&) {
    return std::vector<ipc::ReplyBody>{ipc::Stamped{.error = "logged as 1-2-3-0", .in_doubt = true}};
  });
  const Outcome outcome = client.stamp({{}}, kLong)[0];
  EXPECT_EQ(outcome.fate, Fate::unknown);
  EXPECT_EQ(outcome.stamp.error, "logged as 1-2-3-0");
}

TEST_F(ClientTest, ARefusalThatLookedUpNoKeyLeavesAKeyedEventInDoubt) {
  const ScriptedDaemon daemon(folder,
                              [](const auto&) { return std::vector<ipc::ReplyBody>{ipc::Refusal{"busy"}}; });
  EXPECT_EQ(client.stamp({{.retry_key = retry_key("k", {})}}, kLong)[0].fate, Fate::unknown);
}

TEST_F(ClientTest, TwoEventsOfABatchNeverShareAStamp) {
  const ScriptedDaemon daemon(folder, issue);
  const auto at = [](Nanos ns) {
    return ipc::Event{.at = ipc::Captured{{ns}, 9}, .retry_key = retry_key("k", {})};
  };
  const std::vector<Outcome> outcomes = client.stamp({at(1), at(2), at(1)}, kLong);
  EXPECT_EQ(outcomes[1].fate, Fate::unknown);
  EXPECT_EQ(outcomes[2].stamp.id, outcomes[0].stamp.id);
  EXPECT_THROW(retry_key("", {}), BadInput);
}

TEST_F(ClientTest, ALapsedPageGivesMomentsOnlyWhileItsDaemonListens) {
  const ipc::PageWriter page(folder, HostCounter::start(), {.boot = 5});
  EXPECT_THROW(client.capture(), ipc::Unreachable);
  const ScriptedDaemon daemon(folder, issue);
  EXPECT_EQ(client.capture().boot, 5);
}

TEST_F(ClientTest, ALapsedPageThatTheFolderNoLongerNamesIsLeftForTheSocket) {
  const ipc::PageWriter page(folder, HostCounter::start(), {.boot = 5});
  const ScriptedDaemon daemon(folder, issue);
  EXPECT_EQ(client.capture().boot, 5);
  std::filesystem::remove(std::filesystem::read_symlink(folder / ipc::kPageFile));
  for (const HostTime end = host_now() + kLong; host_now() < end && client.capture().boot == 5;) {
  }
  EXPECT_EQ(client.capture().boot, 9);
}

TEST_F(ClientTest, AConnectionToAnEarlierDaemonIsNotUsed) {
  for (int start = 0; start < 2; ++start) {
    const ScriptedDaemon daemon(folder, issue);
    EXPECT_EQ(client.stamp({{}}, kLong)[0].fate, Fate::issued);
  }
  EXPECT_THROW(client.stamp({{}}, kLong), ipc::Unreachable);
  EXPECT_EQ(client.now().reason, Reason::daemon_silent);
}

TEST_F(ClientTest, RetryKeysDependOnNameAndDigest) {
  EXPECT_NE(retry_key("a", {}), retry_key("b", {}));
  EXPECT_NE(retry_key("a", {}), retry_key("a", {1}));
}

TEST_F(ClientTest, TimeNeverRunsBackwardAcrossThreadsWhileTheOutlookJitters) {
  const HostCounter counter = HostCounter::start();
  ipc::PageWriter page(folder, counter, steady(kSecond, 1));
  std::atomic<Nanos> handed_out = 0;
  std::atomic<int> backward = 0;
  std::atomic<int> running = 3;
  const auto read = [&] {
    for (int i = 0; i < 100'000; ++i) {
      const Nanos before = handed_out;
      const Answer answer = client.now();
      if (!answer.time || answer.time->ns < before || !answer.interval->contains(*answer.time)) ++backward;
      if (answer.time) handed_out = answer.time->ns;
    }
    --running;
  };
  const std::array threads{std::jthread(read), std::jthread(read), std::jthread(read)};
  for (Nanos i = 0; running > 0; ++i) page.publish(counter, steady(kSecond + i % 2 * 100 * kMicrosecond, 1));
  EXPECT_EQ(backward, 0);
}

TEST_F(ClientTest, ATimeLineThatIsFarBehindIsWithheld) {
  const HostCounter counter = HostCounter::start();
  ipc::PageWriter page(folder, counter, steady(100 * kSecond, 1));
  EXPECT_EQ(client.now().status, Status::synchronized);
  page.publish(counter, steady(kSecond, 2));
  const Answer answer = client.now();
  EXPECT_EQ(answer.reason, Reason::confirming_floor);
  EXPECT_FALSE(answer.time || answer.interval);
}

TEST_F(ClientTest, WaitsForAFolderThatComesLate) {
  Client early(folder / "late");
  EXPECT_THROW(early.wait({kSecond}, 0), BadInput);
  std::optional<ipc::PageWriter> page;
  const std::jthread starter([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(30));
    std::filesystem::create_directory(folder / "late");
    page.emplace(folder / "late", HostCounter::start(), steady(kSecond, 1));
  });
  EXPECT_EQ(early.wait({kSecond}, kLong).status, Status::synchronized);
}

}  // namespace
}  // namespace meshtime::client
