#include "common/words/words.h"

#include <gmock/gmock.h>

#include "common/base/error.h"

namespace meshtime {
namespace {

using testing::ElementsAre;

TEST(Words, CaseAndEncodingDoNotMatter) {
  EXPECT_EQ(fold_case("\u00d6STRA Stra\u00dfe"), fold_case("o\u0308stra STRASSE"));
  EXPECT_NE(fold_case("\u00f6stra"), fold_case("ostra"));
  EXPECT_EQ(fold_case(""), "");
  EXPECT_THROW(fold_case("\xd6stra"), BadInput);
}

TEST(Words, AnySpaceOrDashPartsThem) {
  EXPECT_THAT(words_of("Level\u00a03\u2013\u00d6st, L03/100"),
              ElementsAre("level", "3", "ost", "l", "3", "100"));
  EXPECT_THAT(words_of("\u0428\u0430\u0445\u0442\u0430 \uff13 0"),
              ElementsAre("\u0448\u0430\u0445\u0442\u0430", "3", "0"));
  EXPECT_THAT(words_of(" - "), testing::IsEmpty());
}

}  // namespace
}  // namespace meshtime
