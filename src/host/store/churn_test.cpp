// What a device asks of its store while it frees space: writes, and erases of older rows, in one commit.
#include <gmock/gmock.h>

#include <random>

#include "host/os/test_folder.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

Bytes key_of(unsigned log, unsigned seq) {
  Bytes key(24, 0);
  key[0] = 'E';
  key[1] = static_cast<std::uint8_t>(log);
  for (unsigned i = 0; i < 4; ++i) key[23 - i] = static_cast<std::uint8_t>(seq >> (8 * i));
  return key;
}

/// Four logs that grow at one end and are erased at the other.
class Workload {
 public:
  explicit Workload(unsigned seed) : random_(seed) {}

  std::vector<DiskRequest> next_commit() {
    const std::array<unsigned, 4> durable = next_;
    const auto shape = random_() % 5;
    std::vector<DiskRequest> batch(2);
    for (unsigned i = 0; i < 2; ++i) {
      const auto log = static_cast<unsigned>(random_() % 4);
      if (shape != 4 && i == shape % 2) {
        while (batch[i].erases.size() < 256 && first_[log] < durable[log])
          batch[i].erases.push_back(key_of(log, first_[log]++));
      } else {
        const auto some = random_();
        const auto rows = 1 + some % (random_() % 2 != 0 ? 8 : 200);
        batch[i].puts = new_rows(log, shape == 4 && i == 1 ? 0 : rows);
      }
    }
    return batch;
  }

  [[nodiscard]] std::size_t rows_held() const {
    std::size_t held = 0;
    for (unsigned log = 0; log < 4; ++log) held += next_[log] - first_[log];
    return held;
  }

 private:
  std::vector<Row> new_rows(unsigned log, std::size_t count) {
    std::vector<Row> rows;
    while (rows.size() < count) {
      const auto filler = static_cast<std::uint8_t>(random_());
      const std::size_t bytes = random_() % 8 != 0 ? 100 + random_() % 300 : 500 + random_() % 6000;
      rows.push_back({key_of(log, next_[log]++), Bytes(bytes, filler)});
    }
    return rows;
  }

  std::mt19937 random_;
  std::array<unsigned, 4> first_{};
  std::array<unsigned, 4> next_{};
};

TEST(StoreChurn, AWriteAndAnEraseInOneCommitAreNoDamage) {
  // With these, SQLite adds and frees a page that would have left its cache.
  for (const unsigned seed : {20U, 133U}) {
    const TestFolder folder;
    std::vector<std::string> damage;
    Store store(folder.path, [&](const std::string& text) { damage.push_back(text); });
    Workload workload(seed);
    for (int commit = 0; commit < 400 && damage.empty(); ++commit) {
      for (const DiskResult& result : store.apply(workload.next_commit())) EXPECT_EQ(result.error, "");
    }
    EXPECT_THAT(damage, testing::IsEmpty()) << "seed " << seed;
    const DiskRequest everything{.reads = {{{}, {0xFF}, 1'000'000}}};
    EXPECT_EQ(store.apply({&everything, 1}).at(0).rows.at(0).size(), workload.rows_held());
  }
}

}  // namespace
}  // namespace meshtime
