#include "lab/run/history.h"

#include <gtest/gtest.h>

#include "host/os/test_folder.h"

namespace meshtime::lab::processes {
namespace {

History history_of(const std::vector<Entry>& entries, bool closed = true) {
  const TestFolder folder;
  Logbook logbook(folder.path / kLogbookFile, 0);
  logbook.add(entry::Opened{});
  for (const Entry& entry : entries) logbook.add(entry);
  if (closed) logbook.add(entry::Closed{});
  logbook.close();
  return History::read(folder.path);
}

entry::Tally tally(std::uint64_t frames, std::uint64_t late_s) {
  entry::Tally sums;
  sums.counts.at(static_cast<std::size_t>(Count::reached)) = frames;
  sums.counts.at(static_cast<std::size_t>(Count::late_ns)) = late_s * kSecond;
  return sums;
}

TEST(History, OnlyEvidenceAgainstTheHostLeavesDeadlinesUnchecked) {
  EXPECT_EQ(history_of({tally(1000, 1), tally(1010, 10)}).why_untimed(), "");
  EXPECT_EQ(history_of({tally(1000, 1), tally(1010, 11)}).why_untimed(), "host 0 fell behind");
  EXPECT_EQ(history_of({entry::Behind{0, kSecond}}).why_untimed(), "host 0 fell behind");
  EXPECT_EQ(history_of({entry::SlowDisk{7 * kSecond}}).why_untimed(), "the disk of host 0 took 7 s to sync");
  EXPECT_EQ(history_of({}, false).why_untimed(), "the logbook of host 0 has a gap");
  EXPECT_EQ(history_of({entry::Opened{}}).why_untimed(), "the logbook of host 0 has a gap");
}

TEST(History, AHostIsBehindOnlyInItsSpells) {
  const History host = history_of({entry::Behind{10, 20}, entry::Behind{40, 50}, entry::Behind{30, 60}});
  for (Nanos at = 0; at < 70; ++at)
    EXPECT_EQ(host.was_behind(at), (at >= 10 && at <= 20) || (at >= 30 && at <= 60)) << at;
}

}  // namespace
}  // namespace meshtime::lab::processes
