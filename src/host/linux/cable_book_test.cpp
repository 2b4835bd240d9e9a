#include "host/linux/cable_book.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/base/random.h"
#include "common/base/text.h"

namespace meshtime {
namespace {

Address address_of(DeviceId gateway) { return Address::parse(fmt::format("192.0.2.1:{}", gateway + 1), 0); }

/// Stands for the network, and for devices that have a message for every other gateway in each round.
struct Cable {
  Cable(std::uint64_t seed, DeviceId gateways) : random(seed), count(gateways) {}

  void switch_on(DeviceId gateway, std::string_view saved = {}) {
    live.insert_or_assign(gateway,
                          CableBook(gateway, address_of(gateway), {address_of(0), address_of(1)}, saved));
  }

  /// Null if it is dark.
  CableBook* host_at(const Address& address, DeviceId sender) {
    ++datagrams;
    const std::string text = address.text();
    const auto found = live.find(parse_number<DeviceId>(text.substr(text.find(':') + 1)).value_or(0) - 1);
    if (found != live.end()) return &found->second;
    most_in_the_dark = std::max(most_in_the_dark, ++in_the_dark[{sender, text}]);
    return nullptr;
  }

  void speak(DeviceId sender, CableBook& book) {
    for (DeviceId to = 0; to < count; ++to) {
      for (const Address& address : to == sender ? std::vector<Address>() : book.route(to, 10, now)) {
        CableBook* hearer = host_at(address, sender);
        if (hearer == nullptr || address != address_of(to)) continue;
        hearer->on_proof(address_of(sender), sender, now);
        book.on_proof(address, to, now);
      }
    }
    for (const auto& [address, question] : book.ask(random.next(), 10, now)) {
      CableBook* hearer = host_at(address, sender);
      const auto answers = hearer != nullptr ? hearer->take(address_of(sender), question, now) : std::nullopt;
      for (const CableBook::Datagram& answer : answers.value_or(std::vector<CableBook::Datagram>()))
        book.take(address, answer.bytes, now);
    }
  }

  void run(int rounds) {
    for (; rounds > 0; --rounds) {
      now = now + 2 * kSecond;
      in_the_dark.clear();
      datagrams = 0;
      for (auto& [sender, book] : live) speak(sender, book);
    }
  }

  bool all_know_each_other() {
    return std::ranges::all_of(live, [&](auto& one) {
      return std::ranges::all_of(live, [&](const auto& other) {
        return one.first == other.first ||
               one.second.route(other.first, 0, now) == std::vector{address_of(other.first)};
      });
    });
  }

  Random random;
  DeviceId count;
  std::map<DeviceId, CableBook> live;
  HostTime now{kSecond};
  std::map<std::pair<DeviceId, std::string>, int> in_the_dark;
  int most_in_the_dark = 0;
  std::size_t datagrams = 0;  ///< In the last round.
};

TEST(CableBook, LiveGatewaysSoonFindEachOtherFromOneLiveSeedAndADarkAddressGetsOneDatagramARound) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Cable cable(seed, static_cast<DeviceId>(2 + Random(seed).next() % 128));
    for (DeviceId gateway = 0; gateway < cable.count; ++gateway) {
      if (gateway == 1 || cable.random.next() % 20 <= seed) cable.switch_on(gateway);
    }
    cable.run(4);
    ASSERT_TRUE(cable.all_know_each_other()) << seed;
    EXPECT_LE(cable.most_in_the_dark, 1) << seed;
    EXPECT_LE(cable.datagrams, cable.live.size() * (cable.live.size() + 2)) << seed;
  }
}

TEST(CableBook, AfterABlackoutThatTheSeedsDoNotSurviveSavedAddressesServe) {
  Cable cable(1, 30);
  for (DeviceId gateway = 0; gateway < cable.count; ++gateway) cable.switch_on(gateway);
  cable.run(4);
  const std::string saved = cable.live.at(2).text();
  cable.live.clear();
  for (DeviceId gateway = 3; gateway < cable.count; ++gateway) cable.switch_on(gateway);
  cable.switch_on(2, "a torn line\n" + saved);
  cable.run(4);
  EXPECT_TRUE(cable.all_know_each_other());
}

TEST(CableBook, AStrangerLearnsNoAddressAndMovesNone) {
  Cable cable(1, 8);
  for (DeviceId gateway = 0; gateway < 7; ++gateway) cable.switch_on(gateway);
  cable.run(4);
  CableBook& book = cable.live.at(0);
  const Bytes question{0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 9, 3, 4, 5};
  const auto size_of_answer = [&](DeviceId asker) {
    return book.take(address_of(asker), question, cable.now)
        .value_or(std::vector<CableBook::Datagram>())
        .at(0)
        .bytes.size();
  };
  EXPECT_GT(size_of_answer(2), question.size());
  EXPECT_LT(size_of_answer(99), question.size());
  book.on_proof(address_of(99), 2, cable.now);
  EXPECT_EQ(book.route(2, 10, cable.now), std::vector{address_of(2)});
}

TEST(CableBook, ACallerGetsOnlyGreetingsAndIsBelievedOnlyIfTheKnownAddressStaysSilent) {
  for (const bool has_moved : {false, true}) {
    CableBook book(0, address_of(0), {}, "1 " + address_of(1).text() + "\n");
    for (HostTime now{kSecond}; now < HostTime{6 * kSecond}; now = now + 2 * kSecond) {
      book.take(address_of(99), Bytes{4, 1}, now);
      EXPECT_EQ(book.route(1, 10, now), std::vector{address_of(1)});
      book.on_proof(address_of(99), 1, now);
      if (!has_moved) book.on_proof(address_of(1), 1, now);
    }
    EXPECT_EQ(book.route(1, 10, HostTime{6 * kSecond}), std::vector{address_of(has_moved ? 99 : 1)});
  }
}

TEST(CableBook, OnlyAnAnswerToItsOwnQuestionSuggestsAnAddressAndOnlyThatOfAnotherHost) {
  const auto is_tried = [](std::string_view address, std::uint64_t nonce, DeviceId teller) {
    CableBook book(5, address_of(5), {address_of(0)});
    book.route(7, 10, {});
    book.ask(42, 10, {});
    Writer out;
    out.raw(Bytes{0, 0, 1});
    out.word(nonce);
    out.varint(7);
    out.sized(bytes_of(address));
    book.take(address_of(teller), out.view(), {});
    return !book.route(7, 10, {}).empty();
  };
  EXPECT_TRUE(is_tried("192.0.2.7:1", 42, 0));
  EXPECT_FALSE(is_tried("192.0.2.7:1", 43, 0));
  EXPECT_FALSE(is_tried("192.0.2.7:1", 42, 1));
  for (const char* bad : {"127.0.0.1:1", "0.0.0.0:1", "239.1.1.1:1", "[2001:db8::1]:1", "example.org:1", ""})
    EXPECT_FALSE(is_tried(bad, 42, 0)) << bad;
}

}  // namespace
}  // namespace meshtime
