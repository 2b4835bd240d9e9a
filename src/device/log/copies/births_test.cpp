#include "device/log/copies/births.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

TEST(Births, NoEntrySeemsYoungerThanItIsNorMuchOlder) {
  constexpr Nanos kEntries = 20'000;
  Births births;
  for (Nanos n = 0; n < kEntries; ++n) births.note(static_cast<Seq>(n + 1), {n * kSecond});
  const Uptime now{kEntries * kSecond};
  for (Nanos n = 0; n <= kEntries; ++n) {
    const Nanos age = (kEntries - n) * kSecond;
    const Nanos said = now - births.of(static_cast<Seq>(n), now);
    ASSERT_GE(said, age);
    ASSERT_LE(said, age + age / 4 + kSecond);
  }
}

}  // namespace
}  // namespace meshtime
