#include "lab/check/folders.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "common/base/error.h"
#include "lab/check/test_mine.h"

namespace meshtime::check::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

class Folders : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(root_.data()), nullptr); }
  void TearDown() override { fs::remove_all(root_); }

  [[nodiscard]] fs::path path(const char* name) const { return fs::path(root_) / name; }
  [[nodiscard]] std::string text(const char* name) const {
    std::ostringstream all;
    all << std::ifstream(path(name)).rdbuf();
    return all.str();
  }

 private:
  std::string root_ = testing::TempDir() + "check-XXXXXX";
};

Outcome eventful_run() {
  Outcome run = calm_run();
  silence(answer(run, 0, 1));
  answer(run, 50, 2).answer.true_interval = {{at(49)}, {at(51)}};
  add_stamp(run, 1, 31);
  add_stamp(run, 8, 32).issued_ns.reset();
  add_lie(run, 4, "offset", 5'000, 20, 150);
  run.flags = {{at(23), 5, 4, "said \"now\", twice"}};
  run.rates.add({at(1), 3, 10, 20});
  run.radio = {100, 190, 55'000, 200, 90'000};
  return run;
}

TEST_F(Folders, HaveThePublishedColumnsAndFields) {
  write_folder(eventful_run(), path("a"));
  EXPECT_THAT(
      text("a/answers.csv"),
      StartsWith("round,true_ns,device,component,faulty,status,time_ns,earliest_ns,latest_ns,anchored,group,"
                 "group_earliest_ns,group_latest_ns,era,true_earliest_ns,true_latest_ns,counter_ns,boot,"));
  EXPECT_THAT(text("a/answers.csv"),
              HasSubstr("\n0,1800000000000000000,1,0,0,unsynchronized,,,,0,,,,0,,,0,"));
  EXPECT_THAT(text("a/stamps.csv"),
              StartsWith("true_ns,issued_ns,device,component,faulty,burst,id,copies,recovered,status,"));
  EXPECT_EQ(text("a/faults.csv"),
            "device,from_ns,to_ns,kind\n4,1800000020000000000,1800000150000000000,offset\n");
  for (const char* field :
       {R"("start_ns": "1800000000000000000")", R"("violations": 0)", R"("time_frames_per_s": 1.9)",
        R"("time_bytes_per_s": 550)", R"("all_bytes_per_s": 900)"}) {
    EXPECT_THAT(text("a/report.json"), HasSubstr(field));
  }
}

TEST_F(Folders, ReadBackToTheSameBytes) {
  write_folder(eventful_run(), path("a"));
  write_folder(read_folders(std::array{path("a")}), path("b"));
  for (const fs::directory_entry& file : fs::directory_iterator(path("a"))) {
    const std::string name = file.path().filename();
    EXPECT_EQ(text(("a/" + name).c_str()), text(("b/" + name).c_str())) << name;
  }
}

TEST_F(Folders, OfTwoHostsMayEachPassAndFailTogether) {
  for (const Device side : {0U, 1U}) {
    Outcome run = calm_run();
    during(run, 0, 200, [&](Observation& seen) { place(seen, side * kMillisecond); });
    std::erase_if(run.answers, [&](const AnswerRow& row) { return row.seen.device % 2 != side; });
    run.events = {{"shock", at(5), at(5), {side}}};
    run.faults = {{9, at(5), at(6), "mute"}};
    run.radio.time_frames = 10;
    EXPECT_EQ(write_folder(run, path(side == 0 ? "a" : "b")).violations, 0);
  }
  const Outcome whole = read_folders(std::array{path("a"), path("b")});
  EXPECT_GT(Analysis(whole).violations.total(), 0);
  EXPECT_EQ(whole.radio.time_frames, 20);
  EXPECT_EQ(whole.faults.size(), 1);
  ASSERT_EQ(whole.events.size(), 1);
  EXPECT_THAT(whole.events[0].devices, testing::ElementsAre(0, 1));
}

TEST_F(Folders, ThatAreWrongAreRefusedWithTheCause) {
  const auto refused = [&](const std::vector<fs::path>& folders, const char* cause) {
    EXPECT_THAT([&] { read_folders(folders); }, ThrowsMessage<BadInput>(HasSubstr(cause)));
  };
  Outcome run = calm_run();
  write_folder(run, path("a"));
  run.setup.seed = 2;
  write_folder(run, path("b"));
  refused({path("none")}, "no run.json");
  refused({path("a"), path("b")}, "not parts of one run");
  refused({path("a"), path("a")}, "answers twice");
  std::ofstream(path("a/faults.csv"), std::ios::app) << "3,soon,,mute\n";
  refused({path("a")}, "faults.csv, row 2: from_ns is 'soon'");
  std::ofstream(path("b/answers.csv"), std::ios::app) << "100,18000";
  refused({path("b")}, "answers.csv, row 1002: 2 cells");
}

}  // namespace
}  // namespace meshtime::check::test
