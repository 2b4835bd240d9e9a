#include "host/ipc/page.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "host/os/test_folder.h"

namespace meshtime::ipc {
namespace {

Outlook tight(const HostCounter& counter, BootId boot, Nanos age = 0) {
  return {.base = counter.now() - age,
          .horizon = 100 * kSecond,
          .refuse_after = 200 * kSecond,
          .widening_gain = 1 << 21,
          .turn = 300 * kSecond,
          .interval = {{-50}, {50}, true},
          .boot = boot,
          .status = Status::synchronized,
          .reason = Reason::none};
}

class PageTest : public testing::Test {
 protected:
  /// Lets the reader look for a new page again.
  static void pause() { std::this_thread::sleep_for(std::chrono::milliseconds(11)); }

  TestFolder folder;
  HostCounter counter = HostCounter::start();
  PageReader reader{folder.path};
};

TEST_F(PageTest, FollowsTheDaemonThroughRestarts) {
  EXPECT_FALSE(reader.now());
  std::optional<PageWriter> writer(std::in_place, folder.path, counter, tight(counter, 1));
  const auto memory = read_symlink(folder.path / kPageFile);
  pause();
  EXPECT_EQ(reader.now().value().interval->half_width(), 50);
  EXPECT_EQ(reader.capture().value().boot, 1);

  // The first daemon is as good as killed, and the second retires its page.
  const PageWriter second(folder.path, counter, tight(counter, 2));
  pause();
  EXPECT_EQ(reader.now().value().boot, 2);
  EXPECT_FALSE(exists(memory));
}

TEST_F(PageTest, IsGoneAfterACleanShutdown) {
  {
    const PageWriter writer(folder.path, counter, tight(counter, 1));
    EXPECT_TRUE(reader.now());
  }
  EXPECT_FALSE(reader.now());
  EXPECT_TRUE(is_empty(folder.path));
}

TEST_F(PageTest, ASilentDaemonsAnswerWidensAndThenRefuses) {
  PageWriter writer(folder.path, counter, tight(counter, 1, 150 * kSecond));
  EXPECT_EQ(reader.now().value().status, Status::holdover);
  EXPECT_GT(reader.now().value().interval->half_width(), 20 * kMillisecond);
  writer.publish(counter, tight(counter, 1, 201 * kSecond));
  EXPECT_EQ(reader.now().value().status, Status::unsynchronized);
  EXPECT_EQ(reader.now().value().reason, Reason::daemon_silent);
}

TEST_F(PageTest, KeepsToWhatWasAssuredForAsLongAsTheDaemonSaidSo) {
  Outlook last = tight(counter, 1, 250 * kSecond);
  std::optional<PageWriter> writer(std::in_place, folder.path, counter, last);
  std::vector<Outlook> assured{last, last, last};
  for (Nanos stage = 0; Outlook & each : assured) {
    each.base = last.base + stage * last.horizon;
    each.interval = {
        {stage * last.horizon - 50 * (stage + 1)}, {stage * last.horizon + 50 * (stage + 1)}, true};
    ++stage;
  }
  writer->assure(assured);
  last.assured_ms = 290'000;
  writer->publish(counter, last);
  const Answer answer = reader.now().value();
  EXPECT_EQ(answer.status, Status::holdover);
  EXPECT_EQ(answer.interval.value().half_width(), 150);
  EXPECT_EQ(answer.time, MeshTime{answer.counter - last.base});

  writer->end_at(last.base + 240 * kSecond);
  EXPECT_EQ(reader.now().value().status, Status::unsynchronized) << "the clock is about to turn";
  last.boot = 2;
  writer->publish(counter, last);
  EXPECT_EQ(reader.now().value().status, Status::unsynchronized) << "they are another start's";

  const std::string file = read_symlink(folder.path / kPageFile).string() + "-assured";
  ASSERT_TRUE(std::filesystem::exists(file));
  writer.reset();
  EXPECT_FALSE(std::filesystem::exists(file));
}

TEST_F(PageTest, RefusesAfterASuspendButNotAfterAStepOfTheWallClock) {
  HostCounter earlier = counter;
  earlier.wall -= 5 * kSecond;
  PageWriter writer(folder.path, earlier, tight(counter, 1));
  EXPECT_TRUE(reader.now());
  earlier.slept -= 5 * kSecond;
  writer.publish(earlier, tight(counter, 1));
  EXPECT_FALSE(reader.now());
  EXPECT_FALSE(reader.capture());
  EXPECT_FALSE(earlier.refresh());
}

TEST_F(PageTest, RefusesAPageFromAnotherRunOfTheKernel) {
  const PageWriter writer(folder.path, counter, tight(counter, 1));
  ASSERT_TRUE(reader.now());
  std::fstream(folder.path / kPageFile).seekp(8) << "another";
  EXPECT_FALSE(reader.now());
}

TEST_F(PageTest, ACopyOfTheFolderLeavesTheOriginalsPageAlone) {
  const PageWriter writer(folder.path, counter, tight(counter, 1));
  const TestFolder copy;
  copy_symlink(folder.path / kPageFile, copy.path / kPageFile);
  const PageWriter other(copy.path, counter, tight(counter, 2));
  EXPECT_EQ(reader.now().value().boot, 1);
}

TEST_F(PageTest, NoReaderSeesHalfAnUpdate) {
  PageWriter writer(folder.path, counter, tight(counter, 50));
  std::atomic<bool> done = false;
  std::thread updates([&] {
    for (Nanos width = 1; !done; ++width) {
      Outlook outlook = tight(counter, static_cast<BootId>(width));
      outlook.interval = {{-width}, {width}, true};
      writer.publish(counter, outlook);
    }
  });
  int torn = 0;
  for (int i = 0; i < 300'000; ++i) {
    const Answer answer = reader.now().value();
    torn += answer.interval && answer.interval->half_width() == static_cast<Nanos>(answer.boot) ? 0 : 1;
  }
  done = true;
  updates.join();
  EXPECT_EQ(torn, 0);
}

}  // namespace
}  // namespace meshtime::ipc
