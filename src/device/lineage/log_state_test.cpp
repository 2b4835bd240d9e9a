#include "device/lineage/log_state.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

TEST(LogState, ReadsTheIndexRowsOfVersion1) {
  // As release 0.1 wrote them: a copy of another's log, and a log of the device's own.
  const LogState copy =
      decode_log_state(from_hex("01140db57a05").value_or(Bytes()), false).value_or(LogState{});
  EXPECT_EQ(copy.end, 13U);
  EXPECT_EQ(copy.checkpoint, 5U);
  const Bytes row =
      from_hex(
          "01350bac6e0aaf2b5eb943d5f892b28dfe815b8856ba8935becde134447b5e607d40b99e760a000001000b01000b030000"
          "0004cdfa15135cecbfc7000a000000367b84c33605bfbf24000b00000021b56809299ea7f780050b")
          .value_or(Bytes());
  const LogState own = decode_log_state(row, true).value_or(LogState{});
  EXPECT_EQ(own.end, 11U);
  EXPECT_EQ(own.have.count_without(own.far), own.end) << "each is owed a far copy";
  EXPECT_FALSE(own.held_spans.empty());

  const Row again = index_row({}, own, true);
  EXPECT_EQ(index_row({}, decode_log_state(again.value, true).value_or(LogState{}), true).value, again.value);
}

}  // namespace
}  // namespace meshtime
