#include "lab/page/live_page.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include "base/error.h"
#include "lab/check/test_mine.h"
#include "lab/page/board.h"

namespace meshtime::page {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kCut = R"({"kind": "cut", "place": "decline@90"})";

check::Setup small_mine() { return check::test::calm_run(0).setup; }

class Page : public testing::Test {
 protected:
  int post(const std::string& body, const httplib::Headers& headers = {},
           const char* type = "application/json") {
    const httplib::Result result = client.Post("/order", headers, body, type);
    return result ? result->status : 0;
  }

  LivePage page{small_mine(), 0};
  std::string origin = page.url().substr(0, page.url().size() - 1);
  std::string port = origin.substr(origin.rfind(':') + 1);
  httplib::Client client{origin};
};

TEST_F(Page, PassesOrdersOn) {
  EXPECT_FALSE(page.watched());
  EXPECT_EQ(post(kCut, {{"Origin", origin}}), 202);
  EXPECT_EQ(post(R"({"kind": "lie", "device": 9, "how": "edge", "offset_us": -5, "for_s": 60})"), 202);
  const std::vector<Order> orders = page.take_orders();
  ASSERT_EQ(orders.size(), 2);
  EXPECT_EQ(orders[0].place, "decline@90");
  EXPECT_EQ(orders[1].device, 9);
  EXPECT_EQ(orders[1].offset_us, -5);
  EXPECT_TRUE(page.watched());
}

TEST_F(Page, RefusesOtherHostsAndOrigins) {
  EXPECT_EQ(client.Get("/", {{"Host", "localhost:" + port}})->status, 200);
  for (const auto& header : httplib::Headers{{"Host", "elsewhere.invalid:" + port},
                                             {"Origin", "http://elsewhere.invalid"},
                                             {"Origin", "http://127.0.0.1:1"},
                                             {"Origin", "null"},
                                             {"Sec-Fetch-Site", "cross-site"}}) {
    EXPECT_EQ(client.Get("/state", httplib::Headers{header})->status, 403) << header.second;
    EXPECT_NE(post(kCut, {header}), 202) << header.second;
  }
  EXPECT_NE(post(kCut, {}, "text/plain"), 202);
  EXPECT_TRUE(page.take_orders().empty());
}

TEST_F(Page, RefusesBadOrders) {
  for (const char* body :
       {"", "[]", R"({"kind": "dig"})", R"({"kind": "cut", "place": "a'b"})",
        R"({"kind": "stamp", "device": 10, "text": ""})", R"({"kind": "stamp", "device": -1, "text": ""})"}) {
    EXPECT_EQ(post(body), 400) << body;
  }
  EXPECT_NE(post(kCut + std::string(5'000, ' ')), 202);
  EXPECT_TRUE(page.take_orders().empty());
}

TEST_F(Page, DoesNotShareItsPort) {
  EXPECT_THROW(LivePage(small_mine(), static_cast<std::uint16_t>(std::stoi(port))), BadInput);
}

TEST(Board, SendsOnlyWhatIsNewAndKeepsLittle) {
  Board board(small_mine());
  for (std::size_t second = 0; second <= Board::kMostMoments; ++second) {
    const Nanos now = check::test::at(static_cast<double>(second));
    board.show({.true_ns = now, .answers = {check::test::sound(1, now)}, .flagged = {1}});
  }
  EXPECT_THAT(board.state(0), Not(HasSubstr(R"("t_s":0,)")));
  EXPECT_THAT(board.state(0), HasSubstr(R"("state":[0,19,0,)"));
  EXPECT_THAT(board.state(Board::kMostMoments), Not(HasSubstr(R"("t_s":1799,)")));
  EXPECT_THAT(board.state(Board::kMostMoments + 1), HasSubstr(R"("frame":null,"moments":[])"));
  for (std::size_t i = 0; i < Board::kMostOrders; ++i) board.ask(kCut);
  EXPECT_THROW(board.ask(kCut), BadInput);
}

TEST(Board, KeepsNamesAsText) {
  check::Setup setup = small_mine();
  setup.scenario = "</script><b>";
  EXPECT_THAT(Board(setup).html(), Not(HasSubstr("</script><b>")));
}

}  // namespace
}  // namespace meshtime::page
