#include "lab/run/logbook.h"

#include <gtest/gtest.h>

#include <fstream>

#include "common/base/error.h"
#include "host/os/test_folder.h"

namespace meshtime::lab::processes {
namespace {

class LogbookTest : public testing::Test {
 protected:
  /// Writes one block, and returns the size of the file.
  std::size_t append(const std::string& note, std::size_t after) {
    Logbook logbook(file, after);
    logbook.add(entry::Note{note});
    logbook.close();
    return std::filesystem::file_size(file);
  }

  std::string notes() {
    std::string all;
    sound = read_logbook(file, [&](const Entry& entry) { all += std::get<entry::Note>(entry).text; });
    return all;
  }

  TestFolder folder;
  std::filesystem::path file = folder.path / kLogbookFile;
  std::size_t sound = 0;
};

TEST_F(LogbookTest, ATailTornAtAnyByteIsDroppedAndWrittenOver) {
  const std::size_t first = append("a", 0);
  for (std::size_t size = append("torn", first); size-- > first;) {
    std::filesystem::resize_file(file, size);
    ASSERT_EQ(notes(), "a");
    ASSERT_EQ(sound, first);
  }
  std::filesystem::resize_file(file, first + 4096);
  EXPECT_EQ(notes(), "a");
  append("b", sound);
  EXPECT_EQ(notes(), "ab");
}

TEST_F(LogbookTest, DamageBeforeASoundBlockIsAnError) {
  const std::size_t first = append("a", 0);
  append("b", first);
  std::fstream(file, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(first) - 1).put('x');
  EXPECT_THROW(notes(), BadInput);
}

}  // namespace
}  // namespace meshtime::lab::processes
