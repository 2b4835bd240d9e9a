// The store on a small file system of its own, which really fills.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include "common/base/codec.h"
#include "host/os/test_folder.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

Row row(std::uint32_t number, std::size_t bytes = 600) {
  Writer key;
  key.word(number % 8);
  key.word(number);
  return {key.take(), Bytes(bytes, 1)};
}

TEST(FullDisk, StillTakesErasesAndThenNewRows) {
  const TestFolder folder;
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("none", folder.path.c_str(), "tmpfs", 0, "size=5m") != 0) {
    GTEST_SKIP() << "this user may not mount a file system";
  }
  std::optional<Store> store;
  const auto restart = [&] {
    store.reset();
    store.emplace(folder.path, [](const std::string& damage) { ADD_FAILURE() << damage; });
  };
  const auto apply = [&](const DiskRequest& request) {
    DiskResult result = store->apply({&request, 1}).at(0);
    store->tidy();
    return result;
  };
  restart();
  std::uint32_t held = 0;
  while (apply({.puts = {row(held)}}).error.empty()) ++held;
  EXPECT_GT(held, 2500);
  folder.write("the rest", std::string(4'000'000, 'x'));
  restart();
  EXPECT_THAT(apply({.puts = {row(held)}}).error, testing::HasSubstr("the disk is full"));
  for (std::size_t i = 0; i < 300; ++i) ASSERT_EQ(apply({.puts = {row(0, 600 + i % 50)}}).error, "");

  DiskRequest erase;
  for (std::uint32_t i = 0; i < 2000; ++i) erase.erases.push_back(row(i).key);
  ASSERT_EQ(apply(erase).error, "");
  for (std::uint32_t i = 0; i < 1500; ++i) ASSERT_EQ(apply({.puts = {row(held + i)}}).error, "") << i;
  restart();
  EXPECT_EQ(apply({.reads = {{{}, {0xFF}, 1'000'000}}}).rows.at(0).size(), held - 500);
  store.reset();
  umount(folder.path.c_str());
}

}  // namespace
}  // namespace meshtime
