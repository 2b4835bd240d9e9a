#include "lab/page/live_page.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <mutex>

#include "common/base/error.h"
#include "lab/page/view.h"

namespace meshtime::page {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kCut = R"({"kind": "cut", "place": "decline@135"})";

/// Ten devices that never answer, and a list of the events that it was given.
class StillMine final : public lab::Control {
 public:
  [[nodiscard]] const lab::Scenario& scenario() const override { return scenario_; }
  lab::Snapshot snapshot() override {
    const std::scoped_lock lock(mutex_);
    lab::Snapshot seen{.events = events_};
    for (lab::DeviceNumber device = 0; device < scenario_.devices(); ++device)
      seen.devices.push_back({.device = device, .running = true});
    return seen;
  }
  std::uint32_t inject(const std::string& toml) override {
    const lab::Event event = parse_event("at_s = 0\n" + toml, scenario_);
    const std::scoped_lock lock(mutex_);
    events_.push_back(
        {++numbered_, true, event, event.choice.devices.value_or(std::vector<lab::DeviceNumber>{})});
    return numbered_;
  }
  void end(std::uint32_t number) override {
    const std::scoped_lock lock(mutex_);
    std::erase_if(events_, [&](const lab::ActiveEvent& active) { return active.number == number; });
  }
  ipc::Stamped stamp(lab::DeviceNumber /*device*/, const Digest& digest) override {
    return {.id = to_hex(digest)};
  }

 private:
  lab::Scenario scenario_ = lab::parse_scenario("", "tunnel,from,to,length_m\ndecline,portal,,270\n");
  std::mutex mutex_;
  std::vector<lab::ActiveEvent> events_;
  std::uint32_t numbered_ = 0;
};

class Page : public testing::Test {
 protected:
  /// The status, then the text.
  std::string post(const std::string& body, const httplib::Headers& headers = {},
                   const char* type = "application/json") {
    const httplib::Result result = client.Post("/order", headers, body, type);
    return result ? std::to_string(result->status).append(" ").append(result->body) : "closed";
  }

  StillMine mine;
  LivePage page{mine, "/a miner's", 0};
  std::string origin = page.url().substr(0, page.url().size() - 1);
  std::string port = origin.substr(origin.rfind(':') + 1);
  httplib::Client client{origin};
};

TEST_F(Page, CarriesOutOrders) {
  const char* const heal = R"({"kind": "heal", "place": "decline@135"})";
  EXPECT_EQ(post(kCut, {{"Origin", origin}}), "200 decline@135 has collapsed.");
  EXPECT_THAT(post(R"({"kind": "lie", "device": 9, "how": "edge", "offset_us": -5, "for_s": 60})"),
              HasSubstr("200"));
  EXPECT_EQ(post(heal), "200 decline@135 is open again.");
  EXPECT_EQ(post(heal), "400 decline@135 is not cut");
  const std::vector<lab::ActiveEvent> events = mine.snapshot().events;
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].event.how, lab::Lie::edge);
  EXPECT_EQ(events[0].event.offset_us, -5);
  EXPECT_THAT(post(R"({"kind": "stamp", "device": 1, "text": "abc"})"),
              HasSubstr(R"(--device '/a miner'\''s/devices/1' get ba7816bf)"));
  const char* const stop = R"({"kind": "stop_lie", "device": 9})";
  EXPECT_THAT(post(stop), HasSubstr("200 lab-9 has stopped"));
  EXPECT_THAT(post(stop), HasSubstr("400"));
}

TEST(View, SeesASplitWhereDevicesWereKilledFromOutside) {
  StillMine mine;
  View view(mine.scenario());
  lab::Snapshot snapshot = mine.snapshot();
  view.show(snapshot);
  EXPECT_THAT(view.state(0), HasSubstr(R"("components":1)"));
  for (lab::DeviceNumber device = 3; device < 7; ++device) snapshot.devices[device].running = false;
  view.show(snapshot);
  EXPECT_THAT(view.state(1), HasSubstr(R"("components":2)"));
}

TEST_F(Page, RefusesOtherHostsAndOrigins) {
  EXPECT_EQ(client.Get("/", {{"Host", "localhost:" + port}})->status, 200);
  for (const auto& header : httplib::Headers{{"Host", "elsewhere.invalid:" + port},
                                             {"Origin", "http://elsewhere.invalid"},
                                             {"Origin", "http://127.0.0.1:1"},
                                             {"Origin", "null"},
                                             {"Sec-Fetch-Site", "cross-site"}}) {
    EXPECT_EQ(client.Get("/state", httplib::Headers{header})->status, 403) << header.second;
    post(kCut, {header});
  }
  post(kCut, {}, "text/plain");
  EXPECT_TRUE(mine.snapshot().events.empty());
}

TEST_F(Page, RefusesBadOrders) {
  for (const char* body :
       {"", "[]", R"({"kind": "dig"})", R"({"kind": "cut", "place": "nowhere@5"})",
        R"({"kind": "lie", "device": 1, "how": "edge\"\nramp_ppm = 5 #", "offset_us": 0, "for_s": 9})",
        R"({"kind": "stamp", "device": 10, "text": ""})", R"({"kind": "stamp", "device": -1, "text": ""})"}) {
    EXPECT_THAT(post(body), testing::StartsWith("400")) << body;
  }
  post(kCut + std::string(5'000, ' '));
  EXPECT_TRUE(mine.snapshot().events.empty());
}

TEST_F(Page, DoesNotShareItsPort) {
  EXPECT_THROW(LivePage(mine, "other", static_cast<std::uint16_t>(std::stoi(port))), BadInput);
}

TEST(View, CountsPartsAndLiars) {
  StillMine mine;
  mine.inject("do = 'cut'\nwhere = 'decline@135'");
  mine.inject("do = 'lie'\nhow = 'mute'\ndevices = [1]");
  View view(mine.scenario());
  view.show(mine.snapshot());
  for (const char* field : {R"("components":2)", R"("state":[1,9,1,)", R"("cuts":["decline@135"])"})
    EXPECT_THAT(view.state(0), HasSubstr(field));
}

TEST(View, SendsOnlyWhatIsNewAndKeepsLittle) {
  View view(StillMine().scenario());
  for (std::size_t second = 0; second <= View::kMostMoments; ++second)
    view.show({.now = static_cast<Nanos>(second) * kSecond});
  EXPECT_THAT(view.state(0), Not(HasSubstr(R"("t_s":0,)")));
  EXPECT_THAT(view.state(0), HasSubstr(R"("t_s":1,)"));
  EXPECT_THAT(view.state(View::kMostMoments), Not(HasSubstr(R"("t_s":1799,)")));
  EXPECT_THAT(view.state(View::kMostMoments + 1), HasSubstr(R"("frame":null,"moments":[])"));
}

TEST(View, KeepsNamesAsText) {
  lab::Scenario scenario = StillMine().scenario();
  scenario.name = "</script><b>";
  EXPECT_THAT(View(scenario).html(), Not(HasSubstr("</script><b>")));
}

}  // namespace
}  // namespace meshtime::page
