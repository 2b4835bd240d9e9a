#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <iterator>

#include "fuzz/targets.h"

namespace meshtime::fuzz {
namespace {

class Corpus : public testing::TestWithParam<Target> {};

// A target stops the program if an input is mishandled.
TEST_P(Corpus, EveryKeptInputIsHandled) {
  const auto folder = std::filesystem::path(MESHTIME_SOURCE_DIR) / "fuzz/corpus" / GetParam().name;
  std::size_t inputs = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    std::ifstream in(file.path(), std::ios::binary);
    GetParam().run(Bytes(std::istreambuf_iterator<char>(in), {}));
    ++inputs;
  }
  EXPECT_GT(inputs, 0U);
}

INSTANTIATE_TEST_SUITE_P(Targets, Corpus, testing::ValuesIn(kTargets),
                         [](const auto& each) { return std::string(each.param.name); });

}  // namespace
}  // namespace meshtime::fuzz
