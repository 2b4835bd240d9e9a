#include "host/daemon/join_list.h"

#include <gtest/gtest.h>

#include "common/base/text.h"

namespace meshtime {
namespace {

TEST(JoinList, FloodsElsewhereDisplaceNoRequest) {
  JoinList list;
  const PublicKey real{1};
  list.add({real, 0}, {});
  for (DeviceId made = 0; made < 2 * JoinList::kMaxRequests; ++made)
    list.add({sha256(bytes_of(std::to_string(made))), 1 + made % 50}, {kSecond});
  const ipc::Newcomers listed = list.list({kSecond});
  EXPECT_EQ(listed.requests.size(), JoinList::kMaxRequests);
  EXPECT_EQ(listed.requests.back().key, real);
  EXPECT_LT(ipc::encode(ipc::Reply{1, listed}).size(), ipc::kMaxMessageBytes);
  EXPECT_TRUE(list.list({JoinList::kListedFor + 2 * kSecond}).requests.empty());
}

}  // namespace
}  // namespace meshtime
