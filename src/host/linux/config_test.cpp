#include "host/linux/config.h"

#include <gmock/gmock.h>

#include "common/base/error.h"
#include "host/linux/feed_socket.h"
#include "host/os/test_folder.h"

namespace meshtime {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string minimal = "folder = \"device\"\n[radio]\ninterfaces = [\"eth0\"]\n";

class ConfigTest : public testing::Test {
 protected:
  Config load(const std::string& text) {
    folder.write("d.toml", text);
    return load_config(folder.path / "d.toml");
  }
  TestFolder folder;
};

TEST_F(ConfigTest, NamesNothingThatTheFileDoesNot) {
  const Config config = load(minimal);
  EXPECT_EQ(config.folder, folder.path / "device");
  EXPECT_EQ(config.radio.group.text(), "224.0.0.254:7623");
  EXPECT_FALSE(config.ntp_anchor || config.feed_socket || config.ntp_listen || config.radio.listen);
  EXPECT_EQ(config.host_slew_ppb, kKernelSlewPpb);
}

TEST_F(ConfigTest, ReadsAFileSavedWithAByteOrderMarkAndCarriageReturns) {
  const Config config = load(
      "\xEF\xBB\xBF"
      "folder = \"/d\"\r\n\r\n[radio]\r\nlisten = \"[::1]:9\"\r\npeers = [\"::1\"]\r\n"
      "[anchor]\r\nntp = \"127.0.0.1\"\r\nerror_us = 0.5\r\n[ntp_server]\r\nlisten = \"127.0.0.2\"");
  EXPECT_EQ(config.radio.peers.at(0).text(), "[::1]:7623");
  EXPECT_EQ(config.ntp_anchor.value().error, 500);
  EXPECT_EQ(config.ntp_listen.value().text(), "127.0.0.2:123");
}

TEST_F(ConfigTest, TakesTheGatewaysOfALargeMineOnOneCable) {
  std::string text = minimal + "[gateway]\nlisten = \"127.0.2.1\"\npeers = [";
  for (int host = 0; host < 256; ++host) text.append("\"127.0.2.").append(std::to_string(host)).append("\",");
  EXPECT_NO_THROW(load(text + "]"));
  EXPECT_THAT([&] { load(text + "\"127.0.3.1\"]"); }, ThrowsMessage<BadInput>(HasSubstr("at most 256")));
}

TEST_F(ConfigTest, NamesTheLineAndCauseOfEachMistake) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"", "d.toml is empty"},
      {"#", "d.toml:1: folder is missing"},
      {"folder = 3", "d.toml:1: folder takes text"},
      {"folder = \"d\"\n[radio]\n", "d.toml:2: [radio] must name interfaces"},
      {"folder = \"d\"\n[Radio]\n", "d.toml:2: unknown key \"Radio\""},
      {"folder = \"d\"\n[radio]\ninterfaces = \"eth0\"", "d.toml:3: interfaces must be a list"},
      {minimal + "oops", "d.toml:4: "},
      {minimal + "peers = [\"127.0.0.1\"]", "d.toml:4: peers needs listen"},
      {minimal + "group = \"127.0.0.1\"", "d.toml:4: group must be an IPv4 multicast"},
      {minimal + "listen = \"127.0.0.1\"\npeers = [\"127.0.0.1:7623\"]",
       "d.toml:5: 127.0.0.1:7623 is this device's own"},
      {minimal + "listen = \"127.0.0.1:70000\"\npeers = []", "d.toml:4: the port"},
      {minimal + "listen = \"127.1\"\npeers = []", "d.toml:4: \"127.1\" is not an IP address"},
      {minimal + "[anchor]\nntp = \"localhost\"\nerror_us = 1",
       "d.toml:5: \"localhost\" is not an IP address"},
      {minimal + "[anchor]\nntp = \"127.0.0.1\"", "d.toml:5: ntp needs error_us"},
      {minimal + "[anchor]\nntp = \"127.0.0.1\"\nerror_us = nan", "d.toml:6: error_us must be a number"},
      {minimal + "[anchor]\n", "d.toml:4: [anchor] must have one of"},
      {"a = " + std::string(8'000, '['), "d.toml:1: "},
      {std::string(20'000, '#'), "d.toml"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { load(mistake.first); }, ThrowsMessage<BadInput>(HasSubstr(mistake.second)));
  }
}

TEST(FeedLine, ConvertsUtcAndNamesEachMistake) {
  const FeedLine line = parse_feed_line("pulse1 realtime 5 utc 1800000000000000000 250\r\n");
  EXPECT_EQ(std::tuple(line.wall_clock, line.reading, line.time.ns, line.error),
            std::tuple(true, 5, 1'800'000'037 * kSecond, 250));
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"", "must be: pulse1"},
      {"pulse2 raw 5 tai 1800000000000000000 1", "must be: pulse1"},
      {"pulse1 monotonic 5 tai 1800000000000000000 1", "CLOCK"},
      {"pulse1 raw 5 gps 1800000000000000000 1", "SCALE"},
      {"pulse1 raw 5.5 tai 1800000000000000000 1", "READING_NS"},
      {"pulse1 raw 5 tai 1800000000 1", "TIME_NS"},
      {"pulse1 raw 5 tai 1800000000000000000 0", "ERROR_NS"},
      {"pulse1 raw 5 utc 1893456000000000000 1", "leap second"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse_feed_line(mistake.first); }, ThrowsMessage<BadInput>(HasSubstr(mistake.second)));
  }
}

}  // namespace
}  // namespace meshtime
